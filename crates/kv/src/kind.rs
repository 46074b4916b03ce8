//! The values of a log entry's `kind` byte. This is their only definition.
//!
//! Any other kind belongs to a later version of the entry format. It is refused, because skipping
//! such an entry would leave the state wrong.

/// The entry has no payload. A leader starts its term with one.
pub const EMPTY: u8 = 0;
/// The payload is the [`Effects`](crate::Effects) of one write.
pub const EFFECTS: u8 = 1;
/// The payload lists the cluster's members. The state keeps the latest one without decoding it.
pub const MEMBERSHIP: u8 = 2;
/// A *void entry* fills an index whose write may have been lost, so that no other write is ever
/// given the same revision.
pub const VOID: u8 = 3;

pub(crate) fn is_known(kind: u8) -> bool {
    matches!(kind, EMPTY | EFFECTS | MEMBERSHIP | VOID)
}
