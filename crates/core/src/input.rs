//! Everything that a host can tell the core.

use std::time::Duration;

use bytes::Bytes;
use tidemark_kv::auth::Policy;
use tidemark_kv::fork::Evidence;
use tidemark_kv::{Draft, Prefetched, Progress};
use tidemark_log::{Entry, Index, Notice, Position};
use tidemark_replica::{Invitation, Name, RefusedCaller, Replica, SeededNode, Space, Stall};

use crate::admission::NewCall;
use crate::archive::Claim;
use crate::call::{Answer, Origin};
use crate::message::PeerMessage;
use crate::pace::CpuTime;
use crate::reads::Read;
use crate::writes::{Drafting, Evaluation};

/// One thing that has happened. `C` is whatever the host needs to reach a client.
#[derive(Debug)]
pub enum Input<'a, C> {
    /// A client has made a call.
    Call(NewCall<C>),

    /// A message has arrived from the node that calls itself by this name.
    Message(&'a Name, PeerMessage),
    /// An attempt to connect to this node, at that address, has ended. If a node of a cluster that was
    /// made from a seed answered, this has it. The host dials again if its lineage may have changed.
    Dialled(&'a Name, &'a str, Option<SeededNode>),
    /// That attempt has found nothing listening at its address, and began after the last [`Self::StoodStill`].
    Closed(&'a str),
    /// The host has refused a caller of this name, which may belong to a live cluster, or has been refused by it.
    Refused(&'a Name, RefusedCaller),
    /// A member of a live cluster has called. The leader's host calls each vacant seat for this.
    Invited(&'a Name, Invitation),
    /// The archive's claim, or a caller that has the cluster's secret, says that a promotion has made this cluster.
    Promoted(Claim),
    /// Messages to this node will now be delivered.
    Connected(&'a Name),
    /// Messages to this node may have been lost, and later ones would be.
    Disconnected(&'a Name),
    /// This node could not be dialled, for that reason. After [`Self::Disconnected`], the host dials again
    /// at once, and says this unless the same process answers promptly.
    Unreachable(&'a Name, &'a str),
    /// Messages from this node may have been lost.
    MessagesLost(&'a Name),

    /// The condition of the disk. The host must find it out without touching the disk.
    Health(Health),
    /// The disk has just been measured. If it is nearly full, the log may take only this much until the next such input.
    LogRoom(Option<u64>),
    /// The disk can afford to retain this much more log than is configured.
    ExtraLogBytes(u64),
    /// Whether the whole log would cost far more to send to an empty disk than the state.
    LogOutweighsState(bool),
    /// The machine's monotonic clock, as of the inputs that follow. It goes on through a restart of the
    /// process, and serves to notice a slow leader, an overload, or a restore of the machine.
    /// Leases need a reading in every [`CLOCK_INTERVAL_MAX`](crate::CLOCK_INTERVAL_MAX).
    Clock(Duration),
    /// The time since 1970, which the host gives before each tick. Only a recovery uses it.
    TimeOfDay(Duration),
    /// The CPU time of the thread that runs the core. A host that knows it gives it before each tick.
    CpuTime(CpuTime),
    /// A tick interval has passed. After a pause the host gives one tick, not one for each that
    /// was missed, so that the node hears what has arrived before it takes the leader for dead.
    Tick,
    /// Whether the host has refused calls for lack of memory since the last tick.
    CallsRefused(bool),
    /// The process has been frozen for long enough that an operator may have replaced its cluster. This
    /// comes before any input that has arrived meanwhile.
    StoodStill,
    /// The commit that this machine has recorded. It comes before any tick or message.
    RecordedCommit(tidemark_replica::KnownCommit),
    /// The host has begun to look at the archive, after a start or a standstill. It follows that moment's `Clock`.
    ArchiveAsked {
        /// Whether it was a standstill.
        has_stood_still: bool,
    },
    /// The archive's last commit, if it has any and could be read.
    ArchiveAnswered(Option<tidemark_replica::KnownCommit>),
    /// The node is about to stop, and should pass its leadership on. `Output::SteppedDown` follows.
    StepDown,

    /// The log has made progress. A failure of the log is the host's to deal with.
    Log(Notice),
    /// The result of `Output::ReadLog`.
    LogRead {
        /// The first index that was asked for.
        from: Index,
        /// The entries from there on, or none if they could not be read.
        entries: Vec<Entry>,
    },
    /// The disk has answered the read from this index, whose result now waits for the limit on background I/O.
    LogReadThrottled(Index),
    /// The log is unreadable up to this index.
    LogCorrupt(Index),
    /// The bytes of the trail that end at this index.
    TrailRead(Index, tidemark_replica::TrailBytes),

    /// Every view of the state that is taken from now on shows this.
    Applied(Progress, Policy),
    /// The state's running hash at one of the indexes at which replicas compare it.
    Hash(Progress),
    /// The log cannot supply the next entry to apply.
    ApplyBlocked {
        /// The index that a checkpoint must reach to get past the gap.
        need: Index,
        /// Whether the missing entries are corrupt. Otherwise they have been truncated.
        is_corrupt: bool,
    },
    /// A snapshot of the state is waiting for a higher `Output::SnapshotLimit`.
    SnapshotBlocked,
    /// The state is durable up to this index.
    SnapshotSaved(Index),
    /// How far the state's compaction has fallen behind, from 0 to 1.
    CompactionPressure(f32),
    /// The state has failed a checksum, and nothing is applied until it is replaced.
    StateCorrupt,

    /// The checkpoint of `Output::FetchCheckpoint` has arrived, and has applied this index. The
    /// host keeps it until `Output::InstallCheckpoint` or `Output::DiscardCheckpoint`.
    CheckpointFetched(Index, Box<Evidence>),
    /// The checkpoint is now the state, and is durable.
    CheckpointInstalled {
        /// The last entry that it has applied.
        position: Position,
        /// The payload of the last membership entry that it has applied.
        membership: Option<Bytes>,
    },
    /// The checkpoint could not be fetched, or was not installed after all.
    CheckpointFailed,
    /// The checkpoint that is being fetched will have applied at least this index.
    CheckpointExpected(Index),

    /// The result of `Output::Prefetch`.
    Prefetched(Evaluation, Box<Prefetched>),
    /// The result of `Output::Draft`.
    Drafted(Drafting, Box<Draft>),
    /// The result of `Output::Read` or `Output::Encode`.
    Served(Origin, Answer),
    /// An `Output::Prefetch` was not started, because the state has stalled.
    NotPrefetched(Evaluation),
    /// An `Output::Draft` was not started, because the state has stalled.
    NotDrafted(Drafting),
    /// An `Output::Read` was not started, because the state has stalled.
    NotRead(Read),
}

/// What the host has found out about its disk.
#[derive(Clone, Copy, Debug)]
pub struct Health {
    /// How much room is left.
    pub space: Space,
    /// Whether the entries that this node has missed are known not to fit in that room.
    pub lacks_room_for_log: bool,
    /// Whether the disk is full, and the cluster's state would fit there and free room.
    pub state_frees_room: bool,
    /// The work on the state that has stopped making progress, if any has. While there is a
    /// stall, the host should hand back the work that is queued behind it, as
    /// [`Self::NotPrefetched`], [`Self::NotDrafted`] and [`Self::NotRead`].
    pub stall: Option<Stall>,
}

impl Health {
    pub(crate) fn report_to(self, replica: &mut Replica) {
        replica.set_space(self.space);
        replica.set_lacks_room_for_log(self.lacks_room_for_log);
        replica.set_state_frees_room(self.state_frees_room);
        replica.set_stall(self.stall);
    }
}
