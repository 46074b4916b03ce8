//! Gives space back: it lets the segments go that no group needs, and carries forward the entries that hold up old ones.
//!
//! A carried entry is appended again, and a summary of its group follows in the same batch. That summary alone says
//! where the entry is, so a crash leaves the old place or the new one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_log::{Entry, Index, Result};

use crate::GroupId;
use crate::ballast::Ballast;
use crate::batch::record_bytes;
use crate::change::Change;
use crate::group::Stamp;
use crate::places::{Extent, RUN_BYTES_MAX, Seq};
use crate::read::{Source, seqs_of};
use crate::state::{Shared, State};

const PAUSE: Duration = Duration::from_millis(50);
/// So much is read in one pass over the old segments, for all groups together.
const GATHER_BYTES: u64 = 16 << 20;
/// So much of it shares an fsync with the host's entries.
const PIECE_BYTES: u64 = 256 << 10;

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

/// An extent on its way forward.
struct Cargo {
    group: GroupId,
    /// The group's last cut when it was chosen. After another, its indexes may be other entries'.
    last_cut: Option<Stamp>,
    extent: Extent,
}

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
            state.needs_upkeep |= is_postponed || !state.room.has_ballast;
        }
    }

    /// Does all upkeep that is due.
    pub fn tidy(&self, unreadable: &Unreadable) -> Result<()> {
        let mut unreadable = unreadable.lock();
        // Only what is durable gets sealed, and so counts as old.
        self.flush(self.state.lock()).wait()?;
        loop {
            self.release_segments()?;
            let cargo = self.choose_cargo(&mut unreadable);
            if cargo.is_empty() {
                self.refill_ballast();
                return Ok(());
            }
            self.carry(&cargo, &mut unreadable)?;
        }
    }

    /// Lets the groups append, once there is room for both ballasts.
    pub fn refill_ballast(&self) {
        if self.state.lock().room.has_ballast {
            return;
        }
        let has_ballast = Ballast::both(&self.config).iter().all(|it| it.refill(&*self.disk));
        let mut state = self.state.lock();
        state.room.has_ballast = has_ballast;
        self.stream.set_short_of_space(state.room.is_short());
    }

    /// The groups with entries that are soon to be carried, the largest first.
    pub fn holders(&self) -> Vec<Holder> {
        let state = self.state.lock();
        let horizon = self.horizon(self.budget(&state) / 4 * 3);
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

    /// How large the stream may be. At twice the live entries, carrying at most doubles what is written.
    fn budget(&self, state: &State) -> u64 {
        let least = 2 * self.config.log.segment_size + 3 * state.rounds.spacing(&self.config);
        2 * state.live_bytes() + self.config.slack_bytes.max(least)
    }

    /// The last record before the newest sealed segments of that size.
    fn horizon(&self, bytes: u64) -> Seq {
        self.reader.base_after_truncation(Index(u64::MAX), bytes)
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

    /// The oldest extents that lie beyond the budget.
    fn choose_cargo(&self, unreadable: &mut BTreeSet<Seq>) -> Vec<Cargo> {
        let state = self.state.lock();
        if state.is_closing {
            return Vec::new();
        }
        let mut cargo: Vec<_> = older_than(&state, self.horizon(self.budget(&state))).collect();
        drop(state);
        let old: BTreeSet<_> = cargo.iter().map(|it| it.extent.oldest).collect();
        unreadable.retain(|seq| old.contains(seq));
        // What lies behind an extent that cannot move would free nothing.
        cargo.retain(|it| unreadable.first().is_none_or(|&stuck| it.extent.oldest < stuck));
        cargo.sort_by_key(|it| it.extent.oldest);
        let mut bytes = 0;
        cargo.retain(|it| {
            bytes += u64::from(it.extent.bytes);
            bytes - u64::from(it.extent.bytes) < GATHER_BYTES
        });
        cargo.sort_by_key(|it| (it.group, it.extent.first));
        cargo
    }

    fn carry(&self, cargo: &[Cargo], unreadable: &mut BTreeSet<Seq>) -> Result<()> {
        let extents: Vec<_> = cargo.iter().map(|it| it.extent).collect();
        let runs: Vec<_> = self.runs_of(&extents, Source::Anywhere).into_iter().flatten().collect();
        let seqs: Vec<_> = runs.iter().flatten().flat_map(|runs| seqs_of(runs)).collect();
        let mut records = self.records(&seqs, Source::Anywhere).into_iter().flatten();
        let (mut piece, mut bytes) = (Vec::new(), 0);
        for (cargo, runs) in cargo.iter().zip(runs) {
            let read = runs.and_then(|_| {
                let outcomes: Vec<_> = records.by_ref().take(cargo.extent.count as usize).collect();
                outcomes.into_iter().collect::<Result<Vec<_>>>()
            });
            match read {
                Ok(records) => {
                    bytes += records.iter().map(record_bytes).sum::<u64>();
                    piece.push((cargo, records));
                }
                Err(error) if error.is_shortage() => return Err(error),
                Err(_) => drop(unreadable.insert(cargo.extent.oldest)),
            }
            if bytes >= PIECE_BYTES {
                self.put_down(std::mem::take(&mut piece))?;
                bytes = 0;
            }
        }
        self.put_down(piece)
    }

    /// Appends those of the entries that their groups still have, and waits for that.
    fn put_down(&self, piece: Vec<(&Cargo, Vec<Entry>)>) -> Result<()> {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let (mut records, mut moves) = (Vec::new(), BTreeMap::<GroupId, Vec<Extent>>::new());
        for (cargo, read) in piece {
            let group = state.groups.get(&cargo.group);
            let Some(group) = group.filter(|it| it.header.last_cut() == cargo.last_cut) else {
                continue;
            };
            let indexes = (cargo.extent.first.0..).map(Index);
            for (index, record) in indexes.zip(read).filter(|it| it.0 > group.header.base.index) {
                let (seq, size) = (state.stream.next + records.len() as u64, record_bytes(&record));
                let runs = moves.entry(cargo.group).or_default();
                match runs.last_mut() {
                    Some(run)
                        if run.end() == index && u64::from(run.bytes) + size <= RUN_BYTES_MAX =>
                    {
                        run.count += 1;
                        run.bytes += size as u32;
                    }
                    _ => runs.push(Extent::run(index, 1, size as u32, seq)),
                }
                state.carried_bytes += size;
                records.push(record);
            }
        }
        if records.is_empty() {
            return Ok(());
        }
        let mut control = state.stream.begin_control(records.len());
        for (id, runs) in moves {
            let group = state.groups.get_mut(&id).expect("the lock has been held");
            group.places.relocate(&runs);
            Change::encode_summary(id, group, &mut control);
        }
        state.stream.append(records, control)?;
        state.write_due_summaries(&self.config)?;
        self.flush(guard).wait()
    }
}

impl State {
    pub fn live_bytes(&self) -> u64 {
        self.groups.values().map(|group| group.places.bytes()).sum()
    }
}

fn older_than(state: &State, horizon: Seq) -> impl Iterator<Item = Cargo> {
    let is_old = move |oldest: Seq| oldest <= horizon;
    let groups = state.groups.iter().filter(move |it| it.1.places.oldest().is_some_and(is_old));
    groups.flat_map(move |(&group, state)| {
        let old = state.places.iter().filter(move |extent| is_old(extent.oldest));
        old.map(move |&extent| Cargo { group, last_cut: state.header.last_cut(), extent })
    })
}
