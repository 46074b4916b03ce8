//! What the host asks of the log, and what it hears back.

use bytes::Bytes;

use crate::{Entry, Error, Index, Position, Result, Term};

/// What a node must never forget. It is kept in two copies, both current before a save is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Meta {
    /// The highest term that the node has seen.
    pub term: Term,
    /// Whom it voted for in that term.
    pub vote: Option<u64>,
    /// The host's own record: identity, membership, doubt.
    pub host: Bytes,
}

impl Meta {
    /// The limit of [`host`](Self::host).
    pub const HOST_BYTES_MAX: usize = 1 << 20;

    pub(crate) fn validate(&self) -> Result<()> {
        let (bytes, bytes_max) = (self.host.len(), Self::HOST_BYTES_MAX);
        if bytes > bytes_max { Err(Error::MetaTooLarge { bytes, bytes_max }) } else { Ok(()) }
    }
}

/// A change to the log. Changes take effect in the order in which they were submitted.
///
/// `Cut`, `Reset` and `Save` are atomic. Each is durable, with everything before it, before
/// anything after it is written.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Op {
    /// Adds entries that follow the last one without a gap.
    Append(Vec<Entry>),
    /// Removes a suffix, for good.
    TruncateSuffix {
        /// The first entry to go. It must be above the base, and at most one past the last entry.
        from: Index,
    },
    /// Empties the log and gives it a new base, higher or lower.
    Reset(Position),
    /// Lets whole segments go, in the background. Its ticket says only that the wish was heard:
    /// [`Notice::PrefixTruncated`] says what went. It costs next to nothing when nothing can go.
    TruncatePrefix {
        /// The last entry that may go.
        through: Index,
        /// How much log to keep at or below `through` all the same.
        retain_bytes: u64,
    },
    /// Replaces the meta record.
    Save(Meta),
    /// Makes everything before it durable without waiting for a timer: the relaxed mode's, or the
    /// [`mark_delay`](crate::Config::mark_delay).
    Sync,
}

/// The number of an accepted [`Op`]: 1, 2, 3 and so on since the log was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// News from the log.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Notice {
    /// These operations survive the process, and readers see them.
    Written {
        /// Every operation up to this one.
        ticket: Ticket,
    },
    /// These operations survive a power loss, but the mark on disk does not cover
    /// them yet. If they are damaged as well, the next open finds only a
    /// [`Found::intent`](crate::Found::intent), which a write that never finished leaves too.
    ///
    /// Most hosts ignore this notice. One that acknowledges on it saves an fsync, and has to settle
    /// every intent with its peers. It is left out where `Durable` can be given at once.
    Synced {
        /// Every operation up to this one.
        ticket: Ticket,
    },
    /// These operations survive a power loss. It comes after their `Written`. The mark on disk
    /// covers them too, so the next open notices if they have been damaged.
    Durable {
        /// Every operation up to this one.
        ticket: Ticket,
    },
    /// Segments are gone, durably. If it arrives between the submission of a `Reset` and its
    /// `Written`, it speaks of the log before the reset.
    PrefixTruncated {
        /// The new base.
        base: Position,
    },
    /// Operations have waited for [`stall_threshold`](crate::Config::stall_threshold), and none has
    /// become durable. An fsync or a write hangs, or waits for space. A leader should step down.
    ///
    /// It is given once for each stall, and the next `Durable` ends the stall. A stepped log has no
    /// clock, and never gives it.
    Stalled {
        /// The oldest operation that is not durable.
        ticket: Ticket,
        /// For at least this long, nothing has become durable.
        waited: std::time::Duration,
    },
    /// A write or sync failed, and the log has stopped for good. No notice follows.
    Failed(Error),
}
