//! Everything that the core can ask of its host.

use tidemark_kv::Draft;
use tidemark_log::{Entry, Index, Op, Ticket};
use tidemark_replica::{DiskId, Name, WatchLimit, WatchRefusal};

use crate::message::PeerMessage;
use crate::reads::Read;
use crate::writes::{Drafting, Encoding, Evaluation};

/// One thing for the host to do. The host carries outputs out in order, and none of them may block
/// the thread that runs the core.
#[derive(Debug)]
pub enum Output {
    /// Deliver this message at most once, to whoever listens at this name's address.
    Send(Name, PeerMessage),

    /// Submit an operation to the log, and pass the log's notices back as `Input::Log`.
    Log {
        /// The operation.
        op: Op,
        /// The ticket that the log must give it, which the host asserts. The core acknowledges
        /// entries by these numbers, so one operation from elsewhere would make every later
        /// acknowledgement early.
        ticket: Ticket,
    },
    /// Keep, read or drop the trail. A read is answered with `Input::TrailRead`.
    Trail(tidemark_replica::TrailAction),
    /// Read old entries for a follower, and pass them back as `Input::LogRead`.
    ReadLog {
        /// The first index wanted.
        from: Index,
        /// The last index wanted. Fewer entries will do.
        through: Index,
        /// The most that their payloads may add up to. The first is read whatever its size.
        bytes_max: usize,
    },

    /// Apply committed entries to the state, and report `Input::Applied`.
    Apply {
        /// The last index to apply.
        through: Index,
        /// The end of the new range, as far as it is still in memory. The rest is in the log.
        entries: Vec<Entry>,
    },
    /// Take a snapshot of the state, so that the log below it can be truncated.
    Snapshot,
    /// A snapshot may now be made durable if it has applied no more than this index, up to which
    /// the log is committed and durable here. The highest limit that has been given holds.
    SnapshotLimit(Index),
    /// How far watchers may now read the log, or why they may not.
    WatchLimit(Result<WatchLimit, WatchRefusal>),

    /// Copy a checkpoint of the state from peers, and report `Input::CheckpointFetched` or
    /// `Input::CheckpointFailed`.
    FetchCheckpoint {
        /// The disks of the peers. The first gives the checkpoint, and any of them its values.
        donors: Vec<DiskId>,
        /// The index that the checkpoint must have applied.
        at_least: Index,
    },
    /// Replace the state by the checkpoint that was fetched, and report
    /// `Input::CheckpointInstalled` or `Input::CheckpointFailed`.
    InstallCheckpoint,
    /// Let go of the checkpoint that was fetched, because it is of no use.
    DiscardCheckpoint,

    /// Call [`Evaluation::prefetch`] on a view taken after now, and report `Input::Prefetched`.
    Prefetch(Evaluation),
    /// Call [`Drafting::run`] on a view taken after now, and report `Input::Drafted`.
    Draft(Drafting),
    /// Call [`Read::run`] on a view taken after now, and report `Input::Served`.
    Read(Read),
    /// Call [`Encoding::run`], and report `Input::Served`.
    Encode(Encoding),
    /// Drop this on another thread, because it may consist of very many allocations.
    Discard(Box<Draft>),

    /// After `Input::StepDown`: another node leads, or there was no leadership to pass on.
    SteppedDown,
    /// Close everything and boot again. The disk now says what the next boot must do.
    Restart,
    /// This node can never take part as it is configured. Report this reason and exit.
    Quit(String),
}
