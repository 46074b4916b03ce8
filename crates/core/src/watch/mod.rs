//! The logic of etcd's watch API. The log itself is the change feed.
//!
//! A [`Feed`] turns log entries into events, and [`Watchers`] tracks how far each watcher of one
//! client stream has come. Neither uses a socket or a clock. They run on the API threads, beside
//! the core rather than inside it, and read the log and the state only through what they are given.

mod events;
mod feed;
mod previous;
mod reading;
#[cfg(test)]
mod tests;
mod watchers;

pub use self::feed::{Changes, Feed, Read, Wanted};
pub use self::reading::BATCH_BYTES;
pub use self::watchers::Watchers;
