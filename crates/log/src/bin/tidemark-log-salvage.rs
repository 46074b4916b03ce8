//! Copies what can be read from a damaged log into a new one. See [`tidemark_log::Salvage`].

use std::error::Error;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use tidemark_log::disk::typed_path;
use tidemark_log::{Bytes, Config, Disk, Index, Position, RealDisk, Salvage, Term};

const USAGE: &str = "\
usage: tidemark-log-salvage DIR [--to NEW_DIR] [--base TERM:INDEX] [--stop-at-gap | --fill-gaps]
                            [--correct-bits]

Reports what can be read from the damaged log in DIR, which it never changes. It is for a sole
voter. A member with peers should catch up from them instead.

  --to NEW_DIR        Copy the entries, the term and the vote into a new log.
  --base TERM:INDEX   Start after this entry, such as the last one in your snapshot. For openraft,
                      TERM is always 0, and the log counts from 1 where openraft counts from 0.
                      So 0:30 suits a snapshot that ends at openraft's entry 30, and keeps that.
  --stop-at-gap       End the new log before the first missing entry.
  --fill-gaps         Put an empty entry of kind 0 in place of each missing one. raft-rs takes it
                      as a no-op. openraft cannot decode it.
  --correct-bits      Also take each damaged entry whose checksum fits once one bit is flipped.
                      Heavier damage can look the same, so check those entries afterwards.";

#[derive(Clone, Copy, PartialEq, Eq)]
enum AtGap {
    Refuse,
    Stop,
    Fill,
}

struct Args {
    dir: PathBuf,
    to: Option<PathBuf>,
    base: Option<Position>,
    at_gap: AtGap,
    corrects_bits: bool,
}

fn parse_args() -> Option<Args> {
    let mut words = std::env::args().skip(1);
    let dir = words.next().filter(|word| !word.starts_with('-'))?.into();
    let mut args = Args { dir, to: None, base: None, at_gap: AtGap::Refuse, corrects_bits: false };
    while let Some(word) = words.next() {
        match word.as_str() {
            "--to" => args.to = Some(words.next()?.into()),
            "--base" => {
                let value = words.next()?;
                let (term, index) = value.split_once(':')?;
                let index = Index(index.parse().ok().filter(|&it| it <= Index::BASE_MAX.0)?);
                args.base = Some(Position { term: Term(term.parse().ok()?), index });
            }
            "--stop-at-gap" => args.at_gap = AtGap::Stop,
            "--fill-gaps" => args.at_gap = AtGap::Fill,
            "--correct-bits" => args.corrects_bits = true,
            _ => return None,
        }
    }
    Some(args)
}

fn main() -> ExitCode {
    match parse_args().ok_or_else(|| USAGE.into()).and_then(run) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error}");
            ExitCode::FAILURE
        }
    }
}

fn run(args: Args) -> Result<(), Box<dyn Error>> {
    for path in args.to.iter().chain([&args.dir]) {
        typed_path(path.clone()).map_err(|why| format!("{}: {why}", path.display()))?;
    }
    let salvage = Salvage::scan(Arc::new(RealDisk), &args.dir)?;
    let salvage = if args.corrects_bits { salvage.with_corrections() } else { salvage };
    let base = args.base.or(salvage.base());
    let has_gap = report(&salvage, base);
    let Some(to) = args.to else { return Ok(()) };
    let base = base.ok_or("where the log starts is unknown: give --base")?;
    if has_gap && args.at_gap == AtGap::Refuse {
        return Err("entries are missing: give --stop-at-gap, --fill-gaps or a later --base".into());
    }

    // The new log is closed cleanly, so nothing needs its runtime directory afterwards.
    let runtime_dir = std::env::temp_dir().join(format!("tidemark-salvage-{:x}", RealDisk.nonce()));
    std::fs::create_dir(&runtime_dir)
        .map_err(|cause| format!("cannot create {}: {cause}", runtime_dir.display()))?;
    let mut config = Config::new(&to, &runtime_dir);
    config.prepare_bytes_per_second = 0;
    config.segment_size = config.segment_size.max(salvage.segment_size_min());
    let fill = |_| (args.at_gap == AtGap::Fill).then(|| (0, Bytes::new()));
    let written = salvage.write_to(config, base, fill);
    std::fs::remove_dir_all(runtime_dir)?;
    println!("The new log ends at {}. Rename {} to put it in place.", written?, to.display());
    Ok(())
}

/// Prints what was found, and returns whether an entry after `base` is missing before one that is
/// not.
fn report(salvage: &Salvage, base: Option<Position>) -> bool {
    let mut next = base.map(|base| base.index + 1);
    let mut has_gap = false;
    for range in salvage.ranges() {
        if let Some(next) = next.filter(|next| next < range.start()) {
            println!("Entries {next} to {} are missing.", *range.start() - 1);
            has_gap = true;
        }
        println!("Entries {} to {} are readable.", range.start(), range.end());
        next = next.max(Some(*range.end() + 1));
    }
    for index in salvage.correctable() {
        if salvage.corrected().contains(index) {
            println!("One bit was corrected in entry {index}. It may be wrong all the same.");
        } else {
            println!("Entry {index} is damaged, perhaps in only one bit: see --correct-bits.");
        }
    }
    for path in salvage.left_out() {
        println!("{} is left out: the log may have gone on without its entries.", path.display());
    }
    let mark = salvage.synced_mark();
    if next.unwrap_or(Index(1)) <= mark.index {
        println!("The end is missing: the log had reached {mark}.");
    } else if salvage.is_end_unknown() {
        println!("The end may be missing: damage or a crash hides how far the log had reached.");
    }
    has_gap
}
