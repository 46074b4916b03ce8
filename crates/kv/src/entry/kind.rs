//! The values of a log entry's `kind` byte. This is their only definition.
//!
//! Any other kind belongs to a later version of the entry format. It is refused, because skipping
//! such an entry would leave the state wrong.

/// What a log entry holds, after its [link](crate::entry::link).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    /// A leader starts its term with one. It holds only a random number, which the state ignores.
    Empty = 0,
    /// The payload is the [`Effects`](crate::Effects) of one write.
    Effects = 1,
    /// The payload lists the cluster's members. The state keeps the latest one without decoding it.
    Membership = 2,
    /// A *void entry* fills an index whose write may have been lost, so that no other write is
    /// ever given the same revision.
    Void = 3,
}

/// [`Kind::Empty`] as the byte that the log stores.
pub const EMPTY: u8 = Kind::Empty as u8;
/// [`Kind::Effects`] as the byte that the log stores.
pub const EFFECTS: u8 = Kind::Effects as u8;
/// [`Kind::Membership`] as the byte that the log stores.
pub const MEMBERSHIP: u8 = Kind::Membership as u8;
/// [`Kind::Void`] as the byte that the log stores.
pub const VOID: u8 = Kind::Void as u8;

pub(crate) fn is_known(kind: u8) -> bool {
    matches!(kind, EMPTY | EFFECTS | MEMBERSHIP | VOID)
}
