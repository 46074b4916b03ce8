//! Decides what goes into the archive, who writes it, and what is deleted from it.
//!
//! An archive is a set of immutable objects in a directory or a bucket. A *base* is a backup. A *run* is some
//! committed entries. The newest [`Manifest`] says which of them count, and the only way to change that is to create
//! the manifest with the next number, on the condition that it does not exist.
//!
//! Every member runs an [`Archiver`] beside its core. They exchange no messages, and see each other only through the
//! manifest. `tidemark-archive` carries out their [`Action`]s, and so does the simulator.
//!
//! | Invariant | The rule that keeps it |
//! |---|---|
//! | No power cut can undo an archived entry | [`Standing::limit`] |
//! | The archive is of one cluster or its promoted successors, and between two gaps of one history | `Archiver::is_foreign`, the [`Claim`], the [`Anchor`], and the [`Trail`] |
//! | An object that the newest manifest needs is never deleted | [`Manifest::is_dead_span`], [`Manifest::is_dead_base`] |
//! | Nothing is created or deleted on the word of a manifest that the store lacks, and no manifest adds what it lacks | [`Creation`], [`Unshown`] |
//! | What the store has lost since counts as a gap, and never replaces an older copy | [`Holes`] |
//! | A retained revision can be restored | [`Manifest::prune`] |

mod archiver;
mod claim;
mod coverage;
mod faults;
mod holes;
mod housekeeping;
mod io;
mod lag;
mod manifest;
mod proposal;
pub(crate) mod run;
mod run_size;
#[cfg(test)]
mod tests;
mod trail;
mod turns;
mod view;

pub use self::archiver::Archiver;
pub use self::claim::Claim;
pub use self::coverage::{Gap, Stretch};
pub use self::holes::{Flaw, Holes};
pub use self::io::{
    Action, Creation, Event, Job, Now, Purpose, Report, Settings, Standing, Unshown,
};
pub use self::manifest::{Anchor, Base, Basing, Manifest, ObjectId, Page, Span, Times};
pub use self::run::{decode_entries, decode_run, describe_run, encode_run};
pub use self::trail::Trail;
