//! `tidemark export`: prints the keys of a prefix as they were at some revision or time, without a cluster.

use std::ffi::OsString;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, bail};
use bytes::Bytes;
use tidemark_archive::Until;
use tidemark_etcd::pb::RangeRequest;
use tidemark_kv::auth::Principal;
use tidemark_kv::{Request, Response, read};
use tidemark_offline::restore::build_state;
use tidemark_store::{Store, StoreConfig};
use tidemark_task::errln;

use super::line::Place;
use super::{Building, Source, line, tell_setback, warning_of_open_gap};
use crate::backup::work_dir;

const PAGE_KEYS_MAX: i64 = 256;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Print the keys that begin with this. An empty one takes all
    #[arg(long, allow_hyphen_values = true)]
    prefix: OsString,
    /// A revision, or a time such as 2027-01-10T14:02:00Z [default: the last that the archive has]
    #[arg(long, value_name = "REV|TIME")]
    until: Option<Until>,
    /// Where to build the state for a while, unencrypted. It needs as much room as a node [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    crate::machine::fit_tool_into_cgroup(crate::machine::ARCHIVE_BYTES_MIN)?;
    let (archive, manifest) = args.source.open()?;
    let parent = args.work_dir.clone().unwrap_or_else(std::env::temp_dir);
    let work = work_dir::create_in(&parent)
        .with_context(|| format!("cannot write in {}", parent.display()))?;
    let state = work.path().join("state");
    let (store, target) = archive.build((&manifest, args.until), &mut tell_setback, |target| {
        if state.exists() {
            std::fs::remove_dir_all(&state)?;
        }
        let mut building = Building::start(target);
        let place = (&*state, StoreConfig::for_tool());
        let store = build_state(&archive, target, place, &|_| Ok(()), &mut |it| building.show(it));
        anyhow::Ok((store.context("the state cannot be built")?, target.clone()))
    })?;
    let count = print(&store, args.prefix.as_bytes())?;
    if let Some(warning) = warning_of_open_gap(&manifest, args.until) {
        errln!("WARNING: {warning}");
    }
    errln!("{count} keys, as of revision {}", target.index.0);
    Ok(())
}

fn print(store: &Store, prefix: &[u8]) -> anyhow::Result<u64> {
    let (view, mut out, mut count) = (store.view(), BufWriter::new(std::io::stdout().lock()), 0);
    let key = Bytes::copy_from_slice(if prefix.is_empty() { &[0] } else { prefix });
    let mut range =
        RangeRequest { key, range_end: end_of(prefix), limit: PAGE_KEYS_MAX, ..Default::default() };
    let (mut total, export) = (None, export_id(prefix, store));
    loop {
        let page = match read(&view, &Request::Range(range.clone()).by(Principal::operator())) {
            Ok(Response::Range(page)) => page,
            Ok(_) => unreachable!("a range is answered as one"),
            // The page may be too large.
            Err(_) if range.limit > 1 => {
                range.limit /= 2;
                continue;
            }
            Err(why) => {
                bail!("the keys from \"{}\" on cannot be read: {why}", range.key.escape_ascii())
            }
        };
        let lines = *total.get_or_insert(page.count as u64);
        for row in &page.kvs {
            count += 1;
            writeln!(out, "{}", line::encode(row, Place { line: count, lines, export }))?;
        }
        let Some(last) = page.kvs.last().filter(|_| page.more) else { break };
        (range.key, range.limit) =
            ([&last.key[..], &[0]].concat().into(), PAGE_KEYS_MAX.min(2 * range.limit));
    }
    anyhow::ensure!(
        total == Some(count),
        "{count} keys were read, which is not what the state counts"
    );
    Ok(out.flush().map(|()| count)?)
}

/// The same export has the same lines each time.
fn export_id(prefix: &[u8], store: &Store) -> u32 {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    hasher.hash_one((prefix, store.progress().position.index.0)) as u32
}

/// The first key beyond all that have `prefix`, or etcd's sign for no end.
fn end_of(prefix: &[u8]) -> Bytes {
    let last = prefix.iter().rposition(|byte| *byte < 0xff);
    last.map_or(vec![0], |at| [&prefix[..at], &[prefix[at] + 1]].concat()).into()
}
