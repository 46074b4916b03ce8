//! A shared log that its input drives: library-ballast-host DIR RUNTIME_DIR [SEGMENT REPLAY SLACK CACHE FULL_WAIT_MS]
//! Each line gets one of JSON. A line is `open GROUP`, `flush`, `dump`, `stats`, `tidy`, or a batch of changes between semicolons.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tidemark_log_groups::{Batch, Config, Entry, Group, Groups, Index, Meta, Position, RealDisk, Term, Verdict};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// It begins with its tag.
fn payload(tag: u64, index: u64, bytes: usize) -> Vec<u8> {
    let mut payload = [tag, index].map(u64::to_le_bytes).concat().repeat(bytes.div_ceil(16));
    payload.truncate(bytes);
    payload
}

fn meta(term: u64, bytes: u64) -> Meta {
    Meta { term: Term(term), vote: None, host: vec![7; bytes as usize].into() }
}

fn dump(group: &Group) -> Result<Value> {
    let (mut next, mut all) = (group.base().index + 1, Vec::new());
    while next <= group.last().index {
        for entry in group.entries(next, group.last().index, 1 << 20)? {
            let tag = u64::from_le_bytes(entry.payload[..8].try_into()?);
            let is_whole = entry.index == next && entry.payload == payload(tag, next.0, entry.payload.len());
            all.push(json!([entry.term.0, if is_whole { tag } else { 0 }, entry.payload.len()]));
            next = next + 1;
        }
    }
    Ok(json!([group.base().index.0, all]))
}

fn obey(log: &Groups, open: &mut BTreeMap<u64, Group>, line: &str) -> Result<Value> {
    let mut batch = Batch::default();
    for change in line.split(';') {
        let words: Vec<_> = change.split(' ').collect();
        let n = |at: usize| words[at].parse::<u64>().unwrap();
        _ = match words[0] {
            "open" => {
                let found = log.examine_group(n(1))?;
                let (meta, is_lost) = (found.meta.clone(), matches!(found.verdict, Verdict::PossiblyLost { .. }));
                let said = json!({ "term": meta.term.0, "lost": is_lost });
                open.insert(n(1), found.open(meta)?);
                return Ok(said);
            }
            "ids" => return Ok(json!({ "ids": log.ids() })),
            "flush" => return Ok(log.flush().wait().map(|()| json!({}))?),
            "tidy" => return Ok(log.tidy().map(|()| json!({}))?),
            "dump" => return Ok(json!({ "log": dump(&open[&n(1)])? })),
            "last" => return Ok(json!({ "last": open[&n(1)].last().index.0 })),
            "stats" => {
                let (stats, holders) = (log.stats(), log.holders().iter().map(|it| it.group).collect::<Vec<_>>());
                return Ok(json!({ "live": stats.live_bytes, "carried": stats.carried_bytes, "stream": stats.stream.log_bytes, "holders": holders }));
            }
            // GROUP FIRST COUNT TERM TAG BYTES
            "append" => {
                let entry = |index| Entry { index: Index(index), term: Term(n(4)), kind: n(5) as u8, payload: payload(n(5), index, n(6) as usize).into() };
                batch.append(n(1), (n(2)..n(2) + n(3)).map(entry).collect())
            }
            "trim" => batch.truncate_prefix(n(1), Index(n(2))),
            "cut" => batch.truncate_suffix(n(1), Index(n(2))),
            "reset" => batch.reset(n(1), Position { index: Index(n(2)), term: Term(n(3)) }),
            "save" => batch.save(n(1), meta(n(2), n(3))),
            "create" => batch.create(n(1), meta(n(2), n(3))),
            "remove" => {
                open.remove(&n(1));
                batch.remove(n(1))
            }
            other => panic!("{other}"),
        };
    }
    Ok(log.submit(batch).map(|_| json!({}))?)
}

fn run() -> Result<()> {
    let args: Vec<_> = std::env::args().collect();
    let mut config = Config::new(&args[1], &args[2]);
    if let [segment, replay, slack, cache, wait] = args[3..].iter().map(|it| it.parse().unwrap()).collect::<Vec<u64>>()[..] {
        (config.log.segment_size, config.replay_bytes, config.slack_bytes, config.cache_bytes) = (segment, replay, slack, cache);
        config.log.full_disk_wait = Duration::from_millis(wait);
    }
    let (log, mut open) = (Groups::examine(Arc::new(RealDisk), config)?.open()?, BTreeMap::new());
    println!("{{}}");
    for line in std::io::stdin().lines() {
        println!("{}", obey(&log, &mut open, &line?).unwrap_or_else(|error| json!({ "error": error.to_string() })));
    }
    Ok(())
}

fn main() {
    _ = run().inspect_err(|error| println!("{}", json!({ "error": error.to_string() })));
}
