//! Finds the most that a stopped node's disk can still give: a state, and the entries that follow it.
//!
//! | The state | When it is chosen |
//! |---|---|
//! | The live one, or what can be read of it | Unless another gets further, or as far and loses less |
//! | The one in `damaged/`, which a node gave up when it failed to open | If it gets further |
//! | An empty one | If the log still begins at the first entry, and gets as far with less loss |
//!
//! A state [of another cluster](super::origin) is never chosen.
//!
//! The log is used as far as it continues that state without a gap or an unreadable entry. Then a *sequel*
//! may go on from there: what a salvage finds at and behind a bad record, the entries of a log that the node
//! emptied to follow a leader, or those of a log that was set aside because it had lost its identity.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;
use tidemark_kv::auth::Policy;
use tidemark_kv::auth::Standbys;
use tidemark_kv::lease::quarantine_ends_in;
use tidemark_kv::{Effects, Quarantine, Table, kind};
use tidemark_log::{
    Config, Entry, Index, Inspection, Log, Mode, Position, Reader, RealDisk, Salvage, Term, Terms,
};
use tidemark_replica::{ClusterConfig, Halt, Identity, Lineage, Membership, WINDOW_DEFAULT};
use tidemark_server::NodeError;
use tidemark_store::{
    KeySpan, LostValue, ReadableState, Store, StoreConfig, StoreError, replace_state, rescue_state,
    set_damaged_state_aside,
};

use super::log_copy::emptied_in;
use super::nameless::NamelessLog;
use super::origin::{Origin, OwnCluster, has_row_of_another_history};
use super::proof::{intact_entries, is_vouched_for};

/// How much of the log is read, or applied, at a time.
const APPLY_BYTES_MAX: usize = 8 << 20;

/// A state, and how far the log takes it.
pub(super) struct Remains {
    /// `None` stands for an empty state.
    pub state: Option<ReadableState>,
    /// Whether that is the node's present state, and sound, so that it need not be replaced.
    pub is_usable_as_it_is: bool,
    /// What is wrong with the node's present state.
    pub faults: Vec<StoreError>,
    /// A database that is left out, and the other cluster that it is of, if it says.
    foreign: Option<(PathBuf, Option<u64>)>,
    /// Whether `state` is too damaged to say that it is of the node's cluster.
    pub is_unproven: bool,
    /// Whether the log says which cluster it is of. Otherwise only its entries can show that it is not the state's.
    has_log_identity: bool,
    /// The last entry that the state has applied.
    pub applied: Position,
    /// The last entry that can be read together with all entries before it.
    pub kept: Position,
    /// No later entry is kept.
    through: Index,
    /// The terms of the entries from `applied` through `kept`.
    pub terms: Terms,
    /// The memberships from `applied` through `kept`. `None` stands for one that cannot be read.
    memberships: Vec<Option<Membership>>,
    /// How far a sequel's log had been synced, which may be further than it can be read.
    pub claimed: Position,
    /// Why the log cannot be read beyond that.
    pub log_damage: Option<tidemark_log::Error>,
    /// The state's lost values, apart from those that the log replaces.
    pub lost_values: Vec<LostValue>,
    /// Where the last entries come from, if not from the node's log.
    pub sequels: Vec<Sequel>,
    /// The terms of the emptied or set-aside log that the last sequel is, or was salvaged from.
    last_source: Option<Terms>,
    /// The policy as of `kept`.
    policy: Policy,
    /// The leases, with their keys, whose ends are kept and may not have committed.
    pub ended_leases: Quarantine,
}

/// Entries that the node's log does not give.
pub(super) struct Sequel {
    /// It continues after this entry.
    pub after: Index,
    pub reader: Reader,
    /// Holds the entries, if they had to be salvaged.
    copy: Option<TempDir>,
}

/// The entries of a log that can be relied on, and a way to read them.
#[derive(Clone, Copy)]
pub(super) struct ReadableLog<'a> {
    pub terms: &'a Terms,
    pub reader: &'a Reader,
}

impl Remains {
    /// Reads all that could be kept of the node's own `cluster`. The log's entries up to `committed` are certain.
    /// `on_bytes` is called with the size of each piece.
    pub fn find(
        state_dir: &Path,
        log: Option<ReadableLog<'_>>,
        (emptied, aside): (&[Inspection], Option<&NamelessLog>),
        cluster: &OwnCluster,
        committed: Index,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, NodeError> {
        let [live, damaged] = ReadableState::databases_in(state_dir)?;
        let has_live = live.is_some();
        let readers = log.map(|log| log.reader.clone()).into_iter();
        let readers = readers.chain(emptied.iter().map(|log| log.reader.bulk()));
        let readers: Vec<_> = readers.filter(|_| cluster.has_log_in_place()).collect();
        let (mut candidates, mut faults, mut foreign) = (Vec::new(), Vec::new(), None);
        for (path, is_live) in [(live, true), (damaged, false)] {
            let Some(path) = path else { continue };
            let mut state = ReadableState::read(&path, &readers, on_bytes)?;
            if cluster.may_have_other_spans(&state.missing_spans()) {
                state.note_may_be_rescued_seed()?;
            }
            let origin = cluster.judge(&state)?;
            if let Origin::Foreign(cluster_id) = origin {
                foreign = Some((path, Some(cluster_id)));
                continue;
            }
            if let Some(ReadableLog { terms, reader }) = log.filter(|_| origin == Origin::Unproven)
                && has_row_of_another_history(
                    &state,
                    reader,
                    terms.base().index + 1..=committed.min(terms.last().index),
                )?
            {
                foreign = Some((path, None));
                continue;
            }
            state.supply_from_kept(
                state_dir,
                log.map(|log| log.reader).filter(|_| cluster.has_log_in_place()),
            )?;
            faults.extend_from_slice(state.faults());
            let is_usable_as_it_is =
                is_live && state.faults().is_empty() && !state.has_values_elsewhere();
            let mut candidate = Self::of(Some(state), log, emptied, cluster.is_known(), on_bytes)?;
            if let Some(aside) = aside.filter(|_| candidate.applied.index.0 > 0) {
                candidate.go_on_with_nameless(aside, on_bytes)?;
            }
            let is_unproven = origin == Origin::Unproven;
            candidates.push(Self { is_usable_as_it_is, is_unproven, ..candidate });
        }
        let is_sound = |it: &Self| it.is_usable_as_it_is && it.lost_values.is_empty();
        if let Some(aside) = aside.filter(|it| !it.is_given_up)
            && !candidates.iter().any(|it| is_sound(it) && it.applied.index.0 > 0)
        {
            let mut replayed = Self::of(None, None, &[], cluster.is_known(), on_bytes)?;
            replayed.go_on_with_nameless(aside, on_bytes)?;
            let mut is_own = replayed.membership().is_none_or(|it| cluster.includes(it));
            for candidate in &candidates {
                is_own &= !candidate.contradicts(&aside.logs[0].reader.bulk())?;
            }
            if is_own && replayed.kept.index.0 > 0 {
                candidates.push(Self { is_usable_as_it_is: !has_live, ..replayed });
            }
        }
        if !candidates.iter().any(is_sound) {
            let mut log = log;
            for candidate in candidates.iter().filter(|_| !cluster.is_known()) {
                if let Some(ReadableLog { reader, .. }) = log
                    && candidate.contradicts(reader)?
                {
                    log = None;
                }
            }
            candidates.push(Self {
                is_usable_as_it_is: !has_live,
                ..Self::of(None, log, emptied, cluster.is_known(), on_bytes)?
            });
        }
        let best = candidates.into_iter().rev().max_by_key(Self::merit);
        Ok(Self { faults, foreign, ..best.expect("an empty state is there if no other is") })
    }

    fn merit(&self) -> impl Ord + use<> {
        let has_all_rows = self.missing_spans().is_empty();
        (self.kept.index, has_all_rows, usize::MAX - self.lost_values.len(), !self.loses_users())
    }

    /// Goes on with a log that was set aside, and with what can be salvaged of it.
    fn go_on_with_nameless(
        &mut self,
        aside: &NamelessLog,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        self.through = aside.through;
        self.go_on_with(&aside.logs, on_bytes)?;
        if self.contradicts(&aside.logs[0].reader.bulk())? {
            return Ok(());
        }
        self.go_on_with_emptied(&aside.logs, &aside.salvages, on_bytes)
    }

    /// Goes on with the `salvage` of a `log` without an identity, unless that log is of another history than the state.
    pub fn go_on_with_salvage_of(
        &mut self,
        log: &Inspection,
        salvage: &Salvage,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        if self.contradicts(&log.reader.bulk())? {
            return Ok(());
        }
        self.go_on_with_salvage(salvage, on_bytes)
    }

    /// The membership of the state, or without a state the last one among the kept entries.
    pub fn membership(&self) -> Option<&Membership> {
        if self.applied.index.0 > 0 { self.memberships.first() } else { self.memberships.last() }?
            .as_ref()
    }

    fn of(
        state: Option<ReadableState>,
        log: Option<ReadableLog<'_>>,
        emptied: &[Inspection],
        has_log_identity: bool,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, NodeError> {
        let applied = state.as_ref().map(|state| state.progress().position).unwrap_or_default();
        let lost_values = state.as_ref().map_or(&[][..], ReadableState::lost_values).to_vec();
        let membership = state.as_ref().map(membership_of).transpose()?.flatten();
        let memberships = (applied.index.0 > 0).then_some(membership).into_iter().collect();
        let policy = state.as_ref().map(ReadableState::policy).transpose()?.unwrap_or_default();
        let mut remains = Self {
            state,
            memberships,
            is_usable_as_it_is: false,
            faults: Vec::new(),
            foreign: None,
            is_unproven: false,
            has_log_identity,
            applied,
            kept: applied,
            through: Index(u64::MAX),
            terms: Terms::new(applied),
            claimed: applied,
            log_damage: None,
            lost_values,
            sequels: Vec::new(),
            last_source: None,
            policy,
            ended_leases: Quarantine::default(),
        };
        match log.filter(|log| log.terms.term(applied.index) == Some(applied.term)) {
            Some(log) => remains.follow(log, on_bytes)?,
            None => remains.go_on_with(emptied, on_bytes)?,
        }
        Ok(remains)
    }

    /// Keeps the entries that `log` has after the last one that is kept, if it has that one too.
    fn follow(
        &mut self,
        ReadableLog { terms, reader }: ReadableLog<'_>,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        let mut lost_keys: BTreeSet<_> = self.lost_values.iter().map(|it| it.key.clone()).collect();
        let continues =
            terms.term(self.kept.index) == Some(self.kept.term) && !self.contradicts(reader)?;
        let last = terms.last().index.min(self.through);
        while continues && self.kept.index < last {
            match intact_entries(reader, self.kept.index + 1, last, APPLY_BYTES_MAX) {
                Ok(entries) => {
                    on_bytes(entries.iter().map(|entry| entry.payload.len()).sum());
                    for effect in entries.iter().flat_map(Effects::of).flatten() {
                        if let Some(range_tombstone) = effect.begun_range_tombstone() {
                            lost_keys.retain(|key| {
                                !range_tombstone.emptied().is_some_and(|it| it.contains(key))
                            });
                        }
                        if effect.table == Table::Auth {
                            let value = effect.content.as_ref().map(|(_, value)| &value[..]);
                            self.policy.apply(&effect.key, value);
                        }
                        match (effect.table, &mut self.state) {
                            (Table::Keys, _) => _ = lost_keys.remove(&effect.key),
                            (Table::Auth, Some(state))
                                if effect.key != Quarantine::ROW.1
                                    && !Standbys::ROWS.contains(&&effect.key[..]) =>
                            {
                                state.note_later_change_of_users();
                            }
                            _ => {}
                        }
                    }
                    for entry in &entries {
                        self.terms.push(entry.position());
                        if entry.kind == kind::MEMBERSHIP {
                            self.memberships.push(Membership::decode(&entry.payload).ok());
                        }
                    }
                    self.kept = self.terms.last();
                    self.log_damage = None;
                }
                Err(error) if error.is_shortage() => return Err(error.into()),
                Err(error) => {
                    self.log_damage = Some(error);
                    break;
                }
            }
        }
        self.lost_values.retain(|it| lost_keys.contains(&it.key));
        Ok(())
    }

    /// Whether `log` has another entry where the state has a membership or a row. Every cluster has the same first
    /// positions, so those alone would join a state to another cluster's log that has lost its identity.
    fn contradicts(&self, log: &Reader) -> Result<bool, StoreError> {
        let Some(state) = &self.state else { return Ok(false) };
        let terms = log.terms();
        let shared = terms.base().index + 1..=self.applied.index;
        if !self.has_log_identity
            && !shared.is_empty()
            && terms.term(self.applied.index) == Some(self.applied.term)
            && (has_row_of_another_history(state, log, shared)?
                || state.lacks_last_change_of(log)?)
        {
            return Ok(true);
        }
        Ok(state.all_memberships()?.iter().any(|it| {
            let entries = log.entries(it.index, it.index, 0);
            entries.is_ok_and(|entries| entries.iter().any(|entry| entry.payload != it.payload))
        }))
    }

    /// How many of these `logs`, of which the first is the most up to date, are later than the last sequel's. An older log
    /// may have entries that a later one has replaced.
    fn later_than_sequel(&self, logs: &[Inspection]) -> Option<usize> {
        if self.sequels.is_empty() {
            return Some(logs.len());
        }
        logs.iter().position(|log| Some(&log.terms) == self.last_source.as_ref())
    }

    /// Goes on with `logs` for as long as one of them continues what is kept. A node empties its log in several parts.
    fn go_on_with(
        &mut self,
        logs: &[Inspection],
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        let kept = self.kept;
        for log in &logs[..self.later_than_sequel(logs).unwrap_or(0)] {
            self.add_sequel(log, None, on_bytes)?;
            if self.kept != kept {
                self.last_source = Some(log.terms.clone());
                return self.go_on_with(logs, on_bytes);
            }
        }
        Ok(())
    }

    fn add_sequel(
        &mut self,
        log: &Inspection,
        copy: Option<TempDir>,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        let (after, reader) = (self.kept.index, log.reader.bulk());
        if log.terms.term(after) == Some(self.kept.term) {
            self.claimed = self.claimed.max(log.terms.last()).max(log.synced_mark);
            self.follow(ReadableLog { terms: &log.terms, reader: &reader }, on_bytes)?;
            self.sequels.extend((self.kept.index > after).then_some(Sequel {
                after,
                reader,
                copy,
            }));
        }
        Ok(())
    }

    /// Goes on with what a salvage has found behind damage, which is copied to a temporary log. The two are
    /// of one history if the salvage has the last entry that is kept, or the next one in the same term.
    pub fn go_on_with_salvage(
        &mut self,
        salvage: &Salvage,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        let kept = self.kept;
        let has = |index| salvage.ranges().iter().any(|range| range.contains(&index));
        if !has(kept.index + 1) {
            return Ok(());
        }
        let is_base = kept.index.0 == 0 || salvage.base() == Some(kept);
        let base =
            if has(kept.index) { Position { term: Term(0), index: kept.index - 1 } } else { kept };
        let copy = tempfile::tempdir()?;
        let mut config = Config::new(copy.path().join("log"), copy.path().join("run"));
        config.segment_size = (2 * salvage.segment_size_min()).next_power_of_two().max(2 << 20);
        let dir = config.dir.clone();
        match salvage.write_to(config, base, |_| None) {
            // These entries were cut off long ago, and a later leader has replaced them.
            Err(tidemark_log::Error::TermFell { .. }) => return Ok(()),
            written => written?,
        };
        let mut log = Log::inspect(Arc::new(RealDisk), &dir)?;
        for &index in salvage.corrected() {
            if index > kept.index && !is_vouched_for(salvage, &log, index)? {
                log.terms.truncate_suffix(index);
            }
        }
        if is_base || has(kept.index) || log.terms.term(kept.index + 1) == Some(kept.term) {
            self.add_sequel(&log, Some(copy), on_bytes)?;
        }
        Ok(())
    }

    /// Goes on behind damage in the `emptied` logs, of which `salvages` has one each.
    pub fn go_on_with_emptied(
        &mut self,
        emptied: &[Inspection],
        salvages: &[Salvage],
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        let (kept, usable) = (self.kept, self.later_than_sequel(emptied).map_or(0, |it| it + 1));
        for (log, salvage) in emptied.iter().zip(salvages).take(usable) {
            self.go_on_with_salvage(salvage, on_bytes)?;
            if self.kept != kept {
                self.last_source = Some(log.terms.clone());
                self.go_on_with(emptied, on_bytes)?;
                return self.go_on_with_emptied(emptied, salvages, on_bytes);
            }
        }
        Ok(())
    }

    /// Finds the leases that the kept entries end from `contested` on. `log` is the one that was followed.
    ///
    /// The state has applied only committed entries, unless it is a seed's, and then it has their leases on record.
    pub fn find_ended_leases(
        &mut self,
        log: Option<&Reader>,
        contested: Index,
    ) -> Result<(), NodeError> {
        let indexes = contested.max(self.applied.index + 1)..=self.kept.index;
        for entries in kept_entries(log, &self.sequels, indexes) {
            quarantine_ends_in(&entries?, &mut self.ended_leases);
        }
        Ok(())
    }

    /// What the new cluster will refuse until it is released.
    pub fn quarantine(&self) -> Quarantine {
        let of_state = self.state.as_ref().map(ReadableState::added_quarantine).unwrap_or_default();
        let has_users = self.policy.has_users_besides_root() && !self.loses_users();
        let quarantine = self.policy.quarantine().union(&of_state).union(&self.ended_leases);
        quarantine.with_users(has_users).with_standbys(self.policy.has_standbys())
    }

    /// Makes all that is kept the state in `state_dir`, and sets aside what that replaces. `log` is the one that
    /// was followed. `unsure` has the arguments of [`Store::note_first_lost`], if that is needed. The caller takes a snapshot.
    pub fn into_store(
        self,
        state_dir: &Path,
        log: &Reader,
        mut unsure: Option<(Index, Index)>,
    ) -> Result<Store, NodeError> {
        let Self { state, sequels, applied, kept, is_usable_as_it_is, mut ended_leases, .. } = self;
        let mut tail = kept_entries(Some(log), &sequels, applied.index + 1..=kept.index);
        if let Some(mut state) = state.filter(|_| !is_usable_as_it_is) {
            if let Some((first_lost, contested)) = unsure.take() {
                state.note_first_lost(first_lost, contested);
            }
            state.note_ended_leases(&std::mem::take(&mut ended_leases));
            rescue_state(state_dir, &state, &mut tail)?;
        } else if is_usable_as_it_is {
            set_damaged_state_aside(state_dir)?;
        } else {
            replace_state(state_dir, None)?;
        }
        let store = Store::open(state_dir, StoreConfig::for_tool(), Arc::new(|_| true))?;
        if let Some((first_lost, contested)) = unsure {
            store.note_first_lost(first_lost, contested)?;
        }
        if !ended_leases.is_empty() {
            store.note_ended_leases(&ended_leases)?;
        }
        for entries in tail {
            store.apply(&entries?)?;
        }
        Ok(store)
    }

    /// Takes the sequels that are emptied logs from the copy of the log in `aside`.
    pub fn read_emptied_from(&mut self, aside: &Path) -> Result<(), NodeError> {
        for Sequel { reader, .. } in self.sequels.iter_mut().filter(|it| it.copy.is_none()) {
            if let Some(copy) = emptied_in(aside)?.iter().find(|it| it.terms == reader.terms()) {
                *reader = copy.reader.bulk();
            }
        }
        Ok(())
    }

    /// Whether another write may have been acknowledged at the index of a kept entry that is not known to have
    /// committed. It cannot if this disk was the only voter throughout, unless it was rolled back.
    ///
    /// A learner has a rival even if there is one voter. That may send it an entry, lose power before it has
    /// synced its own copy, and then acknowledge another write at that index.
    pub fn may_have_a_rival(&self, identity: &Identity) -> bool {
        let is_own = |disk| {
            disk == identity.disk || identity.former.as_ref().is_some_and(|it| it.disk == disk)
        };
        let is_alone = |it: &Membership| it.voters().all(|voter| is_own(voter.disk));
        let was_alone = self.memberships.iter().all(|it| it.as_ref().is_some_and(is_alone));
        let is_contradicted = matches!(identity.halt, Some(Halt::Contradicted(_)));
        is_contradicted || !was_alone || !is_alone(&identity.membership)
    }

    /// Tells the state how its cluster was made from a seed, by the `saved` membership or else by its own.
    pub fn note_seed(&mut self, saved: Option<&Membership>) {
        let Some(state) = &mut self.state else { return };
        let mut known = saved.into_iter().chain(self.memberships.iter().rev().flatten());
        if known.clone().all(|it| it.cluster.is_none()) {
            state.note_earlier_losses(&[Index(1)..=self.kept.index]);
        } else if let Some((membership, lineage)) = known.find_map(|it| Some((it, it.seeded?)))
            && self.kept.index >= lineage.first_index
        {
            let (last, next) = (lineage.seed_last.index, lineage.first_index);
            let earlier = membership.losses.iter().filter(|loss| loss.through < next);
            state.note_earlier_losses(&earlier.map(|it| it.from..=it.through).collect::<Vec<_>>());
            let loss = membership.losses.iter().find(|loss| loss.through + 1 >= next);
            state.note_seed(loss.map_or(last + 1, |loss| loss.from), last, next);
        }
    }

    /// Names the database that is of another cluster, if there is one.
    pub fn describe_foreign(&self) -> Option<String> {
        let (path, cluster_id) = self.foreign.as_ref()?;
        let proof =
            cluster_id.map_or("since the log contradicts a row".to_owned(), |id| format!("{id:x}"));
        Some(format!("{} has tables of another cluster, {proof}", path.display()))
    }

    /// Whether the users and roles cannot all be read.
    pub fn loses_users(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.loses_users().unwrap_or(true))
    }

    /// The spans of keys in which rows could not be read.
    pub fn missing_spans(&self) -> Vec<KeySpan> {
        self.state.as_ref().map(ReadableState::missing_spans).unwrap_or_default()
    }

    /// All spans that the new cluster will refuse. Those that were never released are among them.
    pub fn refused_spans(&self) -> Vec<KeySpan> {
        // The release may be among the entries that follow the state.
        let state = self.state.as_ref().filter(|_| !self.policy.quarantine().is_empty());
        let unreleased = state.map(ReadableState::unreleased_spans);
        [self.missing_spans(), unreleased.unwrap_or_default()].concat()
    }
}

/// The kept entries at these `indexes`, a few megabytes at a time. `log` has those before the first of the `sequels`.
fn kept_entries<'a>(
    log: Option<&'a Reader>,
    sequels: &'a [Sequel],
    indexes: RangeInclusive<Index>,
) -> impl Iterator<Item = Result<Vec<Entry>, tidemark_log::Error>> {
    let (mut next, last) = indexes.into_inner();
    std::iter::from_fn(move || {
        if next > last {
            return None;
        }
        let (begun, later) = sequels.split_at(sequels.partition_point(|it| it.after < next));
        let reader = begun.last().map(|it| &it.reader).or(log).expect("a log gave each kept entry");
        let entries =
            reader.entries(next, later.first().map_or(last, |it| it.after), APPLY_BYTES_MAX);
        Some(entries.inspect(|entries| next = next + entries.len() as u64))
    })
}

/// The last membership that a state has applied, if that can be read.
fn membership_of(state: &ReadableState) -> Result<Option<Membership>, StoreError> {
    Ok(state.membership()?.and_then(|it| Membership::decode(&it.payload).ok()))
}

/// What stands in for a membership that was in a bad block.
pub(super) fn unknown_membership() -> Membership {
    let (cluster_id, mode) = (fastrand::u64(1..), Mode::Strict);
    let cluster = Some(ClusterConfig { cluster_id, mode, window: WINDOW_DEFAULT, epoch: 0 });
    let seeded = Some(Lineage { root: Lineage::UNKNOWN_ROOT, ..Lineage::default() });
    Membership { cluster, seeded, ..Membership::default() }
}
