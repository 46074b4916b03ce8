//! The operations that the host submits, and the notices that it receives. The *host* is the
//! program that embeds the log.

use bytes::Bytes;

use crate::{Entry, Error, Index, Position, Result, Term};

/// The meta record, which holds what a node must never forget. It is stored in two copies, and both
/// are current before a save is reported durable.
///
/// The log refuses a record whose term is lower than the last one's, or that changes or withdraws a vote within
/// its term. The only exceptions are [`Op::Overrule`] and [`Found::overruling_vote`](crate::Found::overruling_vote).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Meta {
    /// The highest term that the node has seen.
    pub term: Term,
    /// Whom it voted for in that term.
    pub vote: Option<u64>,
    /// The host's own data, such as its identity and the cluster's membership.
    pub host: Bytes,
}

impl Meta {
    /// The limit of [`host`](Self::host): 1 MiB of data, and 64 KiB to describe it.
    pub const HOST_BYTES_MAX: usize = (1 << 20) + (64 << 10);

    /// Fails if a log whose record is `saved` would refuse to [save](Op::Save) this one.
    pub fn check_follows(&self, saved: &Self) -> Result<()> {
        self.validate()?;
        Ballot::of(saved).check_kept_by(self)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let (bytes, bytes_max) = (self.host.len(), Self::HOST_BYTES_MAX);
        if bytes > bytes_max { Err(Error::MetaTooLarge { bytes, bytes_max }) } else { Ok(()) }
    }
}

/// The term and vote of a [`Meta`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ballot(Term, Option<u64>);

impl Ballot {
    pub fn of(meta: &Meta) -> Self {
        Self(meta.term, meta.vote)
    }

    /// A node never forgets a term or a vote.
    ///
    /// C votes for A in term 5. Its host then saves an older record, and restarts. C votes for B in term 5, and both lead.
    pub fn check_kept_by(self, next: &Meta) -> Result<()> {
        let Self(term, vote) = self;
        match vote {
            _ if next.term < term => Err(Error::TermForgotten { term, new_term: next.term }),
            Some(vote) if next.term == term && next.vote != Some(vote) => {
                Err(Error::VoteForgotten { term, vote })
            }
            _ => Ok(()),
        }
    }
}

/// A change to the log. Changes take effect in the order in which they were submitted.
///
/// `TruncateSuffix`, `Reset` and `Save` are atomic, and are called *barriers*: each is durable,
/// with everything before it, before anything after it is written.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Op {
    /// Adds entries that follow the last one without a gap.
    Append(Vec<Entry>),
    /// Removes the newest entries, as when a new leader overwrites them.
    TruncateSuffix {
        /// The first entry to remove. It must be above the base, and at most one past the last
        /// entry.
        from: Index,
    },
    /// Empties the log and gives it a new base, higher or lower.
    Reset(Position),
    /// Asks the log to remove its oldest entries. It removes only whole segments, in the
    /// background, so the ticket says only that the request was recorded.
    /// [`Notice::PrefixTruncated`] says what was removed. The request is cheap when nothing can be
    /// removed.
    ///
    /// Nothing is removed before the earlier appends are synced, unless the host has set
    /// [`truncations_may_overtake`](crate::Config::truncations_may_overtake).
    TruncatePrefix {
        /// The last entry that may be removed.
        through: Index,
        /// How many bytes of entries at or below `through` to keep nevertheless.
        retain_bytes: u64,
    },
    /// Replaces the meta record. Its term must not fall, and a vote must stand until the term rises.
    Save(Meta),
    /// As `Save`, but it may lower the term, or change the vote. That is safe only where the old vote can decide
    /// nothing: for a candidate that concedes its own vote to the term's leader, or for a node that takes another id.
    Overrule(Meta),
    /// Makes everything before it durable without waiting for a timer: the relaxed mode's, or the
    /// [`mark_delay`](crate::Config::mark_delay).
    Sync,
}

/// The number of an accepted [`Op`]: 1, 2, 3 and so on since the log was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// A report from the log about its progress or its health.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Notice {
    /// These operations survive the process, and readers see them.
    Written {
        /// Every operation up to this one.
        ticket: Ticket,
    },
    /// These operations survive a power loss, but the ack mark on disk does not cover them yet. If
    /// they are also damaged, the next open finds only a [`Found::intent`](crate::Found::intent),
    /// which a write that never finished leaves too.
    ///
    /// Most hosts ignore this notice. A host that acknowledges on it saves an fsync, and must
    /// resolve every intent with its peers. It is left out when `Durable` can be given at once.
    Synced {
        /// Every operation up to this one.
        ticket: Ticket,
    },
    /// These operations survive a power loss. This notice follows their `Written`. Unless
    /// [`wait_for_ack_mark`](crate::Config::wait_for_ack_mark) is off, the ack mark on disk covers
    /// them too, so the next open notices if they have been damaged.
    Durable {
        /// Every operation up to this one.
        ticket: Ticket,
    },
    /// The oldest segments have been removed, durably. If this arrives between the submission of a
    /// `Reset` and its `Written`, it refers to the log before the reset.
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
