//! The promises that the simulator checks, and the error that says that one was broken.

use std::fmt;

/// What the simulator holds the cluster to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A committed entry survives, unless the mode allows its loss.
    Durability,
    /// A lost index becomes void, and the loss is reported.
    Voids,
    /// One entry for each position, and one history in every state.
    OneHistory,
    /// Answers are those of one order of writes, which respects real time.
    Linearizability,
    /// A watcher gets exactly the committed events, in order and with no gap.
    Watch,
    /// A write that is said not to have happened never does.
    NotApplied,
    /// A lease never ends early, takes its keys and no others with it, and ends if it is left alone.
    Leases,
    /// A request takes effect only under a policy that allows it, and never after a revocation was acknowledged.
    Rights,
    /// No term or vote is forgotten, and nobody votes twice.
    Votes,
    /// A term has one leader.
    OneLeader,
    /// Nothing is committed, acknowledged or answered before enough disks or voters back it.
    Majority,
    /// An old or empty disk takes no part until it has been replaced.
    OldDisk,
    /// A node with a sound disk keeps its id and its data.
    NoFalseAlarm,
    /// A program holds nothing of a version that it lacks, and can be gone back to until an upgrade is finished.
    Versions,
    /// A node that is not a member can neither read nor write.
    #[cfg(test)]
    MembersOnly,
    /// Under overload a leader takes on no more than its limits allow.
    #[cfg(test)]
    Bounds,
    /// Every call is answered in time, and the cluster serves again once it has healed.
    Liveness,
    /// Nothing panics, quits, or is refused by the log.
    NoCrash,
}

/// A broken promise, and how.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// What was seen.
    pub what: String,
}

/// The result of anything that checks a promise as it goes.
pub type Checked<T = ()> = Result<T, Violation>;

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}

/// For an error that sound code never returns.
pub fn crash(error: impl fmt::Display) -> Violation {
    Violation { promise: Promise::NoCrash, what: error.to_string() }
}

/// An `Err` for the named promise, with a formatted description.
macro_rules! broken {
    ($promise:ident, $($what:tt)+) => {
        Err($crate::violation::Violation {
            promise: $crate::violation::Promise::$promise,
            what: format!($($what)+),
        })
    };
}

/// Returns a violation of the named promise unless the condition holds.
macro_rules! require {
    ($condition:expr, $promise:ident, $($what:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return $crate::violation::broken!($promise, $($what)+);
        }
    };
}

pub(super) use {broken, require};
