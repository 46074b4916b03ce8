//! Decides which disks, logs and peers may be believed, and which voters are enough.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `audit` | Whether this node's state differs from a majority's |
//! | `fence` | When a node of a replaced cluster stops |
//! | `fork` | Whether two logs have different entries at one position |
//! | `history_exchange` | Whether a node that is behind the leader's log holds the same history |
//! | `known_commit` | Which logs the machine's record and the archive rule out |
//! | `lease` | When a running node that hangs or is cut off counts as rebooted |
//! | `quorum` | Which voters are enough, when some have rebooted |
//! | `rollback` | Whether this disk is an old copy |
//! | `sole_voter` | When the only voter may trust its disk after a reboot |
//! | `supersession` | Which of two running copies of a disk counts |
//! | `trail` | Whether a member that is behind every log holds a short fork |
//! | `trust` | Whose messages count |
//! | `version` | When the cluster's version rises, and which programs may then take part |
//! | `vouching` | When a runtime directory or the operator confirms a disk |

pub(crate) mod audit;
pub(crate) mod fence;
pub(crate) mod fork;
pub(crate) mod history_exchange;
pub(crate) mod known_commit;
pub(crate) mod lease;
pub(crate) mod quorum;
pub(crate) mod rollback;
pub(crate) mod sole_voter;
pub(crate) mod supersession;
pub(crate) mod trail;
pub(crate) mod trust;
pub(crate) mod version;
pub(crate) mod vouching;
