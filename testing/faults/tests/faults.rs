//! A short selection of the fault runs. `make/faults.mk` has the long ones.
//!
//! These need the `tidemark` binary beside `tidemark-faults`, which `cargo test --workspace`
//! builds.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use tidemark_cluster::remove_dir_if_present;
use tidemark_faults::run::Report;
use tidemark_faults::runner::run_dir;
use tidemark_harness::mount::{BlobEvent, can_mount};

/// The directory is kept after the test, since a failure's timeline is there.
fn out_dir(name: &str) -> PathBuf {
    Path::new(env!("CARGO_TARGET_TMPDIR")).join(name)
}

fn runner(out: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark-faults"));
    command.args(arguments.split_whitespace()).arg("--out").arg(out);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

#[track_caller]
fn assert_passes(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    text(&output)
}

fn play_every_scenario(mode: &str) {
    can_mount("power cuts and bad disks on real processes");
    let arguments = format!("run --runs 1 --seed 1 --rate 1000 --tier {mode}");
    assert_passes(&mut runner(&out_dir(mode), &arguments));
}

#[test]
fn a_strict_cluster_keeps_every_promise_in_every_scenario() {
    play_every_scenario("strict");
}

#[test]
fn a_relaxed_cluster_keeps_every_promise_in_every_scenario() {
    play_every_scenario("relaxed");
}

#[test]
fn the_stream_and_add_keep_every_promise_in_both_modes() {
    if can_mount("the stream and Add through power cuts") {
        let scenarios = "leader-loss,pause,no-majority,all-lose-power,rolling-restart,changed-disk";
        let arguments = format!("run --runs 2 --rate 1000 --api extended --scenario {scenarios}");
        assert_passes(&mut runner(&out_dir("extended"), &arguments));
    }
}

/// The other runs replace too little for much to be collected.
#[test]
fn every_promise_is_kept_while_segments_are_shared_collected_and_used_again() {
    if can_mount("faults during the collection of garbage") {
        let scenarios = "strike-borrowing,strike-collection,shared-tails-damaged,all-lose-power,\
                       kill-all,strike-transfer,rot,bad-disk";
        let arguments = format!("run --runs 2 --rate 1000 --sizes churn --scenario {scenarios}");
        let out = out_dir("churn");
        assert_passes(&mut runner(&out, &arguments));
        for seed in 0..2 {
            let reached = Report::load(&run_dir(&out, seed)).unwrap().unwrap().reached;
            assert!(BlobEvent::ALL.iter().all(|it| reached[it.name()] > 0), "{reached:?}");
        }
    }
}

#[test]
fn a_run_that_changes_clusters_judges_each_and_plays_every_scenario_once() {
    let out = out_dir("clusters");
    let arguments = "run --runs 1 --rate 500 --cluster-writes 1 --scenario kill,pause";
    assert_passes(&mut runner(&out, arguments));
    let summary = fs::read(out.join("summary.json")).unwrap();
    let reports: Vec<Report> = serde_json::from_slice(&summary).unwrap();
    let mut played: Vec<Vec<_>> = reports.iter().map(|it| it.scenarios.keys().collect()).collect();
    played.sort();
    assert_eq!(played, [["kill"], ["pause"]]);
}

#[test]
fn a_server_that_acknowledges_before_it_syncs_is_caught_losing_writes() {
    if can_mount("catching an early acknowledgement") {
        let arguments = "run --runs 1 --rate 1000 --disks lying --scenario all-lose-power";
        // With a folder for its record, a machine may notice the loss, and the cluster then waits.
        let mut command = runner(&out_dir("lying"), arguments);
        let output = command.env("XDG_STATE_HOME", "/dev/null").output().unwrap();
        assert!(!output.status.success(), "{}", text(&output));
        assert!(text(&output).contains("\"acknowledged writes stay\""), "{}", text(&output));
    }
}

/// If the checker blamed another implementation too, it would be the checker that is wrong.
#[test]
fn etcd_passes_the_same_checks_when_no_disk_is_harmed() {
    let arguments = "run --system etcd --runs 1 --rate 200 --disks plain \
                     --scenario kill,pause,minority-cut-off,no-majority";
    assert_passes(&mut runner(&out_dir("etcd"), arguments));
}

#[test]
fn a_fleet_on_one_machine_ends_with_one_report() {
    let out = out_dir("small-fleet");
    let said = assert_passes(&mut runner(&out, "fleet --clusters 2 --seconds 3"));
    assert!(said.contains("2 clusters: "), "{said}");
    let summary = fs::read(out.join("summary.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Vec<Report>>(&summary).unwrap().len(), 2);
}

#[test]
fn a_fleet_on_many_hosts_outlasts_a_reboot_and_its_merge_misses_nothing() {
    let out = out_dir("fleet");
    remove_dir_if_present(&out).unwrap();
    let block = format!("127.126.{}", fastrand::u8(..));
    let hosts: Vec<_> = (1..=6).map(|host| format!("{block}.{host}")).collect();
    let (hosts, now) = (hosts.join(","), SystemTime::now().duration_since(UNIX_EPOCH).unwrap());
    let start = |place: usize| {
        let arguments = format!(
            "fleet --clusters 2 --rate 100 --seconds 16 --heal-seconds 15 --read-seconds 15 \
             --hosts {hosts} --place {place} \
             --start-at {}",
            now.as_secs() + 6
        );
        let mut command = runner(&out.join(format!("host-{place}")), &arguments);
        command.arg("--data").arg(out.join("data")).spawn().unwrap()
    };
    let mut machines: Vec<_> = (0..6).map(start).collect();
    std::thread::sleep(std::time::Duration::from_secs(12));
    let journal = |place| out.join(format!("host-{place}/host-{place}.jsonl"));
    while !fs::read_to_string(journal(0)).is_ok_and(|it| it.contains("Started")) {
        assert!(machines[0].try_wait().unwrap().is_none(), "the first machine has not started");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    machines[0].kill().unwrap();
    machines[0].wait().unwrap();
    machines[0] = start(0);
    for machine in machines {
        let output = machine.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", text(&output));
    }

    let mut merge = runner(&out, "fleet");
    merge.arg("--merge").arg(&out);
    let said = assert_passes(&mut merge);
    assert!(said.contains("6 of 6 machines finished, after 1 restarts"), "{said}");
    assert!(!said.contains("\n0 blocks of entries"), "{said}");

    // A machine that finishes twice does not stand in for one that never does.
    let [first, second] = [1, 2].map(|place| fs::read_to_string(journal(place)).unwrap());
    fs::write(journal(1), first.replace("\"Finished\"", "")).unwrap();
    fs::write(journal(2), second + "\n\"Finished\"").unwrap();
    assert!(text(&merge.output().unwrap()).contains("1 machines did not finish"));
    fs::write(journal(1), first).unwrap();
    assert_passes(&mut merge);

    remove_dir_if_present(&out.join("host-5/cluster-1")).unwrap();
    assert!(!merge.output().unwrap().status.success());
}

/// A small form of `make drill`.
#[test]
fn a_prefix_comes_back_and_the_region_moves_moves_back_and_is_lost() {
    for (mode, api) in [("strict", "etcd"), ("relaxed", "etcd"), ("strict", "extended")] {
        let arguments = format!("drill --nodes 3 --rate 500 --seconds 1 --tier {mode} --api {api}");
        let said = assert_passes(&mut runner(&out_dir(&format!("drill-{mode}-{api}")), &arguments));
        assert_eq!(said.matches("have fetched 0 bytes of state").count().min(2), 2, "{said}");
    }
}
