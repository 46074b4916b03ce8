//! `tidemark recover`: repairs a stopped node of a cluster that says it is waiting for the
//! operator.

use std::path::PathBuf;

use tidemark_log::Index;
use tidemark_server::config::default_runtime_dir;
use tidemark_server::recover::Recovery;

use crate::progress::Progress;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("directory").required(true)))]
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
    /// Go on from this node's data alone. Run it on one node: the one that `status` names
    #[arg(long, conflicts_with = "adopt")]
    accept_loss: bool,
    /// Accept only the loss of what follows this revision. Needed if corruption adds to the loss
    #[arg(long, value_name = "REVISION", requires = "accept_loss")]
    after: Option<u64>,
    /// This directory was moved on purpose, and no later copy of it has run
    #[arg(long)]
    adopt: bool,
    /// Give up this node's data: it is set aside at the next start, and the node copies its peers'
    #[arg(long, conflicts_with_all = ["adopt", "accept_loss"])]
    rejoin: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = std::path::absolute(args.dir.or(args.data_dir).expect("clap requires one"))?;
    let runtime_dir = args.runtime_dir.unwrap_or_else(|| default_runtime_dir(&dir));
    let recovery = Recovery::open(&dir, &runtime_dir)?;
    if args.adopt {
        println!("Adopted as member {}. Start the node as usual.", recovery.adopt()?);
        return Ok(());
    }
    if args.rejoin {
        recovery.rejoin()?;
        println!("Start the node as usual. It will set its data aside, and join as an empty disk.");
        return Ok(());
    }
    let mut progress = Progress::start("reading what would be kept", None);
    let preview = recovery.preview(|bytes| progress.advance(bytes))?;
    drop(progress);
    println!("{preview}");
    if args.accept_loss {
        let revision = preview.accept_loss(args.after.map(Index))?;
        println!("Done: revisions go on from {revision}. Start every node as usual.");
    } else {
        let after = preview.shortfall().map_or_else(String::new, |it| format!(" --after {it}"));
        println!("Nothing has been changed. To go on, run this again with --accept-loss{after}.");
    }
    Ok(())
}
