//! What `tidemark init` needs in order to create a cluster, and why it may be turned down.
//!
//! No node stores a request to init. The command repeats it, and each repetition either creates the
//! cluster on the spot or changes nothing. So a command that has given up leaves no order behind.

use crate::Name;
use crate::config::ELECTION_TICKS;

/// How long the answers to one roll call are trusted.
const ROLL_CALL_TICKS: u64 = 4 * ELECTION_TICKS;

/// Why a request to init has not yielded a cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum InitError {
    #[error("{name} already belongs to cluster {cluster_id:x}")]
    AlreadyMember { name: Name, cluster_id: u64 },
    #[error("{name} already belongs to a cluster: it is a member of the one that {caller} is in")]
    Claimed { name: Name, caller: Name },
    #[error(
        "{0} is not new: its disk has been used, a cluster claims it, or it has --join. See its \
         status. If it really is meant to start afresh, empty its data directory"
    )]
    NotNew(Name),
    #[error("no answer from {}", .0.join(", "))]
    Missing(Vec<Name>),
    #[error("{0} was started with other names in --initial-cluster")]
    OtherMembers(Name),
    #[error("{0}")]
    Stranger(String),
    #[error("{0} is still listening for a cluster that it may already belong to")]
    Listening(Name),
    #[error("{0}, which creates the cluster, has not heard from every initial member yet")]
    RollCall(Name),
    #[error("{0} is still writing the new cluster to its disk")]
    Saving(Name),
}

impl InitError {
    /// Whether it is pointless to repeat the request.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::AlreadyMember { .. } | Self::Claimed { .. } | Self::NotNew(_))
    }
}

/// The creating member's check that the others are new *now*, and that the operator still asks.
///
/// A node that was paused reads old reports when it resumes, and one of them may carry the request
/// of a command that gave up long ago. So the first request only opens a roll call. Only answers
/// that were written after that count, and only a later request creates the cluster.
#[derive(Default)]
pub(crate) struct RollCall {
    opened_at: Option<u64>,
}

impl RollCall {
    /// Opens a roll call unless a recent one is open. Returns the earliest of our ticks that a
    /// report must echo in order to count as an answer.
    pub fn open(&mut self, now: u64) -> u64 {
        self.opened_at.take_if(|opened_at| now > *opened_at + ROLL_CALL_TICKS);
        *self.opened_at.get_or_insert(now) + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_report_from_before_a_roll_call_answers_it() {
        let mut roll_call = RollCall::default();
        assert_eq!(roll_call.open(10), 11);
        assert_eq!(roll_call.open(10 + ROLL_CALL_TICKS), 11);
    }

    #[test]
    fn a_late_request_needs_new_answers() {
        let mut roll_call = RollCall::default();
        roll_call.open(10);
        assert_eq!(roll_call.open(11 + ROLL_CALL_TICKS), 12 + ROLL_CALL_TICKS);
    }
}
