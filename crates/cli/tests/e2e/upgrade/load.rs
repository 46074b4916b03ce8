//! Writers that each follow a fixed script on keys of their own, and the record of what they were told.
//!
//! The scripts and the acknowledged revisions give every event and every key, without asking any build.
//! The stored samples depend on the scripts, so those must never change.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use etcd_client::{
    Client, Compare, CompareOp, EventType, GetOptions, KeyValue, Txn, TxnOp, TxnOpResponse,
    WatchOptions,
};
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{eventually, within_limit};

const PREFIX: &str = "load/";
/// It is written after the upgrade, so a watch that has seen it has seen all that it will.
const LAST_KEY: &str = "load/last";

/// The changes of one write. It counts itself in one key, and books a slot, changes it, or cancels it.
fn script(writer: usize, step: usize) -> [(String, Option<Vec<u8>>); 2] {
    let len = [0, 20, 128, 129, 1700][(writer + step / 2) % 5];
    let value = format!("{writer}.{step} ").bytes().cycle().take(len).collect();
    let slot = (format!("{PREFIX}{writer}/{}", step / 3), (step % 6 != 5).then_some(value));
    [slot, (counter(writer), Some(step.to_string().into_bytes()))]
}

fn operations(writer: usize, step: usize) -> [TxnOp; 2] {
    script(writer, step).map(|(key, value)| match value {
        Some(value) => TxnOp::put(key, value, None),
        None => TxnOp::delete(key, None),
    })
}

/// Takes a step unless an earlier try has, and returns its revision. Every step before it must be there.
async fn try_step(client: &mut Client, writer: usize, step: usize) -> Option<i64> {
    let txn = Txn::new()
        .when([Compare::version(counter(writer), CompareOp::Equal, step.try_into().unwrap())])
        .and_then(operations(writer, step))
        .or_else([TxnOp::get(counter(writer), None)]);
    let response = client.txn(txn).await.ok()?;
    let TxnOpResponse::Get(found) = &response.op_responses()[0] else {
        return Some(response.header().unwrap().revision());
    };
    let steps = found.kvs().first().map_or(0, KeyValue::version);
    assert_eq!(steps as usize, step + 1, "writer {writer} has lost a write, or made one twice");
    Some(found.kvs()[0].mod_revision())
}

fn counter(writer: usize) -> String {
    format!("{PREFIX}{writer}/count")
}

#[derive(Default)]
pub struct Load {
    writers: Vec<JoinHandle<Vec<i64>>>,
    acknowledged: Arc<AtomicUsize>,
    is_over: Arc<AtomicBool>,
}

impl Load {
    /// Spreads the writers over the nodes. Each goes on until the outcome of a write is unknown.
    pub async fn start(cluster: &Cluster, writers: usize, pause: Duration) -> Self {
        let mut load = Self::default();
        for (writer, node) in cluster.nodes.iter().cycle().take(writers).enumerate() {
            let (mut client, acknowledged) = (node.connect().await, load.acknowledged.clone());
            load.writers.push(tokio::spawn(async move {
                let mut revisions = Vec::new();
                loop {
                    match client.txn(Txn::new().and_then(operations(writer, revisions.len()))).await
                    {
                        Ok(response) => {
                            revisions.push(response.header().unwrap().revision());
                            acknowledged.fetch_add(1, Relaxed);
                        }
                        Err(error) if error.to_string().contains("not applied") => {}
                        Err(_) => return revisions,
                    }
                    tokio::time::sleep(pause).await;
                }
            }));
        }
        load
    }

    /// Like [`Self::start`], but each writer calls the nodes in turn, and tries a step until it knows its outcome.
    pub async fn start_persistent(cluster: &Cluster, writers: usize) -> Self {
        let (mut load, mut clients) = (Self::default(), Vec::new());
        for node in &cluster.nodes {
            clients.push(node.connect().await);
        }
        for writer in 0..writers {
            clients.rotate_left(1);
            let mut clients = clients.clone();
            let (acknowledged, is_over) = (load.acknowledged.clone(), load.is_over.clone());
            load.writers.push(tokio::spawn(async move {
                let mut revisions = Vec::new();
                while !is_over.load(Relaxed) {
                    let step = revisions.len();
                    while revisions.len() == step {
                        revisions.extend(try_step(&mut clients[0], writer, step).await);
                        clients.rotate_left(1);
                    }
                    acknowledged.fetch_add(1, Relaxed);
                }
                revisions
            }));
        }
        load
    }

    pub async fn await_more(&self, writes: usize) {
        let goal = self.acknowledged.load(Relaxed) + writes;
        let reached = async || (self.acknowledged.load(Relaxed) >= goal).then_some(()).ok_or(goal);
        eventually("the writes", reached).await;
    }

    /// Call this once all nodes are gone, unless the writers are persistent.
    pub async fn finish(self) -> Record {
        self.is_over.store(true, Relaxed);
        let mut record = Record(Vec::new());
        for writer in self.writers {
            record.0.push(within_limit("a writer's end", writer).await.unwrap());
        }
        record
    }
}

/// For each writer, the revision of each step.
pub struct Record(Vec<Vec<i64>>);

/// A key after a change. A deleted one has only its key and its `mod_revision`.
#[derive(Clone, Debug, Default, PartialEq)]
struct Shown {
    key: String,
    value: Vec<u8>,
    create_revision: i64,
    mod_revision: i64,
    version: i64,
}

impl Shown {
    fn of(kv: &KeyValue) -> Self {
        Self {
            key: kv.key_str().unwrap().to_owned(),
            value: kv.value().to_vec(),
            create_revision: kv.create_revision(),
            mod_revision: kv.mod_revision(),
            version: kv.version(),
        }
    }
}

impl Record {
    pub fn writes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn save(&self, path: &Path) {
        fs::write(path, serde_json::to_vec(&self.0).unwrap()).unwrap();
    }

    pub fn load(path: &Path) -> Self {
        Self(serde_json::from_slice(&fs::read(path).unwrap()).unwrap())
    }

    /// Adds each writer's one unanswered write, if that has taken effect.
    pub async fn settle(&mut self, node: &Node) {
        let mut client = node.connect().await;
        client.put(LAST_KEY, "", None).await.unwrap();
        client.delete(LAST_KEY, None).await.unwrap();
        for (writer, revisions) in self.0.iter_mut().enumerate() {
            let found = client.get(counter(writer), None).await.unwrap();
            let is_next = |kv: &&KeyValue| kv.version() as usize == revisions.len() + 1;
            revisions.extend(found.kvs().first().filter(is_next).map(KeyValue::mod_revision));
        }
    }

    fn events(&self) -> Vec<Shown> {
        let (mut events, mut keys) = (Vec::new(), BTreeMap::new());
        for (writer, revisions) in self.0.iter().enumerate() {
            for (step, &mod_revision) in revisions.iter().enumerate() {
                for (key, value) in script(writer, step) {
                    let (create_revision, version) = keys.remove(&key).unwrap_or((mod_revision, 1));
                    events.push(if let Some(value) = value {
                        keys.insert(key.clone(), (create_revision, version + 1));
                        Shown { key, value, create_revision, mod_revision, version }
                    } else {
                        Shown { key, mod_revision, ..Shown::default() }
                    });
                }
            }
        }
        events.sort_by_key(|event| event.mod_revision);
        events
    }

    /// A watch from the first revision must show exactly the recorded events.
    pub async fn assert_events_on(&self, node: &Node) {
        let options = WatchOptions::new().with_prefix().with_start_revision(1);
        let mut stream = node.connect().await.watch(PREFIX, Some(options)).await.unwrap();
        let mut expected = self.events().into_iter();
        loop {
            let response = within_limit("an event", stream.message()).await.unwrap().unwrap();
            assert!(!response.canceled(), "{response:?}");
            for event in response.events() {
                let shown = Shown::of(event.kv().unwrap());
                if shown.key == LAST_KEY {
                    return assert_eq!(None, expected.next(), "on {}", node.name);
                }
                assert_eq!(event.event_type() == EventType::Delete, shown.version == 0);
                assert_eq!(Some(shown), expected.next(), "on {}", node.name);
            }
        }
    }

    /// The node must have exactly the keys that the events up to `revision` leave.
    pub async fn assert_keys_on(&self, node: &Node, revision: i64) {
        let events = self.events().into_iter().filter(|event| event.mod_revision <= revision);
        let mut expected = BTreeMap::new();
        expected.extend(events.map(|event| (event.key.clone(), event)));
        expected.retain(|_, last| last.version > 0);
        assert!(!expected.is_empty());
        let mut client = node.connect().await.kv_client().max_decoding_message_size(usize::MAX);
        let found = client.get(PREFIX, Some(GetOptions::new().with_prefix())).await.unwrap();
        assert_eq!(found.kvs().len(), expected.len(), "on {}", node.name);
        for (kv, expected) in found.kvs().iter().zip(expected.into_values()) {
            assert_eq!(Shown::of(kv), expected, "on {}", node.name);
        }
    }
}
