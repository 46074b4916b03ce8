//! One `tidemark serve` process, with the ways in which tests talk to it.

use std::cell::RefCell;
use std::fs;
use std::ops::{Deref, RangeInclusive};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidemark_cluster::{NodeSpec, Process, System, runtime_root};
use tidemark_core::status::Status;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::program::{TIDEMARK, TIME_LIMIT, eventually, tidemark};

/// These flags give small files and few threads, and prevent elections that only a busy machine
/// would cause.
const SMALL: &str =
    "--segment-size 4MiB --log-retain 16MiB --buffer-memory 128MiB --election-timeout 1s";

thread_local! {
    /// For each seed that this thread's test has made, the revisions that it did not know to be committed.
    static UNSURE: RefCell<Vec<RangeInclusive<u64>>> = const { RefCell::new(Vec::new()) };
}

/// Whether a recovery may have given that write a new revision. This does not go by the recovery's own report.
pub fn may_be_renumbered(revision: u64) -> bool {
    UNSURE.with_borrow(|all| all.iter().any(|unsure| unsure.contains(&revision)))
}

/// A node, running or not. It dereferences to its [`NodeSpec`], which has its name, addresses and
/// paths.
pub struct Node {
    pub spec: NodeSpec,
    /// Added to its command line, where a later flag overrides an earlier one.
    pub flags: String,
    process: Option<Process>,
    /// Stands for its machine's `/run`.
    runtime_root: TempDir,
}

impl Deref for Node {
    type Target = NodeSpec;

    fn deref(&self) -> &NodeSpec {
        &self.spec
    }
}

impl Node {
    pub fn new(name: &str, dir: &Path, host: &str, port: u16) -> Self {
        let runtime_root = runtime_root().unwrap();
        // Some nodes run as another user.
        fs::set_permissions(&runtime_root, fs::Permissions::from_mode(0o1777)).unwrap();
        let runtime_dir = Some(runtime_root.path().join("run"));
        let spec = NodeSpec { runtime_dir, ..NodeSpec::on_ports(name, dir, host, port) };
        Self { spec, flags: String::new(), process: None, runtime_root }
    }

    /// Its runtime directory, unless it is started with the default one.
    pub fn runtime_dir(&self) -> PathBuf {
        self.runtime_root.path().join("run")
    }

    /// The command line of `recover` for its directories.
    pub fn recover_command(&self) -> String {
        let (dir, runtime_dir) = (self.data_dir.display(), self.runtime_dir());
        format!("recover {dir} --runtime-dir {}", runtime_dir.display())
    }

    /// Its whole command line, separated by spaces.
    pub fn arguments(&self) -> String {
        format!("{} {SMALL} {}", self.spec.arguments(System::Tidemark).join(" "), self.flags)
    }

    pub fn start(&mut self) {
        self.start_with(Command::new(TIDEMARK));
    }

    /// Starts it by adding its arguments to this command.
    pub fn start_with(&mut self, mut command: Command) {
        assert!(self.process.is_none(), "{} is running", self.name);
        command.args(self.arguments().split_whitespace());
        self.process = Some(Process::spawn(command, &self.log_path).unwrap());
    }

    pub fn is_started(&self) -> bool {
        self.process.is_some()
    }

    pub fn pid(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    /// After SIGSTOP, it waits until the node has stopped. The kernel gives that signal to one thread,
    /// and the others go on serving until that one has had a core.
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.pid().cast_signed()).unwrap(), signal).unwrap();
        if signal == Signal::STOP {
            let has_stopped = self.process.as_ref().unwrap().is_paused_within(TIME_LIMIT);
            assert!(has_stopped, "{} has not stopped", self.name);
        }
    }

    pub fn freeze(&self) {
        self.signal(Signal::STOP);
    }

    pub fn thaw(&self) {
        self.signal(Signal::CONT);
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Sends SIGTERM, and expects a clean end.
    pub async fn stop(&mut self) {
        self.signal(Signal::TERM);
        assert!(self.exit().await.success(), "{}", self.messages());
    }

    pub async fn exit(&mut self) -> ExitStatus {
        let process = self.process.as_mut().unwrap();
        let status = eventually("its end", async || process.exit_status().ok_or("alive")).await;
        self.process = None;
        status
    }

    /// Removes its directories, as if its machine had been replaced.
    pub fn wipe(&self) {
        fs::remove_dir_all(&self.data_dir).unwrap();
        fs::remove_dir_all(self.runtime_dir()).unwrap();
    }

    /// Hides its data directory, as if its volume had failed to mount after a reboot.
    pub fn unmount(&self) {
        fs::rename(&self.data_dir, self.data_dir.with_extension("unmounted")).unwrap();
        fs::remove_dir_all(self.runtime_dir()).unwrap();
    }

    /// Reboots it with the volume that [`Self::unmount`] hid, and does not start it.
    pub fn mount(&mut self) {
        self.kill();
        let _ = fs::remove_dir_all(&self.data_dir);
        let _ = fs::remove_dir_all(self.runtime_dir());
        fs::rename(self.data_dir.with_extension("unmounted"), &self.data_dir).unwrap();
    }

    /// Runs `tidemark recover` with these flags on its directory.
    pub async fn recover(&self, flags: &str) -> Result<String, String> {
        if flags.contains("--accept-loss") {
            self.note_unsure_revisions().await;
        }
        tidemark(&format!("{} {flags}", self.recover_command())).await
    }

    /// Reads from its disk which entries it holds without knowing that they have committed, before it becomes a seed.
    pub async fn note_unsure_revisions(&self) {
        let summary = tidemark(&format!("inspect {} --json", self.data_dir.display())).await;
        let summary: Value = summary.map_or(Value::Null, |it| serde_json::from_str(&it).unwrap());
        let identity = &summary["identity"];
        let committed = identity["committed"]["index"].as_u64().unwrap_or(0);
        // A node that has met another history cannot tell where that left its own.
        let is_contested = !identity["halt"]["Contradicted"].is_null()
            || identity["contested_at"].as_u64() >= Some(committed);
        let first = if is_contested { 1 } else { committed + 1 };
        let last = summary["last_index"].as_u64().unwrap_or(u64::MAX);
        let is_seed = !identity["seed"].is_null() && identity["membership"]["charter"].is_null();
        if !is_seed {
            UNSURE.with_borrow_mut(|all| all.push(first..=last));
        }
    }

    /// Runs `tidemark restore` with its settings.
    pub async fn restore(&self, backup: &Path) -> Result<String, String> {
        tidemark(&self.restore_arguments(backup)).await
    }

    pub fn restore_arguments(&self, backup: &Path) -> String {
        let flags = self.arguments().replace("serve --die-with-parent", "");
        format!("restore {} {flags}", backup.display())
    }

    /// Gives each of two stopped nodes the other's directories.
    pub fn swap_disks(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.spec.data_dir, &mut other.spec.data_dir);
        std::mem::swap(&mut self.spec.runtime_dir, &mut other.spec.runtime_dir);
        std::mem::swap(&mut self.runtime_root, &mut other.runtime_root);
    }

    /// All that it has logged, across restarts.
    pub fn messages(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    pub async fn await_message(&self, words: &str) {
        let logged =
            async || Some(self.messages()).filter(|it| !it.contains(words)).map_or(Ok(()), Err);
        eventually(&format!("{} to log `{words}`", self.name), logged).await;
    }

    /// The code and the body of an HTTP response.
    pub async fn get(&self, path: &str) -> std::io::Result<(u16, String)> {
        let mut socket = TcpStream::connect(&self.http).await?;
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        let mut response = String::new();
        socket.read_to_string(&mut response).await?;
        let (head, body) =
            response.split_once("\r\n\r\n").ok_or(std::io::ErrorKind::InvalidData)?;
        Ok((head[9..12].parse().unwrap(), body.to_owned()))
    }

    pub async fn try_status(&self) -> std::io::Result<Status> {
        Ok(serde_json::from_str(&self.get("/status").await?.1)?)
    }

    pub async fn await_status(&self, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
        eventually(&format!("{}: {what}", self.name), async || match self.try_status().await {
            Ok(status) if wanted(&status) => Ok(status),
            other => Err(other),
        })
        .await
    }

    /// Waits until it cannot serve for a reason that has these words.
    pub async fn await_reason(&self, words: &str) -> Status {
        self.await_status(words, |it| it.waiting.iter().any(|why| why.contains(words))).await
    }

    /// Waits until it takes so many members for gone. It counts their silence in its own ticks, of which a starved node has few.
    pub async fn await_silent_members(&self, count: usize) {
        let silent =
            |it: &Status| it.members.iter().filter(|it| it.program_version.is_none()).count();
        self.await_status("silent members", |it| silent(it) >= count).await;
    }

    pub async fn status(&self) -> Status {
        self.await_status("any status", |_| true).await
    }

    /// A client of the `etcd-client` crate.
    pub async fn connect(&self) -> etcd_client::Client {
        eventually("a connection", async || {
            etcd_client::Client::connect([&self.client], None).await
        })
        .await
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let messages = self.messages();
            let lines: Vec<_> = messages.lines().collect();
            eprintln!("--- {}\n{}", self.name, lines[lines.len().saturating_sub(30)..].join("\n"));
        }
    }
}
