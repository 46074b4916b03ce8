//! Tells the disk's scheduler how the log and the commits are doing, and where this member stands.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use tidemark_log::{Index, Log, SyncTotals, Turn};
use tidemark_replica::Replica;
use tidemark_scheduler::{Class, Observation, Phase, Scheduler, has_turn};

/// The work that follows the end of a smaller segment is too short to be worth staggering.
const OFFSET_SEGMENT_BYTES_MIN: u64 = 16 << 20;
/// No more appends than this are timed at once.
const TIMED_APPENDS_MAX: usize = 1024;

/// Times the commits, and informs the scheduler.
#[derive(Default)]
pub(crate) struct Scheduling {
    /// The last entry of each append that has yet to commit, and when it arrived.
    appends: VecDeque<(Index, Instant)>,
    /// The longest wait for a commit that has ended since the last tick.
    longest: Option<Duration>,
    /// See [`Observation`].
    commit_intervals: u64,
    commit_time: Duration,
}

impl Scheduling {
    /// Notes that the log has been given entries up to `last`. They may replace earlier ones.
    pub fn note_append(&mut self, last: Index, now: Instant) {
        while self.appends.pop_back_if(|(index, _)| *index >= last).is_some() {}
        if self.appends.len() < TIMED_APPENDS_MAX {
            self.appends.push_back((last, now));
        }
    }

    pub fn note_committed(&mut self, committed: Index, now: Instant) {
        while let Some((_, arrived)) = self.appends.pop_front_if(|(last, _)| *last <= committed) {
            self.longest = self.longest.max(Some(now - arrived));
        }
    }

    /// The driver calls this once a tick.
    pub fn inform(&mut self, scheduler: &Scheduler, log: &Log, replica: &Replica) {
        if let Some(longest) = self.longest.take() {
            self.commit_intervals += 1;
            self.commit_time += longest;
        }
        let (identity, now) = (replica.identity(), SystemTime::now());
        let voters = || identity.membership.voters();
        let place = voters().position(|voter| voter.disk == identity.disk);
        let has_turn = has_turn(place, voters().count(), now);
        let place = place.filter(|_| log.config().segment_size >= OFFSET_SEGMENT_BYTES_MIN);
        let offset = place.map_or(0.0, |place| place as f64 / voters().count() as f64);
        log.set_turn(Turn { offset, is_now: has_turn });
        let SyncTotals { syncs, time, bytes, .. } = log.sync_totals();
        scheduler.observe(Observation {
            syncs,
            sync_time: time,
            synced_bytes: bytes,
            commit_intervals: self.commit_intervals,
            commit_time: self.commit_time,
            // The leader is spared.
            donors: replica.voters_with_a_state().saturating_sub(1),
            is_spare: !replica.is_leader()
                && replica.voters_with_a_state() > voters().count() / 2 + 1,
            phase: Phase::at(now),
            is_behind: replica.is_far_behind(),
            has_turn,
        });
        for class in [Class::OldLog, Class::Member, Class::Proof] {
            scheduler.set_urgency(class, replica.do_writes_await_catch_up().into());
        }
    }
}

#[test]
fn the_longest_wait_is_that_of_an_append_which_committed() {
    let (mut scheduling, start) = (Scheduling::default(), Instant::now());
    let at = |millis| start + Duration::from_millis(millis);
    scheduling.note_append(Index(9), at(0));
    // A new leader replaces that entry.
    scheduling.note_append(Index(8), at(500));
    scheduling.note_append(Index(9), at(501));
    scheduling.note_append(Index(12), at(502));
    scheduling.note_committed(Index(10), at(503));
    assert_eq!((scheduling.longest, scheduling.appends.len()), (Some(at(3) - start), 1));
}
