//! The same random requests go to a real etcd and to Tidemark, and get the same answers.
//!
//! Revisions differ, since ours have gaps. So requests and answers are compared in terms of "the
//! nth write", and each side translates to and from its own numbers.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_cluster::{ClusterSpec, System};
use tidemark_etcd::pb::compare::TargetUnion;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response as Answer;
use tidemark_etcd::pb::{self, KeyValue, ResponseHeader};
use tidemark_etcd::{CallError, Client, Status, method};

use crate::cluster::Cluster;
use crate::program::{TIME_LIMIT, eventually};

const REQUESTS: usize = 4000;
/// These last for longer than the test.
const LEASES: [i64; 3] = [1, 2, -1];

#[tokio::test]
async fn random_requests_get_the_answers_that_etcd_gives() {
    let dir = tempfile::tempdir().unwrap();
    let spec = ClusterSpec { nodes: 1, ..ClusterSpec::new(System::Etcd, dir.path()) };
    let mut etcd_cluster = tidemark_cluster::Cluster::new(spec).unwrap();
    etcd_cluster.start_new().unwrap();
    // An election would fail a request, and nothing here is tried twice.
    let cluster = Cluster::start(3, "--election-timeout 5s").await;
    let mut etcd = Side::new(&[&etcd_cluster.nodes()[0].client]).await;
    let mut ours = Side::new(&[0, 1, 2].map(|node| cluster.nodes[node].client.as_str())).await;

    let seed = std::env::var("SEED").map_or_else(|_| fastrand::u64(..), |it| it.parse().unwrap());
    let (mut seeds, mut refused, mut revocations) = (Rng::with_seed(seed), 0, 0);
    for number in 0..REQUESTS {
        let draw = seeds.u64(..);
        if number % 4 == 0 {
            let (expected, revision) = etcd.use_a_lease(number, draw).await;
            let (got, our_revision) = ours.use_a_lease(number, draw).await;
            assert_eq!(got, expected, "SEED={seed}, before #{number}");
            if revision > *etcd.writes.last().unwrap() {
                etcd.writes.push(revision);
                ours.writes.push(our_revision);
                revocations += 1;
            }
        }
        let draw = seeds.u64(..);
        let request = etcd.request(draw);
        let (expected, revision) = etcd.send(number, &request).await;
        let wrote = revision > *etcd.writes.last().unwrap();
        let (got, our_revision) = ours.send(number, &ours.request(draw)).await;
        if wrote {
            assert!(
                our_revision > *ours.writes.last().unwrap(),
                "SEED={seed}: {request:?}: {got:?}"
            );
            etcd.writes.push(revision);
            ours.writes.push(our_revision);
        }
        refused += usize::from(expected.is_err());
        assert_eq!(ours.normal(got), etcd.normal(expected), "SEED={seed}, #{number}: {request:?}");
    }
    assert!(etcd.writes.len() > REQUESTS / 4 && refused > REQUESTS / 100, "too little was tried");
    assert!(revocations > 5, "too few revocations deleted keys");
}

struct Side {
    clients: Vec<Client>,
    /// The revision of each write so far.
    writes: Vec<i64>,
}

impl Side {
    async fn new(endpoints: &[&str]) -> Self {
        let clients: Vec<_> = endpoints
            .iter()
            .map(|endpoint| Client::new(endpoint).with_timeout(TIME_LIMIT))
            .collect();
        let first = pb::PutRequest { key: "first".into(), ..Default::default() };
        let put = eventually("a first put", async || clients[0].put(&first).await).await;
        Self { clients, writes: vec![put.header.unwrap().revision] }
    }

    fn request(&self, seed: u64) -> Op {
        Draw { rng: Rng::with_seed(seed), writes: &self.writes }.op(0)
    }

    async fn send(&self, number: usize, request: &Op) -> (Result<Answer, Status>, i64) {
        let client = &self.clients[number % self.clients.len()];
        let answer = match request {
            Op::RequestRange(it) => client.range(it).await.map(Answer::ResponseRange),
            Op::RequestPut(it) => client.put(it).await.map(Answer::ResponsePut),
            Op::RequestDeleteRange(it) => {
                client.delete_range(it).await.map(Answer::ResponseDeleteRange)
            }
            Op::RequestTxn(it) => client.txn(it).await.map(Answer::ResponseTxn),
            Op::RequestAdd(_) => unreachable!("etcd has no Add"),
        };
        match answer {
            Ok(mut answer) => {
                let revision = header(&mut answer).unwrap().revision;
                (Ok(answer), revision)
            }
            Err(CallError::Status(status)) => (Err(status), 0),
            Err(other) => panic!("{other}"),
        }
    }

    /// Makes a random call of the `Lease` service. Returns its answer, and the revision of a revocation.
    async fn use_a_lease(&self, number: usize, seed: u64) -> (Result<String, CallError>, i64) {
        let (client, mut rng) = (&self.clients[number % self.clients.len()], Rng::with_seed(seed));
        let (id, mut revision) = (rng.choice(LEASES).unwrap(), 0);
        let answer = async {
            Ok(match rng.u8(..9) {
                0..3 => {
                    let ttl = rng.choice([5000, 9_000_000_000, 9_000_000_001]).unwrap();
                    let pb::LeaseGrantResponse { id, ttl, error, .. } = client
                        .call(method::LEASE_GRANT, &pb::LeaseGrantRequest { ttl, id })
                        .await?;
                    format!("granted {id} for {ttl} {error}")
                }
                3 => {
                    let grant = pb::LeaseGrantRequest { ttl: rng.i64(-1..4), id: 0 };
                    let pb::LeaseGrantResponse { id, ttl, .. } =
                        client.call(method::LEASE_GRANT, &grant).await?;
                    format!("granted {} for {ttl}", id.signum())
                }
                4 => {
                    let pb::LeaseRevokeResponse { header } =
                        client.call(method::LEASE_REVOKE, &pb::LeaseRevokeRequest { id }).await?;
                    revision = header.unwrap().revision;
                    format!("revoked {id}")
                }
                5 => {
                    let pb::LeaseKeepAliveResponse { id, ttl, .. } = client
                        .call(method::LEASE_KEEP_ALIVE, &pb::LeaseKeepAliveRequest { id })
                        .await?;
                    format!("renewed {id} for {ttl}")
                }
                6 => {
                    let pb::LeaseLeasesResponse { leases, .. } =
                        client.call(method::LEASE_LEASES, &pb::LeaseLeasesRequest {}).await?;
                    format!(
                        "listed {:?}",
                        LEASES.map(|id| leases.contains(&pb::LeaseStatus { id }))
                    )
                }
                _ => {
                    let request = pb::LeaseTimeToLiveRequest { id, keys: rng.bool() };
                    let pb::LeaseTimeToLiveResponse { id, ttl, granted_ttl, mut keys, .. } =
                        client.call(method::LEASE_TIME_TO_LIVE, &request).await?;
                    keys.sort();
                    let is_running = (granted_ttl - 1000..granted_ttl).contains(&ttl);
                    format!("{id} of {granted_ttl} has {}, {is_running} and {keys:?}", ttl.min(1))
                }
            })
        };
        (answer.await, revision)
    }

    /// The answer with "the nth write" for every revision, and with only its outer header.
    fn normal(&self, answer: Result<Answer, Status>) -> Result<(usize, Answer), Status> {
        let mut answer = answer?;
        let revision = header(&mut answer).unwrap().revision;
        self.renumber(&mut answer);
        Ok((self.writes.partition_point(|write| *write <= revision), answer))
    }

    fn renumber(&self, answer: &mut Answer) {
        *header(answer) = None;
        let kvs: &mut [KeyValue] = match answer {
            Answer::ResponseRange(range) => &mut range.kvs,
            Answer::ResponsePut(put) => put.prev_kv.as_mut_slice(),
            Answer::ResponseDeleteRange(delete) => &mut delete.prev_kvs,
            Answer::ResponseAdd(_) => &mut [],
            Answer::ResponseTxn(txn) => {
                let inner = txn.responses.iter_mut().filter_map(|op| op.response.as_mut());
                return inner.for_each(|answer| self.renumber(answer));
            }
        };
        for revision in
            kvs.iter_mut().flat_map(|kv| [&mut kv.create_revision, &mut kv.mod_revision])
        {
            *revision =
                self.writes.binary_search(revision).map_or(-1, |nth| nth.try_into().unwrap());
        }
    }
}

fn header(answer: &mut Answer) -> &mut Option<ResponseHeader> {
    match answer {
        Answer::ResponseRange(it) => &mut it.header,
        Answer::ResponsePut(it) => &mut it.header,
        Answer::ResponseDeleteRange(it) => &mut it.header,
        Answer::ResponseTxn(it) => &mut it.header,
        Answer::ResponseAdd(it) => &mut it.header,
    }
}

/// Makes one request. The same seed makes the same one on both sides.
struct Draw<'a> {
    rng: Rng,
    writes: &'a [i64],
}

impl Draw<'_> {
    fn one_in(&mut self, times: u32) -> bool {
        self.rng.u32(..times) == 0
    }

    /// Few enough that requests collide, and that Go's sort, which is stable only for short lists,
    /// orders ties as we do.
    fn key(&mut self) -> Bytes {
        const KEYS: [&[u8]; 6] = [b"a", b"a\0", b"ab", b"b", b"c", b"\xff"];
        if self.one_in(200) { Bytes::new() } else { self.rng.choice(KEYS).unwrap().into() }
    }

    fn range_end(&mut self, one_in: u32) -> Bytes {
        match (self.one_in(one_in), self.one_in(3)) {
            (false, _) => Bytes::new(),
            (true, true) => Bytes::from_static(b"\0"),
            (true, false) => self.key(),
        }
    }

    fn value(&mut self) -> Bytes {
        vec![self.rng.u8(..3); self.rng.choice([0, 1, 1, 2, 5000]).unwrap()].into()
    }

    /// Zero, or the revision of a recent write.
    fn revision(&mut self, one_in: u32) -> i64 {
        let recent = &self.writes[self.writes.len().saturating_sub(12)..];
        if self.one_in(one_in) { *self.rng.choice(recent).unwrap() } else { 0 }
    }

    fn op(&mut self, depth: u32) -> Op {
        match self.rng.u32(..if depth < 2 { 10 } else { 8 }) {
            0..4 => Op::RequestPut(self.put(depth)),
            4..7 => Op::RequestRange(self.range()),
            7 => Op::RequestDeleteRange(pb::DeleteRangeRequest {
                key: self.key(),
                range_end: self.range_end(3),
                prev_kv: self.rng.bool(),
            }),
            _ => Op::RequestTxn(self.txn(depth + 1)),
        }
    }

    fn put(&mut self, depth: u32) -> pb::PutRequest {
        // etcd panics if a transaction deletes a key and then puts it with `ignore_value`.
        let ignore_value = depth == 0 && self.one_in(8);
        pb::PutRequest {
            key: self.key(),
            value: if ignore_value && !self.one_in(5) { Bytes::new() } else { self.value() },
            lease: if self.one_in(3) { self.rng.choice(LEASES).unwrap() } else { 0 },
            prev_kv: self.rng.bool(),
            ignore_value,
            ignore_lease: depth == 0 && self.one_in(10),
        }
    }

    fn range(&mut self) -> pb::RangeRequest {
        pb::RangeRequest {
            key: self.key(),
            range_end: if self.one_in(2) { Bytes::from_static(b"\0") } else { self.range_end(2) },
            limit: self.rng.i64(-3..4).max(0),
            sort_order: self.rng.i32(0..3),
            sort_target: self.rng.i32(0..5),
            keys_only: self.one_in(5),
            count_only: self.one_in(8),
            min_mod_revision: self.revision(8),
            max_mod_revision: self.revision(8),
            min_create_revision: self.revision(8),
            max_create_revision: self.revision(8),
            ..Default::default()
        }
    }

    fn txn(&mut self, depth: u32) -> pb::TxnRequest {
        let compare = (0..self.rng.u32(..3)).map(|_| self.compare()).collect();
        let [success, failure] = [(); 2].map(|()| {
            (0..self.rng.u32(..4))
                .map(|_| pb::RequestOp { request: Some(self.op(depth)) })
                .collect()
        });
        pb::TxnRequest { compare, success, failure }
    }

    fn compare(&mut self) -> pb::Compare {
        let target = self.rng.i32(0..5);
        let target_union = Some(match target {
            0 => TargetUnion::Version(self.rng.i64(0..4)),
            1 => TargetUnion::CreateRevision(self.revision(2)),
            2 => TargetUnion::ModRevision(self.revision(2)),
            3 => TargetUnion::Value(self.value()),
            _ => TargetUnion::Lease(self.rng.i64(-1..3)),
        });
        let (key, range_end) = (self.key(), self.range_end(4));
        pb::Compare { result: self.rng.i32(0..4), target, key, range_end, target_union }
    }
}
