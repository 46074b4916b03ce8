//! Clients that sell slots, and the checks that tests of recoveries share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etcd_client::{Compare, CompareOp, GetOptions, Txn, TxnOp, TxnResponse, WatchOptions};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::cluster::assert_revisions;
use crate::node::Node;
use crate::program::{assert_says, eventually};

/// How long a node that must not answer is given to do so.
const TIME_TO_ANSWER: Duration = Duration::from_secs(1);

fn claim(slot: &str, buyer: &str) -> Txn {
    let is_free = Compare::create_revision(slot, CompareOp::Equal, 0);
    Txn::new().when([is_free]).and_then([TxnOp::put(slot, buyer, None)])
}

/// Claims a slot once, and returns the answer if there is one within a second.
pub async fn try_to_sell(node: &Node, slot: &str, buyer: &str) -> Option<TxnResponse> {
    let mut client = node.connect().await.kv_client();
    timeout(TIME_TO_ANSWER, client.txn(claim(slot, buyer))).await.ok()?.ok()
}

/// Claims a slot until it is sold, and requires that this buyer has it. Returns the sale's revision.
pub async fn sell(node: &Node, slot: &str, buyer: &str) -> u64 {
    let client = node.connect().await.kv_client();
    eventually("a sale", async || client.clone().txn(claim(slot, buyer)).await).await;
    let (owner, revision) = owner(node, slot).await.unwrap();
    assert_eq!(owner, buyer);
    revision
}

/// Who has bought a slot, and at which revision.
pub async fn owner(node: &Node, slot: &str) -> Option<(String, u64)> {
    let client = node.connect().await.kv_client();
    let got = eventually("a get", async || client.clone().get(slot, None).await).await;
    let sale = got.kvs().first()?;
    Some((sale.value_str().unwrap().to_owned(), sale.mod_revision().cast_unsigned()))
}

/// Clients that keep claiming new slots, and the revision of each claim that was acknowledged.
#[derive(Default)]
pub struct Sales {
    clients: JoinSet<()>,
    sold: Arc<Mutex<BTreeMap<String, i64>>>,
}

impl Sales {
    pub async fn through(nodes: &[Node]) -> Self {
        let mut sales = Self::default();
        for node in nodes.iter().flat_map(|node| [node; 2]) {
            let mut client = node.connect().await.kv_client();
            let sold = sales.sold.clone();
            sales.clients.spawn(async move {
                loop {
                    let slot = format!("slot/{:016x}", fastrand::u64(..));
                    if let Ok(reply) = client.txn(claim(&slot, "sold")).await {
                        assert!(reply.succeeded(), "{slot} was free");
                        sold.lock().unwrap().insert(slot, reply.header().unwrap().revision());
                    }
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            });
        }
        sales.await_more().await;
        sales
    }

    pub async fn await_more(&self) {
        let count = || self.sold.lock().unwrap().len();
        let wanted = count() + 20;
        eventually("more sales", async || (count() >= wanted).then_some(()).ok_or(count())).await;
    }

    pub async fn stop(&mut self) {
        self.clients.abort_all();
        while let Some(ended) = self.clients.join_next().await {
            assert!(ended.unwrap_err().is_cancelled(), "a client failed");
        }
    }

    pub async fn assert_kept_by(&self, nodes: &[Node]) {
        let sold = self.sold.lock().unwrap().clone();
        for node in nodes {
            let client = node.connect().await;
            let all = Some(GetOptions::new().with_prefix().with_keys_only());
            let get = async || client.kv_client().get("slot/", all.clone()).await;
            let got = eventually("the slots", get).await;
            let held: BTreeMap<&str, i64> =
                got.kvs().iter().map(|kv| (kv.key_str().unwrap(), kv.mod_revision())).collect();
            let lost = sold.keys().filter(|slot| !held.contains_key(slot.as_str())).count();
            assert_eq!(lost, 0, "{} has lost some of {} sales", node.name, sold.len());
            let shown =
                sold.iter().map(|(slot, acknowledged)| (*acknowledged, held[slot.as_str()]));
            assert_revisions(node, shown.collect()).await;
        }
    }
}

pub fn assert_none_set_its_data_aside(nodes: &[Node]) {
    for node in nodes {
        for aside in ["log/aside", "state/aside"] {
            assert!(!node.data_dir.join(aside).exists(), "{} has {aside}", node.name);
        }
    }
}

/// The node must not even serve a local read or a watch, which would show revisions that the
/// cluster never reaches.
pub async fn assert_serves_nothing(node: &Node) {
    let mut reader = node.connect().await.kv_client();
    let mut watcher = node.connect().await.watch_client();
    let read = reader.get("key/000000", Some(GetOptions::new().with_serializable()));
    let watch = async {
        let from_the_start = Some(WatchOptions::new().with_start_revision(1));
        let mut stream = watcher.watch("key/000000", from_the_start).await?;
        stream.message().await
    };
    let (read, watch, sale) = tokio::join!(
        timeout(TIME_TO_ANSWER, read),
        timeout(TIME_TO_ANSWER, watch),
        Box::pin(try_to_sell(node, "unsold", "nobody"))
    );
    assert!(!matches!(read, Ok(Ok(_))), "{read:?}");
    assert!(!matches!(watch, Ok(Ok(_))), "{watch:?}");
    assert!(sale.is_none(), "{sale:?}");
}

/// Waits until the node has halted for this reason. It must raise the alarm, and serve nothing.
pub async fn await_halt(node: &Node, reason: &str) {
    assert!(node.await_reason(reason).await.halted);
    assert_says(&node.get("/metrics").await.unwrap().1, "tidemark_halted 1\n");
    assert_eq!(node.get("/readyz").await.unwrap().0, 503);
    assert_serves_nothing(node).await;
}
