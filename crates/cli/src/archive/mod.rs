//! `tidemark archive`: says what an archive holds, and checks it. None of these commands writes to one.

pub mod export;
mod line;
pub mod put_back;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use serde_json::json;
use tidemark_archive::{Archive, Location, Seal, Target, time_of};
use tidemark_core::archive::{Gap, Manifest};
use tidemark_log::Index;
use tidemark_offline::restore::Step;
use tidemark_task::outln;

use crate::progress::Progress;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show which revisions and times can be restored
    Status {
        #[command(flatten)]
        source: Source,
        /// Print one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Read every object that a restore could need, and check it
    Verify(Source),
    /// Print a new key for --archive-key-file
    NewKey,
}

#[derive(clap::Args)]
pub struct Source {
    /// A directory, `file:///DIRECTORY` or `s3://BUCKET/PREFIX`
    #[arg(value_name = "URL")]
    pub location: Location,
    /// The archive's key, if it is encrypted
    #[arg(long, env = "TIDEMARK_ARCHIVE_KEY_FILE", value_name = "FILE")]
    pub archive_key_file: Option<PathBuf>,
}

impl Source {
    /// The archive, and its newest manifest.
    pub fn open(&self) -> anyhow::Result<(Archive, Manifest)> {
        let archive =
            Archive::open(&self.location, Seal::from_file(self.archive_key_file.as_deref())?)?;
        let manifest = archive.manifest().with_context(|| self.location.to_string())?;
        Ok((archive, manifest))
    }
}

pub fn run(command: &Command) -> anyhow::Result<()> {
    match command {
        Command::Status { source, json: true } => outln!("{}", status_json(&source.open()?.1)),
        Command::Status { source, json: false } => describe(&source.open()?.1),
        Command::Verify(source) => return verify(source),
        Command::NewKey => outln!("{}", Seal::generate()),
    }
    Ok(())
}

fn status_json(manifest: &Manifest) -> serde_json::Value {
    let stretches = manifest.stretches();
    let (first, last) = (stretches.first(), stretches.last());
    let bases = manifest
        .bases
        .iter()
        .map(|it| json!({"revision": it.index.0, "time": time_of(it.millis), "bytes": it.bytes}));
    json!({
        "cluster_id": manifest.cluster_id,
        "first_revision": first.map(|it| it.first.0),
        "first_time": first.map(|it| time_of(it.first_millis)),
        "last_revision": last.map(|it| it.last.0),
        "last_time": last.map(|it| time_of(it.last_millis)),
        "gaps": manifest.gaps(),
        "bases": bases.collect::<Vec<_>>(),
        "is_taking_base": manifest.basing.is_some(),
    })
}

fn describe(manifest: &Manifest) {
    outln!("It is the archive of cluster {:x}.", manifest.cluster_id);
    let stretches = manifest.stretches();
    if stretches.is_empty() {
        outln!("It has nothing to restore yet.");
    }
    for it in stretches {
        let [from, to] = [it.first_millis, it.last_millis].map(time_of);
        if it.first == it.last {
            outln!("It restores revision {}, of {to}.", it.last.0);
        } else {
            outln!("It restores revisions {} to {}, from {from} to {to}.", it.first.0, it.last.0);
        }
    }
    // Backups alone have nothing but gaps between them.
    for Gap { first_revision, last_revision } in
        manifest.gaps().into_iter().filter(|_| manifest.writer != 0)
    {
        match last_revision {
            Some(last) => outln!("GAP: it lacks revisions {first_revision} to {last}."),
            None => outln!(
                "GAP: it lacks all revisions from {first_revision} on, until its next base is whole."
            ),
        }
    }
    if let Some(last) = manifest.bases.last().filter(|it| it.object.is_some()) {
        outln!(
            "Its last base is of revision {}, from {}, and has {}.",
            last.index.0,
            time_of(last.millis),
            ByteSize(last.bytes)
        );
    }
    if manifest.basing.is_some() {
        outln!("A base has been begun.");
    }
}

fn verify(source: &Source) -> anyhow::Result<()> {
    let (archive, manifest) = source.open()?;
    let (mut progress, mut faults) = (Progress::start("verifying", None), 0);
    archive.verify(&manifest, &mut |bytes| progress.advance(bytes), &mut |fault| {
        faults += 1;
        outln!("- {fault}");
    })?;
    drop(progress);
    ensure!(
        faults == 0,
        "the archive has the {faults} faults above. A restore fails only if it needs one of those objects. \
         `tidemark backup {}` adds a base after them",
        source.location
    );
    describe(&manifest);
    outln!("Every object that it needs is whole.");
    Ok(())
}

/// Shows the copy of a base and then the replay of the entries after it.
pub struct Building {
    copy: Option<Progress>,
    replay: Option<Progress>,
    base: Index,
    reached: Index,
    until: Index,
}

impl Building {
    pub fn start(target: &Target) -> Self {
        let copy =
            target.base.object.map(|_| Progress::start("restoring", Some(target.base.bytes)));
        Self {
            copy,
            replay: None,
            base: target.base.index,
            reached: target.base.index,
            until: target.index,
        }
    }

    pub fn show(&mut self, step: Step) {
        match step {
            Step::Copied(bytes) => self.copy.iter_mut().for_each(|it| it.advance(bytes)),
            Step::Applied(index) => {
                self.copy = None;
                let entries = self.until.0 - self.base.0;
                let replay =
                    self.replay.get_or_insert_with(|| Progress::of_revisions("replaying", entries));
                replay.advance((index.0 - std::mem::replace(&mut self.reached, index).0) as usize);
            }
        }
    }
}
