//! Six small models of Tidemark's safety rules: of damaged [`disks`], of their [`copies`], of [`recovery`], of [`restores`],
//! of [`skips`] in a log, and of [`upgrades`].
//!
//! The simulator runs the real code on random histories. A model does the opposite: it states the
//! rules again in a few hundred lines, and Stateright visits every state that a small cluster can
//! reach under them. It checks the design, and cannot show that the server follows the design.
//! `docs/model.md` lists what the models assume.

pub mod copies;
pub mod disks;
pub mod recovery;
pub mod restores;
mod search;
pub mod skips;
pub mod upgrades;

pub use self::search::Search;
