//! What the host holds: the open log, and each of its groups.

use std::ops::Deref;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidemark_log::disk::Lock;
use tidemark_log::{
    Copied, Disk, Entry, Error, Index, Log, Meta, Position, Result, Term, Terms, Ticket, Verdict,
};

use crate::change::Change;
use crate::group::GroupState;
use crate::open::{Findings, Opened};
use crate::read::Source;
use crate::state::{Shared, State, User, Wake};
use crate::upkeep::Unreadable;
use crate::{Batch, Config, Found, GroupId, Holder, Wait};

/// An open log of many groups. It has nine threads, however many there are.
///
/// Dropping it closes it, and waits for that. Its groups then fail with [`Error::Closed`].
#[derive(Debug)]
pub struct Groups {
    shared: Arc<Shared>,
    findings: Findings,
    unreadable: Arc<Unreadable>,
    upkeep: Option<JoinHandle<()>>,
    logs: Option<[Log; 2]>,
    _lock: Box<dyn Lock>,
}

/// Figures for the host's metrics.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Stats {
    /// How many groups there are.
    pub groups: usize,
    /// About how large the entries are that the groups have not removed.
    pub live_bytes: u64,
    /// How much has been carried forward since the open.
    pub carried_bytes: u64,
    /// Those of the log that has the entries.
    pub stream: tidemark_log::Stats,
    /// Those of the log that has the second copy of the votes.
    pub votes: tidemark_log::Stats,
}

impl Found {
    /// Repairs the log, and opens it. Each group keeps its verdict until the host has accepted that.
    pub fn open(self) -> Result<Groups> {
        let Opened { shared, logs, lock, findings } = self.recover()?;
        let unreadable = Arc::<Unreadable>::default();
        let (theirs, their_list) = (shared.clone(), unreadable.clone());
        let upkeep = thread::Builder::new().name("log-upkeep".into());
        let upkeep = upkeep.spawn(move || theirs.run_upkeep(&their_list)).map_err(|cause| {
            let path = shared.config.log.dir.clone();
            Error::Io { action: "start a thread for", path, cause: Arc::new(cause) }
        })?;
        Ok(Groups {
            shared,
            findings,
            unreadable,
            upkeep: Some(upkeep),
            logs: Some(logs),
            _lock: lock,
        })
    }
}

impl Groups {
    /// The first half of opening: locks the directory, and finds out what it holds.
    ///
    /// It fails with [`Error::MetaLost`] if both copies of some vote may be gone.
    pub fn examine(disk: Arc<dyn Disk>, config: Config) -> Result<Found> {
        Found::examine(disk, config)
    }

    /// The groups that exist, in order.
    pub fn ids(&self) -> Vec<GroupId> {
        self.shared.state.lock().groups.keys().copied().collect()
    }

    /// The first half of opening or creating a group. It reads no file, and fails if the group is open.
    ///
    /// All that it finds is durable. So it waits for the disk if the group has been opened or created since the log was opened,
    /// or may just have been removed.
    pub fn examine_group(&self, id: GroupId) -> Result<FoundGroup> {
        let mut state = self.shared.state.lock();
        if state.users.contains_key(&id) {
            return Err(Error::Group { id, problem: "is open already" });
        }
        state.users.insert(id, User::default());
        let session = state.stream.session;
        let is_in_use = state.groups.get(&id).is_some_and(|it| it.header.opened_in == session);
        let removal = (!state.groups.contains_key(&id)).then_some(state.last_removal);
        drop(state);
        let group = Group(GroupHandle { shared: self.shared.clone(), id });
        if is_in_use {
            self.flush().wait()?;
        } else if let Some((ticket, copy_ticket)) = removal {
            self.shared.wait_for(ticket, copy_ticket).wait()?;
        }

        let (state, now) = (self.shared.state.lock(), self.shared.disk.uptime());
        let found = state.groups.get(&id);
        let opened_in = found.map_or(session, |it| it.header.opened_in);
        let closed_at = found.map(|it| it.header.closed_at.unwrap_or(now));
        let stopped_at = match session.checked_sub(opened_in) {
            Some(0) => closed_at,
            // A process that wakes from a pause closes its groups late.
            Some(1) => self.findings.stopped_at.min(closed_at),
            _ => None,
        };
        let (meta, terms, commit) = found
            .map(|it| (it.header.meta.clone(), it.terms.clone(), it.commit))
            .unwrap_or_default();
        let is_held = commit.index.0 > 0 && terms.term(commit.index) == Some(commit.term);
        Ok(FoundGroup {
            fresh: found.is_none(),
            meta,
            verdict: found.and_then(GroupState::verdict).unwrap_or(Verdict::Clean),
            commit: is_held.then_some(commit),
            terms,
            copied: self.findings.copied_since(opened_in),
            stopped_for: stopped_at.map(|it| now.saturating_sub(it)),
            ran_at: stopped_at.unwrap_or(now),
            group,
        })
    }

    /// Queues a batch, or refuses all of it and changes nothing. It never waits for the disk.
    ///
    /// Each of its groups must have been opened or created since the log was opened, unless the batch only removes it.
    pub fn submit(&self, batch: Batch) -> Result<Ticket> {
        self.shared.submit(batch)
    }

    /// Waits until this operation and all before it, of any group, survive a power loss.
    pub fn durable(&self, ticket: Ticket) -> Wait {
        let copy_ticket = self.shared.state.lock().votes.ticket;
        self.shared.wait_for(ticket, copy_ticket)
    }

    /// As [`durable`](Self::durable), with a callback: see [`GroupHandle::on_durable`].
    pub fn on_durable(&self, ticket: Ticket, callback: impl FnOnce(Result<()>) + Send + 'static) {
        let copy_ticket = self.shared.state.lock().votes.ticket;
        on_both(&self.shared, ticket, copy_ticket, callback);
    }

    /// Waits for all that has been submitted.
    pub fn flush(&self) -> Wait {
        self.shared.flush(self.shared.state.lock())
    }

    /// The groups that keep old segments on the disk, the largest first. Have each take a snapshot and truncate its prefix.
    /// Otherwise the log soon copies those entries to its end.
    pub fn holders(&self) -> Vec<Holder> {
        self.shared.holders()
    }

    /// Does now, on this thread, what the log does in the background: it carries old entries forward, and lets segments go.
    /// It also tries again the entries that could not be read.
    pub fn tidy(&self) -> Result<()> {
        self.unreadable.lock().clear();
        self.shared.tidy(&self.unreadable)
    }

    /// See [`Handle::set_short_of_space`](tidemark_log::Handle::set_short_of_space).
    pub fn set_short_of_space(&self, short: bool) {
        let mut state = self.shared.state.lock();
        state.room.host_is_short = short;
        self.shared.stream.set_short_of_space(state.room.is_short());
    }

    /// Identifies the log and its copies, wherever they lie.
    pub fn log_id(&self) -> u64 {
        self.findings.log_id
    }

    /// The disk that it was opened on.
    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.shared.disk
    }

    /// The settings that it was opened with.
    pub fn config(&self) -> &Config {
        &self.shared.config
    }

    /// Figures for metrics.
    pub fn stats(&self) -> Stats {
        let (stream, votes) = (self.shared.stream.stats(), self.shared.votes.stats());
        let state = self.shared.state.lock();
        let (groups, carried_bytes) = (state.groups.len(), state.carried_bytes);
        Stats { groups, live_bytes: state.live_bytes(), carried_bytes, stream, votes }
    }

    /// Makes everything submitted durable, and records that the log was closed cleanly.
    pub fn close(mut self) -> Result<()> {
        self.stop()
    }

    fn stop(&mut self) -> Result<()> {
        self.shared.state.lock().is_closing = true;
        self.shared.upkeep_is_due.notify_one();
        // Closing the logs ends any wait of the upkeep.
        let closed = self.logs.take().map(|logs| logs.map(Log::close));
        if let Some(upkeep) = self.upkeep.take() {
            upkeep.join().map_err(|_| Error::Panicked { thread: "log-upkeep" })?;
        }
        closed.into_iter().flatten().collect()
    }
}

impl Drop for Groups {
    fn drop(&mut self) {
        _ = self.stop();
    }
}

/// What [`Groups::examine_group`] found. The fields are those of [`tidemark_log::Found`], and so are the host's duties.
#[derive(Debug)]
pub struct FoundGroup {
    /// There is no such group yet.
    pub fresh: bool,
    /// The last record that was saved, or the default in a fresh group.
    pub meta: Meta,
    /// Whether entries may have been lost since the group was last opened. The mark of a loss assumes that all the lost
    /// entries were this group's. A torn write is reported only for [the whole log](Found::verdict).
    pub verdict: Verdict,
    /// An entry that was [called committed](GroupHandle::set_commit). Opening the group erases it.
    pub commit: Option<Position>,
    /// The extent and terms of its entries.
    pub terms: Terms,
    /// Whether the directory has looked like an old copy since the group was last opened.
    pub copied: Option<Copied>,
    /// How long ago the group was last open, if that was in this process, or in the last one and the runtime directory
    /// vouches for it.
    pub stopped_for: Option<Duration>,
    /// The uptime at that moment, or else at the examination.
    ran_at: Duration,
    group: Group,
}

impl FoundGroup {
    /// Has the whole log [hold a lease](GroupHandle::hold_lease) that goes on from this group's last run. It fails if that
    /// has lapsed.
    pub fn keep_lease(&self, length: Duration) -> Result<()> {
        self.begin_lease(length);
        let paused = self.group.shared.disk.uptime().saturating_sub(self.ran_at);
        if paused > length { Err(Error::LeaseLapsed { paused, lease: length }) } else { Ok(()) }
    }

    /// Has the whole log [hold a lease](GroupHandle::hold_lease) from now on.
    pub fn begin_lease(&self, length: Duration) {
        self.group.hold_lease(length);
    }

    /// Submits `meta`, and opens or creates the group. After a crash, the next open either finds `meta`, or all that this
    /// one did. It does not wait for the disk.
    ///
    /// `wake` is called when more of this group has become durable, and when the log stalls or fails. It may run on any
    /// thread, also in a call that submits, and must not block.
    pub fn accept(self, meta: Meta, wake: impl Fn() + Send + Sync + 'static) -> Result<Group> {
        self.take(meta, Some(Arc::new(wake)))
    }

    /// As [`accept`](Self::accept), for a host that waits for its tickets.
    pub fn open(self, meta: Meta) -> Result<Group> {
        self.take(meta, None)
    }

    fn take(self, meta: Meta, wake: Option<Wake>) -> Result<Group> {
        let group = self.group;
        // Whatever becomes durable from here on must wake the host, and that includes this change.
        group.user(|user, _| user.wake = wake);
        group.change(if self.fresh { Change::Create(meta) } else { Change::Open(meta) })?;
        group.user(|user, _| user.is_open = true);
        Ok(group)
    }
}

/// An open group. No method waits for the disk, and each is described at [`Batch`]. Dropping it closes the group.
#[derive(Debug)]
pub struct Group(GroupHandle);

impl Group {
    /// A handle that can be cloned and sent to other threads. It does not keep the group open.
    pub fn handle(&self) -> GroupHandle {
        self.0.clone()
    }

    /// Adds entries.
    pub fn append(&self, entries: Vec<Entry>) -> Result<Ticket> {
        self.submit(|batch, id| batch.append(id, entries))
    }

    /// Removes the entries from `from` on.
    pub fn truncate_suffix(&self, from: Index) -> Result<Ticket> {
        self.submit(|batch, id| batch.truncate_suffix(id, from))
    }

    /// Removes the entries up to `through`.
    pub fn truncate_prefix(&self, through: Index) -> Result<Ticket> {
        self.submit(|batch, id| batch.truncate_prefix(id, through))
    }

    /// Empties the group's log.
    pub fn reset(&self, base: Position) -> Result<Ticket> {
        self.submit(|batch, id| batch.reset(id, base))
    }

    /// Replaces the meta record.
    pub fn save(&self, meta: Meta) -> Result<Ticket> {
        self.submit(|batch, id| batch.save(id, meta))
    }

    /// Drops the group with its vote. Wait for that with [`Groups::durable`].
    pub fn remove(self) -> Result<Ticket> {
        self.submit(Batch::remove)
    }

    fn submit(&self, fill: impl FnOnce(&mut Batch, GroupId) -> &mut Batch) -> Result<Ticket> {
        let mut batch = Batch { changes: Vec::with_capacity(1), ..Batch::default() };
        fill(&mut batch, self.id);
        self.shared.submit(batch)
    }
}

impl Deref for Group {
    type Target = GroupHandle;

    fn deref(&self) -> &GroupHandle {
        &self.0
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        if self.user(|user, _| user.is_open) == Some(true) {
            // A copy of the disk may run this group while the log goes on with the others. If this is refused, the group
            // is gone, or one of the two logs has stopped and the lease is no longer renewed.
            _ = self.change(Change::Close(self.shared.stream.ran_at()));
        }
        let user = self.shared.state.lock().users.remove(&self.id);
        // Its callback may own anything, so it is dropped outside the lock.
        drop(user);
    }
}

/// Reads a group and waits for it, from any thread. Clones are cheap.
///
/// Reads see everything that has been submitted, durable or not. A group that has been removed is empty.
#[derive(Clone, Debug)]
pub struct GroupHandle {
    shared: Arc<Shared>,
    id: GroupId,
}

impl GroupHandle {
    /// The host's name for it.
    pub fn id(&self) -> GroupId {
        self.id
    }

    /// The position just before the first entry.
    pub fn base(&self) -> Position {
        self.look(Terms::base)
    }

    /// The last entry, or the base if there is none.
    pub fn last(&self) -> Position {
        self.look(Terms::last)
    }

    /// The term at `index`, from the base to the last entry.
    pub fn term(&self, index: Index) -> Option<Term> {
        self.look(|terms| terms.term(index))
    }

    /// The terms of all its entries.
    pub fn terms(&self) -> Terms {
        self.look(Terms::clone)
    }

    /// As [`read`](Self::read), but it stops before damage, and fails with [`Error::Damaged`] only if that has hit the first
    /// entry. So ask again from where it ends.
    pub fn entries(&self, from: Index, mut through: Index, bytes_max: usize) -> Result<Vec<Entry>> {
        loop {
            match self.read(from, through, bytes_max) {
                Err(Error::Damaged { from: bad, .. }) if bad > from.max(self.base().index + 1) => {
                    through = bad - 1;
                }
                outcome => return outcome,
            }
        }
    }

    /// The part of that range that the group has: its first entry, and then about as many as fit into `bytes_max`, but no
    /// more. It fails if any of those cannot be read.
    pub fn read(&self, from: Index, through: Index, bytes_max: usize) -> Result<Vec<Entry>> {
        if let Some(entries) = self.in_memory(from, through, bytes_max) {
            return Ok(entries);
        }
        self.shared.old_entries(self.id, (from, through), bytes_max)
    }

    /// As [`read`](Self::read), if that needs no file.
    pub fn in_memory(&self, from: Index, through: Index, bytes_max: usize) -> Option<Vec<Entry>> {
        self.shared.entries(self.id, (from, through), bytes_max, Source::Memory).ok().flatten()
    }

    /// Waits until this operation, and all of this group before it, survive a power loss.
    pub fn durable(&self, ticket: Ticket) -> Wait {
        self.shared.wait_for(ticket, self.copy_ticket(ticket))
    }

    /// As [`durable`](Self::durable), for a host that wants a callback. If the outcome is known already, `callback` runs at
    /// once. Otherwise it runs on one of the log's threads, and must not block. A later ticket's may run first.
    pub fn on_durable(&self, ticket: Ticket, callback: impl FnOnce(Result<()>) + Send + 'static) {
        on_both(&self.shared, ticket, self.copy_ticket(ticket), callback);
    }

    /// The ticket up to which this group's operations are durable, for a host that polls. It fails if the log has stopped.
    pub fn durable_ticket(&self) -> Result<Ticket> {
        let (durable, copied) =
            (self.shared.stream.durable_ticket()?, self.shared.votes.durable_ticket()?);
        let first_uncopied =
            self.user(|user, _| user.copies.iter().find(|it| it.1 > copied).copied());
        let first_uncopied = first_uncopied.ok_or(Error::Closed)?;
        Ok(first_uncopied.map_or(durable, |(ticket, _)| durable.min(Ticket(ticket.0 - 1))))
    }

    /// Waits until the queue has room. This group's next append is then not refused as [`Busy`](Error::Busy).
    pub fn room(&self) -> Wait {
        let is_full = self.shared.is_backlogged();
        let latest = self.user(|user, latest| {
            user.has_room = true;
            latest
        });
        self.shared.stream.durable(latest.filter(|_| is_full).unwrap_or_default()).into()
    }

    /// Whether the queue is full. If it is, the group is woken once all that is in it now is durable.
    pub fn is_backlogged(&self) -> bool {
        let is_full = self.shared.is_backlogged();
        let waiting = is_full.then(|| self.user(|user, latest| Some((user.wake.clone()?, latest))));
        if let Some((wake, latest)) = waiting.flatten().flatten() {
            self.shared.stream.on_durable(latest, move |_| wake());
        }
        is_full
    }

    /// Whether the log was opened on a full disk, and refuses appends with [`Error::Full`] until truncations have made room.
    pub fn is_full(&self) -> bool {
        self.shared.state.lock().room.is_full()
    }

    /// Says how far the host knows the group to be committed. That goes to the disk with the group's next operation.
    pub fn set_commit(&self, commit: Position) {
        if commit.index <= self.last().index {
            self.user(|user, _| user.commit = Some(commit));
        }
    }

    /// Records the commit now, if it is new.
    pub fn flush_commit(&self) -> Result<()> {
        let commit = self.user(|user, _| user.commit.take()).flatten();
        commit.map_or(Ok(()), |commit| self.change(Change::Commit(commit)).map(drop))
    }

    /// See [`Handle::hold_lease`](tidemark_log::Handle::hold_lease). A lapse stops all groups.
    pub fn hold_lease(&self, length: Duration) {
        self.shared.stream.hold_lease(length);
    }

    /// See [`Handle::check_lease`](tidemark_log::Handle::check_lease).
    pub fn check_lease(&self) -> Result<()> {
        self.shared.stream.check_lease()
    }

    /// Whether the disk has stalled: see [`stall_threshold`](tidemark_log::Config::stall_threshold).
    pub fn is_stalled(&self) -> bool {
        self.shared.stream.is_stalled() || self.shared.votes.is_stalled()
    }

    /// The figures of the log that has all groups' entries.
    pub fn stats(&self) -> tidemark_log::Stats {
        self.shared.stream.stats()
    }

    fn change(&self, change: Change) -> Result<Ticket> {
        let mut batch = Batch::default();
        batch.push(self.id, change);
        self.shared.submit(batch)
    }

    fn look<T>(&self, at: impl FnOnce(&Terms) -> T) -> T {
        let state = self.shared.state.lock();
        at(state.groups.get(&self.id).map_or(&Terms::default(), |group| &group.terms))
    }

    /// Shows `work` the open group and the log's latest ticket.
    fn user<T>(&self, work: impl FnOnce(&mut User, Ticket) -> T) -> Option<T> {
        let State { users, stream, .. } = &mut *self.shared.state.lock();
        users.get_mut(&self.id).map(|user| work(user, stream.ticket))
    }

    /// What the vote log must reach before `ticket` is durable for this group.
    fn copy_ticket(&self, ticket: Ticket) -> Ticket {
        let state = self.shared.state.lock();
        let Some(user) = state.users.get(&self.id) else { return state.votes.ticket };
        user.copies.iter().rfind(|it| it.0 <= ticket).map_or(Ticket(0), |it| it.1)
    }
}

fn on_both(
    shared: &Shared,
    ticket: Ticket,
    copy_ticket: Ticket,
    callback: impl FnOnce(Result<()>) + Send + 'static,
) {
    if shared.copied_ticket().is_ok_and(|copied| copied >= copy_ticket) {
        return shared.stream.on_durable(ticket, callback);
    }
    let votes = shared.votes.clone();
    shared.stream.on_durable(ticket, move |outcome| match outcome {
        Ok(()) => votes.on_durable(copy_ticket, callback),
        failure => callback(failure),
    });
}
