//! The logic of etcd's watch API. The log itself is the change feed.
//!
//! A [`Feed`] turns log entries into events, and [`Watchers`] tracks how far each watcher of one
//! client stream has come. Neither uses a socket or a clock. They run on the API threads, beside
//! the core rather than inside it, and read the log only through the reader that they are given.

mod events;
mod feed;
#[cfg(test)]
mod tests;
mod watchers;

pub use self::feed::{BATCH_BYTES, Changes, Feed, Read};
pub use self::watchers::Watchers;
