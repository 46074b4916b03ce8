//! Metrics, logs, and the files in `deploy/`.

use std::fs;

use serde_json::{Value, json};
use tidemark_server::config::{Config, Settings};

use crate::cluster::Cluster;
use crate::gateway::Curl;
use crate::program::{assert_says, command, etcdctl, eventually, repository, run, tidemark};
use crate::repair::state_files;
use crate::tls::Certificates;
use crate::tools::flip_a_bit;

fn value(metrics: &str, series: &str) -> f64 {
    let line = metrics.lines().find(|line| line.starts_with(&format!("tidemark_{series}")));
    line.unwrap_or_else(|| panic!("no {series}")).rsplit(' ').next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn metrics_pass_promtool_and_show_the_work_done() {
    let certificates = Certificates::new();
    let archive = tempfile::tempdir().unwrap();
    let flags =
        format!("{} --archive {}", certificates.as_peer("member"), archive.path().display());
    let mut cluster = Cluster::start(3, &flags).await;
    cluster.write(30, 300).await;
    cluster.assert_nothing_is_lost().await;
    let leader = &cluster.nodes[cluster.leader().await];
    leader.connect().await.put("", "", None).await.unwrap_err();
    let last = cluster.acknowledged["key/000029"].0 as f64;
    let metrics = eventually("the tidemark to rise", async || {
        let (_, metrics) = leader.get("/metrics").await.unwrap();
        // The first scrape only starts the count of the leases.
        let is_whole = metrics.contains("\ntidemark_leases ")
            && metrics.contains("\ntidemark_keys 30\n")
            && metrics.contains("\ntidemark_peer_round_trip");
        if is_whole && value(&metrics, "tidemark_index") >= last {
            Ok(metrics)
        } else {
            Err(metrics)
        }
    })
    .await;
    run(&mut command("promtool", "check metrics"), &metrics).await.unwrap();

    for position in ["written", "durable", "committed", "applied"] {
        assert!(value(&metrics, &format!("{position}_index")) >= last, "{position}");
    }
    let stages = ["write", "read", "evaluate", "append", "commit", "apply"];
    let stages = stages.map(|stage| format!("stage_seconds_count{{stage=\"{stage}\"}}"));
    let others = ["flush_seconds_count", "flush_entries_sum", "is_leader", "leader_changes_total"];
    for series in stages.iter().map(String::as_str).chain(others) {
        assert!(value(&metrics, series) > 0.0, "nothing is recorded in {series}");
    }
    assert!(value(&metrics, "refusals_total{cause=\"invalid\"}") > 0.0);
    assert_eq!(["is_voter", "voters"].map(|series| value(&metrics, series) as u64), [1, 3]);
    assert!(value(&metrics, "cache_bytes") < value(&metrics, "cache_capacity_bytes"));
    assert!(value(&metrics, "oldest_readable_revision") < last);
    etcdctl(&leader.client, &format!("compaction {last}")).await.unwrap();
    eventually("the oldest revision to rise", async || {
        let (_, metrics) = leader.get("/metrics").await.unwrap();
        (value(&metrics, "oldest_readable_revision") as u64 == last as u64)
            .then_some(())
            .ok_or(metrics)
    })
    .await;
    let cluster_id = leader.status().await.cluster_id;
    assert!(value(&metrics, &format!("cluster_info{{cluster_id=\"{cluster_id:x}\"}}")) > 0.0);
    let (_, followers) = cluster.nodes[cluster.follower().await].get("/metrics").await.unwrap();
    for stage in ["forward", "read_index"] {
        assert!(value(&followers, &format!("stage_seconds_count{{stage=\"{stage}\"}}")) > 0.0);
    }

    for file in ["deploy/alerts.yml", "deploy/dashboard.json"] {
        let text = fs::read_to_string(repository(file)).unwrap();
        let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        for series in words.filter_map(|word| word.strip_prefix("tidemark_")) {
            value(&metrics, series);
        }
    }
}

#[tokio::test]
async fn the_alert_rules_fire_when_they_should_and_the_dashboard_is_json() {
    let mut promtool = command("promtool", "test rules");
    run(promtool.arg(repository("deploy/alerts-test.yml")), "").await.unwrap();
    let dashboard = fs::read_to_string(repository("deploy/dashboard.json")).unwrap();
    assert!(serde_json::from_str::<Value>(&dashboard).unwrap()["panels"].is_array());
}

#[test]
fn the_sample_configuration_is_valid() {
    let (config, data_dir) = (Some(repository("deploy/tidemark.toml")), Some("/var/lib/x".into()));
    let config = Config::new(Settings { config, data_dir, ..Settings::default() }).unwrap();
    assert_eq!(config.advertise_client.to_string(), "n1.example:2379");
}

#[tokio::test]
async fn messages_can_be_json() {
    let mut cluster = Cluster::start(1, "--log-format json").await;
    cluster.nodes[0].stop().await;
    let messages = cluster.nodes[0].messages();
    assert!(!messages.is_empty());
    for line in messages.lines() {
        let message: Value = serde_json::from_str(line).unwrap();
        assert!(
            ["timestamp", "level", "message"].iter().all(|it| message[it].is_string()),
            "{line}"
        );
    }
}

#[tokio::test]
async fn damage_that_is_found_at_a_start_is_counted() {
    let mut cluster = Cluster::start(3, "").await;
    for (is_state_damaged, is_log_damaged) in [(false, false), (true, false), (false, true)] {
        cluster.write(3, 1000).await;
        cluster.assert_nothing_is_lost().await;
        let node = &mut cluster.nodes[0];
        node.stop().await;
        if is_state_damaged {
            flip_a_bit(&state_files(node, "sst")[0].with_file_name("VALUES"), 2);
        }
        if is_log_damaged {
            let log = tidemark(&format!("inspect {} --json", node.data_dir.display())).await;
            let tail = &serde_json::from_str::<Value>(&log.unwrap()).unwrap()["tail"];
            flip_a_bit(
                tail["path"].as_str().unwrap().as_ref(),
                tail["end_offset"].as_u64().unwrap() - 3,
            );
        }
        cluster.start_all().await;
        let (_, metrics) = cluster.nodes[0].get("/metrics").await.unwrap();
        let is_counted = value(&metrics, "corruptions_total") > 0.0;
        assert_eq!(is_counted, is_state_damaged || is_log_damaged);
    }
}

#[tokio::test]
async fn the_size_of_the_database_includes_what_no_snapshot_has_written_yet() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(10, 100_000).await;
    let client = cluster.nodes[0].connect().await;
    eventually("the size", async || {
        let size = client.maintenance_client().status().await.unwrap().db_size();
        if size >= 1_000_000 { Ok(()) } else { Err(size) }
    })
    .await;
}

#[tokio::test]
async fn metrics_count_the_calls_of_each_method_and_the_watchers_and_leases() {
    let cluster = Cluster::start(1, "").await;
    let (node, curl) = (&cluster.nodes[0], Curl::new(&cluster.nodes[0].client, ""));
    let await_lines = async |lines: &[&str]| {
        eventually("the metrics", async || {
            let (_, metrics) = node.get("/metrics").await.unwrap();
            lines
                .iter()
                .find(|line| !metrics.contains(&format!("\ntidemark_{line}\n")))
                .map_or(Ok(metrics), Err)
        })
        .await
    };
    for id in [1, 2, -3] {
        curl.call("lease/grant", json!({"ID": id, "TTL": 600})).await;
    }
    curl.call("lease/keepalive", json!({"ID": 1})).await;
    curl.call("lease/revoke", json!({"ID": 2})).await;
    curl.post("lease/revoke", &json!({"ID": 2})).await;
    curl.post("kv/put", &json!({})).await;
    let watch = curl.stream("watch", &json!({"create_request": {"key": "YQ=="}}));
    await_lines(&[
        r#"call_seconds_count{method="Lease.LeaseGrant"} 3"#,
        r#"call_seconds_count{method="Lease.LeaseRevoke"} 1"#,
        r#"call_errors_total{method="Lease.LeaseRevoke",code="NotFound"} 1"#,
        r#"call_errors_total{method="KV.Put",code="InvalidArgument"} 1"#,
        "leases 2",
        "lease_renewals_total 1",
        "watchers 1",
        "client_connections 1",
    ])
    .await;
    drop(watch);
    let metrics = await_lines(&[
        "watchers 0",
        "watch_lag_entries 0",
        "client_connections 0",
        "client_memory_bytes 0",
    ])
    .await;
    for name in ["cpu_seconds_total", "resident_memory_bytes", "open_fds", "threads"] {
        assert_says(&metrics, &format!("\nprocess_{name} "));
    }
}

#[tokio::test]
async fn slow_and_costly_requests_are_logged_with_their_client_and_without_their_values() {
    let mut cluster = Cluster::start(1, "--slow-request-time 1us").await;
    let began = std::time::Instant::now();
    let mut client = cluster.nodes[0].connect().await;
    let line_with = |words| {
        let messages = cluster.nodes[0].messages();
        messages.lines().find(|line| line.contains(words)).map(str::to_owned).ok_or(messages)
    };
    let slow = eventually("a line", async || {
        for _ in 0..20 {
            client
                .put(&b"slot\nERROR \x1b[2J\xff"[..], "secret".repeat(200_000), None)
                .await
                .unwrap();
        }
        line_with("slow request method=KV.Put")
    })
    .await;
    client.get("", Some(etcd_client::GetOptions::new().with_all_keys())).await.unwrap();
    let costly = eventually("a line", async || line_with("costly request method=KV.Range")).await;
    assert_says(&slow, " at 127.0.0.1:");
    assert_says(&slow, r#"key="slot\\nERROR \\x1b[2J\\xff""#);
    assert_says(&costly, "range=true code=Ok reply_bytes=12000");

    cluster.write(200, 1).await;
    cluster.nodes[0].stop().await;
    let messages = cluster.nodes[0].messages();
    assert!(!messages.contains("secret"));
    assert!(
        messages.matches("slow request method=KV").count() as u64
            <= 11 + began.elapsed().as_secs() / 2
    );
}

/// Root on a pod's machine can read every secret that the pod names.
#[test]
fn a_pod_names_only_its_own_secret() {
    let manifest = fs::read_to_string(repository("deploy/kubernetes.yaml")).unwrap();
    let sets: Vec<_> = manifest.split("kind: StatefulSet").skip(1).collect();
    assert_eq!(sets.len(), 5);
    for (number, set) in (1..).zip(sets) {
        assert_eq!(set.matches("secretName").count(), 1);
        assert_says(set, &format!("member: n{number}}}"));
        assert_says(set, &format!("secretName: n{number},"));
    }
    assert!(manifest.matches("replicas:").count() == 1 && manifest.contains("replicas: 1\n"));
}

/// A removed machine keeps its certificate.
#[tokio::test]
async fn make_certificates_gives_a_member_no_name_that_was_not_asked_for() {
    let dir = tempfile::tempdir().unwrap();
    let mut make = command(repository("deploy/make-certificates"), ". n1=one.example,127.0.0.5");
    run(make.current_dir(&dir), "").await.unwrap();
    let mut show = command("openssl", "x509 -noout -ext subjectAltName -in n1/server.pem");
    let names = run(show.current_dir(&dir), "").await.unwrap();
    assert_eq!(names.lines().last().unwrap().trim(), "DNS:one.example, IP Address:127.0.0.5");
}
