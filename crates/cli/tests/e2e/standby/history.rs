//! Records what clients ask of some nodes and are told, and checks that against the ledger's final contents.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidemark_etcd::pb::compare::{CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request;
use tidemark_etcd::{CallError, Client, Code, pb};
use tokio::task::JoinSet;

use crate::node::Node;
use crate::program::eventually;

/// The standbys' `--max-staleness`.
pub const STALENESS_MAX: Duration = Duration::from_secs(1);
const KEY_END: &str = "slot0";

#[derive(Debug)]
enum Outcome {
    /// The claim of this buyer has won, has lost, was certainly not applied, or may have been.
    Won(u64, i64),
    Lost(u64),
    Refused(u64),
    Unknown,
    /// A read has shown this buyer, at that revision.
    Seen {
        buyer: Option<u64>,
        revision: i64,
        is_serializable: bool,
    },
}

#[derive(Debug)]
struct Record {
    node: usize,
    slot: u64,
    began: Instant,
    ended: Instant,
    outcome: Outcome,
}

#[derive(Default)]
struct Shared {
    records: Mutex<Vec<Record>>,
    /// Everybody claims or reads the slots around this one.
    slot: AtomicU64,
    is_stopped: AtomicBool,
}

pub struct History {
    shared: Arc<Shared>,
    clients: JoinSet<()>,
}

fn key_of(slot: u64) -> bytes::Bytes {
    format!("slot/{slot:08}").into()
}

fn buyer_in(kv: &pb::KeyValue) -> u64 {
    str::from_utf8(&kv.value).unwrap().parse().unwrap()
}

async fn claim(client: &Client, slot: u64) -> Outcome {
    let (key, buyer) = (key_of(slot), fastrand::u64(..));
    let is_free = pb::Compare {
        key: key.clone(),
        target: CompareTarget::Create.into(),
        target_union: Some(TargetUnion::CreateRevision(0)),
        ..pb::Compare::default()
    };
    let put = pb::PutRequest { key, value: buyer.to_string().into(), ..pb::PutRequest::default() };
    let success = vec![pb::RequestOp { request: Some(Request::RequestPut(put)) }];
    match client.txn(&pb::TxnRequest { compare: vec![is_free], success, failure: vec![] }).await {
        Ok(reply) if reply.succeeded => Outcome::Won(buyer, reply.header.unwrap().revision),
        Ok(_) => Outcome::Lost(buyer),
        Err(CallError::Status(why)) if why.code != Code::Unknown => Outcome::Refused(buyer),
        Err(CallError::NotSent(_)) => Outcome::Refused(buyer),
        Err(_) => Outcome::Unknown,
    }
}

async fn look(client: &Client, slot: u64, is_serializable: bool) -> Option<Outcome> {
    let request =
        pb::RangeRequest { key: key_of(slot), serializable: is_serializable, ..Default::default() };
    let reply = client.range(&request).await.ok()?;
    let (buyer, revision) = (reply.kvs.first().map(buyer_in), reply.header.unwrap().revision);
    Some(Outcome::Seen { buyer, revision, is_serializable })
}

impl History {
    /// Starts three clients at each node.
    pub fn record<'a>(nodes: impl Iterator<Item = &'a Node>) -> Self {
        let (shared, mut clients) = (Arc::<Shared>::default(), JoinSet::new());
        for (node, address) in nodes.map(|it| &it.client).enumerate() {
            for kind in 0..3 {
                let client = Client::new(address).with_timeout(Duration::from_secs(3));
                let shared = shared.clone();
                clients.spawn(async move {
                    while !shared.is_stopped.load(SeqCst) {
                        let (slot, began) = (shared.slot.load(SeqCst), Instant::now());
                        let slot = slot.saturating_sub(u64::from(kind > 0));
                        let outcome = match kind {
                            0 => Some(claim(&client, slot).await),
                            _ => look(&client, slot, kind == 2).await,
                        };
                        if let Some(Outcome::Won(..) | Outcome::Lost(_)) = outcome {
                            shared.slot.fetch_max(slot + 1, SeqCst);
                        }
                        let ended = Instant::now();
                        let record = |outcome| Record { node, slot, began, ended, outcome };
                        shared.records.lock().unwrap().extend(outcome.map(record));
                        tokio::time::sleep(Duration::from_millis(fastrand::u64(..10))).await;
                    }
                });
            }
        }
        Self { shared, clients }
    }

    /// Waits until each of these nodes has answered more claims, and more reads of both kinds.
    pub async fn await_service_at(&self, nodes: &[usize]) {
        let since = Instant::now();
        for &node in nodes {
            eventually(&format!("service at node {node}"), async || {
                let mut counts = [0; 3];
                for it in self
                    .shared
                    .records
                    .lock()
                    .unwrap()
                    .iter()
                    .filter(|it| it.node == node && it.began > since)
                {
                    match it.outcome {
                        Outcome::Won(..) | Outcome::Lost(_) => counts[0] += 1,
                        Outcome::Seen { is_serializable, .. } => {
                            counts[1 + usize::from(is_serializable)] += 1;
                        }
                        _ => {}
                    }
                }
                counts.iter().all(|it| *it >= 10).then_some(()).ok_or(counts)
            })
            .await;
        }
    }

    /// Ends the clients, and checks all that they were told against what `judge` holds.
    pub async fn check(self, judge: &Node) {
        self.shared.is_stopped.store(true, SeqCst);
        self.clients.join_all().await;
        let all =
            pb::RangeRequest { key: key_of(0), range_end: KEY_END.into(), ..Default::default() };
        let sold =
            eventually("the slots", async || Client::new(&judge.client).range(&all).await).await;
        let sold: BTreeMap<_, _> =
            sold.kvs.iter().map(|kv| (kv.key.clone(), (buyer_in(kv), kv.mod_revision))).collect();
        let records = self.shared.records.lock().unwrap();
        // When each revision was first acknowledged, or shown by a linearizable read.
        let mut known: Vec<_> = (records.iter())
            .filter_map(|it| match it.outcome {
                Outcome::Won(_, revision) | Outcome::Seen { revision, .. } => Some((it, revision)),
                _ => None,
            })
            .collect();
        known.sort_by_key(|(it, _)| it.ended);
        let highest = known.iter().scan(0, |highest, (it, revision)| {
            if !matches!(it.outcome, Outcome::Seen { is_serializable: true, .. }) {
                *highest = (*revision).max(*highest);
            }
            Some((it.ended, *highest))
        });
        let highest: Vec<_> = highest.collect();
        let highest_before =
            |time| highest[..highest.partition_point(|it| it.0 < time)].last().map_or(0, |it| it.1);
        for record in records.iter() {
            let sale = sold.get(&key_of(record.slot)).copied();
            let owner = sale.map(|(buyer, _)| buyer);
            let is_right = match record.outcome {
                Outcome::Won(buyer, revision) => {
                    sale == Some((buyer, revision)) && revision > highest_before(record.began)
                }
                Outcome::Lost(buyer) => owner.is_some_and(|it| it != buyer),
                Outcome::Refused(buyer) => owner != Some(buyer),
                Outcome::Unknown => true,
                Outcome::Seen { buyer, revision, is_serializable } => {
                    let since = record
                        .began
                        .checked_sub(STALENESS_MAX * u32::from(is_serializable))
                        .unwrap();
                    buyer == sale.filter(|it| it.1 <= revision).map(|it| it.0)
                        && revision >= highest_before(since)
                }
            };
            assert!(is_right, "{record:?}, but the sale is {sale:?}");
        }
    }
}
