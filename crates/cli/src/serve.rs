//! `tidemark serve`: sets up the process, runs one node in it, and restarts it if the node asks for
//! that.

use std::io::{IsTerminal, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use tidemark_server::api::AUDIT_TARGET;
use tidemark_server::config::{Config, LogFormat, Settings};
use tidemark_server::formats::{self, Entries};
use tidemark_server::{Exit, Probes};
use tidemark_task::messages;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    // Off by default, because a real node must outlive the shell that started it. It leaves no
    // stray nodes behind a launcher that is killed. That gain was not measured. Turn it on in
    // launchers for tests. No journal entry covers it.
    /// Die when the parent process does, so that `tidemark dev` leaves nothing behind
    #[arg(long, hide = true)]
    die_with_parent: bool,
}

pub fn run(args: Args, unknown_variables: Option<&str>) -> anyhow::Result<()> {
    if args.die_with_parent {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    // The usual soft limit of 1,024 is too few for a large state or for many clients. Should
    // raising it fail, the node admits fewer of them.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    crate::machine::reserve_descriptors();
    let config = Config::new(args.settings)?;
    crate::variables::check_client_authority(&config)?;
    if config.is_short_of_memory() {
        crate::machine::keep_no_freed_memory();
    }
    messages::start()?;
    // Asked now, because once an upgrade has replaced the file, the answer names a deleted one.
    let program = std::env::current_exe().context("cannot find this program's own path")?;

    start_logging(&config);
    for warning in unknown_variables.into_iter().chain(config.memory_warning.as_deref()) {
        tracing::warn!("{warning}");
    }
    let probes = Probes::start(&config)?;
    // The node checks this too, but a directory that it will refuse must keep even its permissions.
    formats::check_data_dir(&config.data_dir, Entries::Newest)?;
    // Not the data directory itself, which may be a mount point that holds other things.
    crate::private::restrict_directory(&config.log_dir());
    crate::private::restrict_directory(&config.state_dir());
    let stop_request = StopRequest::listen().context("cannot handle signals")?;
    let exit = tidemark_server::run(
        &config,
        probes,
        crate::machine::watch_memory(config.cache_limit_bytes),
    )?;
    messages::flush();
    match exit {
        Exit::Stopped => Ok(()),
        Exit::Restart if stop_request.has_come() => Ok(()),
        Exit::Restart => {
            crate::hangup::hold_back()?;
            Err(Command::new(&program).args(std::env::args_os().skip(1)).exec())
                .with_context(|| format!("cannot start {} again", program.display()))
        }
    }
}

/// Remembers a SIGTERM or SIGINT, which a node no longer looks for once it has decided to restart.
#[derive(Default)]
struct StopRequest {
    has_come: Arc<AtomicBool>,
    is_fatal: Arc<AtomicBool>,
}

impl StopRequest {
    fn listen() -> std::io::Result<Self> {
        let request = Self::default();
        for signal in [SIGTERM, SIGINT] {
            flag::register(signal, request.has_come.clone())?;
            crate::signals::end_if(signal, request.is_fatal.clone())?;
        }
        crate::signals::take_over(&[SIGTERM, SIGINT]);
        Ok(request)
    }

    /// Whether one has come. A later one ends the process at once, so none is lost before an `exec`.
    fn has_come(self) -> bool {
        self.is_fatal.store(true, SeqCst);
        self.has_come.load(SeqCst)
    }
}

fn start_logging(config: &Config) {
    let levels =
        Targets::new().with_default(config.log_level).with_target(AUDIT_TARGET, LevelFilter::INFO);
    let log_format = config.log_format;
    let format = tracing_subscriber::fmt()
        .with_writer(move || LogWriter(log_format))
        // This bounds what is even considered. Above it, each of h2's many traces costs one comparison.
        .with_max_level(config.log_level.max(tracing::Level::INFO))
        .with_target(false)
        .with_ansi(std::io::stderr().is_terminal());
    match config.log_format {
        LogFormat::Text => format.finish().with(levels).init(),
        LogFormat::Json => format.json().flatten_event(true).finish().with(levels).init(),
    }
}

/// Queues each line of the log, with its directories under their names.
struct LogWriter(LogFormat);

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        let text = String::from_utf8_lossy(line);
        let named = match self.0 {
            LogFormat::Text => tidemark_disk::with_names(&text),
            LogFormat::Json => tidemark_disk::with_escaped_names(&text, |name| {
                let quoted = serde_json::Value::from(name.to_string_lossy()).to_string();
                quoted[1..quoted.len() - 1].to_owned()
            }),
        };
        messages::Queue.write_all(named.as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
