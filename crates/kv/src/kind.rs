//! What an entry's `kind` byte means to the ledger. Any other kind belongs to a later version of
//! the entry format, and is refused: skipping such an entry would leave the state wrong.

/// Carries nothing, like a term's first entry.
pub const EMPTY: u8 = 0;
/// Carries the [`Effects`](crate::Effects) of one write.
pub const EFFECTS: u8 = 1;
/// Carries the cluster's members. The state keeps the latest such payload without reading it.
pub const MEMBERSHIP: u8 = 2;
/// Fills an index whose write may have been lost, so that it never becomes another write.
pub const VOID: u8 = 3;

pub(crate) fn is_known(kind: u8) -> bool {
    matches!(kind, EMPTY | EFFECTS | MEMBERSHIP | VOID)
}
