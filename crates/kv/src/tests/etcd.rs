//! The evaluation against a real etcd. With one entry for each write, even the revisions agree.

use std::net::TcpListener;
use std::process::{self, Child, Stdio};
use std::time::Duration;

use bytes::Bytes;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{CompactionResponse, TxnRequest};
use tidemark_etcd::{CallError, Client};

use crate::entry::kind;
use crate::ops::txn::ops;
use crate::testing::{Requests, Serial, compact, everything, put, round_of_sweep};
use crate::{
    Command, Effects, EncodedResponse, MemoryState, Refusal, Request, Response, View, revision,
};

pub(super) struct Etcd {
    process: Child,
    pub client: Client,
    _data: tempfile::TempDir,
}

impl Etcd {
    pub async fn start() -> Self {
        let host = format!("127.{}.{}.1", fastrand::u8(1..255), fastrand::u8(..));
        let free = [(); 2].map(|()| TcpListener::bind((&*host, 0)).unwrap());
        let [address, peer] = free.map(|listener| listener.local_addr().unwrap());
        let data = tempfile::tempdir().unwrap();
        let process = process::Command::new("etcd")
            .arg(format!("--data-dir={}", data.path().display()))
            .arg(format!("--listen-client-urls=http://{address}"))
            .arg(format!("--advertise-client-urls=http://{address}"))
            .arg(format!("--listen-peer-urls=http://{peer}"))
            .arg("--unsafe-no-fsync")
            .arg("--bcrypt-cost=4")
            .stderr(Stdio::null())
            .spawn()
            .expect("etcd is installed by scripts/setup");
        let client = Client::new(&address.to_string()).with_timeout(Duration::from_mins(1));
        let etcd = Self { process, client, _data: data };
        for _ in 0..1200 {
            if etcd.call(&Request::Range(everything())).await.is_ok() {
                return etcd;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("etcd did not start");
    }

    async fn call(&self, request: &Request) -> Result<Response, CallError> {
        Self::call_on(&self.client, request).await
    }

    pub async fn call_on(client: &Client, request: &Request) -> Result<Response, CallError> {
        use tidemark_etcd::method::{COMPACT, DELETE_RANGE, PUT, RANGE, TXN};
        let mut response = match request {
            Request::Range(range) | Request::Page(range) => {
                Response::Range(client.call(RANGE, range).await?)
            }
            Request::Put(put) => Response::Put(client.call(PUT, put).await?),
            Request::DeleteRange(delete) => {
                Response::DeleteRange(client.call(DELETE_RANGE, delete).await?)
            }
            Request::Txn(txn) => Response::Txn(client.call(TXN, txn).await?),
            Request::Command(Command::Compact(compact)) => {
                let reply: CompactionResponse = client.call(COMPACT, compact).await?;
                // Our compaction takes a revision of its own, and etcd's does not.
                let revision = reply.header.unwrap().revision + 1;
                Response::Command(EncodedResponse { revision, body: vec![Bytes::new()] })
            }
            other => unreachable!("etcd has no {other:?}"),
        };
        response.stamp(0, 0, 0);
        Ok(response)
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn any_op(txn: &TxnRequest, matches: fn(&Op) -> bool) -> bool {
    ops(&txn.success).chain(ops(&txn.failure)).any(|op| match op {
        Op::RequestTxn(inner) => any_op(inner, matches),
        op => matches(op),
    })
}

/// etcd panics if a transaction deletes a key and then wants to keep its value or lease.
pub(super) fn could_crash_etcd(request: &Request) -> bool {
    let Request::Txn(txn) = request else { return false };
    any_op(txn, |op| matches!(op, Op::RequestDeleteRange(delete) if delete.range_end == "\0"))
        && any_op(
            txn,
            |op| matches!(op, Op::RequestPut(put) if put.ignore_value || put.ignore_lease),
        )
}

#[tokio::test]
async fn answers_and_errors_are_etcds() {
    let etcd = Etcd::start().await;
    let (mut ours, mut requests) = (Serial::default(), Requests::new(1));
    ours.append(kind::EMPTY, Bytes::new());
    for number in 0..20_000 {
        let request = requests.next(revision(ours.state.applied().index));
        if could_crash_etcd(&request) {
            continue;
        }
        drop(same_answer(&etcd, &mut ours, number, &request).await);
    }
}

async fn same_answer(
    etcd: &Etcd,
    ours: &mut Serial,
    number: usize,
    request: &Request,
) -> Option<Response> {
    check_answer(etcd, ours.run(request), number, request).await
}

async fn check_answer(
    etcd: &Etcd,
    ours: Result<Response, Refusal>,
    number: usize,
    request: &Request,
) -> Option<Response> {
    let expected = etcd.call(request).await.map_err(|error| match error {
        CallError::Status(status) => (status.code as u8, status.message),
        other => panic!("request {number}: {other}\n{request:?}"),
    });
    let got = ours.map_err(|refusal| (refusal.grpc_code(), refusal.to_string()));
    assert_eq!(got, expected, "request {number}: {request:?}");
    got.ok()
}

#[tokio::test]
async fn compactions_succeed_and_fail_as_in_etcd() {
    let etcd = Etcd::start().await;
    let (mut ours, mut rng, mut compactions) = (Serial::default(), fastrand::Rng::with_seed(1), 0);
    ours.append(kind::EMPTY, Bytes::new());
    for number in 0..1000 {
        let near = revision(ours.state.applied().index) + rng.i64(-4..3);
        let revision = [-1, 0, 0, i64::MIN, i64::MAX].get(number).copied().unwrap_or(near);
        if same_answer(&etcd, &mut ours, number, &compact(revision)).await.is_some() {
            etcd.call(&put("takes a revision", "")).await.unwrap();
            compactions += 1;
        }
        if rng.bool() {
            same_answer(&etcd, &mut ours, number, &put("key", "value")).await.unwrap();
        }
    }
    assert!((100..900).contains(&compactions), "{compactions}");
}

#[tokio::test]
async fn deletes_that_hide_their_keys_are_etcds_before_and_after_the_sweep() {
    let etcd = Etcd::start().await;
    let (mut ours, mut requests, mut sweeps) = (Serial::default(), Requests::new(3), 0);
    ours.append(kind::EMPTY, Bytes::new());
    for number in 0..12_000 {
        let now = revision(ours.state.applied().index);
        let mut request = requests.next(now);
        if let (Request::Range(range), true) = (&mut request, requests.rng.bool()) {
            range.revision = (now - requests.rng.i64(0..30)).max(1);
        }
        if !could_crash_etcd(&request) {
            check_answer(&etcd, ours.run_hiding(&request), number, &request).await;
        }
        for step in round_of_sweep(&ours.state, 2).iter().filter(|_| number % 8 == 0) {
            // A step takes a revision, so it shares its entry with a put that etcd can make too.
            let (before, len, filler) = (ours.state.clone(), ours.log.len(), put("filler", ""));
            ours.run(step).unwrap();
            let swept: Vec<_> = ours.log.drain(len..).flat_map(|it| Effects::of(&it)).collect();
            ours.state = before.clone();
            same_answer(&etcd, &mut ours, number, &filler).await.unwrap();
            let swept = swept.into_iter().flatten().filter(|it| it.key != "filler");
            let both: Vec<_> =
                Effects::of(&ours.log.pop().unwrap()).flatten().chain(swept).collect();
            ours.state = before;
            ours.append_effects(&both);
            sweeps += 1;
        }
    }
    assert!(sweeps > 1000, "{sweeps}");
}

/// Moves each range of a transaction to `revision`.
fn read_at(txn: &mut TxnRequest, revision: i64) {
    for op in txn.success.iter_mut().chain(&mut txn.failure).filter_map(|op| op.request.as_mut()) {
        match op {
            Op::RequestRange(range) => range.revision = revision,
            Op::RequestTxn(inner) => read_at(inner, revision),
            Op::RequestPut(_) | Op::RequestDeleteRange(_) | Op::RequestAdd(_) => {}
        }
    }
}

#[tokio::test]
async fn past_revisions_are_read_and_compacted_as_in_etcd() {
    let etcd = Etcd::start().await;
    let (mut ours, mut requests, mut answered) = (Serial::default(), Requests::new(2), 0);
    ours.append(kind::EMPTY, Bytes::new());
    for number in 0..8000 {
        let now = revision(ours.state.applied().index);
        let (mut request, past) = (requests.next(now), (now - requests.rng.i64(-1..60)).max(1));
        match &mut request {
            Request::Range(range) => range.revision = past,
            Request::Txn(txn) => read_at(txn, past),
            _ => {}
        }
        if !could_crash_etcd(&request) {
            let answer = same_answer(&etcd, &mut ours, number, &request).await;
            answered += usize::from(answer.is_some() && request.highest_revision() > 0);
        }
        if number % 200 == 199
            && same_answer(&etcd, &mut ours, number, &compact(past)).await.is_some()
        {
            // Our compaction has taken a revision, so it is given a put that etcd can make too.
            let compaction = ours.log.pop().unwrap();
            ours.state = MemoryState::default();
            ours.state.apply(&ours.log).unwrap();
            let (before, filler) = (ours.state.clone(), put("a", "filler"));
            same_answer(&etcd, &mut ours, number, &filler).await.unwrap();
            let both = Effects::of(&ours.log.pop().unwrap()).chain(Effects::of(&compaction));
            ours.state = before;
            ours.append_effects(&both.flatten().collect::<Vec<_>>());
        }
    }
    assert!(answered > 2000, "{answered}");
}
