//! Running other programs, and waiting.

use std::ffi::OsStr;
use std::fmt::Debug;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use tidemark_cluster::command_that_dies_with_parent;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

pub const TIDEMARK: &str = env!("CARGO_BIN_EXE_tidemark");
/// How long anything may take before a test gives up on it.
pub const TIME_LIMIT: Duration = Duration::from_secs(90);

/// Tries until `attempt` succeeds.
pub async fn eventually<T, E: Debug>(
    what: &str,
    mut attempt: impl AsyncFnMut() -> Result<T, E>,
) -> T {
    let started = Instant::now();
    loop {
        match within_limit(what, attempt()).await {
            Ok(value) => return value,
            Err(why) => assert!(started.elapsed() < TIME_LIMIT, "gave up on {what}: {why:#?}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub async fn within_limit<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIME_LIMIT, work).await.unwrap_or_else(|_| panic!("gave up on {what}"))
}

/// A file of the repository.
pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub fn command(program: impl AsRef<OsStr>, arguments: &str) -> Command {
    piped(Command::new(program), arguments)
}

fn piped(mut command: Command, arguments: &str) -> Command {
    command.args(arguments.split_whitespace()).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Runs a command to its end. Returns its standard output, or all its output if it failed.
pub async fn run(command: &mut Command, input: &str) -> Result<String, String> {
    let mut child = command.spawn().expect("is it installed? Run scripts/setup");
    let _ = child.stdin.take().unwrap().write_all(input.as_bytes()).await;
    let output = within_limit(&format!("{command:?}"), child.wait_with_output()).await.unwrap();
    let [out, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(out) } else { Err(out + &errors) }
}

/// Copies a directory with its hard links, as the runbook advises.
pub async fn copy(from: &Path, to: &Path) {
    run(command("cp", "-a").arg(from).arg(to), "").await.unwrap();
}

/// It dies with the suite. An `init` that outlived it would reach the next suite's nodes on the same ports.
pub async fn tidemark(arguments: &str) -> Result<String, String> {
    run(&mut piped(command_that_dies_with_parent(TIDEMARK).into(), arguments), "").await
}

pub async fn init(endpoints: &str, flags: &str) -> Result<String, String> {
    tidemark(&format!("init --endpoints {endpoints} --timeout 80 {flags}")).await
}

/// Requires that `init` gives up after so many seconds, and says these words. A node that is too slow to answer within that
/// time gets other words, so `init` is then run again. It must fail each time.
pub async fn assert_init_gives_up(endpoints: &str, seconds: u32, words: &str) {
    eventually(words, async || {
        let said = init(endpoints, &format!("--timeout {seconds}")).await.unwrap_err();
        let was_slow = said.contains(&format!("no answer from {endpoints}"))
            || said.contains(&format!("{endpoints} may or may not have created"));
        assert!(was_slow || said.contains(words), "`{words}` is not in: {said}");
        if said.contains(words) { Ok(()) } else { Err(said) }
    })
    .await;
}

pub fn etcdctl_command(endpoints: &str, arguments: &str) -> Command {
    let mut etcdctl = command("etcdctl", "--dial-timeout 60s --command-timeout 60s");
    etcdctl.args(arguments.split_whitespace());
    etcdctl.env("ETCDCTL_API", "3").env("ETCDCTL_ENDPOINTS", endpoints);
    etcdctl
}

pub async fn etcdctl(endpoints: &str, arguments: &str) -> Result<String, String> {
    run(&mut etcdctl_command(endpoints, arguments), "").await
}

#[track_caller]
pub fn assert_says(text: &str, words: &str) {
    assert!(text.contains(words), "`{words}` is not in: {text}");
}

/// Lists a test that cannot run on this machine, where `make test` shows it.
pub fn note_not_run(what: &str) {
    let line = format!("NOT RUN: {what}\n");
    let _ = write!(std::io::stderr(), "\n{line}");
    if let Some(path) = std::env::var_os("TESTS_NOT_RUN") {
        let list = File::options().create(true).append(true).open(path);
        list.unwrap().write_all(line.as_bytes()).unwrap();
    }
}
