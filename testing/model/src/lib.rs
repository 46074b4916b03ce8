//! Small models of Tidemark's safety rules: of damaged [`disks`], of their [`copies`] and running [`twins`], of what [`machines`] record, of
//! [`meetings`], of [`promotions`], of [`recovery`], of [`restores`], of [`skips`] in a log, of [`upgrades`], and of relaxed [`witnesses`].
//!
//! The simulator runs the real code on random histories. A model does the opposite: it states the
//! rules again in a few hundred lines, and Stateright visits every state that a small cluster can
//! reach under them. It checks the design, and cannot show that the server follows the design.
//!
//! # What the models assume
//!
//! - In [`disks`], an election is one step, and so is a follower's receipt of entries with its answer. Damage can
//!   be detected, and a vote is lost only with its whole disk. An old copy of a disk is recognised as one, except
//!   in the searches for an unseen copy.
//! - In [`recovery`], Raft works in strict mode, and `init` and a node's start are one step each. The clocks are
//!   right and the seed knows what was committed. Three tests drop those assumptions, and require a violation.
//!
//! `journal/runs/model-searches.md` has the size of each search, and the rules that no model covers.

pub mod copies;
pub mod disks;
pub mod machines;
pub mod meetings;
pub mod promotions;
pub mod recovery;
pub mod restores;
mod search;
pub mod skips;
pub mod twins;
pub mod upgrades;
pub mod witnesses;

pub use self::search::Search;
