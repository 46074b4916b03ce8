//! The logic of etcd's watch API. The log itself is the change feed, and a watcher is a cursor in it.
//!
//! The [`Hub`] has every stream and watcher of one node. It uses no socket and no clock, and reads nothing: it
//! says which part of the log it [wants](Wanted), and is given that. It runs on the API's threads, beside the core
//! rather than inside it.
//!
//! | Module | Its job |
//! |---|---|
//! | `reading`, `events`, `changes` | Turn entries into events, sorted by their keys |
//! | `memory`, `digest` | Keep the latest reads, and fingerprints of the keys in older ones |
//! | `index` | Finds the watchers that a read concerns |
//! | `passes` | Moves all watchers that are at one place in the log together |
//! | `hub`, `stream`, `taking` | Answer a client's requests, and decide what its stream is sent next |
//! | `turn`, `previous`, `cleared` | Encode that, with previous values and the keys of large deletes, and in fragments |
//! | `sweep_search` | Lets a watcher pass the end of others' large lease, once that has left the history |

mod changes;
mod cleared;
#[cfg(test)]
mod cleared_tests;
mod digest;
mod events;
mod hub;
mod index;
mod memory;
mod passes;
mod previous;
mod reading;
mod stream;
mod sweep_search;
mod taking;
#[cfg(test)]
mod tests;
mod turn;

pub use self::hub::{Census, Hub, StreamId, watched_by, watcher_bytes};
pub use self::previous::PreviousValues;
pub use self::reading::{Read, Wanted};
pub use self::turn::{Batch, Need, Turn};
