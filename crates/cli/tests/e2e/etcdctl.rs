//! Tests with Debian's etcdctl, unchanged.

use serde_json::Value;

use crate::cluster::Cluster;
use crate::program::{assert_says, etcdctl, etcdctl_command, eventually, run};

#[tokio::test]
async fn etcdctl_reads_and_writes() {
    let cluster = Cluster::start(1, "").await;
    let at = &cluster.endpoints();
    for (arguments, output) in [
        ("put slot/1 ada", "OK\n"),
        ("put slot/2 ben", "OK\n"),
        ("put slot/2 cy --prev-kv", "OK\nslot/2\nben\n"),
        ("get slot/1", "slot/1\nada\n"),
        ("get slot/ --prefix --order DESCEND --limit 1", "slot/2\ncy\n"),
        ("get slot/1 --consistency s --print-value-only", "ada\n"),
        ("del slot/2", "1\n"),
        ("del slot/2", "0\n"),
        ("alarm list", ""),
    ] {
        assert_eq!(etcdctl(at, arguments).await.as_deref(), Ok(output), "{arguments}");
    }
    let claim = "create(\"slot/3\") = \"0\"\n\nput slot/3 dee\n\nget slot/3\n\n";
    assert_says(&run(&mut etcdctl_command(at, "txn"), claim).await.unwrap(), "SUCCESS");
    assert_says(
        &run(&mut etcdctl_command(at, "txn"), claim).await.unwrap(),
        "FAILURE\n\nslot/3\ndee",
    );
}

#[tokio::test]
async fn what_is_not_served_is_a_clear_error() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(3, 10).await;
    let past = cluster.acknowledged["key/000000"].0;
    etcdctl(&cluster.endpoints(), &format!("compaction {}", past + 1)).await.unwrap();
    for (arguments, words) in [
        (format!("get key/000001 --rev {past}").as_str(), "compacted"),
        ("get key --rev 999999999", "future revision"),
        ("member update 1 --peer-urls http://127.0.0.1:1", "member not found"),
        ("compaction 999999999", "future revision"),
    ] {
        assert_says(&etcdctl(&cluster.endpoints(), arguments).await.unwrap_err(), words);
    }
}

#[tokio::test]
async fn etcdctl_shows_endpoints_and_moves_the_leader() {
    let cluster = Cluster::start(3, "").await;
    let at = &cluster.endpoints();
    eventually("health", async || etcdctl(at, "endpoint health --cluster").await).await;
    for _ in 0..3 {
        let next = cluster.follower().await;
        let id = cluster.nodes[next].status().await.member_id;
        eventually("a move", async || etcdctl(at, &format!("move-leader {id:x}")).await).await;
        assert_eq!(cluster.leader().await, next);

        let shown = etcdctl(at, "endpoint status -w json").await.unwrap();
        let shown: Vec<Value> = serde_json::from_str(&shown).unwrap();
        assert_eq!(shown.len(), 3);
        assert!(shown.iter().all(|endpoint| endpoint["Status"]["leader"] == id), "{shown:?}");
    }
    etcdctl(at, "move-leader 1234").await.unwrap_err();
}

#[tokio::test]
async fn etcdctl_shows_an_endpoint_that_is_given_as_a_url() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(1, 10).await;
    let url = format!("http://{}", cluster.nodes[0].client);
    for arguments in ["endpoint status", "endpoint status --cluster"] {
        assert_says(&etcdctl(&url, arguments).await.unwrap(), &url);
    }
}

#[tokio::test]
async fn the_hash_of_a_revision_is_the_same_on_all_members_whatever_is_written_later() {
    let mut cluster = Cluster::start(3, "").await;
    let at = &cluster.endpoints();
    let hash = async |revision: i64| {
        let shown = etcdctl(at, &format!("endpoint hashkv -w json --rev {revision}")).await?;
        let shown: Vec<Value> = serde_json::from_str(&shown).unwrap();
        let hashes: Vec<_> =
            shown.iter().map(|it| it["HashKV"]["hash"].as_u64().unwrap()).collect();
        assert_eq!(hashes, [hashes[0]; 3]);
        Ok::<_, String>(hashes[0])
    };
    cluster.write(100, 10).await;
    cluster.write(40, 1 << 20).await;
    let (revision, first) =
        (cluster.acknowledged["key/000139"].0, eventually("a hash", async || hash(0).await).await);
    let mut seen = vec![first];
    for change in ["put key/000139 other", "put key/000139 other", "del key/000000", "put z z"] {
        eventually(change, async || etcdctl(at, change).await).await;
        let next = eventually("a hash", async || hash(0).await).await;
        assert!(!seen.contains(&next), "{change}");
        seen.push(next);
    }
    cluster.nodes[0].stop().await;
    cluster.start_all().await;
    assert_eq!(eventually("a hash", async || hash(revision).await).await, first);
    assert_says(&hash(1 << 40).await.unwrap_err(), "required revision is a future revision");
    etcdctl(at, &format!("compaction {}", revision + 1)).await.unwrap();
    assert_eq!(Some(eventually("a hash", async || hash(0).await).await), seen.pop());
    assert_says(&hash(revision).await.unwrap_err(), "required revision has been compacted");
    assert_eq!(etcdctl(at, "defrag --cluster").await.unwrap().matches("Finished").count(), 3);
}
