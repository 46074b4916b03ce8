//! `tidemark restore`: makes an empty data directory the seed of a new cluster.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidemark_ledger::{Checkpoint, Store, StoreConfig};
use tidemark_node::config::{Config, Settings};

use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Args {
    /// A directory made by `tidemark backup`
    backup: PathBuf,
    #[command(flatten, next_help_heading = "The settings that this member will be served with")]
    settings: Settings,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = Config::new(args.settings)?;
    let ours = [config.state_dir(), config.log_dir()];
    ensure!(
        !ours.iter().any(|dir| dir.exists()),
        "{} is not empty: restore into a new directory, or empty this one",
        config.data_dir.display()
    );
    let backup = Checkpoint::load(&args.backup).context("this is not a whole backup")?;
    let seeded = install(&backup, &config)
        .context("the backup cannot be restored")
        .and_then(|()| Ok(tidemark_node::recover::reseed(&config)?));
    let first =
        seeded.inspect_err(|_| ours.iter().for_each(|dir| drop(fs::remove_dir_all(dir))))?;
    println!(
        "{} holds the ledger as of revision {}, and new revisions go on from {first}.\n\
         Start it as usual, and the other members on empty disks. Do not restore those.",
        config.name,
        backup.listing().progress.position.index
    );
    Ok(())
}

/// Takes the backup in as if a peer had sent it, so every byte is checked on the way.
fn install(backup: &Checkpoint, config: &Config) -> anyhow::Result<()> {
    let store = Store::open(&config.state_dir(), StoreConfig::default(), Arc::new(|_| true))?;
    let listing = backup.listing();
    let incoming = store.receive(listing.clone())?;
    let mut progress = Progress::start("restoring", Some(listing.bytes()));
    for (number, info) in listing.files.iter().enumerate() {
        let (mut from, mut to) = (backup.open(info)?, incoming.create(number)?);
        while let Some(piece) = from.next_piece()? {
            to.write(piece)?;
            progress.advance(piece.len());
        }
        to.finish()?;
    }
    store.install(store.stage(incoming)?)?;
    Ok(())
}
