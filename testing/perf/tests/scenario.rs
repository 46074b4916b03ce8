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
