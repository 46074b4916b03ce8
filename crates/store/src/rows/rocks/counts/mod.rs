//! Counts the keys in a span, at any revision, without visiting them.
//!
//! An effect shows whether it creates or deletes its key, which we call a *change of presence*. So a count is a sum:
//!
//! | Part | Where it is | Cost |
//! |---|---|---|
//! | The keys in the tables | [Buckets](buckets) of consecutive keys, with a count each | A scan of a part of the two buckets at the span's ends |
//! | Plus the changes in the memtables, up to the revision | Beside their rows | A pass over the memtables |
//! | Less the changes in the tables after the revision | A sorted [list](lists) for each flush | Three seeks for each flush since that revision |
//!
//! Each flush [brings the buckets up to date](tally) and writes its list, in the same table as its rows. So applying
//! still reads nothing, and the counts hold through a crash, a start and a transfer. Buckets that have grown too large
//! are [split](split) in the background, and so is the one of unknown size with which an older state begins.
//! Each pass of the scrub has all buckets counted again.

mod buckets;
mod lists;
mod query;
mod split;
mod tally;

pub(crate) use self::buckets::Counts;
pub(super) use self::lists::list_index_of;
pub(super) use self::query::count;
pub(super) use self::split::{recount, split_step};
pub(super) use self::tally::Tally;
