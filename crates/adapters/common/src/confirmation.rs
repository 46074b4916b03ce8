//! Decides when a member's disk counts in full.
//!
//! After a reboot, a disk that was rolled back looks like an honest one. And nothing on a machine shows that a copy of
//! its disk has run elsewhere. So a member is *confirmed* only as long as it keeps running, with no stop longer than
//! the [`LEASE`]. After any other start it goes through three stages:
//!
//! | Stage | It takes part | Until |
//! |---|---|---|
//! | Sitting out | Not at all | The lease of any other copy has run out |
//! | Unconfirmed | As far as its adapter finds that safe | It has caught up with the other voters, or the operator vouches |
//! | Confirmed | In full | It stops for longer than the lease |
//!
//! Sitting out takes longer than any stop that keeps a lease. So unless two copies run at the same time, a confirmed
//! disk has missed nothing that another copy has done. A pause counts as a stop: the log fails once its lease has lapsed.

use std::sync::Arc;
use std::time::Duration;

use tidemark_log::Disk;

use crate::{Awaited, Found, Handle, Result, Start};

/// How long a member's process may be stopped, and still count in full when it starts again.
pub const LEASE: Duration = Duration::from_secs(30);
/// How long a member sits out. The extra second is more than two sound clocks drift apart in that time.
pub const SIT_OUT: Duration = LEASE.saturating_add(Duration::from_secs(1));

/// The stage that one start of a member has reached. Its clock is [`Disk::uptime`].
#[derive(Debug)]
pub struct Confirmation {
    stage: Stage,
    disk: Arc<dyn Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    SittingOut { until: Duration, is_vouched_for: bool },
    Unconfirmed,
    Confirmed,
}

impl Confirmation {
    /// The stage at an open. `was_confirmed` says whether the member's last start was confirmed in the end.
    ///
    /// B is copied to another machine, where it commits entry 10 with A. If its original then started and counted in
    /// full, it would elect a leader with C, which lacks that entry. The same goes for the copy, once the member has
    /// gone back to its first machine. So a member sits out even on a machine where it has run before.
    pub fn at_open(
        start: Start,
        found: &mut Found,
        was_confirmed: bool,
        disk: Arc<dyn Disk>,
    ) -> Result<Self> {
        let has_lease = found.stopped_for.is_some_and(|time| time <= LEASE);
        let stage = match start {
            Start::New => Stage::Unconfirmed,
            Start::Restart | Start::AcceptLoss if has_lease && was_confirmed => Stage::Confirmed,
            _ => {
                // In a longer pause, a copy can sit out and acknowledge entries that the operator's word does not cover.
                found.begin_lease(SIT_OUT);
                // To accept a loss is to vouch for what is left.
                let (until, is_vouched_for) = (disk.uptime() + SIT_OUT, start == Start::AcceptLoss);
                return Ok(Self { stage: Stage::SittingOut { until, is_vouched_for }, disk });
            }
        };
        found.keep_lease(LEASE)?;
        Ok(Self { stage, disk })
    }

    /// Ends the sitting out if its time is over. The member's lease on `log` counts from then.
    pub fn advance(&mut self, log: &Handle) {
        if let Stage::SittingOut { until, is_vouched_for } = self.stage
            && self.disk.uptime() >= until
        {
            log.hold_lease(LEASE);
            self.stage = if is_vouched_for { Stage::Confirmed } else { Stage::Unconfirmed };
        }
    }

    /// Takes the operator's word that the disk has not gone back in time. A member that sits out goes on doing so.
    pub fn vouch(&mut self) {
        match &mut self.stage {
            Stage::SittingOut { is_vouched_for, .. } => *is_vouched_for = true,
            stage => *stage = Stage::Confirmed,
        }
    }

    /// The member has again all that its disk may have forgotten.
    ///
    /// # Panics
    /// If it is sitting out.
    pub fn confirm(&mut self) {
        assert!(!self.is_sitting_out(), "a member that sits out hears from no leader");
        self.stage = Stage::Confirmed;
    }

    /// Whether the member must neither vote, campaign nor acknowledge anything.
    pub fn is_sitting_out(&self) -> bool {
        matches!(self.stage, Stage::SittingOut { .. })
    }

    /// Whether the member counts in full.
    pub fn is_confirmed(&self) -> bool {
        self.stage == Stage::Confirmed
    }

    /// What the member waits for, unless it is confirmed.
    ///
    /// A founds a cluster alone, which grows to three voters and commits entry 10. A then boots on a snapshot from when it
    /// was alone. That is exactly the disk of a cluster that never grew, so a sole voter never confirms itself.
    pub fn awaited<Id>(&self, is_sole_voter: bool) -> Option<Awaited<Id>> {
        match self.stage {
            Stage::SittingOut { until, .. } => {
                Some(Awaited::Lease { left: until.saturating_sub(self.disk.uptime()) })
            }
            Stage::Unconfirmed if is_sole_voter => Some(Awaited::Vouch),
            Stage::Unconfirmed => Some(Awaited::Voters),
            Stage::Confirmed => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Config, FaultDisk, Meta};

    use super::*;
    use crate::MemberLog;

    const TICK: Duration = Duration::from_millis(1);

    fn open(disk: &FaultDisk, start: Start, was_confirmed: bool) -> (Confirmation, MemberLog) {
        let disk = Arc::new(disk.clone());
        let mut found = start.examine(disk.clone(), Config::new("/log", "/run")).unwrap();
        let confirmation = Confirmation::at_open(start, &mut found, was_confirmed, disk).unwrap();
        (confirmation, MemberLog::accept(found, Meta::default(), || {}).unwrap())
    }

    /// A member that has stopped at an uptime of zero.
    fn stopped() -> FaultDisk {
        let disk = crate::start::tests::machine();
        open(&disk, Start::New, false);
        disk
    }

    #[test]
    fn only_a_short_stop_of_a_confirmed_member_keeps_it_confirmed() {
        for (start, stopped_for, has_rebooted, was_confirmed, stays) in [
            (Start::Restart, LEASE, false, true, true),
            (Start::Restart, LEASE + TICK, false, true, false),
            (Start::Restart, TICK, true, true, false),
            (Start::Restart, TICK, false, false, false),
            (Start::Moved, TICK, false, true, false),
            (Start::AcceptLoss, TICK, true, true, false),
        ] {
            let disk = stopped();
            if has_rebooted {
                disk.power_loss();
            }
            disk.set_uptime(stopped_for);
            let (confirmation, _) = open(&disk, start, was_confirmed);
            assert_eq!(
                (confirmation.is_confirmed(), confirmation.is_sitting_out()),
                (stays, !stays)
            );
        }
    }

    #[test]
    fn operators_word_counts_only_once_any_other_lease_has_run_out() {
        let disk = stopped();
        let (mut confirmation, log) = open(&disk, Start::Moved, true);
        confirmation.vouch();
        disk.set_uptime(LEASE);
        confirmation.advance(log.handle());
        assert!(matches!(confirmation.awaited::<u64>(true), Some(Awaited::Lease { .. })));
        disk.set_uptime(SIT_OUT);
        confirmation.advance(log.handle());
        assert!(confirmation.is_confirmed());
        drop(log);
        assert!(open(&disk, Start::Restart, true).0.is_confirmed());
    }
}
