//! What the replica asks of its host.

use tidemark_log::{Entry, Index, Op, Ticket};

use crate::{DiskId, Message, Name, TrailAction};

/// One thing for the host to do. None of them may block the thread that runs the replica.
#[derive(Debug)]
pub enum Action {
    /// Submit this to the log. Its notices go to `Replica::handle_notice`.
    Log {
        /// The operation.
        op: Op,
        /// The ticket that the log must give it, which the host asserts.
        ticket: Ticket,
    },
    /// Send a message to whoever answers at this name's address.
    Send(Name, Message),
    /// Apply the log up to `through`, which is committed.
    Apply {
        /// The last index to apply.
        through: Index,
        /// The end of the new range, as far as it is still in memory. The rest is in the log.
        entries: Vec<Entry>,
    },
    /// Read old entries, for a follower or to compare logs, and pass them to `Replica::handle_log_read`.
    ReadLog {
        /// The first index wanted.
        from: Index,
        /// The last index wanted. Fewer entries will do.
        through: Index,
        /// The most that their payloads may add up to. The first is read whatever its size.
        bytes_max: usize,
    },
    /// Keep, read or drop the trail.
    Trail(TrailAction),
    /// Take a snapshot of the state, so that the entries in it can leave the log.
    SnapshotState,
    /// Pull a checkpoint from a peer, and install it if `Replica::handle_fetched` says so. After that,
    /// or a failure, call `Replica::handle_fetch_ended`.
    FetchState {
        /// The disks of the donors. The first gives the checkpoint, and any of them its values.
        donors: Vec<DiskId>,
        /// The index that the checkpoint must have reached.
        at_least: Index,
    },
    /// Close everything and start again: the disk now says what the next boot must do.
    Restart,
    /// This node can never take part as it is configured. Say why and exit.
    Quit(String),
}
