//! `tidemark backup`: a copy of one node's state, taken while it serves.
//!
//! A backup is a directory with a checkpoint's files and their listing. It gets its name only once
//! all of it is synced and has been read back and opened, so a backup that has its name restores.
//! It needs no other backup, even if it shares files with the one that it was based on.

mod partial;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_core::status::Role;
use tidemark_etcd::{Answers, Client};
use tidemark_server::api::own::{self, BackupPiece, BackupRequest};
use tidemark_store::{Checkpoint, Listing};

use self::partial::Partial;
use crate::endpoints::{Endpoints, statuses};
use crate::progress::Progress;

/// How long the node may be silent. The longest wait is the first, while it catches up and takes a
/// snapshot.
const SILENCE_MAX: Duration = Duration::from_mins(2);
/// How many damaged files one backup waits for the node to repair.
const REPAIRS_MAX: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    /// The directory to create
    backup: PathBuf,
    #[command(flatten)]
    endpoints: Endpoints,
    /// Without a majority: take a node's state as it is, though it may lack acknowledged writes
    #[arg(long)]
    local: bool,
    /// An earlier backup. The files that have not changed since are taken from it, as hard links
    /// if it is on the same file system
    #[arg(long, value_name = "DIR")]
    base: Option<PathBuf>,
    /// Keep an unfinished backup in BACKUP.partial, and go on from there if it exists
    #[arg(long)]
    resume: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let backup = std::path::absolute(&args.backup)?;
    ensure!(!backup.exists(), "{} exists: give a new directory", backup.display());
    let parent = backup.parent().context("give a new directory")?;
    let cannot_write = || format!("cannot write in {}", parent.display());
    fs::create_dir_all(parent).with_context(cannot_write)?;
    if args.resume {
        let dir = backup.with_added_extension("partial");
        fs::create_dir_all(&dir).with_context(cannot_write)?;
        return take(args, &dir, &backup);
    }
    let dir = tempfile::Builder::new().prefix("partial-backup-").tempdir_in(parent);
    let mut dir = dir.with_context(cannot_write)?;
    take(args, dir.path(), &backup)?;
    dir.disable_cleanup(true);
    Ok(())
}

/// Takes a backup in `dir`, checks it, and renames it to `backup`.
fn take(args: &Args, dir: &Path, backup: &Path) -> anyhow::Result<()> {
    let mut repairs = 0..REPAIRS_MAX;
    let sent_bytes = loop {
        match copy(args, dir) {
            Err(why)
                if format!("{why:#}").contains(Checkpoint::MET_DAMAGE)
                    && repairs.next().is_some() =>
            {
                eprintln!("{why:#}\nGoing on with the files that are still to come");
            }
            copied => break copied?,
        }
    };
    // A file that fails is removed, so that the next try does not keep it.
    let revision = check_files(dir, |name| drop(fs::remove_file(dir.join(name))));
    let revision = match &args.base {
        Some(base) => revision.with_context(|| format!("{} may be damaged", base.display()))?,
        None => revision?,
    };
    fs::rename(dir, backup)?;
    File::open(backup.join(".."))?.sync_all()?;
    if args.base.is_some() || args.resume {
        println!("The node sent {sent_bytes} bytes");
    }
    println!("{} holds the ledger as of revision {revision}, verified", backup.display());
    warn_of_lost_values(backup)
}

/// Copies the files that `dir` lacks from a node, and returns their size.
fn copy(args: &Args, dir: &Path) -> anyhow::Result<u64> {
    let mut partial = Partial::open(dir, args.base.as_deref())?;
    let clients = args.endpoints.clients()?;
    crate::block_on(async {
        let client = choose(&clients, args.local, partial.source()).await?;
        let client = client.with_timeout(SILENCE_MAX);
        let failed = || format!("the backup from {} failed", client.address());
        let request = BackupRequest { local: args.local, held: partial.fingerprints() };
        let pieces = client.stream(own::BACKUP, &request).await;
        receive(pieces.with_context(failed)?, &mut partial).await.with_context(failed)
    })
}

/// Says so if the backup in `dir` lacks values that were damaged on every member when it was taken.
pub fn warn_of_lost_values(dir: &Path) -> anyhow::Result<()> {
    if let Some(warning) = Checkpoint::load(dir)?.damage().warning() {
        println!("WARNING: when it was taken, {warning}");
    }
    Ok(())
}

/// Chooses the node to copy from. It prefers the one whose state is `source`, since some of its files
/// are here, and then a follower, since the leader has the least capacity to spare. A local backup
/// is of the newest state, whatever that costs.
async fn choose(clients: &[Client], local: bool, source: Option<u64>) -> anyhow::Result<&Client> {
    let answers = clients.iter().zip(statuses(clients).await);
    let usable = answers.filter_map(|(client, answer)| {
        let status = answer.inspect_err(|why| eprintln!("{}: {why}", client.address())).ok()?;
        let is_source = !local && Some(status.state_id) == source;
        let spare = !local && status.role != Role::Leader;
        (status.ready || (local && status.role != Role::Joining))
            .then_some((client, (is_source, spare, status.applied_index)))
    });
    let best = usable.max_by_key(|(_, merit)| *merit);
    let advice = if local { "" } else { ", or add --local" };
    Ok(best.with_context(|| format!("no node is ready: see `tidemark status`{advice}"))?.0)
}

/// Writes the pieces of a backup to files, and syncs them. Returns the size of those files.
async fn receive(mut pieces: Answers, partial: &mut Partial) -> anyhow::Result<u64> {
    let mut next = async || pieces.next::<BackupPiece>().await?.context("it ended early");
    let first = next().await?;
    if !first.omits_held {
        partial.hold_nothing();
    }
    let listing = Listing::decode(&first.bytes, Path::new("the node's checkpoint"))?;
    let missing = partial.begin(&listing, &first.bytes)?;
    let missing_bytes = missing.iter().map(|info| info.size).fold(0, u64::saturating_add);
    let mut progress = Progress::start("copying", Some(missing_bytes));
    for info in missing {
        let (mut file, mut size) = (partial.create_part()?, 0);
        while size < info.size {
            let piece = next().await?.bytes;
            file.write_all(&piece)?;
            size += piece.len() as u64;
            progress.advance(piece.len());
        }
        partial.keep_part(&file, &info.name)?;
    }
    partial.finish(&listing)?;
    Ok(missing_bytes)
}

/// Reads every byte of a backup against its checksum, opens it, and returns its revision.
pub fn check(dir: &Path) -> anyhow::Result<u64> {
    check_files(dir, |_| {})
}

fn check_files(dir: &Path, on_failure: impl Fn(&str)) -> anyhow::Result<u64> {
    let checkpoint = Checkpoint::load(dir)?;
    let listing = checkpoint.listing();
    let mut progress = Progress::start("verifying", Some(listing.bytes()));
    for info in &listing.files {
        let mut file = checkpoint.open(info)?;
        while let Some(piece) = file.next_piece().inspect_err(|_| on_failure(&info.name))? {
            progress.advance(piece.len());
        }
    }
    checkpoint.check_opens()?;
    Ok(listing.progress.position.index.0)
}
