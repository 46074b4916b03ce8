//! Notices that this machine may have been restored from a snapshot with its memory.
//!
//! Such a process goes on as if nothing had happened, and has forgotten all that it did after the
//! snapshot. But its machine's monotonic clock goes on from the snapshot too, so it has *lost time*
//! against the clock of every other machine. A process that was paused or cut off has lost none.
//!
//! Two rules make use of that. A node that [has lost time](Clocks::compare) starts again, as it would
//! after a reboot. And until it has had the chance to notice, the others [ignore it](is_in_touch).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_mutant::mutant;

use crate::ids::DiskId;
use crate::saved::membership::Membership;

/// No machine is restored in less time than this. Taking a snapshot usually stops it for less.
const LOST_MILLIS_MAX: u64 = 1000;
/// A comparison gives way to a less exact one that is this much later. Its own age would otherwise
/// hide lost time from a peer that has rebooted.
const REFRESH_MILLIS: u64 = 200;
/// The rates of two sound clocks differ by less than one part in this many.
const DRIFT_DIVISOR: u64 = 1000;
/// So much drift, that of five minutes, is believed without [a second opinion](Clocks::judge_drift).
const PLAIN_DRIFT_MILLIS_MAX: u64 = 300;
/// How often the comparisons are saved. Older ones would make each member seem long absent after a restart.
const SAVE_MILLIS: u64 = PLAIN_DRIFT_MILLIS_MAX * DRIFT_DIVISOR;
/// How long a second opinion is awaited.
const SUSPICION_MILLIS: u64 = 3000;

/// A reading of a machine's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// The boot of that machine. Readings of different boots cannot be compared. It is zero if unknown.
    pub boot: u64,
    pub millis: u64,
    /// For how long the process that took the reading has run.
    #[serde(default)]
    pub age_millis: u64,
}

/// A peer's clock showed `theirs` no earlier than this machine's showed `ours`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Comparison {
    ours: u64,
    theirs: Reading,
    /// The open of the peer's disk that took the reading.
    #[serde(default)]
    opens: u64,
    /// Our clock when the reading arrived.
    #[serde(default)]
    made_at: u64,
    /// Our clock when a later reading first showed more than plain drift.
    #[serde(skip)]
    suspected_at: Option<u64>,
}

impl Comparison {
    /// The most time that can have passed on another clock when ours shows `now`.
    fn elapsed_max(self, now: u64) -> u64 {
        let elapsed = now.saturating_sub(self.ours);
        elapsed + elapsed / DRIFT_DIVISOR
    }

    /// The most that the peer's clock can show when ours shows `now`.
    fn limit_at(self, now: u64) -> u64 {
        self.theirs.millis.saturating_add(self.elapsed_max(now))
    }

    fn is_of_same_clock(self, theirs: Reading, opens: u64) -> bool {
        self.theirs.boot == theirs.boot && (theirs.boot != 0 || self.opens == opens)
    }

    /// How much more time has passed for the peer than for us. If it has rebooted or moved, its clock
    /// says nothing, but its present process cannot have started before the last one answered.
    fn lost_millis(self, theirs: Reading, opens: u64, now: u64) -> u64 {
        if self.is_of_same_clock(theirs, opens) {
            return theirs.millis.saturating_sub(self.limit_at(now));
        }
        mutant!(IgnoreAgeOfProcess => return 0);
        if opens > self.opens { theirs.age_millis.saturating_sub(self.elapsed_max(now)) } else { 0 }
    }
}

/// What a member's clock says about this machine's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    /// Nothing is amiss.
    InStep,
    /// Likewise, but this is their first comparison since either machine booted, or the saved ones are old.
    WorthSaving,
    /// This machine's clock has lost at least so many milliseconds.
    LostTime(u64),
}

/// Whether drift explains that a member's clock has gained on this machine's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Drift {
    /// It does, or the gain is for [`Clocks::compare`] to judge.
    Harmless,
    /// So would a restore, and another member may yet tell the two apart.
    Suspect,
    /// None has, so this machine may have lost so many milliseconds.
    Unexplained(u64),
    /// None has, and there is no earlier comparison that could show how much it may have lost.
    Unmeasured,
}

/// What has come of the operator's word for a disk, in this boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Vouch {
    /// It covers whichever members the node meets.
    Given,
    /// The node has met a majority in this boot, with which it may acknowledge writes.
    Used,
}

/// How each member's clock has stood to this machine's. It is saved, because the process may restart
/// between a restore and the first status that would show it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clocks {
    boot: u64,
    members: BTreeMap<DiskId, Comparison>,
    /// Present if the operator has confirmed the disk, so that it may have met only a bare majority.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    vouch: Option<Vouch>,
    /// Our clock when a member that has never been compared was [suspected](Self::judge_late_member).
    #[serde(skip)]
    late_member_at: Option<u64>,
    /// The latest reading of ours that a member has echoed, on a clock that was known and in step.
    #[serde(skip)]
    in_step_at: u64,
    /// Since when comparisons have been made without asking for a save.
    #[serde(skip)]
    unsaved_since: Option<u64>,
}

impl Clocks {
    pub fn boot(&self) -> u64 {
        self.boot
    }

    /// Forgets the comparisons if they were made in another boot, or have shown lost time already.
    pub fn note_start(&mut self, boot: u64, was_rolled_back: bool) {
        if boot != self.boot || was_rolled_back {
            *self = Self { boot, ..Self::default() };
        }
    }

    /// The disk has just been confirmed: by the operator, or else by catching up.
    pub fn note_confirmed(&mut self, vouch: Option<Vouch>) {
        self.vouch = vouch;
    }

    /// Whether that member's clock has been compared in this boot.
    pub fn has_met(&self, member: DiskId) -> bool {
        self.members.contains_key(&member)
    }

    pub fn is_vouch_unused(&self) -> bool {
        self.vouch == Some(Vouch::Given)
    }

    /// The node has met a majority, so a vouch covers no further member.
    pub fn note_majority(&mut self) {
        self.vouch = self.vouch.and(Some(Vouch::Used));
    }

    pub fn keep_only(&mut self, membership: &Membership) {
        self.members.retain(|disk, _| membership.member(*disk).is_some());
    }

    /// Whether to ignore a message whose sender is too old to be a later process, and may not be one.
    /// It is known to be one only if it echoes a status that we sent after the last comparison.
    ///
    /// A late message from before C's rollback has a higher open than C has now, and so has a clone of
    /// C's disk that runs elsewhere. If their age counted, all who heard them would start again, unconfirmed.
    ///
    /// A comparison that lies in the future is from before a reboot that no boot id has shown. No echo could pass it.
    pub fn may_be_from_other_copy(
        &self,
        (member, opens): (DiskId, u64),
        theirs: Reading,
        echoed: Option<u64>,
        now: u64,
    ) -> bool {
        mutant!(BelieveAgeOfAnyCopy => return false);
        self.members.get(&member).is_some_and(|known| {
            known.made_at <= now
                && !known.is_of_same_clock(theirs, opens)
                && known.lost_millis(theirs, opens, now) > LOST_MILLIS_MAX
                && echoed.is_none_or(|echoed| echoed <= known.made_at)
        })
    }

    /// After a long absence, drift could hide minutes of lost time. So it counts as drift only once another member,
    /// whose clock was compared lately, has shown since then that this machine has lost none.
    ///
    /// C is cut off for a week. A and B sell a slot, A fails, and B is restored to five minutes before. If B took
    /// those for drift when C returned, the two would sell that slot again.
    pub fn judge_drift(
        &mut self,
        (member, opens): (DiskId, u64),
        theirs: Reading,
        now: u64,
    ) -> Drift {
        mutant!(TrustLongDrift => return Drift::Harmless);
        let known = self.members.get_mut(&member);
        let Some(known) = known.filter(|it| it.is_of_same_clock(theirs, opens)) else {
            return Drift::Harmless;
        };
        let their_elapsed = theirs.millis.saturating_sub(known.theirs.millis);
        let gained = their_elapsed.saturating_sub(now.saturating_sub(known.ours));
        if gained <= LOST_MILLIS_MAX + PLAIN_DRIFT_MILLIS_MAX
            || known.lost_millis(theirs, opens, now) > LOST_MILLIS_MAX
        {
            return Drift::Harmless;
        }
        let since = *known.suspected_at.get_or_insert(now);
        self.await_second_opinion(since, now, Drift::Unexplained(gained))
    }

    /// The operator's word covers only the members that a node meets until it has met a majority. Any other counts
    /// once a member whose clock it knows has shown that this machine has lost no time.
    ///
    /// B is away while C reboots and is vouched for. A and C sell a slot, A fails, and C is restored to before the
    /// sale. C has never seen B's clock. If it counted in full when B returned, the two would sell that slot again.
    ///
    /// A node that was confirmed by catching up has met more than a majority, so one of those is in every quorum.
    pub fn judge_late_member(&mut self, member: DiskId, now: u64) -> Drift {
        mutant!(VouchCoversLateMembers => return Drift::Harmless);
        if self.vouch != Some(Vouch::Used) || self.has_met(member) {
            return Drift::Harmless;
        }
        // A second opinion says nothing of a restore that comes after it.
        self.late_member_at.take_if(|at| self.in_step_at > *at && now > *at + SUSPICION_MILLIS);
        let since = *self.late_member_at.get_or_insert(now);
        self.await_second_opinion(since, now, Drift::Unmeasured)
    }

    fn await_second_opinion(&self, since: u64, now: u64, otherwise: Drift) -> Drift {
        if self.in_step_at > since {
            Drift::Harmless
        } else if now < since + SUSPICION_MILLIS {
            Drift::Suspect
        } else {
            otherwise
        }
    }

    /// Takes a reading from one open of a member's disk, which arrives when our clock shows `now`. It may answer a status that
    /// we sent at `echoed`. No delay can make this find lost time, in a message that is
    /// [from no other copy](Self::may_be_from_other_copy).
    ///
    /// A, B and C commit entry 10, and C is then restored to before it. If C still counted in full, it
    /// would elect a leader with D and E, and none of the three has entry 10.
    pub fn compare(
        &mut self,
        (member, opens): (DiskId, u64),
        theirs: Reading,
        echoed: Option<u64>,
        now: u64,
    ) -> Finding {
        let known = self.members.get(&member);
        let lost = known.map_or(0, |known| known.lost_millis(theirs, opens, now));
        let limit =
            known.filter(|it| it.is_of_same_clock(theirs, opens)).map(|it| it.limit_at(now));
        mutant!(IgnoreLostTime => if lost > LOST_MILLIS_MAX { return Finding::InStep });
        if lost > LOST_MILLIS_MAX {
            return Finding::LostTime(lost);
        }
        let Some(new) =
            echoed.map(|ours| Comparison { ours, theirs, opens, made_at: now, suspected_at: None })
        else {
            return Finding::InStep;
        };
        let is_stale = known.is_some_and(|it| new.ours > it.ours + REFRESH_MILLIS);
        if limit.is_none_or(|limit| new.limit_at(now) <= limit) || is_stale {
            self.members.insert(member, new);
        }
        if limit.is_none() {
            return Finding::WorthSaving;
        }
        self.in_step_at = self.in_step_at.max(new.ours);
        if now < *self.unsaved_since.get_or_insert(now) + SAVE_MILLIS {
            return Finding::InStep;
        }
        self.unsaved_since = None;
        Finding::WorthSaving
    }
}

/// After a long silence, a node takes only statuses from a member, until that member has echoed a
/// recent one. `heard_at` is when it was last heard while in touch, or when we sent what it echoed.
///
/// A leads, commits a sale as entry 10 with B and C, and is restored to before it. A gives index 10 to
/// another sale. If D and E stored that before A had seen their clocks, two different entries would have
/// the same term and index, and Raft would take them for one.
pub(crate) fn is_in_touch(heard_at: u64, now: u64, silence_millis_max: u64) -> bool {
    mutant!(HearAfterSilence => return true);
    now.saturating_sub(heard_at) <= silence_millis_max
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: (DiskId, u64) = (DiskId(1), 3);

    /// The peer's clock is 5 s ahead of ours, and was compared when ours showed 100 ms.
    fn compared() -> Clocks {
        let mut clocks = Clocks::default();
        assert_eq!(clocks.compare(PEER, at(5100), Some(100), 100), Finding::WorthSaving);
        clocks
    }

    fn at(millis: u64) -> Reading {
        Reading { boot: 7, millis, age_millis: 0 }
    }

    #[test]
    fn time_is_lost_only_if_the_peers_clock_has_run_further_than_ours() {
        assert_eq!(compared().compare(PEER, at(65_000), None, 60_000), Finding::InStep);
        assert_eq!(compared().compare(PEER, at(65_000), None, 200), Finding::LostTime(59_800));
    }

    #[test]
    fn five_minutes_against_a_member_that_was_away_for_a_week_are_drift_only_if_another_says_so() {
        let (week, other) = (7 * 86_400_000, (DiskId(2), 1));
        let mut clocks = compared();
        clocks.compare(other, at(week), Some(week), week);
        let judge = |clocks: &mut Clocks, now| clocks.judge_drift(PEER, at(now + 305_000), now);
        assert_eq!(judge(&mut clocks, week), Drift::Suspect);
        let later = week + SUSPICION_MILLIS;
        clocks.compare((DiskId(3), 1), at(0), Some(later), later);
        assert_eq!(judge(&mut clocks, later), Drift::Unexplained(300_000));
        clocks.compare(other, at(later), Some(later), later);
        assert_eq!(judge(&mut clocks, later), Drift::Harmless);
    }

    #[test]
    fn a_member_that_is_first_met_after_a_vouch_was_used_needs_a_recent_second_opinion() {
        let (mut clocks, late) = (compared(), DiskId(2));
        clocks.note_confirmed(Some(Vouch::Given));
        assert_eq!(clocks.judge_late_member(late, 200), Drift::Harmless);
        assert!(clocks.is_vouch_unused());
        clocks.note_majority();
        assert!(!clocks.is_vouch_unused());
        assert_eq!(clocks.judge_late_member(PEER.0, 200), Drift::Harmless);
        assert_eq!(clocks.judge_late_member(late, 200), Drift::Suspect);
        clocks.compare(PEER, at(5300), Some(300), 300);
        assert_eq!(clocks.judge_late_member(late, 300), Drift::Harmless);
        assert_eq!(clocks.judge_late_member(late, 9000), Drift::Suspect);
        assert_eq!(clocks.judge_late_member(late, 9000 + SUSPICION_MILLIS), Drift::Unmeasured);
        clocks.note_confirmed(None);
        assert_eq!(clocks.judge_late_member(late, 20_000), Drift::Harmless);
    }

    #[test]
    fn an_idle_node_saves_its_comparisons_before_drift_adds_up() {
        let (mut clocks, mut saved, mut saves) = (compared(), compared(), 0);
        let fast = |now| at(5000 + now + now / 2000);
        for now in (0..86_400_000).step_by(10_000).skip(1) {
            if clocks.compare(PEER, fast(now), Some(now), now) == Finding::WorthSaving {
                saved = clocks.clone();
                saves += 1;
            }
            assert_eq!(saved.clone().judge_drift(PEER, fast(now), now), Drift::Harmless);
        }
        assert!(saves <= 24 * 12, "{saves}");
    }

    #[test]
    fn neither_a_late_status_nor_drift_nor_a_reboot_looks_like_lost_time() {
        let mut clocks = Clocks::default();
        clocks.compare(PEER, at(5100), Some(100), 30_000);
        assert_eq!(clocks.compare(PEER, at(35_100), None, 30_100), Finding::InStep);

        let day = 86_400_000;
        assert_eq!(
            compared().compare(PEER, at(5000 + day + day / 2000), None, day),
            Finding::InStep
        );

        let moved = Reading { boot: 8, ..at(day) };
        assert_eq!(compared().compare(PEER, moved, Some(200), 200), Finding::WorthSaving);
        let mut rebooted = compared();
        rebooted.note_start(1, false);
        assert_eq!(rebooted.compare(PEER, at(day), None, 0), Finding::InStep);
    }

    #[test]
    fn a_node_that_has_rebooted_without_a_boot_id_ignores_nobody() {
        let (mut clocks, day) = (Clocks::default(), 86_400_000);
        clocks.compare(PEER, Reading { boot: 0, millis: day, age_millis: day }, Some(day), day);
        clocks.note_start(0, false);
        let theirs = Reading { boot: 0, millis: 9000, age_millis: 5000 };
        assert!(!clocks.may_be_from_other_copy((PEER.0, 4), theirs, Some(100), 200));
    }

    #[test]
    fn a_later_process_on_another_clock_cannot_be_older_than_our_last_comparison() {
        let finding = |opens, age_millis| {
            let theirs = Reading { boot: 8, millis: 1 << 40, age_millis };
            compared().compare((PEER.0, opens), theirs, None, 2100)
        };
        assert_eq!([finding(4, 2000), finding(2, 9000)], [Finding::InStep; 2]);
        assert_eq!(finding(4, 9000), Finding::LostTime(6998));
    }

    #[test]
    fn a_late_message_from_before_a_peers_rollback_shows_no_lost_time() {
        let mut clocks = compared();
        clocks.compare((PEER.0, 2), Reading { boot: 8, ..at(0) }, Some(200), 200);
        let late = Reading { age_millis: 5000, ..at(5150) };
        let is_ignored = |echoed| clocks.may_be_from_other_copy(PEER, late, echoed, 300);
        assert_eq!([None, Some(200), Some(201)].map(is_ignored), [true, true, false]);
    }

    #[test]
    fn a_stale_echo_does_not_hide_lost_time() {
        let mut clocks = compared();
        clocks.compare(PEER, at(65_000), Some(100), 60_000);
        assert!(matches!(clocks.compare(PEER, at(70_000), None, 60_000), Finding::LostTime(_)));
    }
}
