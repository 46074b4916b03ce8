//! An operator moves from a real etcd with `tidemark import`.

use bytes::Bytes;
use futures_util::future::join_all;
use tempfile::TempDir;
use tidemark_cluster::{ClusterSpec, System};
use tidemark_etcd::{Client, method, pb};

use crate::cluster::Cluster;
use crate::program::{
    TIME_LIMIT, assert_says, etcdctl, etcdctl_command, eventually, run, tidemark,
};

struct Etcd {
    client: Client,
    _process: tidemark_cluster::Cluster,
    _dir: TempDir,
}

impl Etcd {
    /// It has the keys `slot/0` to `slot/299`.
    async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let spec = ClusterSpec { nodes: 1, ..ClusterSpec::new(System::Etcd, dir.path()) };
        let mut process = tidemark_cluster::Cluster::new(spec).unwrap();
        process.start_new().unwrap();
        let client = Client::new(&process.nodes()[0].client).with_timeout(TIME_LIMIT);
        eventually("etcd", async || etcdctl(client.address(), "get any").await).await;
        let etcd = Self { client, _process: process, _dir: dir };
        join_all((0..300).map(|n| etcd.put(format!("slot/{n}"), vec![n as u8; n], 0))).await;
        etcd
    }

    async fn put(&self, key: impl Into<Bytes>, value: Vec<u8>, lease: i64) {
        let (key, value) = (key.into(), value.into());
        self.client.put(&pb::PutRequest { key, value, lease, ..Default::default() }).await.unwrap();
    }

    async fn import(&self, into: &str, flags: &str) -> Result<String, String> {
        let from = self.client.address();
        tidemark(&format!("import --from {from} --endpoints {into} {flags}")).await
    }
}

async fn all_keys(endpoint: &str) -> Vec<pb::KeyValue> {
    let all = pb::RangeRequest { key: "\0".into(), range_end: "\0".into(), ..Default::default() };
    Client::new(endpoint).with_timeout(TIME_LIMIT).range(&all).await.unwrap().kvs
}

async fn delete_all_keys(endpoint: &str) {
    run(etcdctl_command(endpoint, "del --from-key").arg(""), "").await.unwrap();
}

#[tokio::test]
async fn keys_and_leases_arrive_at_revisions_that_etcd_never_used() {
    let (etcd, mut cluster) = (Etcd::start().await, Cluster::start(1, "").await);
    let at = &cluster.endpoints();
    for id in [7, 8] {
        let grant = pb::LeaseGrantRequest { ttl: 3600, id };
        etcd.client.call::<()>(method::LEASE_GRANT, &grant).await.unwrap();
    }
    etcd.put("slot/held", b"ada".into(), 7).await;
    etcd.put(&b"\0"[..], vec![1; 1_500_000], 0).await;
    etcd.put(&b"\xff\xff"[..], Vec::new(), 0).await;

    assert_says(&etcd.import(at, "").await.unwrap_err(), "add --reuse-revisions");
    cluster.nodes[0].stop().await;
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    cluster.start_new("--from-seed").await;
    assert_says(&etcd.import(at, "").await.unwrap(), "Imported 303 keys and 2 leases.");

    let (theirs, ours) = (all_keys(etcd.client.address()).await, all_keys(at).await);
    let content = |row: &pb::KeyValue| (row.key.clone(), row.value.clone(), row.lease);
    assert!(ours.iter().map(content).eq(theirs.iter().map(content)));
    let last_of_etcd = theirs.iter().map(|row| row.mod_revision).max().unwrap();
    assert!(ours.iter().all(|row| row.create_revision > last_of_etcd));
    let past = etcdctl(at, &format!("get slot/1 --rev {last_of_etcd}")).await;
    assert_says(&past.unwrap_err(), "compacted");
    assert_says(&etcdctl(at, "lease timetolive 8").await.unwrap(), "granted with TTL(3600s)");
    assert_says(&etcd.import(at, "").await.unwrap_err(), "has keys already");
    // The leases stay, as they would after a failed import.
    delete_all_keys(at).await;
    etcdctl(etcd.client.address(), "lease revoke 8").await.unwrap();
    let longer = pb::LeaseGrantRequest { ttl: 7200, id: 8 };
    etcd.client.call::<()>(method::LEASE_GRANT, &longer).await.unwrap();
    assert_says(&etcd.import(at, "").await.unwrap(), "Imported 303 keys and 2 leases.");
    assert_says(&etcdctl(at, "lease timetolive 8").await.unwrap(), "granted with TTL(7200s)");

    delete_all_keys(at).await;
    etcdctl(etcd.client.address(), "lease revoke 7").await.unwrap();
    assert_says(&etcd.import(at, "").await.unwrap(), "Imported 302 keys and 1 leases.");
    assert_says(&etcdctl(at, "lease timetolive 7").await.unwrap(), "already expired");
}

#[tokio::test]
async fn an_import_that_cannot_be_whole_fails_and_can_be_repeated() {
    let (etcd, cluster) = (Etcd::start().await, Cluster::start(1, "").await);
    let at = &cluster.endpoints();
    let import = async || {
        delete_all_keys(at).await;
        etcd.import(at, "--reuse-revisions").await
    };

    etcd.put("long".repeat(5000), Vec::new(), 0).await;
    assert_says(&import().await.unwrap_err(), "the key that begins with \"longlong");
    etcdctl(etcd.client.address(), "del long --prefix").await.unwrap();
    assert_says(&import().await.unwrap(), "Imported 300 keys");

    let forgotten_client = async {
        loop {
            etcd.put("slot/1", vec![1], 0).await;
        }
    };
    let overlap = eventually("a write during an import", async || import().await.err().ok_or(()));
    tokio::select! {
        () = forgotten_client => {}
        failure = overlap => assert_says(&failure, "\"slot/1\" has changed during the import"),
    }
}

#[tokio::test]
async fn keys_that_etcd_protected_stay_protected() {
    let (etcd, cluster) = (Etcd::start().await, Cluster::start(1, "").await);
    let at = &cluster.endpoints();
    let turn_users_on = ["user add root:secret", "auth enable"];
    let add_seller = [
        "role add seller",
        "role grant-permission seller read slot/",
        "role grant-permission seller read slot/ --prefix",
        "role grant-permission seller write slot/ --prefix",
        "user add sales:old",
        "user grant-role sales seller",
    ];
    for line in add_seller.iter().chain(&turn_users_on) {
        etcdctl(etcd.client.address(), line).await.unwrap();
    }

    let flags = "--reuse-revisions --from-user root:secret --user root:secret";
    assert_says(&etcd.import(at, flags).await.unwrap_err(), "etcd has users on");
    assert_eq!(all_keys(at).await, []);
    for line in turn_users_on {
        etcdctl(at, line).await.unwrap();
    }
    assert_says(&etcd.import(at, flags).await.unwrap(), "Added the user \"sales\"");

    let passwd = "--user root:secret user passwd sales --interactive=false";
    run(&mut etcdctl_command(at, passwd), "new\n").await.unwrap();
    etcdctl(at, "--user sales:new put slot/1 ada").await.unwrap();
    assert_says(&etcdctl(at, "--user sales:new get slot/1").await.unwrap(), "ada");
    assert_says(&etcdctl(at, "--user sales:new put other ada").await.unwrap_err(), "denied");
}

#[tokio::test]
async fn a_hold_that_a_client_releases_during_an_import_fails_it() {
    let (etcd, cluster) = (Etcd::start().await, Cluster::start(1, "").await);
    let at = &cluster.endpoints();
    let grant = pb::LeaseGrantRequest { ttl: 3600, id: 7 };
    etcd.client.call::<()>(method::LEASE_GRANT, &grant).await.unwrap();

    // The import has taken etcd's revision by the time that it calls the cluster.
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let through = proxy.local_addr().unwrap().to_string();
    let release_and_forward = async {
        loop {
            let (mut caller, _) = proxy.accept().await.unwrap();
            etcdctl(etcd.client.address(), "del hold").await.unwrap();
            let mut node = tokio::net::TcpStream::connect(at).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut caller, &mut node).await },
            );
        }
    };
    let import = eventually("an import that reaches the cluster", async || {
        etcd.put("hold", b"ada".into(), 7).await;
        let failure = etcd.import(&through, "--reuse-revisions").await.unwrap_err();
        if failure.contains("cannot read from the cluster") { Err(failure) } else { Ok(failure) }
    });
    tokio::select! {
        () = release_and_forward => {}
        failure = import => assert_says(&failure, "\"hold\" has changed during the import"),
    }
}
