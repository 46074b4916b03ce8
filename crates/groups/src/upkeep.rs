//! Gives space back: it lets the segments go that no group needs, and has the entries [carried](crate::carry) that hold up
//! old ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_log::{Index, Result};

use crate::GroupId;
use crate::ballast::{Ballast, Supply};
use crate::carry::{self, Cargo, older_than};
use crate::group::GroupState;
use crate::places::Seq;
use crate::read::Source;
use crate::state::{Shared, State};

const PAUSE: Duration = Duration::from_millis(50);

/// A group that keeps old segments on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Holder {
    /// The group.
    pub group: GroupId,
    /// A prefix truncation through this entry lets them go.
    pub through: Index,
    /// About how much would otherwise have to be carried forward.
    pub bytes: u64,
}

/// The extents that cannot be read, by their oldest record. Its lock also lets only one upkeep run at a time.
pub(crate) type Unreadable = Mutex<BTreeSet<Seq>>;

impl Shared {
    pub fn run_upkeep(&self, unreadable: &Unreadable) {
        let mut state = self.state.lock();
        while !state.is_closing {
            if !state.needs_upkeep {
                self.upkeep_is_due.wait(&mut state);
                continue;
            }
            self.upkeep_is_due.wait_for(&mut state, PAUSE);
            state.needs_upkeep = false;
            drop(state);
            // A log that has failed says so to the host by itself.
            let is_postponed = self.tidy(unreadable).is_err_and(|error| error.is_shortage());
            state = self.state.lock();
            state.needs_upkeep |= is_postponed || state.room.is_full();
        }
    }

    /// Does all upkeep that is due. It carries nothing that is written meanwhile, so it ends.
    pub fn tidy(&self, unreadable: &Unreadable) -> Result<()> {
        let mut unreadable = unreadable.lock();
        let state = self.state.lock();
        let end = state.stream.next;
        // Only what is durable gets sealed, and so counts as old.
        self.flush(state).wait()?;
        self.measure_cut_pages();
        loop {
            self.release_segments()?;
            let mut state = self.state.lock();
            state.stream.shrink();
            let budget = self.budget(&state, state.live_bytes());
            let [horizon, middle] = [budget, budget / 2].map(|it| self.horizon(it).min(end - 1));
            if state.is_closing || horizon <= self.horizon(u64::MAX) {
                break;
            }
            let bytes_max =
                if state.room.is_full() { self.config.log.segment_size / 8 } else { u64::MAX };
            let cargo = carry::choose(&state, (horizon, middle), bytes_max, &mut unreadable);
            let is_replay_old = state.rounds.earlier_start <= horizon;
            drop(state);
            if (cargo.is_empty() && !is_replay_old) || !self.has_room_for(&cargo) {
                break;
            }
            if cargo.is_empty() {
                // An idle log writes no rounds by itself, so the start of a replay would hold those segments for ever.
                let mut state = self.state.lock();
                state.continue_round(&self.config, u64::MAX)?;
                self.flush(state).wait()?;
            } else {
                self.carry(&cargo, &mut unreadable)?;
            }
        }
        self.refill_ballast();
        Ok(())
    }

    /// Lets the groups append, once there is room for the ballast, and has that grow with their summaries.
    pub fn refill_ballast(&self) {
        let state = self.state.lock();
        let (mut room, summary_bytes) = (state.room, state.summary_bytes());
        drop(state);
        let ballast = Ballast::of(&*self.disk, &self.config);
        if room.ballast != Supply::Held {
            room.ballast = ballast.refill(room.ballast, self.stream.stats().disk_bytes);
        }
        if room.ballast == Supply::Held && summary_bytes > room.summary_bytes {
            room.summary_bytes = ballast.grow_for(summary_bytes);
        }
        let own = &mut self.state.lock().room;
        own.summary_bytes = room.summary_bytes;
        if std::mem::replace(&mut own.ballast, room.ballast) != room.ballast {
            self.stream.set_short_of_space(own.is_short());
            self.votes.set_short_of_space(false);
        }
    }

    /// Once its ballast is spent, the log writes of its own accord only what leaves room for another open and a trim.
    fn has_room_for(&self, cargo: &[Cargo]) -> bool {
        let state = self.state.lock();
        if !state.room.is_full() {
            return true;
        }
        let summary_bytes = state.summary_bytes();
        let reserved = state.room.given_until.saturating_sub(state.stream.bytes);
        drop(state);
        let bytes: u64 = cargo.iter().map(|it| u64::from(it.extent.bytes)).sum();
        let bytes = bytes + bytes / 4;
        Ballast::of(&*self.disk, &self.config).leaves_room_for_a_trim(
            bytes,
            reserved,
            summary_bytes,
        )
    }

    /// Reads the pages that truncations have cut into, if their estimated sizes could keep old segments on the disk.
    fn measure_cut_pages(&self) {
        let mut guard = self.state.lock();
        let State { unmeasured, groups, .. } = &mut *guard;
        let pages_of = |&id| {
            groups.get(&id).into_iter().flat_map(GroupState::cut_pages).map(move |it| (id, it))
        };
        let (ids, pages): (Vec<GroupId>, Vec<_>) = unmeasured.iter().flat_map(pages_of).unzip();
        *unmeasured = ids.iter().copied().collect();
        let certain = guard.live_bytes() - pages.iter().map(|it| u64::from(it.bytes)).sum::<u64>();
        if self.horizon(self.budget(&guard, certain)) <= self.horizon(u64::MAX) {
            return;
        }
        guard.unmeasured.clear();
        drop(guard);
        let runs = self.runs_of(&pages, Source::Anywhere);
        let mut state = self.state.lock();
        for ((id, page), runs) in ids.into_iter().zip(&pages).zip(runs) {
            if let (Some(group), Some(Ok(runs))) = (state.groups.get_mut(&id), runs) {
                group.places.correct_bytes(
                    page,
                    runs.iter().fold(0, |sum, it| it.bytes.saturating_add(sum)),
                );
            }
        }
    }

    /// The groups with entries that are soon to be carried, the largest first.
    pub fn holders(&self) -> Vec<Holder> {
        let state = self.state.lock();
        let horizon = self.horizon(self.budget(&state, state.live_bytes()) / 4 * 3);
        let mut holders = BTreeMap::<GroupId, Holder>::new();
        for Cargo { group, extent, .. } in older_than(&state, horizon) {
            let through = extent.end() - 1;
            let holder = holders.entry(group).or_insert(Holder { group, through, bytes: 0 });
            holder.through = through;
            holder.bytes += u64::from(extent.bytes);
        }
        let mut holders: Vec<_> = holders.into_values().collect();
        holders.sort_by_key(|holder| std::cmp::Reverse(holder.bytes));
        holders
    }

    /// How large the stream may be. At twice the live entries, carrying about doubles what is written. A full disk has no slack.
    fn budget(&self, state: &State, live_bytes: u64) -> u64 {
        let least = 2 * self.config.log.segment_size + 3 * state.rounds.spacing(&self.config);
        if state.room.is_full() {
            live_bytes + live_bytes / 2 + least
        } else {
            2 * live_bytes + self.config.slack_bytes.max(least)
        }
    }

    /// The last record before the newest sealed segments of that size, and of at most one ordinary segment more.
    fn horizon(&self, bytes: u64) -> Seq {
        self.reader.base_within(bytes.saturating_add(self.config.log.segment_size))
    }

    /// Lets the segments go that come before every live entry, and before the start of a replay.
    ///
    /// A group trims entries 1 to 10, their segment goes, and the trim is lost with the tail. Unless the vote log has the
    /// new base, the group would seem to lack its first entries, and lose all the later ones with them.
    fn release_segments(&self) -> Result<()> {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let oldest = state.groups.values().filter_map(|group| group.places.oldest());
        let through = Index(oldest.fold(state.rounds.earlier_start, Ord::min).0.saturating_sub(1));
        if self.reader.base_after_truncation(through, 0) <= self.horizon(u64::MAX) {
            return Ok(());
        }
        if !state.trimmed.is_empty() {
            state.votes.copy(std::mem::take(&mut state.trimmed), &state.groups)?;
        }
        self.flush(guard).wait()?;
        self.state.lock().stream.truncate_prefix(through)
    }
}

impl State {
    pub fn live_bytes(&self) -> u64 {
        self.groups.values().map(|group| group.places.bytes()).sum()
    }

    pub fn summary_bytes(&self) -> u64 {
        self.groups.values().map(GroupState::summary_bytes).sum()
    }
}
