//! Finds the log that was set aside because it had lost its identity, and decides how far a recovery may use it.
//!
//! A node sets such a log aside, and so does a recovery before it writes anything else. So a recovery that is killed and run
//! again must find there all that it found the first time. But the operator may have given that log up:
//!
//! | The disk | The log that was set aside |
//! |---|---|
//! | Is a seed whose cluster has not begun | Counts as far as the seed's end, which is what the operator has accepted |
//! | Has been emptied by `recover --rejoin` | Only continues a state |
//! | Knows its cluster | Replaces the state only if it is of that cluster |

use std::path::Path;
use std::sync::Arc;

use tidemark_log::{Error, Index, Inspection, Log, RealDisk, Salvage};
use tidemark_replica::Identity;

use crate::log_copy::{asides_in, emptied_in};

/// A log without an identity, in an `aside` directory.
pub(super) struct NamelessLog {
    /// That log, and then those that it had emptied.
    pub logs: Vec<Inspection>,
    /// What lies at and behind the damage of each.
    pub salvages: Vec<Salvage>,
    /// No later entry is kept.
    pub through: Index,
    /// Whether the operator has given it up.
    pub is_given_up: bool,
}

impl NamelessLog {
    /// The log that was set aside last in `log_dir`, if it has lost its identity. `identity` is that of the present log.
    ///
    /// An empty log does not count. A recovery that reads such an aside first sets the node's new, empty log aside
    /// too. If it were then killed, that copy would hide the entries from the next run.
    pub fn find(log_dir: &Path, identity: &Identity) -> Result<Option<Self>, Error> {
        for aside in asides_in(log_dir).into_iter().rev() {
            let log = Log::inspect(Arc::new(RealDisk), &aside)?;
            let has_entries = log.terms.base() != log.terms.last();
            if log.meta.is_some() {
                if has_entries {
                    return Ok(None);
                }
                continue;
            }
            let (salvage, emptied) = (salvage_of(&aside)?, emptied_in(&aside).unwrap_or_default());
            if has_entries || !salvage.ranges().is_empty() || !emptied.is_empty() {
                let of_emptied = Salvage::scan_emptied(&(Arc::new(RealDisk) as _), &aside);
                let of_emptied = of_emptied.into_iter().flatten().map(Salvage::with_corrections);
                let salvages = [salvage].into_iter().chain(of_emptied).collect();
                let seed = identity.seed.as_ref().filter(|_| identity.mode().is_none());
                return Ok(Some(Self {
                    logs: [log].into_iter().chain(emptied).collect(),
                    salvages,
                    through: seed.map_or(Index(u64::MAX), |seed| seed.last.index),
                    is_given_up: !identity.ever_used && seed.is_none(),
                }));
            }
        }
        Ok(None)
    }
}

/// Scans a log that has lost its identity, and corrects single flipped bits.
pub(super) fn salvage_of(dir: &Path) -> Result<Salvage, Error> {
    Salvage::scan_without_meta(Arc::new(RealDisk), dir).map(Salvage::with_corrections)
}
