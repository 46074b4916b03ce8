//! Says why a running member takes no full part yet, and what its operator can do.

use std::fmt;
use std::time::Duration;

/// What a member waits for. It displays in words for the operator.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Awaited<Id> {
    /// It sits out, in case a copy of its disk still has a [lease](crate::LEASE).
    Lease {
        /// The time until it takes part.
        left: Duration,
    },
    /// Its disk may have gone back in time, and it has yet to catch up with enough other voters.
    Voters,
    /// Its disk may have gone back in time, and names no other voter. Only the operator can confirm it.
    Vouch,
    /// It has accepted a loss, and these old members have neither given way nor been named as fenced.
    OldMembers(Vec<Id>),
}

impl<Id: fmt::Display> fmt::Display for Awaited<Id> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Lease { left } => write!(
                f,
                "this member sits out for {:.0} s more, in case a copy of its disk has run elsewhere",
                left.as_secs_f32().ceil()
            ),
            Self::Voters => f.write_str(
                "this member waits for the other voters to confirm its disk: if one of them is gone \
                 for good or damaged, and this disk was not rolled back, vouch for it",
            ),
            Self::Vouch => f.write_str(
                "this disk names no other voter, and may be from before its cluster grew: if it was \
                 not rolled back, vouch for it",
            ),
            Self::OldMembers(ids) => {
                let ids: Vec<_> = ids.iter().map(Id::to_string).collect();
                write!(
                    f,
                    "this member has accepted a loss, and waits for the old members {}: make sure \
                     that they never start again, and name them as fenced",
                    ids.join(", ")
                )
            }
        }
    }
}
