//! `tidemark restore`: makes an empty data directory the seed of a new cluster.

use std::path::PathBuf;

use anyhow::{Context, bail};
use rustix::fs::{Access, access};
use rustix::process::geteuid;
use tidemark_offline::explain;
use tidemark_offline::restore::restore;
use tidemark_server::config::{Config, Settings, default_runtime_dir};
use tidemark_store::{Backup, StoreError};
use tidemark_task::outln;

use crate::backup::{LostRows, differing};
use crate::progress::Progress;
use crate::recover::NEXT_STEPS;

#[derive(clap::Args)]
pub struct Args {
    /// A directory made by `tidemark backup`
    backup: PathBuf,
    // Off by default, because a slot in such a span could be sold twice. It restores all the other
    // rows of a rescued backup. Give it when the restore asks for it, and no sound disk or backup is
    // left. See journal/bugs/a-rescue-undid-a-large-delete-without-saying-so.md.
    /// Accept that the backup lacks rows in this many spans of keys, where a sold slot may look free
    #[arg(long, value_name = "COUNT")]
    missing_spans: Option<usize>,
    #[command(flatten, next_help_heading = "The settings that this member will be served with")]
    settings: Settings,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = config_as_owner(args.settings)?;
    let _scratch = crate::confine::root_to_node(&config.data_dir, &config.runtime_dir)?;
    let backup = match Backup::load(&args.backup) {
        Err(StoreError::Format(unknown)) => return Err(unknown.into()),
        loaded => loaded.context("this is not a whole backup")?,
    };
    let lost_rows = LostRows::of(&backup).context("the backup cannot be restored")?;
    if args.missing_spans.unwrap_or(0) != lost_rows.span_count() {
        bail!(
            "nothing has been changed: the backup lacks {}. Restore another backup, or accept that with --missing-spans {}",
            lost_rows.list().as_deref().unwrap_or("no rows"),
            lost_rows.span_count()
        );
    }
    let has_differing_rows = differing::is_marked(backup.path())?;
    let mut progress = Progress::start("restoring", Some(backup.listing().bytes()));
    let quarantine = restore(&backup, &config, |bytes| progress.advance(bytes))
        .context("the backup cannot be restored")?;
    drop(progress);
    outln!(
        "{} is a seed, and holds the ledger as of revision {}. {NEXT_STEPS}",
        config.name,
        backup.listing().progress.position.index
    );
    if let Some(warning) = backup.damage().warning() {
        outln!("WARNING: when the backup was taken, {warning}. `tidemark verify` names the keys.");
    }
    if let Some(rows) = lost_rows.list() {
        outln!("WARNING: the backup lacks {rows}");
    }
    if has_differing_rows {
        outln!("WARNING: when the backup was taken, {}", differing::WARNING);
    }
    if let Some(words) = explain(&quarantine) {
        outln!("{words}");
    }
    Ok(())
}

/// Becomes the owner of the data directory, and returns the configuration for that user.
fn config_as_owner(settings: Settings) -> anyhow::Result<Config> {
    let caller = geteuid();
    crate::private::become_owner_of(&Config::new(settings.clone())?.data_dir)?;
    // The default runtime directory depends on the user.
    let mut config = Config::new(settings)?;
    // An empty folder does not show that root will serve it, with a runtime directory that is closed to
    // its owner. A seed needs nothing from there, since the machine may reboot before its first start.
    let nearest = config.runtime_dir.ancestors().find(|dir| dir.exists());
    if geteuid() != caller && nearest.is_some_and(|dir| access(dir, Access::WRITE_OK).is_err()) {
        config.runtime_dir = default_runtime_dir(&config.data_dir)?;
    }
    Ok(config)
}
