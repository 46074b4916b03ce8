//! Reads and writes the archive of a cluster, in a directory or in S3.
//!
//! [`tidemark_core::archive`] says what an archive holds, and makes every decision about it. This crate has the bytes and the
//! requests. All its calls block, so none may be made on a thread of Tokio's.
//!
//! | Module | Its job |
//! |---|---|
//! | `writer`, `config`, `jobs`, `sweep`, `ledger` | Carry out the actions of an archiver, with the entries and the state of a node. Nothing else here can change an archive |
//! | `archive`, `runs`, `until`, `target`, `fallback`, `copies` | Find a revision or a time, and read the objects that lead to it |
//! | `survey`, `verify` | Find the objects that are missing, and those that are damaged too |
//! | `later_logins` | Finds the changes of users that a restore would undo |
//! | `base`, `inheritance`, `work` | Lends the objects to the store, which cuts a state into them and puts it together again |
//! | `snapshot` | Puts those objects into one file instead, for `etcdctl snapshot save` |
//! | `format` | The names and the bytes of the objects |
//! | `seal` | Hashes and encryption |
//! | `bucket`, `directory`, `s3`, `location` | The directory or the bucket |

mod archive;
mod base;
mod bucket;
mod config;
mod copies;
mod directory;
mod error;
mod fallback;
mod format;
mod inheritance;
mod jobs;
mod later_logins;
mod ledger;
mod location;
mod promotion;
mod runs;
mod s3;
mod seal;
pub mod snapshot;
mod survey;
mod sweep;
mod target;
#[cfg(test)]
mod tests;
mod until;
mod verify;
mod work;
mod writer;

pub use self::archive::Archive;
pub use self::config::WriterConfig;
pub use self::error::ArchiveError;
pub use self::later_logins::LaterLogins;
pub use self::ledger::{Findings, Ledger, unix_millis};
pub use self::location::Location;
pub use self::seal::Seal;
pub use self::survey::Survey;
pub use self::target::Target;
pub use self::until::{Until, time_of};
pub use self::writer::Writer;
