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
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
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

use super::origin::{Origin, OwnCluster, has_row_of_another_history};
use super::proof::{intact_entries, is_vouched_for};

/// How much of the log is read, or applied, at a time.
const APPLY_BYTES_MAX: usize = 8 << 20;
/// A bad sector costs this much of a file that is copied.
const COPIED_BYTES_MAX: usize = 4096;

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
    /// Where the last entries come from, if not from the node's log. A second one is a salvage of the first.
    pub sequels: Vec<Sequel>,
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
        emptied: &[Inspection],
        cluster: &OwnCluster,
        committed: Index,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, NodeError> {
        let [live, damaged] = ReadableState::databases_in(state_dir)?;
        let has_live = live.is_some();
        // The log makes up for damage only if it has an identity, since otherwise it will be moved.
        let readers = log.map(|log| log.reader.clone()).into_iter();
        let readers = readers.chain(emptied.iter().map(|log| log.reader.bulk()));
        let readers: Vec<_> = readers.filter(|_| cluster.is_known()).collect();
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
                log.map(|log| log.reader).filter(|_| cluster.is_known()),
            )?;
            faults.extend_from_slice(state.faults());
            let is_usable_as_it_is =
                is_live && state.faults().is_empty() && !state.has_values_elsewhere();
            candidates.push(Self {
                is_usable_as_it_is,
                is_unproven: origin == Origin::Unproven,
                ..Self::of(Some(state), log, emptied, cluster.is_known(), on_bytes)?
            });
        }
        if !candidates.iter().any(|it| it.is_usable_as_it_is && it.lost_values.is_empty()) {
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

    /// Does without a damaged state, if `log` begins at the first entry and gives more.
    pub fn prefer_whole_log(
        &mut self,
        log: &Inspection,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        if self.is_usable_as_it_is || self.contradicts(&log.reader.bulk())? {
            return Ok(());
        }
        let mut replayed =
            Self::of(None, None, std::slice::from_ref(log), self.has_log_identity, on_bytes)?;
        if replayed.merit() > self.merit() {
            replayed.faults = std::mem::take(&mut self.faults);
            replayed.foreign = self.foreign.take();
            *self = replayed;
        }
        Ok(())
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
            terms: Terms::new(applied),
            claimed: applied,
            log_damage: None,
            lost_values,
            sequels: Vec::new(),
            policy,
            ended_leases: Quarantine::default(),
        };
        match log.filter(|log| log.terms.term(applied.index) == Some(applied.term)) {
            Some(log) => remains.follow(log, on_bytes)?,
            None => emptied.iter().try_for_each(|log| remains.go_on_with(log, on_bytes))?,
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
        while continues && self.kept.index < terms.last().index {
            match intact_entries(reader, self.kept.index + 1, terms.last().index, APPLY_BYTES_MAX) {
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

    /// Goes on with `log` as the sequel, if there is none yet and it continues what is kept.
    pub fn go_on_with(
        &mut self,
        log: &Inspection,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        if self.sequels.is_empty() { self.add_sequel(log, None, on_bytes) } else { Ok(()) }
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

    /// Goes on behind damage in the `emptied` logs, of which `salvages` has one each. If one of them is the
    /// sequel, only its own salvage is used, since an older log may have entries that it replaced.
    pub fn go_on_with_emptied(
        &mut self,
        emptied: &[Inspection],
        salvages: &[Salvage],
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(), NodeError> {
        for (number, salvage) in salvages.iter().enumerate() {
            let is_of =
                |it: &Sequel| emptied.get(number).is_some_and(|log| log.terms == it.reader.terms());
            if self.sequels.iter().all(is_of) {
                self.go_on_with_salvage(salvage, on_bytes)?;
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
        self.policy.quarantine().union(&of_state).union(&self.ended_leases).with_users(has_users)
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

    /// Takes the sequel from the copy of the log in `aside`, if it is one of that log's emptied ones.
    pub fn read_emptied_from(&mut self, aside: &Path) -> Result<(), NodeError> {
        if let Some(Sequel { reader, copy: None, .. }) = self.sequels.first_mut()
            && let Some(copy) = emptied_in(aside)?.iter().find(|it| it.terms == reader.terms())
        {
            *reader = copy.reader.bulk();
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

/// The log that was set aside last in `log_dir`, and the logs that it had emptied, if it has lost its identity.
///
/// An empty log does not count. A recovery that reads such an aside first sets the node's new, empty log aside
/// too. If it were then killed, that copy would hide the entries from the next run.
pub(super) fn nameless_aside(
    log_dir: &Path,
) -> Result<Option<(Inspection, Vec<Inspection>)>, tidemark_log::Error> {
    let asides = (1..=highest_aside(log_dir).unwrap_or(0)).map(|number| aside(log_dir, number));
    for aside in asides.rev().filter(|it| it.is_dir()) {
        let log = Log::inspect(Arc::new(RealDisk), &aside)?;
        let is_nameless = log.meta.is_none();
        let emptied = if is_nameless { emptied_in(&aside).unwrap_or_default() } else { Vec::new() };
        if log.terms.base() != log.terms.last() || !emptied.is_empty() {
            return Ok(is_nameless.then_some((log, emptied)));
        }
    }
    Ok(None)
}

fn aside(log_dir: &Path, number: u32) -> PathBuf {
    log_dir.join(if number == 1 { "aside".into() } else { format!("aside.{number}") })
}

fn highest_aside(log_dir: &Path) -> io::Result<u32> {
    let mut highest = 0;
    for entry in fs::read_dir(log_dir)? {
        let number = match entry?.file_name().to_str().and_then(|it| it.strip_prefix("aside")) {
            Some("") => Some(1),
            suffix => suffix.and_then(|it| it.strip_prefix('.')?.parse().ok()),
        };
        highest = highest.max(number.unwrap_or(0));
    }
    Ok(highest)
}

/// Sets a copy of the log aside, and leaves the log in place. Returns the copy's directory.
///
/// If the log were moved, a crash could leave a state with uncommitted entries on a disk that does not say
/// that it is a seed. Segments before the tail never change, and nor do emptied logs, so they are linked.
pub(super) fn copy_log_aside(log_dir: &Path, log: &Inspection) -> io::Result<PathBuf> {
    let aside = aside(log_dir, highest_aside(log_dir)? + 1);
    fs::create_dir(&aside)?;
    for entry in fs::read_dir(log_dir)? {
        let from = entry?.path();
        let to = aside.join(from.file_name().expect("an entry has a name"));
        let is_sealed = from.extension().is_some_and(|it| it == "seg")
            && log.tail.as_ref().is_none_or(|tail| from < tail.path);
        if is_sealed {
            link_or_copy(&from, &to)?;
        } else if fs::metadata(&from)?.is_file() {
            copy_what_can_be_read(&from, &to)?;
        } else if from.ends_with("emptied") {
            link_tree(&from, &to)?;
        }
    }
    File::open(&aside)?.sync_all()?;
    File::open(log_dir)?.sync_all().map(|()| aside)
}

fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    match fs::hard_link(from, to) {
        Err(error) if tidemark_disk::is_link_refused(&error) => copy_what_can_be_read(from, to),
        linked => linked,
    }
}

fn link_tree(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return link_or_copy(from, to);
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        link_tree(&from.join(&name), &to.join(name))?;
    }
    File::open(to)?.sync_all()
}

/// The logs that the node has emptied, of the log in `log_dir`.
pub(super) fn emptied_in(log_dir: &Path) -> Result<Vec<Inspection>, tidemark_log::Error> {
    Log::emptied(&(Arc::new(RealDisk) as _), log_dir)
}

fn copy_what_can_be_read(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (File::open(from)?, File::create_new(to)?);
    let (len, mut output) = (from.metadata()?.len(), io::BufWriter::with_capacity(1 << 20, &to));
    for offset in (0..len).step_by(COPIED_BYTES_MAX) {
        let mut block = vec![0; COPIED_BYTES_MAX.min((len - offset) as usize)];
        if from.read_exact_at(&mut block, offset).is_err() {
            block.fill(0);
        }
        output.write_all(&block)?;
    }
    output.flush()?;
    to.sync_all()
}
