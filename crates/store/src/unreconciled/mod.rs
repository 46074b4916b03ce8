//! Guards the rows of a state that is not [reconciled](crate::database::reconciliation), since version 0.1 may have left
//! them different from another member's. None of this runs from cluster version 12 on.
//!
//! It can go once the program no longer serves at version 11. The bytes of earlier versions are read in [`crate::migration`].

mod dropped;
mod unswept;

pub(crate) use self::dropped::Search;
pub(crate) use self::unswept::Unswept;
