//! From openraft's calls to the log's operations, which it carries out in order.
//!
//! Saving the purged id is the commit point of a purge. Every open repeats the prefix truncation or
//! reset that follows it.

use std::io;
use std::sync::Arc;

use openraft::entry::RaftEntry;
use openraft::storage::{IOFlushed, LogState, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::vote::{RaftLeaderId, RaftVote};
use openraft::{LogIdOptionExt, OptionalSend, RaftLogReader, RaftTypeConfig};
use parking_lot::Mutex;
use tidemark_log::{Config, Disk, Index, Position, Stats, Ticket, Verdict};
use tidemark_log_member::{Confirmation, History, MemberLog, Place, generation};
use tokio::sync::watch;

use crate::admission::{Admission, Stored};
use crate::commit::CommitMark;
use crate::entry::{decode, earliest_known_id, encode, read_history};
use crate::record::Record;
use crate::sign::Sign;
use crate::succession::Succession;
use crate::term::{pair, place, term_of};
use crate::{Doubt, Error, Gate, Health, LogReader, Result, Start};

/// What [`LogStore::open_as`] found.
#[must_use]
pub enum Opened<C: RaftTypeConfig> {
    /// The store has all that it ever acknowledged.
    Sound(LogStore<C>),
    /// It may not. Its gate keeps the member out of elections until the doubt is over.
    InDoubt(LogStore<C>, Doubt<C>),
}

/// A `RaftLogStorage`. Dropping it closes the log, and waits for that.
pub struct LogStore<C: RaftTypeConfig> {
    log: MemberLog,
    verdict: Verdict,
    record: Record<C>,
    /// What counts as purged, if a salvage has left out entries that were not.
    salvaged_from: Option<LogIdOf<C>>,
    reader: LogReader<C>,
    doubt_over: watch::Sender<bool>,
    gate: Gate<C>,
    commit_mark: CommitMark,
}

impl<C: RaftTypeConfig> LogStore<C> {
    /// Opens the log of the member `id`, and refuses that of another. It blocks, for as long as it
    /// takes to read the last segment. In place of [`Start::AcceptLoss`], use
    /// [`accept_loss`](Self::accept_loss).
    pub fn open_as(
        id: C::NodeId,
        disk: Arc<dyn Disk>,
        config: Config,
        start: Start,
    ) -> Result<Opened<C>> {
        Self::open_at(id, Place::own(disk, config), start)
    }

    /// As [`open_as`](Self::open_as), in any place. [`Place::Shared`] lets many Raft groups share one log.
    pub fn open_at(id: C::NodeId, place: Place, start: Start) -> Result<Opened<C>> {
        Self::open_checking(Some(id), place, start)
    }

    /// As [`open_as`](Self::open_as), for a host that checks itself whose directory this is.
    pub fn open(disk: Arc<dyn Disk>, config: Config, start: Start) -> Result<Opened<C>> {
        Self::open_checking(None, Place::own(disk, config), start)
    }

    /// Opens the log of the member `id` as [`Start::AcceptLoss`] describes: **it begins a new
    /// cluster, and committed entries may be lost for good.**
    ///
    /// `members` is that cluster's first membership, with `id` as its only voter. It is appended
    /// behind all that the log and `machine` hold. Pass the store and that machine to `Raft::new`.
    /// [`Gate::run`] lets the member lead once each old member has given way or is [fenced](Gate::fence).
    pub async fn accept_loss(
        id: C::NodeId,
        disk: Arc<dyn Disk>,
        config: Config,
        members: C::Membership,
        machine: &mut impl RaftStateMachine<C>,
    ) -> io::Result<Self>
    where
        C::Term: TryFrom<u64>,
    {
        Self::accept_loss_at(id, Place::own(disk, config), members, machine).await
    }

    /// As [`accept_loss`](Self::accept_loss), in any place.
    pub async fn accept_loss_at(
        id: C::NodeId,
        place: Place,
        members: C::Membership,
        machine: &mut impl RaftStateMachine<C>,
    ) -> io::Result<Self>
    where
        C::Term: TryFrom<u64>,
    {
        let disk = place.disk();
        let opened = Self::open_for(Some(id.clone()), place, Start::AcceptLoss);
        let (Opened::Sound(mut store) | Opened::InDoubt(mut store, _)) =
            opened.map_err(io::Error::other)?;
        let term = generation::begin(store.record.term(), disk.nonce())
            .and_then(|term| term.try_into().map_err(|_| Error::TermsExhausted));
        let leader = C::LeaderId::new(term.map_err(io::Error::other)?, id);

        let snapshot = machine.get_current_snapshot().await?.and_then(|it| it.meta.last_log_id);
        let applied = machine.applied_state().await?.0.max(snapshot);
        let last = store.get_log_state().await?.last_log_id;
        if let Some(applied) = applied.filter(|applied| Some(applied) > last.as_ref()) {
            store.truncate_after(Some(applied.clone())).await?;
            store.purge(applied).await?;
        }

        // An acceptance is interrupted, and repeated. If the member took the first attempt for its old
        // cluster, it would wait for no old member.
        if store.record.succession.is_none() {
            let old_leader = store.record.vote.as_ref().map(|it| it.leader_id().clone());
            store.record.succession = Some(Succession::read(&mut store, machine, old_leader).await);
        }
        store.gate.lock().succession.clone_from(&store.record.succession);
        // The new cluster reuses the indexes of what is lost.
        store.gate.lock().stored.committed = None;

        // The member is in doubt until it has the new membership, in case it crashes before that.
        let first = LogIdOf::<C>::new(leader.to_committed(), store.log.view().last().index.0);
        let entry = encode::<C>(&C::Entry::new_membership(first.clone(), members))?;
        store.record.floor = Some(first.clone());
        store.gate.lock().stored.floor = Some(first.clone());
        store.record.is_replaced = false;
        store.write_vote(VoteOf::<C>::from_leader_id(leader, false)).await?;
        store.durably(|log| log.append(vec![entry])).await?;
        store.note_reached(&first);
        store.gate.lock().stored.history.add(pair::<C>(&first));
        Ok(store)
    }

    fn open_checking(id: Option<C::NodeId>, place: Place, start: Start) -> Result<Opened<C>> {
        if start == Start::AcceptLoss {
            let problem = "a new cluster needs the state machine: call `LogStore::accept_loss`";
            return Err(tidemark_log::Error::Config(problem).into());
        }
        Self::open_for(id, place, start)
    }

    fn open_for(id: Option<C::NodeId>, place: Place, start: Start) -> Result<Opened<C>> {
        let (disk, dir, runtime_dir) = (place.disk(), place.name(), place.runtime_dir().to_owned());
        let has_run = id.as_ref().map(|id| Sign::has_run(&place, id));
        let mut found = start.examine_at(place)?;
        let unconfirmed =
            Sign::unconfirmed(disk.clone(), &runtime_dir, found.log_id.unwrap_or_default());
        if let Some(has_run) = has_run.as_ref().filter(|it| found.fresh && it.is_there()) {
            return Err(Error::HasRun { sign: has_run.path.clone() });
        }
        let undecodable = || Error::Undecodable { what: "the record with the vote".into() };
        let record = if found.fresh { Some(Record::empty()) } else { Record::decode(&found.meta) };
        let mut record: Record<C> = record.ok_or_else(undecodable)?;
        if let Some(id) = id {
            let owner = record.member.get_or_insert_with(|| id.clone());
            if *owner != id {
                let (owner, id) = (owner.to_string(), id.to_string());
                return Err(Error::OtherMember { dir, owner, id });
            }
        }
        if record.is_replaced && start != Start::AcceptLoss {
            return Err(Error::Replaced);
        }
        if found.is_salvaged {
            record.floor = None;
            record.committed = None;
        }
        if let Verdict::PossiblyLost { exact_mark, .. } = found.verdict {
            record.doubt(exact_mark);
        }

        let mut confirmation =
            Confirmation::at_open(start, &mut found, !unconfirmed.is_there(), disk)?;
        if start == Start::New {
            // Only `HasRun` tells an emptied member from a new one.
            confirmation.confirm();
        } else if !confirmation.is_confirmed() {
            unconfirmed.leave()?;
        }
        let (verdict, marked) = (found.verdict.clone(), found.commit);
        let log = MemberLog::accept(found, record.encode().map_err(|_| undecodable())?, || {})?;
        // A member that cannot leave this sign is no worse off than after a reboot, so it starts anyway.
        _ = has_run.map(|it| it.leave());
        let vote = Arc::new(Mutex::new(record.vote.clone()));
        let reader = LogReader { view: log.view().clone(), vote };
        let (doubt_over, over) = watch::channel(record.floor.is_none());
        let mut admission =
            Admission::new(stored(&record), log.handle().clone(), confirmation, unconfirmed);
        admission.succession.clone_from(&record.succession);
        let (gate, commit_mark) = (Gate::new(admission), CommitMark::default());
        let mut store = Self {
            log,
            verdict,
            record,
            salvaged_from: None,
            reader,
            doubt_over,
            gate,
            commit_mark,
        };
        store.drop_purged()?;
        store.take_stock(marked)?;
        Ok(match store.record.floor.clone() {
            None => Opened::Sound(store),
            Some(floor) => Opened::InDoubt(store, Doubt { floor, over }),
        })
    }

    /// Reads what only the entries say. `marked` is the commit that the open has found, and erased.
    fn take_stock(&mut self, marked: Option<Position>) -> Result<()> {
        let view = self.log.view().clone();
        let (base, saved) = (view.base(), History::from_ends(self.record.history.clone()));
        if base > self.record.purged.as_ref().map(|id| place(id.index())).unwrap_or_default()
            && let Some(first) = view.entries(base.index + 1, base.index + 1, 0)?.first()
        {
            self.salvaged_from = Some(earliest_known_id::<C>(&decode::<C>(first)?, &saved));
        }
        let last = view.last().index;
        let Some(entry) = view.entries(last, last, 0)?.pop() else { return Ok(()) };
        let id = decode::<C>(&entry)?.log_id();
        self.note_reached(&id);
        {
            let stored = &mut self.gate.lock().stored;
            // A corrupt old entry stops only a member that needs it.
            let history = saved.leading_to(pair::<C>(&id)).or_else(|| {
                let mut history = History::from_ends(self.salvaged_from.iter().map(pair::<C>));
                history.extend(&read_history::<C>(&view).ok()?);
                Some(history)
            });
            stored.history.extend(&history.unwrap_or_else(|| History::from_ends([pair::<C>(&id)])));
            stored.note_durable(Some(id));
            let marked = marked.and_then(|it| stored.history.entry(it.index.0.checked_sub(1)?));
            stored.note_committed(marked.map(|(term, index)| LogIdOf::<C>::new(term, index)));
        }
        self.save_progress().map_err(|cause| Error::Undecodable { what: cause.to_string() })
    }

    /// What the host puts between its network and its `Raft`.
    pub fn gate(&self) -> Gate<C> {
        self.gate.clone()
    }

    /// What this open found, for the host's own log.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// The log's figures for metrics.
    pub fn stats(&self) -> Stats {
        self.log.stats()
    }

    /// A view of the log's health that stays usable after the store is given to `Raft::new`.
    pub fn health(&self) -> Health {
        Health(self.log.handle().clone())
    }

    /// Ends the doubt once the log is submitted that far. It need not be durable yet: the next save
    /// of a vote, which also records the end, will be behind it.
    fn note_reached(&mut self, id: &LogIdOf<C>) {
        let stored = &mut self.gate.lock().stored;
        stored.reached = stored.reached.take().max(Some(id.clone()));
        if self.record.floor.take_if(|floor| *id >= *floor).is_some() {
            stored.floor = None;
            self.doubt_over.send_replace(true);
        }
    }

    /// Submits the record, with the latest commit and history.
    fn save(&mut self) -> io::Result<Ticket> {
        {
            let stored = &self.gate.lock().stored;
            self.record.committed.clone_from(&stored.committed);
            self.record.history = stored.history.ends().to_vec();
        }
        self.log.save(self.record.encode()?).map_err(io::Error::other)
    }

    fn save_progress(&mut self) -> io::Result<()> {
        let is_saved = self.gate.lock().stored.committed == self.record.committed;
        if is_saved { self.save_new_leader() } else { self.save().map(drop) }
    }

    /// If a salvaged log begins with a leader's first entry, only the record can say whose entry came before.
    fn save_new_leader(&mut self) -> io::Result<()> {
        let leader = self.gate.lock().stored.history.ends().last().map(|end| end.0.clone());
        let is_saved = leader.as_ref() == self.record.history.last().map(|end| &end.0);
        if is_saved { Ok(()) } else { self.save().map(drop) }
    }

    async fn save_durably(&mut self) -> io::Result<()> {
        let ticket = self.save()?;
        self.log.handle().durable(ticket).await.map_err(io::Error::other)
    }

    fn drop_purged(&mut self) -> tidemark_log::Result<()> {
        match self.record.purged.as_ref().map(|id| place(id.index())) {
            Some(base) if base > self.log.view().last() => self.log.reset(base).map(drop),
            Some(base) => self.log.truncate_prefix(base.index).map(drop),
            None => Ok(()),
        }
    }

    async fn write_vote(&mut self, vote: VoteOf<C>) -> io::Result<()> {
        self.record.vote = Some(vote.clone());
        let leader = vote.leader_id().clone();
        *self.reader.vote.lock() = Some(vote);
        self.gate.lock().stored.vote = Some(leader.clone());
        self.save_durably().await?;
        self.gate.lock().stored.durable_vote = Some(leader);
        Ok(())
    }

    async fn durably(
        &mut self,
        submit: impl FnOnce(&mut MemberLog) -> tidemark_log::Result<Ticket>,
    ) -> io::Result<()> {
        let ticket = submit(&mut self.log).map_err(io::Error::other)?;
        self.log.handle().durable(ticket).await.map_err(io::Error::other)
    }
}

/// What the record says by itself.
fn stored<C: RaftTypeConfig>(record: &Record<C>) -> Stored<C> {
    let vote = record.vote.as_ref().map(|it| it.leader_id().clone());
    let mut history = History::default();
    if let Some(purged) = &record.purged {
        history.skip_to(pair::<C>(purged), &History::from_ends(record.history.clone()));
    }
    Stored {
        reached: record.purged.clone(),
        durable: record.purged.clone(),
        floor: record.floor.clone(),
        durable_vote: vote.clone(),
        vote,
        history,
        committed: record.purged.clone().max(record.committed.clone()),
        is_replaced: false,
    }
}

impl<C: RaftTypeConfig> Drop for LogStore<C> {
    /// A clean close erases the commit in the ack mark.
    fn drop(&mut self) {
        _ = self.save_progress();
    }
}

impl<C: RaftTypeConfig> RaftLogStorage<C> for LogStore<C> {
    type LogReader = LogReader<C>;

    async fn get_log_state(&mut self) -> io::Result<LogState<C>> {
        let end = self.log.view().last().index.0;
        let last = self.reader.try_get_log_entries(end.saturating_sub(1)..end).await?.pop();
        // openraft needs the id of the entry before those that it may read.
        let last_purged_log_id = self.record.purged.clone().max(self.salvaged_from.clone());
        let last_log_id = last.map(|entry| entry.log_id()).or(last_purged_log_id.clone());
        Ok(LogState { last_purged_log_id, last_log_id })
    }

    async fn get_log_reader(&mut self) -> LogReader<C> {
        self.reader.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<C>) -> io::Result<()> {
        if let Err(replaced) = generation::check(self.record.term(), term_of::<C>(vote)) {
            // If a restart forgot this, the old majority would serve beside its successor.
            self.record.is_replaced = true;
            self.save_durably().await?;
            self.gate.lock().stored.is_replaced = true;
            return Err(io::Error::other(replaced));
        }
        self.gate.lock().check_vote(vote)?;
        self.record.succession = None;
        self.write_vote(vote.clone()).await
    }

    /// Only the gate learns it again after a restart, so that the log's quick open stays quick.
    async fn save_committed(&mut self, committed: Option<LogIdOf<C>>) -> io::Result<()> {
        let stored = &mut self.gate.lock().stored;
        stored.note_committed(committed);
        let [committed, durable] =
            [&stored.committed, &stored.durable].map(LogIdOptionExt::next_index);
        self.commit_mark.raise::<C>(self.log.handle(), Index(committed.min(durable)));
        Ok(())
    }

    /// `Raft::new` calls this, so a host without a gate fails at its first start and not after a reboot.
    ///
    /// Only a member with a full log applies entries before a leader has called. It must purge before it can follow one.
    async fn read_committed(&mut self) -> io::Result<Option<LogIdOf<C>>> {
        let admission = self.gate.lock();
        admission.check_attended()?;
        let Stored { committed, durable, .. } = &admission.stored;
        Ok(committed.clone().filter(|_| committed <= durable && admission.is_log_full()))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<C>) -> io::Result<()>
    where
        I: IntoIterator<Item = C::Entry> + OptionalSend,
        I::IntoIter: OptionalSend,
    {
        self.gate.lock().check_takes_part()?;
        let (mut encoded, mut pairs, mut last_id) = (Vec::new(), Vec::new(), None);
        for entry in entries {
            encoded.push(encode::<C>(&entry)?);
            pairs.push(pair::<C>(last_id.insert(entry.log_id())));
        }
        // A log that has never held anything may begin anywhere.
        if self.log.view().last().index == Index(0)
            && let Some(first) = encoded.first().filter(|first| first.index > Index(1))
        {
            self.log.reset(place(first.index.0 - 2)).map_err(io::Error::other)?;
        }
        self.log.handle().room().await.map_err(io::Error::other)?;
        let ticket = self.log.append(encoded).map_err(io::Error::other)?;
        // A log that has refused the entries may still take a save, which must not end the doubt.
        last_id.as_ref().inspect(|id| self.note_reached(id));
        self.gate.lock().stored.note_appended(pairs);
        let (gate, durable) = (self.gate.clone(), last_id.clone());
        let complete = move |outcome: tidemark_log::Result<()>| {
            gate.lock().stored.note_durable(durable.filter(|_| outcome.is_ok()));
            callback.io_completed(outcome.map_err(io::Error::other));
        };
        self.log.handle().on_durable(ticket, complete);
        self.save_new_leader()
    }

    /// It waits, because a snapshot that contradicts these entries may be installed next.
    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<C>>) -> io::Result<()> {
        let view = self.log.view();
        let kept = last_log_id.map_or(Index(0), |id| place(id.index()).index);
        let from = kept.clamp(view.base().index, view.last().index) + 1;
        self.gate.lock().stored.note_truncated(from.0 - 1);
        self.durably(|log| log.truncate_suffix(from)).await
    }

    /// It does not wait for a sync: if a crash undoes a purge, openraft repeats it.
    async fn purge(&mut self, log_id: LogIdOf<C>) -> io::Result<()> {
        self.note_reached(&log_id);
        if Some(&log_id) > self.record.purged.as_ref() {
            let Admission { stored, senders_history, .. } = &mut *self.gate.lock();
            // A durable snapshot has these entries.
            stored.note_durable(Some(log_id.clone()));
            stored.note_committed(Some(log_id.clone()));
            stored.history.skip_to(pair::<C>(&log_id), senders_history);
        }
        self.salvaged_from.take_if(|first| first.index() <= log_id.index().saturating_add(1));
        self.record.purged = self.record.purged.take().max(Some(log_id));
        self.save()?;
        self.drop_purged().map_err(io::Error::other)
    }
}
