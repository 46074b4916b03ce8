//! Debian's Patroni, unchanged, keeps two PostgreSQL servers on Tidemark. It speaks only JSON over HTTP/1.1.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::json;
use tokio::process::Child;

use crate::cluster::Cluster;
use crate::program::{command, etcdctl, eventually, run};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

/// One Patroni and its PostgreSQL. Dropping it stops both at once, as if their machine had failed.
struct Database {
    patroni: Child,
    data_dir: PathBuf,
    port: u16,
}

impl Database {
    fn start(name: &str, dir: &Path, port: u16, endpoints: &str) -> Self {
        let versions = fs::read_dir("/usr/lib/postgresql").expect("run scripts/setup");
        let bin_dir = versions.map(|it| it.unwrap().path().join("bin")).max();
        let (data_dir, address) = (dir.join(name), |port| format!("127.0.0.1:{port}"));
        let settings = json!({
            "scope": "harbor",
            "name": name,
            "etcd3": {"hosts": endpoints},
            "restapi": {"listen": address(port + 1), "connect_address": address(port + 1)},
            "watchdog": {"mode": "off"},
            "bootstrap": {
                "dcs": {"ttl": 20, "loop_wait": 1, "retry_timeout": 9},
                "initdb": ["no-sync", "no-locale"],
            },
            "postgresql": {
                "listen": address(port),
                "connect_address": address(port),
                "bin_dir": bin_dir,
                "data_dir": data_dir,
                "pgpass": data_dir.with_extension("pgpass"),
                "authentication": {
                    "superuser": {"username": "postgres"},
                    "replication": {"username": "replicator"},
                },
                "parameters": {"unix_socket_directories": dir, "shared_buffers": "16MB"},
            },
        });
        let file = data_dir.with_extension("yml");
        fs::write(&file, settings.to_string()).unwrap();
        let log =
            File::options().create(true).append(true).open(data_dir.with_extension("log")).unwrap();
        let mut patroni = command("patroni", "");
        patroni
            .arg(file)
            .current_dir(dir)
            .env("HOME", dir)
            .stdout(log.try_clone().unwrap())
            .stderr(log);
        if geteuid().is_root() {
            patroni.uid(NOBODY).gid(NOBODY);
        }
        Self { patroni: patroni.spawn().expect("run scripts/setup"), data_dir, port }
    }

    async fn query(&self, sql: &str) -> Result<String, String> {
        let flags = format!("-XqAt -h 127.0.0.1 -p {} -U postgres -c", self.port);
        Ok(run(command("psql", &flags).arg(sql), "").await?.trim().to_owned())
    }

    async fn await_answer(&self, sql: &str, expected: &str) {
        eventually(sql, async || match self.query(sql).await {
            Ok(answer) if answer == expected => Ok(()),
            other => Err(format!("{other:?}\n{}", self.log())),
        })
        .await;
    }

    fn log(&self) -> String {
        fs::read_to_string(self.data_dir.with_extension("log")).unwrap()
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        let _ = self.patroni.start_kill();
        let lock_file =
            fs::read_to_string(self.data_dir.join("postmaster.pid")).unwrap_or_default();
        if let Some(pid) = lock_file.lines().next().and_then(|it| Pid::from_raw(it.parse().ok()?)) {
            let _ = kill_process(pid, Signal::QUIT);
        }
    }
}

#[tokio::test]
async fn patroni_fails_postgresql_over_while_the_leader_is_killed() {
    const STATE: &str = "select pg_is_in_recovery(), count(*) from bookings";
    let mut cluster = Cluster::start(5, "").await;
    let (dir, endpoints, ports) =
        (tempfile::tempdir().unwrap(), cluster.endpoints(), cluster.ports.base);
    fs::set_permissions(dir.path(), Permissions::from_mode(0o777)).unwrap();
    let start = |name, offset| Database::start(name, dir.path(), ports + offset, &endpoints);
    let first = start("first", 5);
    first.await_answer("select pg_is_in_recovery()", "f").await;
    let second = start("second", 15);
    second.await_answer("select pg_is_in_recovery()", "t").await;
    first.query("create table bookings as select 1 as slot").await.unwrap();
    second.await_answer(STATE, "t|1").await;

    // The loss of our leader alone does not disturb the primary.
    let leader = cluster.leader().await;
    cluster.nodes[leader].kill();
    let renewals = || first.log().matches("the leader with the lock").count();
    let enough = renewals() + 3;
    eventually("renewals", async || if renewals() >= enough { Ok(()) } else { Err(first.log()) })
        .await;
    assert!(!first.log().to_lowercase().contains("demot"), "{}", first.log());

    let leader = cluster.leader().await;
    cluster.nodes[leader].kill();
    drop(first);
    second.await_answer(STATE, "f|1").await;
    second.query("insert into bookings values (2)").await.unwrap();
    let holder =
        etcdctl(&cluster.endpoints(), "get /service/harbor/leader --print-value-only").await;
    assert_eq!(holder.unwrap(), "second\n");

    cluster.start_all().await;
    start("third", 25).await_answer(STATE, "t|2").await;
}
