//! A part that has come back from its prefetch, until each of its writes has been ordered.
//!
//! That may take several [rounds](crate::round). It keeps its place in the window and its ticket meanwhile.

use tidemark_kv::Prefetched;

use super::Part;
use super::loans::Hold;
use crate::reply_memory::Reservation;

/// What the sequencer needs for the writes of one part.
pub(crate) struct Ordering {
    /// The writes that have yet to be ordered. They are the last ones of `rows`.
    pub left: Part,
    pub(super) rows: Box<Prefetched>,
    pub(super) hold: Hold,
    pub(super) _reservation: Reservation,
}

impl Ordering {
    /// The number of the next write in its batch, if any is left.
    pub fn next(&self) -> Option<usize> {
        self.left.numbers.clone().next()
    }
}
