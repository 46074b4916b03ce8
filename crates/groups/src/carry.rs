//! Carries old entries forward to the end of the stream.
//!
//! A carried entry is appended again, and a summary of its group follows in the same batch. That summary alone says
//! where the entry is, so a crash leaves the old place or the new one.
//!
//! A summary may have 1 MiB. If one followed each few entries, the copy would exceed the budget and be carried again, for ever.
//! So each summary stands for a *load* of several times its size, or for all that its group has in the older half of the stream.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_log::{Entry, Index, Result};

use crate::GroupId;
use crate::batch::record_bytes;
use crate::change::Change;
use crate::group::{GroupState, Stamp};
use crate::places::{Extent, Seq, Sizes};
use crate::read::{Source, seqs_of};
use crate::state::{Shared, State, put_back};

/// So much is read in one pass over the old segments, for all groups together.
const GATHER_BYTES: u64 = 16 << 20;
/// So much of it shares an fsync with the host's entries.
const PIECE_BYTES: u64 = 256 << 10;
/// A load is at least so many times as large as its summary.
const LOAD_FACTOR: u64 = 8;

/// An extent on its way forward.
pub(crate) struct Cargo {
    pub group: GroupId,
    /// The group's last cut when it was chosen. After another, its indexes may be other entries'.
    last_cut: Option<Stamp>,
    summary_bytes: u64,
    pub extent: Extent,
}

impl Cargo {
    fn all_of(group: GroupId, state: &GroupState) -> impl Iterator<Item = Self> {
        let (last_cut, summary_bytes) = (state.header.last_cut(), state.summary_bytes());
        state.places.iter().map(move |&extent| Self { group, last_cut, summary_bytes, extent })
    }

    fn bytes(&self) -> u64 {
        self.extent.bytes.into()
    }

    fn load_bytes_min(&self) -> u64 {
        LOAD_FACTOR * self.summary_bytes
    }
}

pub(crate) fn older_than(state: &State, horizon: Seq) -> impl Iterator<Item = Cargo> {
    let is_old = move |oldest: Seq| oldest <= horizon;
    let groups = state.groups.iter().filter(move |it| it.1.places.oldest().is_some_and(is_old));
    groups
        .flat_map(|(&id, group)| Cargo::all_of(id, group))
        .filter(move |it| is_old(it.extent.oldest))
}

/// The oldest extents up to `horizon`, and at most about `bytes_max`. Those up to `middle` fill up their loads, which leaves
/// out what has just been carried. They are sorted by group and index.
pub(crate) fn choose(
    state: &State,
    (horizon, middle): (Seq, Seq),
    bytes_max: u64,
    unreadable: &mut BTreeSet<Seq>,
) -> Vec<Cargo> {
    let mut old: Vec<_> = older_than(state, horizon).collect();
    old.sort_by_key(|it| it.extent.oldest);
    unreadable.retain(|seq| old.binary_search_by_key(seq, |it| it.extent.oldest).is_ok());
    // What lies behind an extent that cannot move would free nothing.
    old.retain(|it| unreadable.first().is_none_or(|&stuck| it.extent.oldest < stuck));

    let (mut chosen, mut groups, mut bytes) = (BTreeMap::new(), BTreeSet::new(), 0);
    for cargo in old {
        if bytes >= bytes_max.min(GATHER_BYTES) {
            break;
        }
        let mut load = Vec::new();
        if groups.insert(cargo.group) && cargo.bytes() < cargo.load_bytes_min() {
            load.extend(Cargo::all_of(cargo.group, &state.groups[&cargo.group]));
            load.retain(|it| it.extent.oldest <= middle);
            load.sort_by_key(|it| it.extent.oldest);
            load.truncate(first_load(&load));
        }
        for it in load.into_iter().chain([cargo]) {
            let size = it.bytes();
            bytes +=
                if chosen.insert((it.group, it.extent.first), it).is_none() { size } else { 0 };
        }
    }
    chosen.into_values().collect()
}

/// How many of one group's extents make its first load.
fn first_load(cargo: &[Cargo]) -> usize {
    let mut bytes = 0;
    let is_full = |it: &Cargo| {
        bytes += it.bytes();
        bytes >= it.load_bytes_min().max(1)
    };
    cargo.iter().position(is_full).map_or(cargo.len(), |last| last + 1)
}

/// How many extents make the first piece. It ends where neither it nor the rest has less than a load of any group.
fn first_piece(cargo: &[Cargo]) -> usize {
    let (mut count, mut piece_bytes) = (0, 0);
    for of_group in cargo.chunk_by(|a, b| a.group == b.group) {
        let (total, mut taken) = (of_group.iter().map(Cargo::bytes).sum::<u64>(), 0);
        piece_bytes += of_group[0].summary_bytes;
        for it in of_group {
            count += 1;
            taken += it.bytes();
            let may_end = taken == total || taken.min(total - taken) >= it.load_bytes_min();
            if may_end && piece_bytes + taken >= PIECE_BYTES {
                return count;
            }
        }
        piece_bytes += total;
    }
    count
}

impl Shared {
    pub fn carry(&self, mut cargo: &[Cargo], unreadable: &mut BTreeSet<Seq>) -> Result<()> {
        let extents: Vec<_> = cargo.iter().map(|it| it.extent).collect();
        let runs: Vec<_> = self.runs_of(&extents, Source::Anywhere).into_iter().flatten().collect();
        let seqs: Vec<_> = runs.iter().flatten().flat_map(|runs| seqs_of(runs)).collect();
        let mut records = self.records(&seqs, Source::Anywhere).into_iter().flatten();
        let mut runs = runs.into_iter();
        while !cargo.is_empty() {
            let (now, rest) = cargo.split_at(first_piece(cargo));
            let mut piece = Vec::new();
            for (cargo, runs) in now.iter().zip(&mut runs) {
                let read = runs.and_then(|_| {
                    let outcomes: Vec<_> =
                        records.by_ref().take(cargo.extent.count as usize).collect();
                    outcomes.into_iter().collect::<Result<Vec<_>>>()
                });
                match read {
                    Ok(records) => piece.push((cargo, records)),
                    Err(error) if error.is_shortage() => return Err(error),
                    Err(_) => drop(unreadable.insert(cargo.extent.oldest)),
                }
            }
            self.put_down(piece)?;
            cargo = rest;
        }
        Ok(())
    }

    /// Appends those of the entries that their groups still have, and waits for that.
    fn put_down(&self, piece: Vec<(&Cargo, Vec<Entry>)>) -> Result<()> {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let (mut records, mut moves) = (Vec::new(), BTreeMap::<GroupId, Vec<Extent>>::new());
        let (mut sizes, mut bytes) = (Sizes::default(), 0);
        for (cargo, read) in piece {
            let group = state.groups.get(&cargo.group);
            let Some(group) = group.filter(|it| it.header.last_cut() == cargo.last_cut) else {
                continue;
            };
            let indexes = (cargo.extent.first.0..).map(Index);
            for (index, record) in indexes.zip(read).filter(|it| it.0 > group.header.base.index) {
                let (seq, size) = (state.stream.next + records.len() as u64, record_bytes(&record));
                let runs = moves.entry(cargo.group).or_default();
                let run = runs.last_mut().filter(|run| run.end() == index);
                if sizes.joins(size, run.as_ref().map(|run| (run.count, run.bytes)))
                    && let Some(run) = run
                {
                    run.count += 1;
                    run.bytes += size as u32;
                } else {
                    runs.push(Extent::run(index, 1, size as u32, seq));
                }
                bytes += size;
                records.push(record);
            }
        }
        if records.is_empty() {
            return Ok(());
        }
        let (mut control, mut former) = (state.stream.begin_control(records.len()), Vec::new());
        for (id, runs) in moves {
            let group = state.groups.get_mut(&id).expect("the lock has been held");
            former.push((id, group.places.relocate(&runs)));
            Change::encode_summary(id, group, &mut control);
        }
        state
            .stream
            .append(records, control)
            .inspect_err(|_| put_back(&mut state.groups, former))?;
        state.carried_bytes += bytes;
        state.write_due_summaries(&self.config)?;
        self.flush(guard).wait()
    }
}
