//! `tidemark recover`: repairs a stopped node of a cluster that says it is waiting for the
//! operator.

use std::path::PathBuf;

use tidemark_log::Index;
use tidemark_server::config::default_runtime_dir;
use tidemark_server::recover::{self, Consent, Recovery};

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
    /// Make this directory the seed of a new cluster. Run it on one node: the one that holds most
    #[arg(long, conflicts_with = "adopt")]
    accept_loss: bool,
    /// Accept only the loss of what follows this revision. Needed if corruption adds to the loss
    #[arg(long, value_name = "REVISION", requires = "accept_loss")]
    after: Option<u64>,
    /// Accept that rows cannot be read in this many spans of keys, where a sold slot may look free
    #[arg(long, value_name = "COUNT", requires = "accept_loss")]
    missing_spans: Option<usize>,
    /// This directory is the latest copy of its disk, whether it was moved or only rebooted
    #[arg(long)]
    adopt: bool,
    /// Set this node's data aside, after which it counts as empty
    #[arg(long, conflicts_with_all = ["adopt", "accept_loss"])]
    rejoin: bool,
    /// Lift a halt for a recovered cluster that was only a rehearsal, and has been stopped
    #[arg(long, conflicts_with_all = ["adopt", "accept_loss", "rejoin"])]
    resume: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = std::path::absolute(args.dir.or(args.data_dir).expect("clap requires one"))?;
    crate::private::become_owner_of(&dir)?;
    let runtime_dir = args.runtime_dir.map_or_else(|| default_runtime_dir(&dir), Ok)?;
    if args.rejoin {
        recover::rejoin(&dir, &runtime_dir, |holds| println!("{holds}"))?;
        println!("Its data is set aside, and it now counts as empty. Start the node as usual.");
        return Ok(());
    }
    let recovery = Recovery::open(&dir, &runtime_dir)?;
    if args.resume {
        recovery.resume()?;
        println!(
            "Start the node as usual. It halts again if it finds a recovered cluster at a member's address."
        );
        return Ok(());
    }
    if args.adopt {
        println!("Adopted as member {}. Start the node as usual.", recovery.adopt()?);
        return Ok(());
    }
    let mut progress = Progress::start("reading what would be kept", None);
    let preview = recovery.preview(|bytes| progress.advance(bytes))?;
    drop(progress);
    println!("{preview}");
    if args.accept_loss {
        let missing_spans = args.missing_spans.unwrap_or(0);
        preview.accept_loss(Consent { after: args.after.map(Index), missing_spans })?;
        println!("Done: this directory is a seed. {NEXT_STEPS}");
    } else {
        let flags = preview.consent_needed();
        println!("Nothing has been changed. To go on, run this again with --accept-loss{flags}.");
    }
    Ok(())
}
