//! The scenario benchmarks still run. Their figures are not judged here.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use tidemark_cluster::{PortRange, Process, command_that_dies_with_parent};
use tidemark_harness::cgroup::Cgroup;
use tidemark_harness::mount::{can_mount, can_run};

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

#[test]
fn variants_take_turns_and_postgres_gives_right_answers() {
    let dir = tempfile::TempDir::new().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tidemark-perf"))
        .args(["compare", "--seconds=1", "--repeats=2", "--variant=new", "--variant=pg=--postgres"])
        .arg("--case=mixed=harbor --load '--scans 0.2 --contention 0.5' --rate 300")
        .args(["--", "--floor-seconds=1"])
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let [listing, progress] =
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let turns = progress.lines().filter_map(|line| line.split_once(": ")?.1.split(' ').next());
    assert!(turns.eq(["new", "pg", "pg", "new"]), "{progress}");
    let right = listing.lines().filter_map(|line| line.strip_suffix(" ok")?.split(' ').next());
    assert!(right.eq(["new", "new", "pg", "pg"]), "{listing}");
    assert_eq!(dir.path().join("data").read_dir().unwrap().count(), 0);
}

fn can_emulate_disks() -> bool {
    let control = std::fs::File::open("/dev/loop-control");
    let probe = control.map(drop).map_err(|error| format!("no loop devices: {error}"));
    can_mount("emulated disks") && can_run("emulated disks", probe)
}

#[test]
fn nodes_wait_for_their_emulated_disks_and_so_does_the_floor() {
    if !can_emulate_disks() {
        return;
    }
    let dir = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tidemark-perf"))
        .args(["scenario", "harbor", "--rate=200", "--seconds=1", "--disks=network"])
        .arg("--disk-bandwidth=100MB")
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let results = std::fs::read(dir.path().join("out/scenario/harbor/results.json")).unwrap();
    let results: serde_json::Value = serde_json::from_slice(&results).unwrap();
    // These are lower bounds. A trip takes 0.5 ms, and 32 KiB take 0.33 ms more.
    assert!(results["direct_write_ms"].as_f64() > Some(0.82), "{results}");
    assert!(results["floors"][0]["quorum"]["p50_ms"].as_f64() > Some(0.5), "{results}");
    assert!(results["measurements"][0]["writes"]["p50_ms"].as_f64() > Some(1.0), "{results}");
}

#[test]
fn emulated_disks_go_when_the_scenario_is_killed() {
    if !can_emulate_disks() {
        return;
    }
    let dir = tempfile::TempDir::new().unwrap();
    let name = dir.path().file_name().unwrap().to_str().unwrap();
    let loop_devices_come_to = |count: usize| {
        let is_ours = |device: &std::fs::DirEntry| {
            let file = std::fs::read_to_string(device.path().join("loop/backing_file"));
            file.is_ok_and(|file| file.contains(name))
        };
        let ours = || std::fs::read_dir("/sys/block").unwrap().flatten().filter(is_ours).count();
        let deadline = Instant::now() + Duration::from_mins(2);
        while Instant::now() < deadline {
            if ours() == count {
                return true;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        false
    };
    let mut scenario = Command::new(env!("CARGO_BIN_EXE_tidemark-perf"))
        .args(["scenario", "harbor", "--rate=200", "--seconds=600", "--disks=fast"])
        .current_dir(&dir)
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let had_five = loop_devices_come_to(5);
    scenario.kill().unwrap();
    scenario.wait().unwrap();
    assert!(had_five);
    assert!(loop_devices_come_to(0));
}

/// The load checks every answer, and a wrong one fails the scenario.
#[test]
fn five_nodes_serve_a_computed_state_through_a_return_and_a_killed_leader() {
    let cgroup = Cgroup::limiting_memory(None, 1 << 30).map(drop).map_err(|why| format!("{why:#}"));
    if !can_emulate_disks() || !can_run("a computed state", cgroup) {
        return;
    }
    let dir = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tidemark-perf"))
        .args(["scenario", "steady", "--keys=2e5", "--nodes=5", "--rate=2000", "--seconds=3"])
        .args(["--faults=return,leader-kill", "--serve=--log-retain 16MiB --segment-size 4MiB"])
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let read = |name| -> serde_json::Value {
        let path = dir.path().join("out/scenario/steady").join(name);
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    };
    let (results, minutes) = (read("results.json"), read("minutes.json"));
    assert!(results["measurements"][0]["read_back"].as_u64() > Some(1000), "{results}");
    let log = |node| dir.path().join(format!("out/scenario/steady/cluster1-n{node}.log"));
    let logs: String = (1..=5).map(|node| std::fs::read_to_string(log(node)).unwrap()).collect();
    assert!(logs.contains("checking every row") && !logs.contains("copying all tables"), "{logs}");
    let old_reads = minutes[1]["old_reads"].as_array().unwrap();
    assert!(old_reads[0].as_u64() > Some(0), "the tables were read from the mount: {minutes}");
    assert_eq!(dir.path().join("data").read_dir().unwrap().count(), 0);
}

#[test]
fn members_that_are_started_apart_serve_a_computed_state() {
    if !can_emulate_disks() {
        return;
    }
    let (dir, ports) =
        (tempfile::TempDir::new_in("/dev/shm").unwrap(), PortRange::claim().unwrap());
    let members = [0, 10, 20].map(|it| format!("127.0.0.1:{}", ports.base + it)).join(",");
    let mut running = ["1", "2", "3"].map(|number| {
        let mut command = command_that_dies_with_parent(env!("CARGO_BIN_EXE_tidemark-perf"));
        command.args(["member", number, "--members", &members, "--keys=2e5", "--states", number]);
        command.arg("--").arg(format!("--runtime-dir={}/run{number}", dir.path().display()));
        command.current_dir(&dir);
        Process::spawn_piped(command).unwrap()
    });
    for (_, output) in &mut running {
        assert!(BufReader::new(output).lines().any(|it| it.unwrap().starts_with("serving")));
    }
    let output = Command::new(tidemark_cluster::System::Tidemark.binary())
        .args(["bench", "--endpoints", &members, "--rate=500", "--seconds=2", "--json"])
        .args(["--cold-keys=200000", "--computed", "--read-back=100"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["read_back"].as_u64() > Some(0), "{report}");
}
