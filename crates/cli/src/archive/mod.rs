//! `tidemark archive`: says what an archive holds, and checks it. None of these commands writes to one.

pub mod export;
mod export_file;
mod line;
pub mod put_back;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use serde_json::json;
use tidemark_archive::{Archive, Location, Seal, Target, Until, time_of};
use tidemark_core::archive::{Flaw, Gap, Manifest};
use tidemark_log::Index;
use tidemark_offline::restore::Step;
use tidemark_task::{errln, outln};

use crate::progress::Progress;

/// `status` looks for the runs under so many pages, which is about four busy hours and takes seconds.
const STATUS_PAGES_MAX: usize = 1024;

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
        Command::Status { source, json } => return status(source, *json),
        Command::Verify(source) => return verify(source),
        Command::NewKey => outln!("{}", Seal::generate()),
    }
    Ok(())
}

fn status(source: &Source, is_json: bool) -> anyhow::Result<()> {
    let (archive, mut manifest) = source.open()?;
    let survey = archive.survey(&manifest, STATUS_PAGES_MAX)?;
    manifest.holes = survey.holes;
    if is_json {
        outln!("{}", status_json(&manifest, survey.skipped_through));
        return Ok(());
    }
    describe(&manifest);
    if let Some(Index(skipped)) = survey.skipped_through {
        outln!(
            "The runs up to revision {skipped} were not looked for. `tidemark archive verify` reads them all."
        );
    }
    Ok(())
}

fn status_json(manifest: &Manifest, skipped_through: Option<Index>) -> serde_json::Value {
    let stretches = manifest.stretches();
    let (first, last) = (stretches.first(), stretches.last());
    let bases = manifest.bases.iter().map(|it| {
        let (time, is_whole) = (time_of(it.millis), manifest.flaw_of(it).is_none());
        json!({"revision": it.index.0, "time": time, "bytes": it.bytes, "is_whole": is_whole})
    });
    json!({
        "cluster_id": manifest.cluster_id,
        "first_revision": first.map(|it| it.first.0),
        "first_time": first.map(|it| time_of(it.first_millis)),
        "last_revision": last.map(|it| it.last.0),
        "last_time": last.map(|it| time_of(it.last_millis)),
        "gaps": manifest.gaps(),
        "bases": bases.collect::<Vec<_>>(),
        "is_taking_base": manifest.basing.is_some(),
        "unchecked_through": skipped_through.map(|it| it.0),
    })
}

fn describe(manifest: &Manifest) {
    outln!("It is the archive of cluster {:x}.", manifest.cluster_id);
    let stretches = manifest.stretches();
    if stretches.is_empty() {
        outln!("It has nothing to restore{}.", if manifest.bases.is_empty() { " yet" } else { "" });
    }
    for it in stretches {
        let [from, to] = [it.first_millis, it.last_millis].map(time_of);
        if it.first == it.last {
            outln!("It restores revision {}, of {to}.", it.last.0);
        } else {
            outln!("It restores revisions {} to {}, from {from} to {to}.", it.first.0, it.last.0);
        }
    }
    for Gap { first_revision, last_revision, is_pending } in manifest.gaps() {
        match last_revision {
            Some(last) if is_pending => outln!(
                "GAP: it lacks revisions {first_revision} to {last}, unless the members still add them."
            ),
            Some(last) => outln!("GAP: it lacks revisions {first_revision} to {last}."),
            None => outln!(
                "GAP: it lacks all revisions from {first_revision} on, until its next base is whole."
            ),
        }
    }
    for base in &manifest.bases {
        match manifest.flaw_of(base) {
            Some(Flaw::Broken) => {
                outln!("The base of revision {} has missing or damaged objects.", base.index.0);
            }
            Some(Flaw::LacksValues(_)) => outln!(
                "The base of revision {} lacks values that the cluster had lost.",
                base.index.0
            ),
            None => {}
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
        "the archive has the {faults} faults above. A restore fails only if every way to its revision needs one of those \
         objects. Put good copies in their place. If there are none, delete the damaged ones, and add a base with \
         `tidemark backup {}`",
        source.location
    );
    describe(&manifest);
    outln!("Every object that it needs is whole.");
    Ok(())
}

/// What to say to somebody who asks for the archive's last revision, if the cluster has gone on beyond that.
pub fn warning_of_open_gap(manifest: &Manifest, until: Option<Until>) -> Option<String> {
    let gap = manifest.gaps().pop().filter(|it| until.is_none() && it.last_revision.is_none())?;
    let last = gap.first_revision - 1;
    Some(format!("the cluster went on beyond revision {last}, but the archive has a gap there"))
}

pub fn tell_setback(why: &str) {
    errln!("WARNING: {why}. An earlier base is tried");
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
