//! The scenario benchmarks still run. Their figures are not judged here.

use std::process::Command;

#[test]
fn scenario_leaves_its_results_and_no_data() {
    let dir = tempfile::TempDir::new().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tidemark-perf"))
        .args(["scenario", "restart-all", "--rate", "500", "--seconds", "1"])
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let out = dir.path().join("out/scenario/restart-all");
    let results = std::fs::read(out.join("results.json")).unwrap();
    let results: serde_json::Value = serde_json::from_slice(&results).unwrap();
    assert!(results["measurements"][0]["read_back"].as_u64() > Some(0), "{results}");
    assert!(out.join("load.svg").is_file());
    assert_eq!(dir.path().join("data").read_dir().unwrap().count(), 0);
}

#[test]
fn members_talk_over_the_emulated_links_and_so_does_the_floor() {
    let dir = tempfile::TempDir::new().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tidemark-perf"))
        .args(["scenario", "harbor", "--rate", "200", "--seconds", "1", "--round-trip", "20ms"])
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let results = std::fs::read(dir.path().join("out/scenario/harbor/results.json")).unwrap();
    let results: serde_json::Value = serde_json::from_slice(&results).unwrap();
    // These are lower bounds, which hold on a busy machine too.
    assert!(results["floors"][0]["quorum"]["p50_ms"].as_f64() > Some(19.0), "{results}");
    assert!(results["measurements"][0]["writes"]["p50_ms"].as_f64() > Some(19.0), "{results}");
}

#[test]
fn comparison_measures_the_base_and_fails_on_a_candidate_that_does_not_run() {
    let dir = tempfile::TempDir::new().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tidemark-perf"))
        .arg("compare")
        .arg(tidemark_cluster::System::Tidemark.binary())
        .args(["/bin/false", "quiet", "--seconds", "1", "--terse"])
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(!output.status.success(), "{output:?}");
    let table = String::from_utf8(output.stdout).unwrap();
    for figure in ["write p50|", "write p99|", "idle CPU %|"] {
        let row = table.lines().find(|line| line.starts_with(figure)).expect(&table);
        let cells: Vec<_> = row.split('|').collect();
        assert!(cells[1].contains('(') && cells[2] == "no data", "{table}");
    }
}
