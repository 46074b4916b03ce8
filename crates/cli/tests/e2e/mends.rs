//! Every running node has a bad table, so one mends its state with the others' rows.

use std::fs;

use etcd_client::{GetOptions, LeaseTimeToLiveOptions, PutOptions};

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::program::eventually;
use crate::repair::state_files;
use crate::tools::flip_a_bit;

const LEASE: i64 = 77;
const KEYS: usize = 400;

/// These lie between the other keys, so that each bad block takes some of them.
fn leased_keys() -> Vec<Vec<u8>> {
    (0..KEYS).step_by(8).map(|number| format!("key/{number:06}/hold").into_bytes()).collect()
}

/// Returns a stopped cluster, whose first `damaged` nodes have each lost a different block.
async fn cluster_with_bad_tables(size: u16, damaged: usize) -> Cluster {
    let mut cluster = Cluster::start(size, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    cluster.write(KEYS, 100).await;
    let (mut client, mut last) = (cluster.nodes[0].connect().await, 0);
    let options = etcd_client::LeaseGrantOptions::new().with_id(LEASE);
    client.lease_grant(3600, Some(options)).await.unwrap();
    for key in leased_keys() {
        let options = PutOptions::new().with_lease(LEASE);
        let put = async || client.put(key.clone(), "held", Some(options.clone())).await;
        last = eventually("a put", put).await.header().unwrap().revision();
    }
    trim_past(&mut cluster, last.cast_unsigned()).await;
    cluster.assert_nothing_is_lost().await;
    cluster.stop_all().await;
    let values = cluster.acknowledged.values().skip(50).step_by(KEYS / 4);
    for (node, (_, value)) in cluster.nodes[..damaged].iter().zip(values) {
        let mut flips = 0;
        for table in state_files(node, "sst") {
            let offset = fs::read(&table).unwrap().windows(20).position(|it| it == &value[40..60]);
            flips += offset.inspect(|offset| flip_a_bit(&table, *offset as u64)).iter().len();
        }
        assert!(flips > 0, "no table of {} has the value", node.name);
    }
    cluster
}

/// The lease must still have exactly its keys, and take exactly those with it.
async fn assert_mended_with_the_lease(cluster: &Cluster) {
    cluster.assert_nothing_is_lost().await;
    assert!(cluster.nodes.iter().any(|node| node.messages().contains("the state is mended")));
    let assert_held = async |expected: Vec<Vec<u8>>| {
        for node in &cluster.nodes {
            let (mut client, all) = (node.connect().await, GetOptions::new().with_prefix());
            let get = async || client.get("key/", Some(all.clone().with_keys_only())).await;
            let got = eventually("the keys", get).await;
            let holds = got.kvs().iter().filter(|it| it.key().ends_with(b"/hold"));
            assert!(holds.map(|it| it.key().to_vec()).eq(expected.clone()), "on {}", node.name);
        }
    };
    assert_held(leased_keys()).await;
    let mut client = cluster.nodes[0].connect().await;
    let options = LeaseTimeToLiveOptions::new().with_keys();
    let ask = async || client.lease_time_to_live(LEASE, Some(options.clone())).await;
    let lease = eventually("the lease", ask).await;
    let mut attached = lease.keys().to_vec();
    attached.sort();
    assert!((1..=3600).contains(&lease.ttl()) && attached == leased_keys(), "{lease:?}");
    client.lease_revoke(LEASE).await.unwrap();
    assert_held(Vec::new()).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_mend_keeps_a_lease_with_its_keys() {
    let mut cluster = Box::pin(cluster_with_bad_tables(3, 3)).await;
    cluster.start_all().await;
    Box::pin(assert_mended_with_the_lease(&cluster)).await;
}

/// The one sound member accepts connections, and answers nothing.
#[tokio::test]
async fn a_mend_does_not_wait_for_a_member_that_hangs() {
    let mut cluster = Box::pin(cluster_with_bad_tables(5, 4)).await;
    let mut hung = cluster.nodes.pop().unwrap();
    hung.start();
    hung.status().await;
    hung.freeze();
    cluster.start_all().await;
    Box::pin(assert_mended_with_the_lease(&cluster)).await;
    hung.thaw();
    cluster.nodes.push(hung);
    cluster.assert_nothing_is_lost().await;
}
