//! raft-rs on our adapter, and on raft-engine.

use std::path::Path;
use std::sync::{Arc, mpsc};

use anyhow::{Result, ensure};
use raft::RawNode;
use raft::eraftpb::ConfState;
use raft::storage::MemStorage;
use tidemark_log::{Bytes, Entry, Index, RealDisk, Term};
use tidemark_log_raft_rs::{Node, Settings, Start, slog};

use super::super::contender::{Commit, RETAIN_BYTES};
use super::super::peers;
use super::super::traffic::payload_bytes;

fn settings() -> (raft::Config, ConfState, slog::Logger) {
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    (raft::Config::new(1), ConfState::from(([1], [])), logger)
}

pub fn on_tidemark(dir: &Path, ack_after: super::AckAfter) -> Result<Commit> {
    let (config, runtime_dir) = super::tidemark_config(dir, ack_after)?;
    let (raft_config, voters, logger) = settings();
    let (sender, woken) = mpsc::channel();
    let (settings, wake) = (Settings::new(raft_config, voters), move || _ = sender.send(()));
    let mut node = Node::open(Arc::new(RealDisk), config, Start::New, settings, &logger, wake)?;
    node.campaign()?;
    let (mut bytes, mut compacted_at) = (0, 0);
    Ok(Box::new(move |entries: &[Entry]| {
        let _owned_until_the_end = &runtime_dir;
        for entry in entries {
            node.raw_mut().propose(Vec::new(), entry.payload.to_vec())?;
        }
        let last = node.raft.raft_log.last_index();
        while node.raft.raft_log.applied < last {
            if node.poll()?.is_none() && node.raft.raft_log.applied < last {
                woken.recv()?;
            }
        }
        // It retains as much as raft-engine does: all since the compaction before this one.
        bytes += payload_bytes(entries);
        if bytes > RETAIN_BYTES {
            node.compact(Bytes::new(), last - compacted_at)?;
            bytes = 0;
            compacted_at = last;
        }
        Ok(())
    }))
}

/// Entries stay in memory until they are applied, so raft-engine is only written to.
/// The hard state is not written, which favours it: only the commit index would change.
pub fn on_raft_engine(dir: &Path) -> Result<Commit> {
    let mut write_and_sync = peers::raft_engine(peers::open_raft_engine(dir, true)?);
    let (raft_config, voters, logger) = settings();
    let cache = MemStorage::new_with_conf_state(voters);
    let mut node = RawNode::new(&raft_config, cache.clone(), &logger)?;
    node.campaign()?;
    Ok(Box::new(move |entries: &[Entry]| {
        for entry in entries {
            node.propose(Vec::new(), entry.payload.to_vec())?;
        }
        let ready = node.ready();
        let convert = |entry: &raft::eraftpb::Entry| Entry {
            index: Index(entry.index),
            term: Term(entry.term),
            kind: 0,
            payload: entry.data.clone(),
        };
        write_and_sync(&ready.entries().iter().map(convert).collect::<Vec<_>>())?;
        cache.wl().append(ready.entries())?;
        let committed = node.advance(ready).take_committed_entries();
        node.advance_apply();
        let last = node.raft.raft_log.last_index();
        ensure!(committed.last().is_some_and(|it| it.index == last), "{last} did not commit");
        Ok(cache.wl().compact(last)?)
    }))
}
