//! Copies a snapshot of the state to another node, or to a backup.
//!
//! The sender makes a [`Checkpoint`]: a directory of hard links to the files of one snapshot. It
//! sends the [`Listing`] of those files, and then each file that the receiver lacks. The receiver
//! collects them as an [`Incoming`] checkpoint. Once all have arrived and are verified, that becomes
//! a [`StagedCheckpoint`], which replaces the receiver's state with one rename.

mod checkpoint;
mod incoming;
mod listing;

pub use self::checkpoint::Checkpoint;
pub(crate) use self::checkpoint::Checkpoints;
pub(crate) use self::incoming::CheckpointReceiver;
pub use self::incoming::{Incoming, IncomingFile, StagedCheckpoint};
pub use self::listing::Listing;
