//! Metrics, logs, and the files in `deploy/`.

use std::fs;

use serde_json::Value;
use tidemark_server::config::{Config, Settings};

use crate::cluster::Cluster;
use crate::program::{command, eventually, repository, run};
use crate::tls::Certificates;

fn value(metrics: &str, series: &str) -> f64 {
    let line = metrics.lines().find(|line| line.starts_with(&format!("tidemark_{series}")));
    line.unwrap_or_else(|| panic!("no {series}")).rsplit(' ').next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn metrics_pass_promtool_and_show_the_work_done() {
    let certificates = Certificates::new();
    let mut cluster = Cluster::start(3, &certificates.as_peer("member")).await;
    cluster.write(30, 300).await;
    cluster.assert_nothing_is_lost().await;
    let leader = &cluster.nodes[cluster.leader().await];
    leader.connect().await.lease_grant(1, None).await.unwrap_err();
    let last = cluster.acknowledged["key/000029"].0 as f64;
    let metrics = eventually("the tidemark to rise", async || {
        let (_, metrics) = leader.get("/metrics").await.unwrap();
        if value(&metrics, "tidemark_index") >= last { Ok(metrics) } else { Err(metrics) }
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
