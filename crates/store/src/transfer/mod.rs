//! Copies the state to another node, to a backup, or from one.
//!
//! The receiver does the work, and its *donors* only answer requests. It copies the values that it
//! lacks by their ids, from any donor. One donor then makes a *checkpoint*: hard links to the tables of
//! one snapshot. A node that has an older state fetches the rows that differ from its own, and any other
//! receiver copies those tables. The rows and the values become a [`StagedCheckpoint`], which replaces the
//! receiver's state with one rename, or becomes a [`Backup`].
//!
//! | Module | Its job |
//! |---|---|
//! | `fetch` | The steps of a transfer, and its need for room |
//! | `donors`, `window`, `call` | The receiver's requests, how many are under way, and their encoding |
//! | `update`, `changes`, `sketch` | Fetching only the rows that have changed, instead of the tables |
//! | `incoming` | The receiver's directory, and what a later try keeps of it |
//! | `checkpoint` | What a donor keeps for a receiver |
//! | `mend` | What a node does instead if every member has a damaged table |
//! | `raw` | What a local backup does instead if its node is too damaged for a checkpoint |
//! | `listing`, `backup` | A list of files, and a directory that has them all |
//! | `stored` | A backup that is kept as objects |
//! | `restore` | A backup as a donor |

mod backup;
mod call;
mod changes;
mod checkpoint;
mod donors;
mod fetch;
mod incoming;
mod listing;
mod mend;
mod raw;
mod restore;
mod setbacks;
mod sketch;
mod stall;
mod stored;
mod unopened;
mod update;
mod window;

pub use self::backup::Backup;
pub use self::call::{StateReply, StateRequest, Summary};
pub use self::changes::{Changes, RowReply, RowRequest};
pub(crate) use self::checkpoint::Checkpoints;
pub(crate) use self::donors::unlisted_checkpoint;
pub use self::donors::{Donors, REQUESTS_MAX};
pub use self::fetch::FetchPlan;
pub(crate) use self::fetch::{Fetcher, Held, fetch};
pub use self::incoming::StagedCheckpoint;
pub(crate) use self::incoming::{StateReceiver, database_in};
pub use self::listing::Listing;
pub(crate) use self::mend::Damaged;
pub(crate) use self::mend::{Mending, logged_entries};
pub use self::raw::copy_raw_files;
pub(crate) use self::restore::BackupDonor;
pub use self::stored::StoredBackup;
pub(crate) use self::unopened::Unopened;
