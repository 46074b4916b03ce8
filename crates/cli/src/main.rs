//! The `tidemark` binary: one module for each command.

#![deny(
    clippy::print_stdout,
    clippy::print_stderr,
    reason = "they panic: use `outln!` or `errln!`"
)]

mod archive;
mod backup;
mod confine;
mod dev;
mod endpoints;
mod hangup;
mod import;
mod init;
mod inspect;
mod machine;
mod private;
mod progress;
mod promote;
mod recover;
mod release_spans;
mod restore;
mod serve;
mod signals;
mod standby;
mod status;
mod upgrade;
mod variables;
mod verify;
mod vouch;
mod zones;

use anyhow::Context;
use clap::{CommandFactory, Parser, Subcommand};
use tidemark_bench::{bench, floor, sweep};

const _: () = assert!(!tidemark_mutant::ENABLED, "the server must not be built with mutants");

/// A replicated ledger that stock etcd v3 clients can use.
#[derive(Parser)]
#[command(version, args_override_self = true)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one node
    Serve(Box<serve::Args>),
    /// Create a new cluster, once, from nodes that are running on empty disks and at most one seed
    Init(init::Args),
    /// Run a cluster on this machine, a process a node, until Ctrl-C
    Dev(dev::Args),
    /// Show each node's role and positions, and what it is waiting for
    Status(status::Args),
    /// Show what is in a stopped node's log, damaged or not
    Inspect(inspect::Args),
    /// Show what a new cluster made from a stopped node's disk would lose, or change that disk's role
    Recover(recover::Args),
    /// List the keys, leases and users that a recovered or restored cluster refuses, or serve them again
    ReleaseSpans(release_spans::Args),
    /// Say that running nodes which count as rebooted have the latest copies of their disks
    Vouch(vouch::Args),
    /// Admit, remove or list the standbys of a cluster that has TLS or users
    #[command(subcommand)]
    Standby(standby::Command),
    /// Make standbys the voters of a new cluster, to move a region or after its loss
    Promote(promote::Args),
    /// Finish a rolling upgrade
    Upgrade(upgrade::Args),
    /// Check every byte of a stopped node, or of a backup
    Verify(verify::Args),
    /// Copy the ledger from a running cluster into a new directory, or into an archive
    Backup(Box<backup::Args>),
    /// Make an empty directory the seed of a new cluster, from a backup or an archive
    Restore(Box<restore::Args>),
    /// Show or check an archive
    #[command(subcommand)]
    Archive(archive::Command),
    /// Print the keys of a prefix from an archive, as they were at some revision or time
    Export(archive::export::Args),
    /// Create the keys of an export in a running cluster, where they do not exist
    PutBack(archive::put_back::Args),
    /// Copy the keys, leases, roles and users of a running etcd into an empty cluster
    Import(Box<import::Args>),
    Bench(Box<bench::Args>),
    Floor(floor::Args),
    Sweep(sweep::Args),
}

fn main() {
    if std::env::args_os().nth(1).is_some_and(|command| command == "serve") {
        hangup::survive().expect("SIGHUP can be handled");
    }
    signals::restore_defaults().expect("these signals can be handled");
    machine::tune_process();
    // This thread draws the ids of disks, processes and clusters. By itself, fastrand is seeded from the
    // clock alone, so two nodes that started at the same moment would get the same ids.
    fastrand::seed(std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0));
    let Cli { command } = variables::parse();
    let unknown_variables = variables::warning_of_unknown(&Cli::command());
    // A node logs this itself, in the format of its other messages.
    if let Some(warning) = &unknown_variables
        && !matches!(command, Command::Serve(_))
    {
        tidemark_task::errln!("WARNING: {warning}");
    }
    if !matches!(command, Command::Bench(_) | Command::Floor(_) | Command::Sweep(_)) {
        private::create_private_files();
    }
    let outcome = match command {
        Command::Serve(args) => serve::run(*args, unknown_variables.as_deref()),
        Command::Init(args) => init::run(&args),
        Command::Dev(args) => dev::run(&args),
        Command::Status(args) => status::run(&args),
        Command::Inspect(args) => inspect::run(&args),
        Command::Recover(args) => recover::run(args),
        Command::ReleaseSpans(args) => release_spans::run(&args),
        Command::Vouch(args) => vouch::run(&args),
        Command::Standby(command) => standby::run(&command),
        Command::Promote(args) => promote::run(&args),
        Command::Upgrade(args) => upgrade::run(&args),
        Command::Verify(args) => verify::run(&args),
        Command::Backup(args) => backup::run(&args),
        Command::Restore(args) => restore::run(*args),
        Command::Archive(command) => archive::run(&command),
        Command::Export(args) => archive::export::run(&args),
        Command::PutBack(args) => archive::put_back::run(&args),
        Command::Import(args) => import::run(&args),
        Command::Bench(args) => bench::run(&args),
        Command::Floor(args) => floor::run(&args),
        Command::Sweep(args) => sweep::run(&args),
    };
    let printed =
        tidemark_task::output::finish().context("the work is done, but its output was lost");
    let code = match outcome.and(printed) {
        Ok(()) => 0,
        // Our reader, `head` perhaps, has seen enough.
        Err(error) if is_broken_pipe(&error) => 0,
        Err(error) => {
            tidemark_task::messages::say(&format!("tidemark: {error:#}"));
            1
        }
    };
    // Returning would destroy RocksDB's statics under any thread that still uses or closes the
    // state, and that thread would abort the process. Not all can be waited for: a disk may hang.
    signal_hook::low_level::exit(code);
}

/// Only an error without context: those come from writing to standard output.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let cause = error.downcast_ref::<std::io::Error>().filter(|_| error.chain().len() == 1);
    cause.is_some_and(|cause| cause.kind() == std::io::ErrorKind::BrokenPipe)
}

/// Runs a tool's future on the main thread.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
