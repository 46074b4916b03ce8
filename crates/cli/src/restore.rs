//! `tidemark restore`: makes an empty data directory the seed of a new cluster.

use std::path::PathBuf;

use anyhow::Context;
use tidemark_server::config::{Config, Settings};
use tidemark_server::recover::restore::restore;
use tidemark_store::{Backup, StoreError};
use tidemark_task::outln;

use crate::progress::Progress;
use crate::recover::NEXT_STEPS;

#[derive(clap::Args)]
pub struct Args {
    /// A directory made by `tidemark backup`
    backup: PathBuf,
    #[command(flatten, next_help_heading = "The settings that this member will be served with")]
    settings: Settings,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::private::become_owner_of(&Config::new(args.settings.clone())?.data_dir)?;
    // The default runtime directory depends on the user.
    let config = Config::new(args.settings)?;
    let backup = match Backup::load(&args.backup) {
        Err(StoreError::Format(unknown)) => return Err(unknown.into()),
        loaded => loaded.context("this is not a whole backup")?,
    };
    let mut progress = Progress::start("restoring", Some(backup.listing().bytes()));
    restore(&backup, &config, |bytes| progress.advance(bytes))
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
    let spans = backup.missing_spans()?;
    if !spans.is_empty() {
        outln!("WARNING: the backup lacks {}", crate::backup::list_spans(&spans));
    }
    Ok(())
}
