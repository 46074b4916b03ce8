//! A child process that is killed when its owner lets go of it.

use std::ffi::OsStr;
use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// A command for a program that the kernel kills if this process dies first.
///
/// It runs through `setpriv` from util-linux, which asks for that and then becomes the program.
pub fn command_that_dies_with_parent(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", "--"]).arg(program);
    command
}

/// A process that is running, is paused or has just exited.
///
/// Dropping it kills the process and waits for it, so its ports and files are free afterwards.
pub struct Process {
    child: Child,
}

impl Process {
    /// Starts a command, and appends all that it prints to the file at `log_path`.
    pub fn spawn(mut command: Command, log_path: &Path) -> anyhow::Result<Self> {
        if let Some(dir) = log_path.parent() {
            fs::create_dir_all(dir)?;
        }
        let log = OpenOptions::new().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot write {}", log_path.display()))?;
        command.stdout(log.try_clone()?).stderr(log);
        Self::start(command)
    }

    /// Starts a command, and returns a pipe from its standard output.
    pub fn spawn_piped(mut command: Command) -> anyhow::Result<(Self, ChildStdout)> {
        command.stdout(Stdio::piped());
        let mut process = Self::start(command)?;
        let output = process.child.stdout.take().expect("it was piped above");
        Ok((process, output))
    }

    fn start(mut command: Command) -> anyhow::Result<Self> {
        let program = command.get_program().to_owned();
        command.stdin(Stdio::null());
        let child = spawn_from_lasting_thread(command);
        Ok(Self { child: child.with_context(|| format!("cannot start {}", program.display()))? })
    }

    /// The process id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Sends a signal, unless the process has been reaped and its id may be another's.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Sends SIGSTOP, and says whether every thread had stopped within a second.
    pub fn pause(&mut self) -> bool {
        self.signal(Signal::STOP);
        self.is_paused_within(Duration::from_secs(1))
    }

    /// Waits up to `limit` for a SIGSTOP to have stopped every thread.
    pub fn is_paused_within(&self, limit: Duration) -> bool {
        let pid = Pid::from_child(&self.child);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        within(limit, || matches!(waitid(WaitId::Pid(pid), options), Ok(Some(_))))
    }

    /// How the process ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Waits up to `limit` for the process to end.
    pub fn wait(&mut self, limit: Duration) -> Option<ExitStatus> {
        within(limit, || self.exit_status().is_some());
        self.exit_status()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn within(limit: Duration, mut done: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !done() {
        if start.elapsed() > limit {
            return false;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    true
}

/// The parent-death signal fires when the *thread* that spawned a process ends, so every process
/// is spawned by one that never does.
fn spawn_from_lasting_thread(command: Command) -> io::Result<Child> {
    type Request = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
        let (requests, inbox) = mpsc::channel::<Request>();
        std::thread::spawn(move || {
            for (mut command, reply) in inbox {
                let _ = reply.send(command.spawn());
            }
        });
        requests
    });
    let (reply, child) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner never ends");
    child.recv().expect("the spawner answers every request")
}
