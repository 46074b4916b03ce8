//! `tidemark backup`: a copy of one node's state, taken while it serves.
//!
//! A backup is a directory with a database's files and their listing. It is fetched as a member would
//! fetch the state, in a working directory beside it. It gets its name only once all of it is synced and
//! has been read back and opened, so a backup that has its name restores. It needs no other backup, even
//! if it shares files with the one that it was based on.
//!
//! A backup to S3, with a key, or to a directory that holds an archive is [a base of an archive](archived) instead.

mod archived;
pub mod differing;
mod lost_rows;
mod source;
pub mod work_dir;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use tidemark_archive::{Archive, Location};
use tidemark_offline::local_backup::rescue;
use tidemark_replica::Membership;
use tidemark_server::DirectoryLock;
use tidemark_server::config::{absolute, archive_keep};
use tidemark_store::{Backup, FetchPlan, LostValue, Store, StoreError};
use tidemark_task::{errln, outln};

pub use self::lost_rows::list_rows;
use self::source::{Node, answers, choose};
use crate::endpoints::Endpoints;
use crate::progress::Progress;

/// Where a damaged node's files are copied to, beside what earlier tries have fetched.
const RESCUE: &str = "rescue";

#[derive(clap::Args)]
pub struct Args {
    /// The directory to create, or an archive's directory or `s3://BUCKET/PREFIX`
    #[arg(value_name = "URL")]
    backup: Location,
    #[command(flatten)]
    endpoints: Endpoints,
    // Off by default, because such a backup may lack acknowledged writes. It gains a backup where
    // no other can be had. That gain was not measured. Turn it on when no majority is left, or an
    // ordinary backup fails on damage. See journal/bugs/a-local-backup-refused-the-last-node.md and
    // journal/bugs/a-local-backup-refused-a-damaged-node.md.
    /// Without a majority: take all that a node can still give. That may lack acknowledged writes,
    /// and any damaged values or rows, which are named
    #[arg(long)]
    local: bool,
    // Off by default, because it needs an earlier backup, and a bad sector in a shared file harms
    // both. It saves sending and storing the values that the base has, a gain that was not
    // measured. Turn it on for regular backups of a large state, and leave it out from time to
    // time. See journal/decisions/046-catch-up-at-scale.md and
    // journal/decisions/065-catch-up-by-value.md.
    /// An earlier backup of this cluster, from any node. The values that it has are taken from it, as
    /// hard links if it is on the same file system
    #[arg(long, value_name = "DIR")]
    base: Option<PathBuf>,
    // Off by default, because a nightly job that keeps failing would fill its disk with unfinished
    // backups. It saves copying again what an interrupted try had fetched, a gain that was not
    // measured. Turn it on for a backup that takes long enough to be interrupted. See
    // journal/decisions/046-catch-up-at-scale.md.
    /// Keep an unfinished backup in BACKUP.partial, or for an archive in --work-dir, and go on from there if it exists
    #[arg(long)]
    resume: bool,
    /// Encrypt the backup with this key. That makes it an archive, in a directory too
    #[arg(long, env = "TIDEMARK_ARCHIVE_KEY_FILE", value_name = "FILE")]
    archive_key_file: Option<PathBuf>,
    /// Prune an archive of backups of what no restore within this time needs [default: keep everything]
    #[arg(long, value_name = "TIME", value_parser = archive_keep)]
    archive_keep: Option<Duration>,
    /// Where the tables wait on their way to an archive, unencrypted [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let wants_archive = args.archive_key_file.is_some() || args.archive_keep.is_some();
    let backup = match &args.backup {
        Location::Directory(path) if !wants_archive && !Archive::is_in(path) => {
            absolute(path, "the backup")?
        }
        _ => return archived::run(args),
    };
    crate::machine::fit_tool_into_cgroup(crate::machine::COPY_BYTES_MIN)?;
    ensure!(!backup.exists(), "{} exists: give a new directory", backup.display());
    let parent = backup.parent().context("give a new directory")?;
    let cannot_write = || format!("cannot write in {}", parent.display());
    fs::create_dir_all(parent).with_context(cannot_write)?;
    if args.resume {
        let dir = backup.with_added_extension("partial");
        // A second run would replace the files between their verification and their renaming.
        let _lock = DirectoryLock::take(&dir)?;
        return take(args, &dir, &backup);
    }
    tidemark_task::require_threads(1)?;
    let dir = work_dir::create_in(parent).with_context(cannot_write)?;
    let outcome = take(args, dir.path(), &backup);
    // After a signal, an error would only speak of the files that it has removed.
    drop(work_dir::hold_off_removal());
    outcome
}

/// Takes a backup under `work`, checks it, and renames it to `backup`.
fn take(args: &Args, work: &Path, backup: &Path) -> anyhow::Result<()> {
    let base =
        args.base.as_deref().map(Backup::load).transpose().context("--base is not a backup")?;
    let is_resumed = !Backup::values_under(work).is_empty();
    let (taken, node) = copy(args, base, work)?;
    let verified = verify(&taken).inspect_err(|error| {
        if let StoreError::Damaged { path, .. } | StoreError::Unreadable { path, .. } = error {
            // If this fails, the next try finds the same damage.
            let _ = Backup::give_up_file(work, path);
        }
    });
    let lost_values = match &args.base {
        Some(base) => verified.with_context(|| format!("{} may be damaged", base.display()))?,
        None => verified?,
    };
    let losses = taken.losses()?;
    let revision = taken.listing().progress.position.index;
    let is_rescued = taken.path().starts_with(work.join(RESCUE));
    let naming = work_dir::hold_off_removal();
    // This fails if another run has finished under the same name meanwhile.
    fs::rename(taken.path(), backup)
        .with_context(|| format!("cannot give the backup the name {}", backup.display()))?;
    drop(naming);
    File::open(backup.join(".."))?.sync_all()?;
    let is_whole = lost_values.is_empty() && losses.is_empty();
    if is_whole && !args.local {
        node.report_success();
    }
    if args.resume && (is_resumed || is_rescued) && !is_whole {
        if work.join(RESCUE).exists() {
            fs::remove_dir_all(work.join(RESCUE))?;
        }
        outln!(
            "{} is kept, since an earlier try may have fetched what is now damaged",
            work.display()
        );
    } else {
        fs::remove_dir_all(work)?;
    }
    if args.base.is_some() || args.resume {
        outln!("The node sent {} bytes", node.sent_bytes());
    }
    outln!("{} holds the ledger as of revision {revision}, verified", backup.display());
    if !lost_values.is_empty() {
        outln!("WARNING: it lacks {}", list(&lost_values));
    }
    if let Some(rows) = list_rows(&losses) {
        outln!("WARNING: it lacks {rows}");
    }
    if differing::is_marked(backup)? {
        outln!("WARNING: {}", differing::WARNING);
    }
    if let count @ 1.. = losses.spans.len() {
        outln!("`tidemark restore` takes it only with --missing-spans {count}");
    }
    Ok(())
}

/// Returns the backup, which is still under `work`, and the node that it is from.
fn copy(args: &Args, mut base: Option<Backup>, work: &Path) -> anyhow::Result<(Backup, Node)> {
    let runtime = Node::runtime()?;
    let source = base.as_ref().map(|it| it.listing().source);
    let answers = runtime.block_on(answers(&args.endpoints))?;
    let (client, status) = choose(&answers, args.local, source)?;
    let history = status.cluster_id;
    errln!("copying from {} of cluster {history:x}, at {}", status.name, client.address());
    // In another cluster, the same id may name another value.
    let is_of_cluster = base.as_ref().and_then(cluster_of) == Some(history);
    if let Some(other) = base.take_if(|_| !is_of_cluster) {
        errln!("{} cannot be used: it is damaged, or of another cluster", other.path().display());
    }
    let node = Node::new(&args.endpoints, client, status, args.local, runtime);
    let plan = FetchPlan { history, takes_what_there_is: args.local, ..FetchPlan::default() };
    let copy_files = || {
        let mut copies = Backup::values_under(work);
        copies.extend(args.base.clone());
        let work = work.join(RESCUE);
        if work.exists() {
            fs::remove_dir_all(&work).map_err(|why| why.to_string())?;
        }
        rescue(&node, status, &copies, &work).map_err(|why| why.to_string())
    };
    let fetch = || match Store::back_up(&node, plan, base.as_ref(), work) {
        Ok(taken) if !args.local || taken.listing().progress.position.index.0 > 0 => Ok(taken),
        // The node answers, and has no sound state to give.
        Ok(_) | Err(StoreError::Donor { .. } | StoreError::Damaged { .. })
            if args.local && !node.has_failed_to_answer() =>
        {
            errln!(
                "{} gives no sound state, so its files are copied as they are",
                client.address()
            );
            copy_files()
        }
        other => other.map_err(|why| why.to_string()),
    };
    // Only a rescue can record in the backup that all of its revisions are contested.
    let taken = if args.local && status.has_met_rival { copy_files() } else { fetch() };
    if args.local {
        outln!(
            "A local backup may lack acknowledged writes, and any member may have them. Keep its disk: \
             `tidemark recover` may get more from it. Wipe no member's disk on this backup's word"
        );
    }
    let taken =
        taken.map_err(|why| anyhow!("the backup from {} failed: {why}", client.address()))?;
    if status.differing_rows > 0 {
        differing::mark(taken.path())?;
    }
    node.finish();
    Ok((taken, node))
}

fn cluster_of(backup: &Backup) -> Option<u64> {
    let membership = Membership::decode(&backup.membership().ok()??.payload).ok()?;
    Some(membership.cluster?.cluster_id)
}

/// Reads every byte of a backup that this process has not read back yet, and returns the values that it says it lacks.
pub fn verify(backup: &Backup) -> Result<Vec<LostValue>, StoreError> {
    let mut progress = Progress::start("verifying", Some(backup.listing().bytes()));
    backup.finish_verifying(&mut |bytes| progress.advance(bytes))
}

/// Prints a line for each of these values, and returns the words that sum them up.
pub fn list(lost_values: &[LostValue]) -> String {
    for value in lost_values {
        outln!("- {value}");
    }
    format!("{} damaged values. The keys above cannot be read", lost_values.len())
}
