//! What a snapshot says about the history under it.
//!
//! After [`Start::AcceptLoss`](crate::Start::AcceptLoss), a leader's snapshot may lack entries that a
//! member has committed. Its own id cannot show that, if it lies beyond them. So the store remembers
//! the first and last purged entry of each leader, and the host sends those ids with the snapshot.
//!
//! An outline only names entries that the history has. One that is incomplete may miss a
//! contradiction, but cannot invent one.

use std::sync::Arc;

use openraft::entry::RaftEntry;
use openraft::storage::RaftStateMachine;
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, VoteOf};
use openraft::{Raft, RaftLogReader, RaftTypeConfig};
use tokio::sync::Mutex;

use crate::diverged::{Named, check};
use crate::{Diverged, LogReader};

/// Enough for the latest 256 leaders that have entries.
const IDS_MAX: usize = 512;

/// The ids of some committed entries of one history, in order.
pub type Outline<C> = Vec<LogIdOf<C>>;

/// Outlines the snapshots that a member sends, and checks those that it receives. It comes from
/// [`LogStore::outlines`](crate::LogStore::outlines). Clones are cheap, and none keeps the log open.
#[derive(Clone, Debug)]
pub struct Outlines<C: RaftTypeConfig> {
    pub(crate) reader: LogReader<C>,
    /// It is locked during a purge, so that each entry is either in the log or outlined here.
    pub(crate) known: Arc<Mutex<Known<C>>>,
}

#[derive(Debug)]
pub(crate) struct Known<C: RaftTypeConfig> {
    pub purged: Outline<C>,
    /// That of the latest snapshot that passed the check. It ends with the snapshot's id.
    incoming: Outline<C>,
}

impl<C: RaftTypeConfig> Outlines<C> {
    pub(crate) fn new(reader: LogReader<C>, purged: Outline<C>) -> Self {
        Self { reader, known: Arc::new(Mutex::new(Known { purged, incoming: Vec::new() })) }
    }

    /// On the leader: what to send with this snapshot.
    pub async fn of(&self, meta: &SnapshotMetaOf<C>) -> Outline<C> {
        let Some(last) = &meta.last_log_id else { return Vec::new() };
        let known = self.known.lock().await;
        let mut outline = known.purged.clone();
        outline.retain(|id| id.index() <= last.index());
        joined::<C>(outline, self.read_through(last).await.unwrap_or_default())
    }

    /// On the recipient: call it before a snapshot goes to `Raft::install_full_snapshot`, with the
    /// outline that the leader sent.
    pub async fn check_snapshot<SM: RaftStateMachine<C>>(
        &self,
        raft: &Raft<C, SM>,
        vote: &VoteOf<C>,
        meta: &SnapshotMetaOf<C>,
        outline: Outline<C>,
    ) -> Result<(), Diverged<C>> {
        let outline = joined::<C>(outline, meta.last_log_id.iter().cloned().collect());
        check(raft, vote, Named::Committed(outline.clone())).await?;
        self.known.lock().await.incoming = outline;
        Ok(())
    }

    /// The outline of what is purged, once that includes `last`.
    ///
    /// If the log lacks `last`, a snapshot is replacing it. The log's entries may then never have
    /// committed, so only the outline that came with that snapshot counts.
    pub(crate) async fn after_purge(&self, known: &Known<C>, last: &LogIdOf<C>) -> Outline<C> {
        match self.read_through(last).await {
            Some(own) => joined::<C>(known.purged.clone(), own),
            None if known.incoming.last() == Some(last) => known.incoming.clone(),
            None => Vec::new(),
        }
    }

    /// The outline of the log's entries up to `last`, if the log has that entry.
    ///
    /// A corrupt entry must not prevent the purge that removes it, or the sending of a snapshot. So
    /// a read that fails only shortens the outline.
    async fn read_through(&self, last: &LogIdOf<C>) -> Option<Outline<C>> {
        if self.read_id(last.index()).await? != *last {
            return None;
        }
        let mut outline = vec![last.clone()];
        if let Some(first) = self.read_id(self.reader.view.base().index.0).await {
            let ends = self.reader.clone().get_key_log_ids(first.clone()..=last.clone()).await;
            for end in ends.unwrap_or_default().into_iter().filter(|end| end != last) {
                outline.extend(self.read_id(end.index() + 1).await);
                outline.push(end);
            }
            outline.push(first);
        }
        Some(outline)
    }

    async fn read_id(&self, index: u64) -> Option<LogIdOf<C>> {
        let entries = self.reader.clone().try_get_log_entries(index..=index).await.ok()?;
        entries.first().map(RaftEntry::log_id)
    }
}

/// The first and last id of each of the latest leaders in two outlines of one history.
fn joined<C: RaftTypeConfig>(mut ids: Outline<C>, more: Outline<C>) -> Outline<C> {
    ids.extend(more);
    ids.sort();
    let leaders = ids.chunk_by(|a, b| a.committed_leader_id() == b.committed_leader_id());
    let mut ends: Vec<_> =
        leaders.flat_map(|ids| [&ids[0], &ids[ids.len() - 1]]).cloned().collect();
    ends.split_off(ends.len().saturating_sub(IDS_MAX))
}
