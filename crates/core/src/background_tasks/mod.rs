//! A *background task* is work that the leader does by sending requests to itself.
//!
//! A background task only advises. Its requests are evaluated like a client's, against all that came before them. So
//! one that is wrong or late, or that runs on a deposed leader, is refused like any other.
//!
//! To add a background task, implement [`BackgroundTask`] in a file of its own, and have the host pass it to
//! [`Core::add_background_task`](crate::Core::add_background_task).

mod auto_compaction;
mod schedule;
mod sweeping;
mod time_marks;

pub use self::auto_compaction::AutoCompaction;
pub use self::schedule::{BackgroundTask, Leading, Moment};
pub(crate) use self::schedule::{BackgroundTasks, body};
pub use self::sweeping::Sweeping;
pub use self::time_marks::TimeMarks;
