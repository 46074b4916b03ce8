//! The JSON gateway, as curl sees it.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tidemark_cluster::{ClusterSpec, System};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio::process::{Child, ChildStdout, Command};

use crate::cluster::Cluster;
use crate::program::{assert_says, command, eventually, run, within_limit};
use crate::tls::Certificates;

const VERSIONS: [&str; 2] = ["--http1.1", "--http2-prior-knowledge"];

pub fn base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

/// One node's gateway, and the flags with which curl reaches it.
pub struct Curl {
    url: String,
    flags: String,
}

/// A response that is still arriving. Dropping it hangs up.
pub struct Stream {
    lines: Lines<BufReader<ChildStdout>>,
    _curl: Child,
}

impl Stream {
    pub async fn next(&mut self) -> Value {
        let line = within_limit("a line", self.lines.next_line()).await.unwrap();
        line.map_or(Value::Null, |line| serde_json::from_str(&line).unwrap())
    }
}

impl Curl {
    pub fn new(address: &str, flags: &str) -> Self {
        let scheme = if flags.contains("--cacert") { "https" } else { "http" };
        Self { url: format!("{scheme}://{address}"), flags: flags.to_owned() }
    }

    fn command(&self, path: &str, flags: &str) -> Command {
        command("curl", &format!("-sSN --noproxy * {} {flags} {}{path}", self.flags, self.url))
    }

    async fn request(&self, path: &str, flags: &str, body: &str) -> Result<(u16, Value), String> {
        let output = run(self.command(path, flags).args(["-w", "%{http_code}"]), body).await?;
        let (body, status) = output.split_at(output.len() - 3);
        Ok((status.parse().unwrap(), serde_json::from_str(body).map_err(|_| body.to_owned())?))
    }

    pub async fn post(&self, path: &str, body: &impl ToString) -> (u16, Value) {
        self.request(&format!("/v3/{path}"), "--data-binary @-", &body.to_string()).await.unwrap()
    }

    pub async fn call(&self, path: &str, body: Value) -> Value {
        let (status, reply) = self.post(path, &body).await;
        assert_eq!(status, 200, "{path}: {reply}");
        reply
    }

    pub fn stream(&self, path: &str, body: &Value) -> Stream {
        let mut curl = self.command(&format!("/v3/{path}"), "");
        let mut curl = curl.args(["-d", &body.to_string()]).spawn().unwrap();
        Stream { lines: BufReader::new(curl.stdout.take().unwrap()).lines(), _curl: curl }
    }
}

/// Runs `script` on a new etcd and on a new cluster for each version of HTTP. All must return the same replies.
pub async fn assert_same_as_etcd(script: impl AsyncFn(&Curl) -> Vec<Value>) {
    let dir = tempfile::tempdir().unwrap();
    let spec = ClusterSpec { nodes: 1, ..ClusterSpec::new(System::Etcd, dir.path()) };
    let mut etcd = tidemark_cluster::Cluster::new(spec).unwrap();
    etcd.start_new().unwrap();
    let at_etcd = Curl::new(&etcd.nodes()[0].client, "");
    eventually("etcd", async || at_etcd.request("/health", "-f", "").await).await;
    let expected = comparable(script(&at_etcd).await);
    for version in VERSIONS {
        // An election would fail a request, and nothing here is tried twice.
        let cluster = Cluster::start(3, "--election-timeout 5s").await;
        let follower = &cluster.nodes[cluster.follower().await];
        let got = comparable(script(&Curl::new(&follower.client, version)).await);
        let different: Vec<_> = std::iter::zip(&got, &expected)
            .filter(|(got, expected)| got != expected)
            .map(|(got, expected)| format!("ours: {got}\netcd: {expected}"))
            .collect();
        assert!(
            different.is_empty() && got.len() == expected.len(),
            "{version}\n{}",
            different.join("\n")
        );
    }
}

/// Empties the headers, and replaces each revision by its rank among them all, since ours have gaps.
fn comparable(replies: Vec<Value>) -> Vec<Value> {
    fn visit(value: &mut Value, name: &str, change: &mut impl FnMut(&mut String)) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(|it| visit(it, name, change)),
            Value::Object(fields) => {
                // While a lease exists, the present revision rises by itself.
                if let Some(header) = fields.get_mut("header").and_then(Value::as_object_mut) {
                    header.clear();
                }
                fields.iter_mut().for_each(|(name, it)| visit(it, name, change));
            }
            Value::String(text) if name.ends_with("_revision") || name == "rev" => change(text),
            _ => {}
        }
    }
    let (mut replies, mut revisions) = (Value::Array(replies), BTreeSet::<u64>::new());
    visit(&mut replies, "", &mut |text| _ = revisions.insert(text.parse().unwrap()));
    visit(&mut replies, "", &mut |text| {
        *text = revisions.range(..text.parse::<u64>().unwrap()).count().to_string();
    });
    serde_json::from_value(replies).unwrap()
}

#[tokio::test]
async fn json_gets_the_answers_that_etcd_gives() {
    assert_same_as_etcd(async |curl| {
        let (a, b, z) = (base64("a"), base64([b'b', 0xff, 0xfe]), base64("z"));
        let long = base64(vec![0xfb; 40_000]);
        let first = curl.call("kv/put", json!({"key": a, "value": long})).await;
        let from = &first["header"]["revision"];
        let create = json!({"key": a, "range_end": z, "start_revision": from, "prev_kv": true});
        let mut watch = curl.stream("watch", &json!({"create_request": create}));
        let mut replies = vec![watch.next().await, watch.next().await];
        let (put, all) =
            (json!({"key": b, "value": long, "lease": "7"}), json!({"key": a, "range_end": z}));
        let claim = json!({
            "compare": [{"key": b, "target": "CREATE", "create_revision": 0}],
            "success": [{"request_put": put}, {"requestRange": all}],
            "failure": [{"request_txn": {"success": [{"request_range": all}]}}],
        });
        for (path, request, has_event) in [
            ("lease/grant", json!({"ID": 7, "TTL": "600"}), false),
            ("lease/grant", json!({"ID": "7", "TTL": 600}), false),
            ("kv/txn", claim.clone(), true),
            ("kv/txn", claim, false),
            ("kv/range", json!({"key": a, "rangeEnd": z, "limit": 1, "unknown": [1]}), false),
            (
                "kv/range",
                json!({"key": a, "range_end": z, "sort_order": 2, "keys_only": true}),
                false,
            ),
            ("kv/range", json!({"key": z, "serializable": true, "limit": null}), false),
            ("kv/range", json!({"key": a, "revision": 1_000_000}), false),
            ("kv/put", json!({"key": a, "value": z, "prev_kv": true}), true),
            ("kv/put", json!({"key": a, "lease": 8}), false),
            ("kv/put", json!({}), false),
            ("lease/keepalive", json!({"ID": "7"}), false),
            ("lease/keepalive", json!({"ID": "8"}), false),
            ("lease/leases", json!({}), false),
            ("kv/lease/timetolive", json!({"ID": 8}), false),
            ("lease/revoke", json!({"ID": 7}), true),
            ("kv/deleterange", json!({"key": a, "prev_kv": true}), true),
            ("kv/compaction", json!({"revision": from}), false),
            ("kv/compaction", json!({"revision": from}), false),
            ("cluster/member/promote", json!({"ID": "18446744073709551615"}), false),
        ] {
            let (status, reply) = curl.post(path, &request).await;
            // etcd 3.4 gives 412 for a failed precondition, and later ones give 400.
            replies.push(json!([path, if status == 412 { 400 } else { status }, reply]));
            if has_event {
                replies.push(watch.next().await);
            }
        }
        replies
    })
    .await;
}

#[tokio::test]
async fn base64_may_have_line_breaks() {
    assert_same_as_etcd(async |curl| {
        let put = json!({"key": "YQ==\n", "value": "YWJj\r\nZGVm\nZw==\n"});
        curl.call("kv/txn", json!({"success": [{"request_put": put}]})).await;
        vec![curl.call("kv/range", json!({"key": "YQ=="})).await]
    })
    .await;
}

#[tokio::test]
async fn bad_requests_get_clear_errors_and_change_nothing() {
    let cluster = Cluster::start(1, "").await;
    let put_of = |bytes| json!({"key": "YQ==", "value": base64(vec![0; bytes])}).to_string();
    let nested = r#"{"success":[{"request_txn":"#.repeat(10_000);
    for version in VERSIONS {
        let curl = Curl::new(&cluster.nodes[0].client, version);
        for (path, body, status, words) in [
            ("kv/put", r#"{"key": "YQ==""#, 400, "not the JSON of a PutRequest: EOF"),
            ("kv/put", r#"{"key": "YQ=="} and more"#, 400, "trailing characters"),
            ("kv/put", r#"{"key": "a key"}"#, 400, "base64"),
            ("kv/put", r#"{"key": "YQ==", "lease": 0.5}"#, 400, "expected integer"),
            ("kv/put", &put_of(1600 << 10), 400, "etcdserver: request is too large"),
            ("kv/put", &put_of(5 << 20), 400, "etcdserver: request is too large"),
            (
                "kv/txn",
                r#"{"compare": [{"key": "YQ==", "result": "GRATER"}], "success": [{"request_put": {"key": "YQ=="}}]}"#,
                400,
                "GRATER",
            ),
            ("kv/txn", &nested, 400, "recursion limit"),
            ("watch", "[]", 400, "not the JSON of a WatchRequest"),
            ("kv/get", "{}", 404, "no method has this path"),
        ] {
            let (got, reply) = curl.post(path, &body).await;
            assert_says(&reply["error"].to_string(), words);
            assert_eq!(got, status, "{reply}");
        }
        for (flags, status) in [("-X PUT -d @-", 405), ("-H Origin:null -d @-", 403)] {
            assert_eq!(curl.request("/v3/kv/put", flags, &put_of(1)).await.unwrap().0, status);
        }
        let curl = Curl { flags: curl.flags + " -H Grpc-Metadata-Content-Length:1", ..curl };
        assert_eq!(curl.call("kv/range", json!({"key": "YQ=="})).await["kvs"], Value::Null);
    }
}

#[tokio::test]
async fn a_range_of_any_size_arrives_whole() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(300, 100).await;
    cluster.write(34, 1 << 20).await;
    for version in VERSIONS {
        let all = json!({"key": base64("key/"), "range_end": base64("key0")});
        let reply = Curl::new(&cluster.nodes[0].client, version).call("kv/range", all).await;
        let row = |(key, (revision, value)): (_, &(i64, Vec<u8>))| {
            let at = revision.to_string();
            json!({"key": base64(key), "value": base64(value), "create_revision": at, "mod_revision": at, "version": "1"})
        };
        assert!(reply["kvs"] == cluster.acknowledged.iter().map(row).collect::<Value>());
        assert_eq!(reply["count"], "334");
    }
}

#[tokio::test]
async fn renewals_are_answered_one_to_a_chunk_while_their_request_goes_on() {
    let cluster = Cluster::start(1, "").await;
    let at = &cluster.nodes[0].client;
    Curl::new(at, "").call("lease/grant", json!({"ID": 7, "TTL": 600})).await;
    let mut socket = BufReader::new(TcpStream::connect(at).await.unwrap());
    let head = "POST /v3/lease/keepalive HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
    socket.write_all(head.as_bytes()).await.unwrap();
    for _ in 0..3 {
        socket.write_all(b"3\r\n{\"I\r\n5\r\nD\":7}\r\n").await.unwrap();
        let chunk_bytes = loop {
            let line = within_limit("a chunk", (&mut socket).lines().next_line()).await;
            if let Ok(bytes) = usize::from_str_radix(&line.unwrap().unwrap(), 16) {
                break bytes;
            }
        };
        let mut chunk = vec![0; chunk_bytes];
        socket.read_exact(&mut chunk).await.unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&chunk).unwrap()["result"]["TTL"], "600");
    }
}

#[tokio::test]
async fn a_node_that_stops_tells_its_watchers() {
    let mut cluster = Cluster::start(1, "").await;
    let create = json!({"create_request": {"key": "YQ=="}});
    let mut watches =
        VERSIONS.map(|it| Curl::new(&cluster.nodes[0].client, it).stream("watch", &create));
    for watch in &mut watches {
        assert_eq!(watch.next().await["result"]["created"], true);
    }
    cluster.nodes[0].stop().await;
    for watch in &mut watches {
        assert_eq!(watch.next().await["error"]["grpc_code"], 14);
    }
}

#[tokio::test]
async fn a_certificate_gives_the_same_rights_as_in_grpc() {
    let certificates = Certificates::new();
    let mut cluster = Cluster::plan(1, "127.0.0.1", &certificates.for_clients());
    cluster.start_new(&certificates.as_client("operator")).await;
    let at = &cluster.nodes[0].client;
    for version in ["--http1.1", "--http2", "--no-alpn"] {
        let curl = |flags: String| Curl::new(at, &(flags + version));
        let (client, operator) =
            (curl(certificates.as_client("client")), curl(certificates.as_client("operator")));
        curl(certificates.as_anybody()).request("/version", "", "").await.unwrap_err();
        assert_eq!(client.request("/version", "", "").await.unwrap().1["etcdcluster"], "3.5.24");
        assert_eq!(client.request("/health", "", "").await.unwrap().1["health"], "true");
        let members = client.call("cluster/member/list", json!({})).await;
        assert_eq!(members["members"][0]["clientURLs"], json!([format!("https://{at}")]));
        assert_eq!(client.post("cluster/member/remove", &json!({"ID": 1})).await.0, 403);
        assert_eq!(operator.post("cluster/member/remove", &json!({"ID": 1})).await.0, 404);
    }
}

#[tokio::test]
async fn a_removed_member_hangs_up_on_calls_and_still_answers_probes() {
    let cluster = Cluster::start(3, "--election-timeout 2s").await;
    let removed = &cluster.nodes[cluster.follower().await];
    let curl = Curl::new(&removed.client, "--http1.1");
    let id = curl.call("maintenance/status", json!({})).await["header"]["member_id"].take();
    let leader = Curl::new(&cluster.nodes[cluster.leader().await].client, "");
    eventually("no answer", async || {
        leader.post("cluster/member/remove", &json!({"ID": id})).await;
        curl.request("/v3/kv/range", "-d {}", "").await.err().ok_or("it answers")
    })
    .await;
    curl.request("/version", "", "").await.unwrap();
    curl.call("maintenance/status", json!({})).await;
}
