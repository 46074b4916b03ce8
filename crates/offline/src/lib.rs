//! What an operator does to a stopped node when the cluster cannot heal by itself.
//!
//! Accepting a loss and [restoring a backup](restore) both make a directory a [`Seed`](tidemark_replica::Seed), from which
//! `init` creates a new cluster. [`rejoin()`] makes a directory count as empty, and
//! [`Recovery::adopt`] gives a moved directory its id back.
//!
//! A recovery follows one rule: *it takes all that the disk can still give, names what is lost, and sets
//! aside whatever it gives up.* A seed's data becomes the only copy in use. So everything that will be
//! kept is read first, into a [`Preview`]. Accepting the loss then saves the seed's identity, replaces a
//! damaged state by what can be read of it, and applies the log up to where the preview said. After a
//! crash the node is as it was, or is a seed that `init` refuses until its state has got that far. Either
//! way the command can be run again, and reports the same loss.
//!
//! What the disk cannot know goes into the new cluster's [`Quarantine`](tidemark_kv::Quarantine), until the operator releases it.

#[cfg(test)]
mod fixture;
pub mod local_backup;
mod log_copy;
mod nameless;
mod origin;
mod proof;
mod recovery;
mod rejoin;
mod remains;
pub mod restore;
mod stopped;

pub use self::recovery::{Consent, Preview, Recovery, explain};
pub use self::rejoin::rejoin;
