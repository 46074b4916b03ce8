//! What admission keeps of one call until it is answered.

use std::time::Duration;

use tidemark_kv::{Cancellation, Refusal};
use tidemark_mutant::mutant;

use super::overload::Start;
use crate::call::{Allowance, CALL_TICKS_MAX, Operation};
use crate::failure::Failure;

pub(super) struct Open<C> {
    /// This is `None` once the client has been told that the node has given up.
    pub client: Option<C>,
    pub connection: u64,
    pub operation: Operation,
    /// Whether it came as an [`Operation::PassedRead`].
    pub has_passed: bool,
    pub allowance: Allowance,
    pub cancellation: Cancellation,
    pub arrived_at: Duration,
    pub deadline: u64,
    pub request_bytes: usize,
    pub units: usize,
    /// The share that the units of its first attempt count against.
    pub kind: Kind,
    pub attempts: u8,
    pub stage: Stage,
    /// The tick at which it entered that stage.
    pub since: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// It waits for this share of its connection, or for room among the writes that are under way.
    Waiting(Kind),
    /// The router has it.
    Routed(Start),
    /// A thread that hangs on the disk has it, and its client has been answered.
    Hung,
}

impl<C> Open<C> {
    /// Whether the present attempt counts towards overload. A costly one does not: it takes as long as
    /// its scan, and has a share of its own. Nor does a call that is never refused.
    pub fn is_ordinary_write(&self) -> bool {
        self.kind == Kind::Write && self.attempts == 1 && self.may_be_refused()
    }

    /// Likewise for a flood of reads.
    pub fn is_ordinary_read(&self) -> bool {
        self.kind == Kind::Read && self.attempts == 1
    }

    /// The next tick at which time alone changes what [`super::Admission::tick`] does with this call. It is never
    /// far off, because an entry in the schedule outlives its call.
    pub fn next_look(&self, now: u64) -> u64 {
        let (slow, overdue) = (self.since + 2, self.since + CALL_TICKS_MAX + 1);
        let (cancelled, late) = (self.deadline.saturating_add(1), self.deadline.saturating_add(2));
        let to_come = [slow, overdue, cancelled, late].into_iter().filter(|tick| *tick > now);
        to_come.fold(now + CALL_TICKS_MAX, u64::min)
    }

    /// An operator can act, and leases are renewed, however busy the node is.
    pub fn may_be_refused(&self) -> bool {
        self.operation.is_kv() && !self.operation.is_urgent()
    }
}

/// The three shares of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Read,
    Write,
    Costly,
}

/// The allowance with which to try again after this failure, if any would help. Each of these
/// failures means that nothing was written.
pub(super) fn raised_allowance<C>(call: &Open<C>, why: &Failure) -> Option<Allowance> {
    let allowance = call.allowance;
    match *why {
        Failure::Refused(Refusal::TooCostly | Refusal::Contended) => {
            Some(Allowance { costly: true, ..allowance })
        }
        // Only a draft has its reply encoded on another thread. The eighth is for keys that are put
        // before the next attempt.
        Failure::ReplyTooLarge(bytes) => Some(Allowance {
            costly: allowance.costly || call.kind == Kind::Write,
            reply_bytes: allowance.reply_bytes.max(bytes.saturating_add(bytes / 8)),
        }),
        Failure::OutcomeUnknown(_) => {
            mutant!(RepeatUnknownOutcome => return Some(allowance));
            None
        }
        _ => None,
    }
}
