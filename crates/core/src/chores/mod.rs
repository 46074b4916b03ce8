//! A *chore* is background work that the leader does by sending requests to itself.
//!
//! A chore only advises. Its requests are evaluated like a client's, against all that came before them. So
//! one that is wrong or late, or that runs on a deposed leader, is refused like any other.
//!
//! To add a chore, implement [`Chore`] in a file of its own, and have the host pass it to
//! [`Core::add_chore`](crate::Core::add_chore).

mod auto_compaction;
mod schedule;
mod sweeping;
mod time_marks;

pub use self::auto_compaction::AutoCompaction;
pub use self::schedule::{Chore, Leading, Moment};
pub(crate) use self::schedule::{Chores, body};
pub use self::sweeping::Sweeping;
pub use self::time_marks::TimeMarks;
