//! `tidemark serve`: sets up the process, runs one node in it, and restarts it if the node asks for
//! that.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tidemark_server::Exit;
use tidemark_server::config::{Config, LogFormat, Settings};
use tidemark_server::formats::{self, Entries};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

const LOG_LINES_QUEUED_MAX: usize = 2048;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Die when the parent process does, so that `tidemark dev` leaves nothing behind
    #[arg(long, hide = true)]
    die_with_parent: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.die_with_parent {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    let config = Config::new(args.settings)?;
    // The usual soft limit of 1,024 is too few for a large state or for many clients. Should
    // raising it fail, the node admits fewer of them.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    crate::machine::reserve_descriptors();
    // Asked now, because once an upgrade has replaced the file, the answer names a deleted one.
    let program = std::env::current_exe().context("cannot find this program's own path")?;

    let _purger =
        crate::machine::watch_memory(config.memory_limit_bytes).context("cannot start a thread")?;
    let logging = start_logging(&config);
    // The node checks this too, but a directory that it will refuse must keep even its permissions.
    formats::check_data_dir(&config.data_dir, Entries::Newest)?;
    // Not the data directory itself, which may be a mount point that holds other things.
    crate::private::restrict_directory(&config.log_dir());
    crate::private::restrict_directory(&config.state_dir());
    let exit = tidemark_server::run(&config);
    drop(logging);
    match exit? {
        Exit::Stopped => Ok(()),
        Exit::Restart => Err(Command::new(&program).args(std::env::args_os().skip(1)).exec())
            .with_context(|| format!("cannot start {} again", program.display())),
    }
}

/// Messages go through a thread that drops them when it falls behind: a full pipe or a hung
/// journal must not stall consensus. Dropping the guard writes out what is queued.
fn start_logging(config: &Config) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(LOG_LINES_QUEUED_MAX)
        .thread_name("messages")
        .finish(std::io::stderr());
    let format = tracing_subscriber::fmt()
        .with_writer(writer)
        .with_max_level(config.log_level)
        .with_target(false)
        .with_ansi(std::io::stderr().is_terminal());
    match config.log_format {
        LogFormat::Text => format.init(),
        LogFormat::Json => format.json().flatten_event(true).init(),
    }
    guard
}
