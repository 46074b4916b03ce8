//! `tidemark recover`: repairs a stopped node of a cluster that says it is waiting for the
//! operator.

use std::path::{Path, PathBuf};

use tidemark_log::Index;
use tidemark_offline::{Consent, Recovery, rejoin};
use tidemark_server::config::{check_runtime_dir, default_runtime_dir};
use tidemark_server::{DirectoryLock, NodeDirs};
use tidemark_task::outln;

use crate::progress::Progress;

/// What the operator does with a seed.
pub const NEXT_STEPS: &str = "Start its node, start every other member in --initial-cluster on an empty \
                              disk, and run `tidemark init --from-seed`.";

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("directory").required(true)))]
#[expect(clippy::struct_excessive_bools, reason = "they are flags")]
pub struct Args {
    /// The data directory of a stopped node
    #[arg(group = "directory")]
    dir: Option<PathBuf>,
    /// The same, as `serve` names it
    #[arg(long, value_name = "DIR", group = "directory")]
    data_dir: Option<PathBuf>,
    /// The node's runtime directory, if it is started with one
    #[arg(long, value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    // Off by default, because it gives up every write that this disk lacks. It gains a cluster that
    // serves again. That gain was not measured. Turn it on only when the runbook's other remedies
    // have failed, and you have read the preview. See journal/decisions/051-one-id-one-history.md.
    /// Make this directory the seed of a new cluster. Run it on one node: the one that holds most
    #[arg(long, conflicts_with = "adopt")]
    accept_loss: bool,
    // Off by default, so that no script accepts a loss that nobody has seen. It lets a disk with a
    // damaged log become a seed. That gain was not measured. Give it when the preview asks for it,
    // and no other disk holds more. See journal/bugs/recover-gave-up-a-cut-tail-without-consent.md.
    /// Accept only the loss of what follows this revision. Needed if corruption adds to the loss
    #[arg(long, value_name = "REVISION", requires = "accept_loss")]
    after: Option<u64>,
    // Off by default, because a slot in such a span could be sold twice. It rescues all the other
    // rows of a damaged state. That gain was not measured. Give it when the preview asks for it,
    // and no sound disk or backup is left. See journal/decisions/069-rescue-what-can-be-read.md.
    /// Accept that rows cannot be read in this many spans of keys, where a sold slot may look free
    #[arg(long, value_name = "COUNT", requires = "accept_loss")]
    missing_spans: Option<usize>,
    // Off by default, because adopting a disk that was rolled back can lose writes, and only the
    // operator can know that it was not. It lets a bare majority serve after a reboot. That gain
    // was not measured. Turn it on when the status asks for it, and the missing nodes cannot
    // return. See journal/decisions/070-unconfirmed-voters.md.
    /// This directory is the latest copy of its disk, and will run at its member's own address
    #[arg(long)]
    adopt: bool,
    // Off by default, because the node may hold the only copy of some writes. It lets a used disk
    // join another history. That gain was not measured. Turn it on when the runbook says so, once
    // you have chosen the history that goes on. See
    // journal/decisions/052-unreadable-marks-and-halting.md.
    /// Set this node's data aside, after which it counts as empty
    #[arg(long, conflicts_with_all = ["adopt", "accept_loss"])]
    rejoin: bool,
    // Off by default, because beside a real successor both clusters would sell the same slots. It
    // ends a needless halt without any loss. That gain was not measured. Turn it on only once the
    // rehearsal has been stopped for good. See journal/bugs/a-false-successor-halted-a-cluster.md.
    /// Lift a halt for a recovered cluster that was only a rehearsal, and has been stopped
    #[arg(long, conflicts_with_all = ["adopt", "accept_loss", "rejoin"])]
    resume: bool,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    let dir =
        std::path::absolute(args.dir.take().or(args.data_dir.take()).expect("clap requires one"))?;
    crate::private::become_owner_of(&dir)?;
    anyhow::ensure!(
        dir.is_dir(),
        "{} is not a directory, so it holds no data: check that its volume is mounted",
        dir.display()
    );
    let runtime_dir = args.runtime_dir.take().map_or_else(|| default_runtime_dir(&dir), Ok)?;
    check_runtime_dir(&runtime_dir)?;
    let _scratch = crate::confine::root_to_node(&dir, &runtime_dir)?;
    let missing = ["log", "state"].map(|name| (!dir.join(name).exists()).then_some(name));
    let dirs = NodeDirs::anchored(&dir);
    let _lock = DirectoryLock::take(&dirs.root)?;
    let outcome = recover(&args, &dirs, &runtime_dir);
    let in_place = dirs.check_in_place();
    // A preview or a refusal leaves nothing behind. This fails for a directory that has been used.
    missing.into_iter().flatten().for_each(|name| _ = std::fs::remove_dir(dirs.root.join(name)));
    in_place.map_err(Into::into).and(outcome)
}

fn recover(args: &Args, dirs: &NodeDirs, runtime_dir: &Path) -> anyhow::Result<()> {
    if args.rejoin {
        rejoin(dirs.clone(), runtime_dir, |holds| outln!("{holds}"))?;
        outln!("Its data is set aside, and it now counts as empty. Start the node as usual.");
        return Ok(());
    }
    let recovery = Recovery::open(dirs.clone(), runtime_dir)?;
    if args.resume {
        recovery.resume()?;
        outln!(
            "Start the node as usual. It halts again if it finds a recovered cluster at a member's address."
        );
        return Ok(());
    }
    if args.adopt {
        outln!(
            "Adopted as member {}. Start the node within five minutes, at its own peer address. If the \
             disk has come from another machine, it counts in full five minutes after that start. No \
             other copy of this disk may run again.",
            recovery.adopt()?
        );
        return Ok(());
    }
    let mut progress = Progress::start("reading what would be kept", None);
    let preview = recovery.preview(|bytes| progress.advance(bytes))?;
    drop(progress);
    outln!("{preview}");
    if args.accept_loss {
        let missing_spans = args.missing_spans.unwrap_or(0);
        preview.accept_loss(Consent { after: args.after.map(Index), missing_spans })?;
        outln!("Done: this directory is a seed. {NEXT_STEPS}");
    } else {
        let flags = preview.consent_needed();
        outln!("Nothing has been changed. To go on, run this again with --accept-loss{flags}.");
    }
    Ok(())
}
