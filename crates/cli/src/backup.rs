//! `tidemark backup`: a copy of one node's state, taken while it serves.
//!
//! A backup is a directory with a checkpoint's files and their listing. It gets its name only once
//! all of it is synced and has been read back, so a backup that has its name is complete.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_core::status::Role;
use tidemark_etcd::{Answers, Client};
use tidemark_server::api::own::{self, BackupPiece, BackupRequest};
use tidemark_store::{Checkpoint, Listing};

use crate::endpoints::{Endpoints, statuses};
use crate::progress::Progress;

/// How long the node may be silent. The longest wait is the first, while it catches up and takes a
/// snapshot.
const SILENCE_MAX: Duration = Duration::from_mins(2);

#[derive(clap::Args)]
pub struct Args {
    /// The directory to create
    backup: PathBuf,
    #[command(flatten)]
    endpoints: Endpoints,
    /// Without a majority: take a node's state as it is, though it may lack acknowledged writes
    #[arg(long)]
    local: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let backup = std::path::absolute(&args.backup)?;
    ensure!(!backup.exists(), "{} exists: give a new directory", backup.display());
    let parent = backup.parent().context("give a new directory")?;
    let mut partial = fs::create_dir_all(parent)
        .and_then(|()| tempfile::Builder::new().prefix("partial-backup-").tempdir_in(parent))
        .with_context(|| format!("cannot write in {}", parent.display()))?;

    let clients = args.endpoints.clients()?;
    crate::block_on(async {
        let client = choose(&clients, args.local).await?.with_timeout(SILENCE_MAX);
        let failed = || format!("the backup from {} failed", client.address());
        let pieces = client.stream(own::BACKUP, &BackupRequest { local: args.local }).await;
        receive(pieces.with_context(failed)?, partial.path()).await.with_context(failed)
    })?;
    let revision = check(partial.path())?;
    fs::rename(partial.path(), &backup)?;
    partial.disable_cleanup(true);
    File::open(parent)?.sync_all()?;
    println!("{} holds the ledger as of revision {revision}, verified", backup.display());
    Ok(())
}

/// Chooses the node to copy from. It prefers a follower, since the leader has the least capacity to
/// spare.
async fn choose(clients: &[Client], local: bool) -> anyhow::Result<&Client> {
    let answers = clients.iter().zip(statuses(clients).await);
    let usable = answers.filter_map(|(client, answer)| {
        let status = answer.inspect_err(|why| eprintln!("{}: {why}", client.address())).ok()?;
        let spare = !local && status.role != Role::Leader;
        (status.ready || (local && status.role != Role::Joining))
            .then_some((client, (spare, status.applied_index)))
    });
    let best = usable.max_by_key(|(_, merit)| *merit);
    Ok(best.context("no node is ready: see `tidemark status`, or add --local")?.0)
}

/// Writes the pieces of a backup to files in `dir`, and syncs them.
async fn receive(mut pieces: Answers, dir: &Path) -> anyhow::Result<()> {
    let mut next =
        async || anyhow::Ok(pieces.next::<BackupPiece>().await?.context("it ended early")?.bytes);
    let encoded = next().await?;
    let listing = Listing::decode(&encoded, Path::new("the node's checkpoint"))?;
    let mut progress = Progress::start("copying", Some(listing.bytes()));
    for info in &listing.files {
        let (mut file, mut size) = (File::create_new(dir.join(&info.name))?, 0);
        while size < info.size {
            let piece = next().await?;
            file.write_all(&piece)?;
            size += piece.len() as u64;
            progress.advance(piece.len());
        }
        file.sync_all()?;
    }
    let mut file = File::create_new(dir.join(Checkpoint::LISTING))?;
    file.write_all(&encoded)?;
    file.sync_all()?;
    Ok(File::open(dir)?.sync_all()?)
}

/// Reads every byte of a backup against its checksum, and returns its revision.
pub fn check(dir: &Path) -> anyhow::Result<u64> {
    let checkpoint = Checkpoint::load(dir)?;
    let listing = checkpoint.listing();
    let mut progress = Progress::start("verifying", Some(listing.bytes()));
    for info in &listing.files {
        let mut file = checkpoint.open(info)?;
        while let Some(piece) = file.next_piece()? {
            progress.advance(piece.len());
        }
    }
    Ok(listing.progress.position.index.0)
}
