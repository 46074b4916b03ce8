//! Refuses a time of day that is plainly too early to begin a recovered cluster at.
//!
//! The new revisions begin at the time of day. A machine boots in 1970, and a backup is restored on it. Its
//! revisions would lie below those of an earlier recovery, whose writes its `possible_loss` would then miss.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidemark_replica::{Identity, Lineage};

use super::refused;
use crate::error::NodeError;

/// From 1970 to 2026, before which no build of this program existed. A constant keeps builds reproducible.
const BEFORE_ANY_BUILD: Duration = Duration::from_hours(20_454 * 24);
/// What the operator must know of a seed that no longer says which cluster it was of.
pub const COUNTS_FROM_1970: &str = "The new cluster's revisions count from 1970. IF YOU LATER RECOVER \
    AGAIN from the old cluster's disks or backups, start that seed with --count-from-1970.";
/// An archive that stores no time zone can move a file's date by up to this much.
const DATE_ERROR_MAX: Duration = Duration::from_hours(26);

/// A seed that has yet to begin its cluster does not start before 2026, or long before its first cluster was created.
/// `init` compares the others' clocks with its.
pub(crate) fn check_at_start(identity: &Identity, now: SystemTime) -> Result<(), NodeError> {
    let Some(seed) = identity.seed.as_ref().filter(|_| identity.mode().is_none()) else {
        return Ok(());
    };
    let now = now.duration_since(UNIX_EPOCH).unwrap_or_default();
    if now < BEFORE_ANY_BUILD {
        return Err(refused(
            "this machine's clock shows a year before 2026. The revisions of a recovered cluster begin at \
             the time of day, so set the clock right, and start this seed again",
        ));
    }
    if seed.is_too_early(now.as_micros() as u64) {
        return Err(refused(
            "this machine's clock is over 5 days behind the one at which this seed's cluster was created. \
             Set it right. If it is right, start this seed with --count-from-1970, and FROM THEN ON EVERY \
             SEED that is made from that cluster's disks or backups",
        ));
    }
    if seed.root == Lineage::UNKNOWN_ROOT {
        tracing::warn!("{COUNTS_FROM_1970}");
    }
    Ok(())
}

/// No backup is restored before the date of its directory, if that has one.
pub fn check_against_backup(backup: &Path, now: SystemTime) -> Result<(), NodeError> {
    if backup.metadata().and_then(|it| it.modified()).is_ok_and(|it| it > now + DATE_ERROR_MAX) {
        return Err(refused(&format!(
            "this machine's clock is over a day behind the date of {}. The revisions of a restored cluster \
             begin at the time of day, so set the clock right. If it is right, `touch` that backup",
            backup.display()
        )));
    }
    Ok(())
}

/// Nor is an archive restored before the time of its base, which is in milliseconds since 1970.
pub fn check_against_archive(base_millis: u64, now: SystemTime) -> Result<(), NodeError> {
    if Duration::from_millis(base_millis)
        > now.duration_since(UNIX_EPOCH).unwrap_or_default() + DATE_ERROR_MAX
    {
        return Err(refused(
            "this machine's clock is over a day behind the archive's base. The revisions of a restored cluster \
             begin at the time of day, so set the clock right. If it is right, give --trust-clock",
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Mode, Position};
    use tidemark_replica::{ClusterConfig, DiskId, Membership, Seed};

    use super::*;

    #[test]
    fn an_early_clock_stops_only_a_seed_that_has_no_cluster_yet() {
        let mut identity = Identity::blank("n1".into(), DiskId(1), true);
        check_at_start(&identity, UNIX_EPOCH).unwrap();
        let cluster = ClusterConfig { cluster_id: 1, mode: Mode::Strict, window: 8, epoch: 0 };
        let membership = Membership { cluster: Some(cluster), ..Membership::default() };
        identity.seed = Seed::of_state(&membership, Position::default());
        check_at_start(&identity, UNIX_EPOCH).unwrap_err();
        check_at_start(&identity, SystemTime::now()).unwrap();
        identity.membership = membership;
        check_at_start(&identity, UNIX_EPOCH).unwrap();
    }

    #[test]
    fn a_backup_is_not_restored_days_before_it_was_taken() {
        let (backup, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        check_against_backup(backup.path(), now - Duration::from_hours(14)).unwrap();
        check_against_backup(backup.path(), now - Duration::from_hours(48)).unwrap_err();
    }
}
