//! A state machine in memory: the sum of the numbers that were written.
//!
//! It keeps no snapshot on disk, so its host must never purge the log.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine, Snapshot, SnapshotMeta};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;

openraft::declare_raft_types!(pub Types: D = u64, R = u64);

#[derive(Clone, Default)]
pub struct Machine {
    applied: Option<LogIdOf<Types>>,
    members: StoredMembershipOf<Types>,
    sum: u64,
    snapshot: Arc<Mutex<Option<SnapshotOf<Types, u64>>>>,
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = u64;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, u64>> {
        let meta =
            SnapshotMeta { last_log_id: self.applied, last_membership: self.members.clone() };
        Ok(self.snapshot.lock().insert(Snapshot { meta, snapshot: self.sum }).clone())
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = u64;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.applied, self.members.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(number) => self.sum += number,
                EntryPayload::Membership(new) => {
                    self.members = StoredMembership::new(self.applied, new);
                }
            }
            if let Some(responder) = responder {
                responder.send(self.sum);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, sum: u64) -> io::Result<()> {
        (self.applied, self.members, self.sum) =
            (meta.last_log_id, meta.last_membership.clone(), sum);
        self.build_snapshot().await.map(drop)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, u64>>> {
        Ok(self.snapshot.lock().clone())
    }
}
