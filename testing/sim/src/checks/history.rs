//! Records every entry that any log was ever given, which disks held it, and whether it committed.
//!
//! A position names one entry with one predecessor, so the entries form a tree, and a log is a path
//! from its root. The committed entries are one such path. That path only ever grows, except when a
//! relaxed cluster loses its end. Then this module checks that relaxed mode allows the loss.
//!
//! A cluster that is made from a seed starts a branch from what one disk holds. That branch becomes the
//! committed path once a majority has joined it. Its report must cover every write that is lost so.

mod fork;

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_kv::{Effects, MemoryState, link};
use tidemark_log::{Entry, Index, Mode, Position, Term};
use tidemark_replica::{CommitSource, DiskId, Kind, KnownCommit, Loss, Losses, Member, Membership};

use crate::agenda::Time;
use crate::machine::number_of;
use crate::trace::{At, note};
use crate::violation::{Checked, broken, crash, require};

/// The simulated operator asks for small jumps, because each index of a jump takes a record.
const JUMP_MAX: u64 = 100_000;

/// One entry, and everything that has happened to it.
pub struct Record {
    pub entry: Entry,
    /// The entry before it.
    pub parent: Position,
    /// What applying the path to here gives.
    pub state: MemoryState,
    /// The last entry on that path that changed a row.
    pub last_write: Index,
    /// The last that changed a key, and so is shown to watchers.
    pub last_event: Index,
    /// This stays true if the entry is lost later.
    pub ever_committed: bool,
    /// It never committed in its own cluster, so nobody was told that it had. A seed kept it.
    was_kept_uncommitted: bool,
    pub created_at: Time,
    /// The machine that proposed it.
    author: Option<usize>,
    /// The disks to which it was ever written, if only to the page cache.
    written: Vec<DiskId>,
    /// The disks on which it was ever synced and covered by the ack mark.
    durable: Vec<DiskId>,
    /// The disks whose nodes gave it up before it was written, and so before they could acknowledge it.
    withdrawn: Vec<DiskId>,
}

impl Record {
    pub fn was_synced_on(&self, disk: DiskId) -> bool {
        self.durable.contains(&disk) && !self.withdrawn.contains(&disk)
    }
}

/// What a node's commit has changed.
#[derive(Default)]
pub struct Commit {
    /// The entries that no node had committed before, in order.
    pub newly_committed: Vec<Position>,
    /// Whether they take the place of committed entries, which are now lost.
    pub displaces_others: bool,
}

pub struct History {
    mode: Mode,
    records: BTreeMap<Position, Record>,
    /// The committed path, by index.
    committed: Vec<Position>,
    /// Committed entries that were lost, by index.
    lost: Vec<Position>,
    /// The losses that any node has reported.
    reported: Vec<Loss>,
    /// The highest commit that each machine has known.
    known_commits: BTreeMap<usize, Position>,
    /// The highest tidemark that any node has shown.
    tidemark: Index,
    /// When each machine last suffered something that can lose entries.
    lost_entries_at: BTreeMap<usize, Time>,
    /// The initial membership and each committed one, oldest first.
    memberships: Vec<Membership>,
    /// The first membership of a cluster that was made from a seed, until a majority has joined it.
    pending_recovery: Option<Membership>,
    /// How many such clusters have taken over.
    recoveries: u64,
    fork: Option<fork::Fork>,
}

impl History {
    pub fn new(mode: Mode) -> Self {
        let root = Record {
            entry: Entry::default(),
            parent: Position::default(),
            state: MemoryState::default(),
            last_write: Index(0),
            last_event: Index(0),
            ever_committed: true,
            was_kept_uncommitted: false,
            created_at: 0,
            author: None,
            written: Vec::new(),
            durable: Vec::new(),
            withdrawn: Vec::new(),
        };
        Self {
            mode,
            records: BTreeMap::from([(Position::default(), root)]),
            committed: vec![Position::default()],
            lost: Vec::new(),
            reported: Vec::new(),
            known_commits: BTreeMap::new(),
            tidemark: Index(0),
            lost_entries_at: BTreeMap::new(),
            memberships: Vec::new(),
            pending_recovery: None,
            recoveries: 0,
            fork: None,
        }
    }

    /// The entry at this position. If there is none, a node has made the position up.
    pub fn record(&self, position: Position) -> Checked<&Record> {
        let missing = || broken!(OneHistory, "no leader ever made the entry {}", At(position));
        self.records.get(&position).map_or_else(missing, Ok)
    }

    pub fn last_committed(&self) -> Position {
        self.committed[self.committed.len() - 1]
    }

    /// Whether nothing has been committed yet.
    pub fn is_empty(&self) -> bool {
        self.committed.len() == 1
    }

    /// Whether this entry is committed and has not been lost.
    pub fn is_committed(&self, position: Position) -> bool {
        self.committed.get(position.index.0 as usize) == Some(&position)
    }

    /// Whether the leader of a later term has put another entry at that index, or before it.
    pub fn is_contested(&self, position: Position) -> bool {
        let mut later = self.records.range(position..).map(|(later, _)| later);
        later.any(|later| later.term > position.term && later.index <= position.index)
    }

    #[cfg(test)]
    pub fn has_lost_entries(&self) -> bool {
        !self.lost.is_empty()
    }

    /// Accepts the loss of all later entries, so that a scenario can go on to what follows it.
    #[cfg(test)]
    pub fn give_up_after(&mut self, kept: Position) {
        self.lost.extend(self.committed.split_off(kept.index.0 as usize + 1));
    }

    /// Like [`Self::give_up_after`], for a scenario in which their positions are used again.
    #[cfg(test)]
    pub fn forget_after(&mut self, kept: Position) {
        self.committed.truncate(kept.index.0 as usize + 1);
        self.records.retain(|position, _| *position <= kept);
    }

    /// A lost write that may have been acknowledged, and that this report does not cover.
    pub fn unreported_loss(&self, report: &Losses) -> Option<Position> {
        let is_write = |lost: &Position| {
            let record = &self.records[lost];
            record.last_write == lost.index && !record.was_kept_uncommitted
        };
        self.lost.iter().copied().filter(is_write).find(|lost| !covers(report, lost.index))
    }

    /// The entries that were ever committed at `index`: one, unless there was a loss.
    pub fn committed_at(&self, index: Index) -> impl Iterator<Item = &Record> {
        let lost = self.lost.iter().filter(move |lost| lost.index == index);
        self.committed.get(index.0 as usize).into_iter().chain(lost).map(|at| &self.records[at])
    }

    /// The latest committed membership.
    pub fn membership(&self) -> Option<&Membership> {
        self.memberships.last()
    }

    pub fn memberships(&self) -> &[Membership] {
        &self.memberships
    }

    /// Whether any committed membership had this disk as a member that passes the test.
    pub fn ever_had(&self, disk: DiskId, test: impl Fn(&Member) -> bool) -> bool {
        self.memberships.iter().any(|membership| membership.member(disk).is_some_and(&test))
    }

    /// The entry at `index` in the log that ends at `last`.
    pub fn ancestor(&self, mut last: Position, index: Index) -> Position {
        while last.index > index {
            last = self.records[&last].parent;
        }
        last
    }

    /// A log that ends at `parent` is given `entry`.
    pub fn note_entry(&mut self, parent: Position, entry: &Entry, now: Time) -> Checked {
        let position = entry.position();
        if let Some(known) = self.records.get(&position) {
            let same = known.entry == *entry && known.parent == parent;
            require!(same, OneHistory, "two logs differ at or before {}", At(position));
            return Ok(());
        }
        let before = self.record(parent)?;
        let is_linked =
            link::split(&entry.payload).0.is_none_or(|it| it == link::hash_of(&before.entry));
        require!(is_linked, OneHistory, "{} follows another entry than it names", At(position));
        let mut state = before.state.clone();
        state.apply(std::slice::from_ref(entry)).map_err(crash)?;
        let writes = Effects::of(entry).next().is_some();
        let record = Record {
            entry: entry.clone(),
            parent,
            state,
            last_write: if writes { entry.index } else { before.last_write },
            last_event: Effects::of(entry)
                .on_keys()
                .next()
                .map_or(before.last_event, |_| entry.index),
            ever_committed: false,
            was_kept_uncommitted: false,
            created_at: now,
            author: None,
            written: Vec::new(),
            durable: Vec::new(),
            withdrawn: Vec::new(),
        };
        self.records.insert(position, record);
        Ok(())
    }

    /// Forgets the unwritten entries of a term that its sole voter lost before anyone heard of it.
    pub fn annul(&mut self, term: Term) {
        self.records.retain(|position, it| position.term != term || !it.written.is_empty());
    }

    /// That disk's log is written up to `last`, though perhaps only to the page cache.
    pub fn note_written(&mut self, disk: DiskId, last: Position) {
        self.add_holder(disk, last, |record| &mut record.written);
    }

    /// That disk's log is synced up to `last`, and its ack mark on disk says so.
    pub fn note_durable(&mut self, disk: DiskId, last: Position) {
        self.note_written(disk, last);
        self.add_holder(disk, last, |record| &mut record.durable);
    }

    /// The node cuts its log, which ends at `last`. An append that is under way still passes over the disk.
    pub fn note_withdrawn(&mut self, disk: DiskId, mut last: Position, from: Index) {
        while let Some(record) = self.records.get_mut(&last)
            && last.index >= from
            && !record.written.contains(&disk)
        {
            record.withdrawn.push(disk);
            last = record.parent;
        }
    }

    pub fn note_appended(&mut self, disk: DiskId, position: Position) {
        if let Some(record) = self.records.get_mut(&position) {
            record.withdrawn.retain(|it| *it != disk);
        }
    }

    /// Adds the disk to one list of the entry at `last`, and of each ancestor that lacks it.
    fn add_holder(
        &mut self,
        disk: DiskId,
        mut last: Position,
        list: fn(&mut Record) -> &mut Vec<DiskId>,
    ) {
        while let Some(record) = self.records.get_mut(&last)
            && !list(record).contains(&disk)
        {
            list(record).push(disk);
            last = record.parent;
        }
    }

    /// The disks that have held an entry as the mode demands for an acknowledgement.
    pub fn holders<'a>(&self, record: &'a Record) -> &'a [DiskId] {
        if self.mode == Mode::Strict { &record.durable } else { &record.written }
    }

    /// That machine has lost power or been damaged, and so may have lost entries.
    pub fn note_possible_loss(&mut self, machine: usize, now: Time) {
        self.lost_entries_at.insert(machine, now);
    }

    pub fn may_have_lost_entries(&self, machine: usize) -> bool {
        self.lost_entries_at.contains_key(&machine)
    }

    /// A node reports losses to its clients. Returns whether that is the first report of any.
    pub fn note_report(&mut self, losses: &Losses) -> bool {
        let news: Vec<Loss> = losses.iter().filter(|it| !self.reported.contains(it)).collect();
        self.reported.extend(&news);
        !news.is_empty()
    }

    pub fn note_known_commit(&mut self, machine: usize, commit: Position) {
        let known = self.known_commits.entry(machine).or_default();
        *known = commit.max(*known);
    }

    /// What an archive that is up to date would say.
    pub fn archived(&self) -> Option<KnownCommit> {
        let cluster_id = self.membership()?.cluster_id()?;
        Some(KnownCommit { cluster_id, index: self.tidemark, source: CommitSource::Archive })
    }

    pub fn note_tidemark(&mut self, tidemark: Index) {
        self.tidemark = self.tidemark.max(tidemark);
    }

    /// A node holds `last` as committed under this membership. The first to do so shows the initial
    /// one. From then on, only the latest cluster may commit anything new.
    pub fn note_cluster(&mut self, membership: &Membership, last: Position) -> Checked {
        let Some(current) = self.membership() else {
            self.memberships.push(membership.clone());
            return Ok(());
        };
        let is_of = |it: &Membership| it.cluster == membership.cluster;
        let is_known = is_of(current) || self.pending_recovery.as_ref().is_some_and(is_of);
        let is_old_news = self.is_replaced(membership) && self.record(last)?.ever_committed;
        require!(
            is_known || is_old_news,
            OneHistory,
            "a second cluster has committed {}",
            At(last)
        );
        Ok(())
    }

    /// Whether a later cluster than this one has been made from a seed.
    pub fn is_replaced(&self, membership: &Membership) -> bool {
        let first_index = |it: &Membership| it.lineage().map(|it| it.first_index);
        let latest = self.pending_recovery.as_ref().or(self.membership());
        latest.is_some_and(|latest| first_index(latest) > first_index(membership))
    }

    /// A standby takes its seat in a planned successor, which has this first membership.
    #[cfg(test)]
    pub fn note_handover(&mut self, first: Membership) {
        if self.membership().is_some_and(|it| it.successor().is_some()) {
            self.memberships.push(first);
        }
    }

    /// The part of a node's commit that counts, given its membership. Only the entries that open terms may follow a last entry.
    pub fn up_to_last_entry(
        &self,
        membership: &Membership,
        mut commit: Position,
    ) -> Checked<Position> {
        while membership.successor().is_some() && commit.index > membership.position.index {
            let record = self.record(commit)?;
            let is_opening = [Kind::Empty as u8, Kind::Void as u8].contains(&record.entry.kind);
            require!(is_opening, OneHistory, "{} has committed behind the last entry", At(commit));
            commit = record.parent;
        }
        Ok(commit)
    }

    /// A node that had the membership at `under` now holds `last` as committed.
    pub fn note_commit(&mut self, last: Position, under: Position) -> Checked<Commit> {
        if self.record(last)?.ever_committed {
            return Ok(Commit::default());
        }
        self.commit_side(last)?;
        let (fork, fresh) = self.branch_to(last);
        if self.is_in_pending_recovery(last.term) {
            return self.commit_in_recovery(fork, fresh);
        }
        let displaces = fork != self.last_committed();
        if displaces {
            self.lose_after(fork, last)?;
        }
        // A membership takes effect on a node when that node knows it to be committed, so a leader
        // may be one behind. It may also commit under one that this commits.
        let behind = self.membership().is_some_and(|latest| latest.position > under);
        let first_membership = self.memberships.len().saturating_sub(1 + usize::from(behind));
        for position in &fresh {
            self.extend_committed(*position, first_membership)?;
        }
        Ok(Commit { newly_committed: fresh, displaces_others: displaces })
    }

    /// A number that no index and no term has exceeded.
    pub fn highest_index_or_term(&self) -> Index {
        Index(self.records.keys().map(|it| it.index.0.max(it.term.0)).max().unwrap_or_default())
    }

    /// What applying the log up to there gives.
    pub fn state_at(&self, position: Position) -> Checked<MemoryState> {
        Ok(self.record(position)?.state.clone())
    }

    /// How many clusters that were made from a seed have taken over.
    pub fn recoveries(&self) -> u64 {
        self.recoveries
    }

    /// Whether a cluster has been made from a seed, and a majority has yet to join it.
    pub fn is_recovering(&self) -> bool {
        self.pending_recovery.is_some()
    }

    /// Whether this term belongs to such a cluster.
    pub fn is_in_pending_recovery(&self, term: Term) -> bool {
        self.pending_recovery.as_ref().is_some_and(|first| term >= first.position.term)
    }

    /// A seed whose state ends at `held` jumps to this encoded membership. Void entries stand for the
    /// indexes between. Returns the state after the jump.
    pub fn note_recovery(
        &mut self,
        held: Position,
        membership: &Bytes,
        now: Time,
    ) -> Checked<MemoryState> {
        let first = Membership::decode(membership).map_err(crash)?;
        let (Position { term, index: first_index }, mut parent) = (first.position, held);
        // Every voter of a forced promotion's successor makes the same jump.
        if self.is_committed(first.position) {
            return self.state_at(first.position);
        }
        let is_near = first_index.0 - held.index.0 <= JUMP_MAX;
        require!(is_near, OneHistory, "no operator asked for a cluster at {first_index}");
        for index in (held.index.0 + 1..=first_index.0).map(Index) {
            let (kind, payload) = if index == first_index {
                (Kind::Membership, membership.clone())
            } else {
                (Kind::Void, Bytes::new())
            };
            let entry = Entry { index, term, kind: kind as u8, payload };
            self.note_entry(parent, &entry, now)?;
            parent = entry.position();
        }
        let record = self.records.get_mut(&parent).expect("it was added just now");
        record.ever_committed = true;
        let state = record.state.clone();
        if first.is_established() {
            // A cluster of one needs nobody to join it.
            let (fork, branch) = self.branch_to(parent);
            self.pending_recovery = Some(first);
            self.commit_in_recovery(fork, branch)?;
        } else {
            self.pending_recovery = Some(first);
        }
        Ok(state)
    }

    /// Where the log that ends at `last` leaves the committed path, and its entries from there on.
    fn branch_to(&self, last: Position) -> (Position, Vec<Position>) {
        let (mut branch, mut fork) = (Vec::new(), last);
        while !self.is_committed(fork) {
            branch.push(fork);
            fork = self.records[&fork].parent;
        }
        branch.reverse();
        (fork, branch)
    }

    /// The cluster that was made from a seed commits its `branch`, which leaves the committed path at
    /// `fork`.
    fn commit_in_recovery(&mut self, fork: Position, branch: Vec<Position>) -> Checked<Commit> {
        let first = self.pending_recovery.clone().expect("a recovery is pending");
        let (kept, own) =
            branch.split_at(branch.partition_point(|it| it.term < first.position.term));
        let mut memberships: Vec<Membership> = Vec::new();
        for position in own {
            let record = self.records.get_mut(position).expect("it is on a path");
            record.ever_committed = true;
            if record.entry.kind == Kind::Membership as u8 {
                memberships.push(Membership::decode(&record.entry.payload).map_err(crash)?);
            }
            let is_established = memberships.last().is_some_and(Membership::is_established);
            let is_too_early = record.entry.kind == Kind::Effects as u8 && !is_established;
            let what = "was taken before a majority had the seed's state";
            require!(!is_too_early, Majority, "{} {what}", At(*position));
        }
        if !memberships.last().is_some_and(Membership::is_established) {
            return Ok(Commit::default());
        }

        // The seed's uncommitted entries become true. Their clients may have been told otherwise, so
        // the report must cover them as it covers the writes that are lost.
        for position in kept {
            let record = self.records.get_mut(position).expect("it is on a path");
            let was_committed = std::mem::replace(&mut record.ever_committed, true);
            record.was_kept_uncommitted |= !was_committed;
            let is_reported = was_committed || covers(&first.losses, position.index);
            require!(
                is_reported,
                Voids,
                "the seed's uncommitted {} is not reported",
                At(*position)
            );
        }
        self.lost.retain(|lost| !kept.contains(lost));
        self.lost.extend(self.committed.split_off(fork.index.0 as usize + 1));
        if let Some(lost) = self.unreported_loss(&first.losses) {
            return broken!(Voids, "the recovery loses {}, and does not report it", At(lost));
        }
        let newly_committed = own.to_vec();
        self.committed.extend(branch);
        self.memberships.extend(memberships);
        self.pending_recovery = None;
        self.recoveries += 1;
        Ok(Commit { newly_committed, displaces_others: false })
    }

    /// Commits one entry. A majority of some membership from `first_membership` on must hold it, and
    /// only a void or empty entry may take the index of a lost one.
    fn extend_committed(&mut self, position: Position, first_membership: usize) -> Checked {
        let record = &self.records[&position];
        let holders = self.holders(record);
        let backed = self.memberships[first_membership..].iter().any(|it| is_majority(it, holders));
        require!(backed, Majority, "{} was committed when only {holders:?} held it", At(position));

        let kind = record.entry.kind;
        if kind != Kind::Empty as u8 && kind != Kind::Void as u8 {
            let lost = self.lost.iter().find(|lost| lost.index == position.index);
            if let Some(lost) = lost {
                return broken!(Voids, "{} took the index of the lost {}", At(position), At(*lost));
            }
        }
        if kind == Kind::Membership as u8 {
            let membership = Membership::decode(&record.entry.payload);
            self.memberships.push(membership.map_err(crash)?);
        }
        self.committed.push(position);
        self.records.entry(position).and_modify(|record| record.ever_committed = true);
        Ok(())
    }

    /// Relaxed mode may lose an entry only if it was durable on no majority, and every voter
    /// that held it has since lost power or been damaged. Its author is excused if the others committed it, and it never learned of that.
    fn lose_after(&mut self, fork: Position, successor: Position) -> Checked {
        let lost = self.committed.split_off(fork.index.0 as usize + 1);
        let (first, last) = (&self.records[&lost[0]], lost[lost.len() - 1]);
        let what = format!(
            "committing {} loses the committed entries {} to {}",
            At(successor),
            At(lost[0]),
            At(last)
        );
        note!("{what}");
        require!(self.mode == Mode::Relaxed, Durability, "{what}");
        let membership = self.membership().expect("entries were committed");
        let was_durable = is_majority(membership, &first.durable);
        require!(
            !was_durable,
            Durability,
            "{what}, though {:?} had synced the first",
            first.durable
        );
        let tidemark = self.tidemark;
        require!(fork.index >= tidemark, Durability, "{what}, below the tidemark {tidemark}");
        for voter in membership.voters() {
            let machine = number_of(&voter.name);
            let may_have_lost =
                self.lost_entries_at.get(&machine).is_some_and(|at| *at >= first.created_at);
            let others: Vec<_> =
                first.written.iter().copied().filter(|it| *it != voter.disk).collect();
            let is_excused = first.author == Some(machine)
                && self.known_commits.get(&machine) < Some(&lost[0])
                && is_majority(membership, &others);
            let kept = first.written.contains(&voter.disk) && !may_have_lost && !is_excused;
            require!(!kept, Durability, "{what}, though n{machine} never lost the first");
        }
        let is_report = |loss: &Loss| loss.from <= lost[0].index && last.index <= loss.through;
        require!(self.reported.iter().any(is_report), Voids, "{what}, and no report covers them");
        self.lost.extend(lost);
        Ok(())
    }
}

fn covers(report: &Losses, index: Index) -> bool {
    report.iter().any(|loss| (loss.from..=loss.through).contains(&index))
}

fn is_majority(membership: &Membership, disks: &[DiskId]) -> bool {
    let among = membership.voters().filter(|voter| disks.contains(&voter.disk));
    among.count() >= membership.majority()
}

#[cfg(test)]
mod tests;
