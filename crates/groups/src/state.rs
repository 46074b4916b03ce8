//! The groups as they will be once everything submitted is written, and the one path by which they change.
//!
//! Submitting also writes the groups' *summaries*, a few at a time and in *rounds*. Once a round is complete, a replay can
//! begin at its start. So no rate of appends outruns them, and nothing ever pauses for a checkpoint.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_log::{Disk, Entry, Error, Handle, Position, ReadAhead, Reader, Result, Ticket};

use crate::ballast::Room;
use crate::batch::Batch;
use crate::change::{Change, States};
use crate::places::{Places, Seq};
use crate::stream::{self, Progress, Stream};
use crate::votes::Votes;
use crate::wait::Wait;
use crate::{Config, GroupId};

/// During a round, each byte of a summary waits for so many others.
const ROUND_PACE: u64 = 2;
/// Rounds begin at least so many times their size apart.
const ROUND_SPACING: u64 = 8;

pub(crate) type Wake = Arc<dyn Fn() + Send + Sync>;

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub config: Config,
    pub stream: Handle,
    pub votes: Handle,
    pub votes_progress: Arc<Progress>,
    pub reader: Reader,
    pub ahead: ReadAhead,
    pub state: Mutex<State>,
    /// Wakes the upkeep's thread.
    pub upkeep_is_due: Condvar,
}

pub(crate) struct State {
    pub groups: States,
    /// The groups that the host is examining, or has open.
    pub users: HashMap<GroupId, User>,
    pub stream: Stream,
    pub votes: Votes,
    pub rounds: Rounds,
    /// The groups whose base is higher than the vote log says.
    pub trimmed: BTreeSet<GroupId>,
    /// The groups that have been truncated since their pages were last measured.
    pub unmeasured: BTreeSet<GroupId>,
    /// The tickets of the last removal of a group, in the stream and in the vote log.
    pub last_removal: (Ticket, Ticket),
    /// Whether anything has changed since the last upkeep.
    pub needs_upkeep: bool,
    pub is_closing: bool,
    pub room: Room,
    pub carried_bytes: u64,
}

/// What a group has only while it is open.
#[derive(Default)]
pub(crate) struct User {
    /// Whether the host has accepted what it found.
    pub is_open: bool,
    pub wake: Option<Wake>,
    /// Its operations that wait for the vote log, each with its ticket there.
    pub copies: VecDeque<(Ticket, Ticket)>,
    /// A commit that its next operation will record.
    pub commit: Option<Position>,
    /// Whether it has waited for room, and has not appended since.
    pub has_room: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Rounds {
    /// The start of the round under way, and the last group that it has summarized.
    current: Option<(Seq, Option<GroupId>)>,
    /// [`Stream::bytes`] when the last round began, and when the next summary is due.
    began_at: u64,
    due_at: u64,
    /// The size of the last complete round, and of the present one so far.
    pub bytes: u64,
    current_bytes: u64,
    /// Where a replay began before the last round. It does so again if the end of that round is damaged.
    pub earlier_start: Seq,
}

impl Rounds {
    /// How far apart rounds begin.
    pub fn spacing(&self, config: &Config) -> u64 {
        config.replay_bytes.max(ROUND_SPACING * self.bytes)
    }
}

/// What some consecutive changes do to their group.
#[expect(clippy::struct_excessive_bools, reason = "they may do any of these")]
struct Touch {
    id: GroupId,
    needs_copy: bool,
    appends: bool,
    trims: bool,
    cuts: bool,
    removes: bool,
}

impl Touch {
    fn of(changes: &[(GroupId, Change)]) -> Self {
        let has = |test: fn(&Change) -> bool| changes.iter().any(|it| test(&it.1));
        Self {
            id: changes[0].0,
            needs_copy: has(Change::needs_copy),
            appends: has(|it| matches!(it, Change::Append { .. })),
            trims: has(|it| matches!(it, Change::TruncatePrefix(_))),
            cuts: has(|it| matches!(it, Change::TruncateSuffix(_))),
            removes: has(|it| matches!(it, Change::Remove)),
        }
    }
}

impl Shared {
    /// Queues a batch, or refuses it and changes nothing.
    pub fn submit(&self, mut batch: Batch) -> Result<Ticket> {
        let copied_ticket = self.copied_ticket()?;
        let mut guard = self.state.lock();
        let state = &mut *guard;
        // All that is queued is in memory, and asking the log would disturb its writer.
        let is_full =
            state.stream.recent_bytes >= self.config.log.queue_bytes_max && self.is_backlogged();
        batch.check(&state.groups, state.stream.session)?;
        for (id, change) in &batch.changes {
            let user = || state.users.get(id);
            match change {
                Change::Append { .. } if state.room.is_full() => {
                    return Err(Error::Full { path: self.config.log.dir.clone() });
                }
                Change::Append { .. } if is_full && !user().is_some_and(|user| user.has_room) => {
                    return Err(Error::Busy { queued_bytes: self.stream.queued_bytes() });
                }
                // Whoever has the old group open would write to the new one.
                Change::Create(_) if user().is_some_and(|user| user.is_open) => {
                    return Err(Error::Group { id: *id, problem: "is still open" });
                }
                _ => {}
            }
        }

        // Nothing changes before the stream has taken the batch, since it may refuse it.
        let touched: Vec<_> = batch.changes.chunk_by(|a, b| a.0 == b.0).map(Touch::of).collect();
        let commit_of = |it: &Touch| {
            let commit =
                state.users.get(&it.id)?.commit.filter(|_| state.groups.contains_key(&it.id));
            Some((it.id, Change::Commit(commit?)))
        };
        batch.changes.splice(..0, touched.iter().filter_map(commit_of));
        let mut control = state.stream.begin_control(batch.entries.len());
        batch.changes.iter().for_each(|(id, change)| change.encode(*id, &mut control));
        let mut next = state.stream.next;
        batch.entries.iter_mut().for_each(stream::make_record);
        let stamp = state.stream.append(batch.entries, control)?;

        let (mut wakes, mut copied) = (Vec::<(Wake, bool)>::new(), BTreeSet::new());
        for &Touch { id, needs_copy, appends, trims, cuts, .. } in &touched {
            if needs_copy {
                copied.insert(id);
            } else if trims {
                state.trimmed.insert(id);
            }
            if trims || cuts {
                state.unmeasured.insert(id);
            }
            let Some(user) = state.users.get_mut(&id) else { continue };
            user.has_room &= !appends;
            user.commit = None;
            wakes.extend(user.wake.clone().map(|wake| (wake, needs_copy)));
        }
        for (id, change) in batch.changes {
            change.apply(id, &mut state.groups, stamp, &mut next);
        }
        assert_eq!(next, stamp.seq, "each entry has found its group");
        let ticket = state.stream.ticket;
        if !copied.is_empty() {
            state.votes.copy(copied.iter().copied(), &state.groups)?;
            for id in &copied {
                state.trimmed.remove(id);
                let Some(user) = state.users.get_mut(id) else { continue };
                user.copies.drain(..user.copies.partition_point(|copy| copy.1 <= copied_ticket));
                user.copies.push_back((ticket, state.votes.ticket));
            }
        }
        if touched.iter().any(|it| it.removes) {
            state.last_removal = (ticket, state.votes.ticket);
        }
        state.write_due_summaries(&self.config)?;
        if !std::mem::replace(&mut state.needs_upkeep, true) {
            self.upkeep_is_due.notify_one();
        }
        let copy_ticket = state.votes.ticket;
        drop(guard);

        for (wake, needs_copy) in wakes {
            if needs_copy {
                let wake = wake.clone();
                self.votes.on_durable(copy_ticket, move |_| wake());
            }
            self.stream.on_durable(ticket, move |_| wake());
        }
        Ok(ticket)
    }

    /// How far the vote log is durable. It fails if that has stopped.
    pub fn copied_ticket(&self) -> Result<Ticket> {
        if self.votes_progress.has_failed.load(Ordering::Acquire) {
            return self.votes.durable_ticket();
        }
        Ok(Ticket(self.votes_progress.durable.load(Ordering::Acquire)))
    }

    pub fn is_backlogged(&self) -> bool {
        self.stream.queued_bytes() >= self.config.log.queue_bytes_max
    }

    pub fn wait_for(&self, ticket: Ticket, copy_ticket: Ticket) -> Wait {
        Wait { stream: self.stream.durable(ticket), votes: Some(self.votes.durable(copy_ticket)) }
    }

    /// Waits for all that has been submitted.
    pub fn flush(&self, state: MutexGuard<State>) -> Wait {
        let (ticket, copy_ticket) = (state.stream.ticket, state.votes.ticket);
        drop(state);
        self.wait_for(ticket, copy_ticket)
    }

    /// Tells every open group that the log has stalled or failed.
    pub fn wake_all(&self) {
        let wakes: Vec<_> = self.state.lock().users.values().map(|it| it.wake.clone()).collect();
        wakes.into_iter().flatten().for_each(|wake| wake());
    }
}

impl State {
    pub fn new(config: &Config, groups: States, stream: Stream, votes: Votes) -> Self {
        let (due_at, earlier_start) = (config.replay_bytes, stream.replay_from);
        Self {
            unmeasured: groups.keys().copied().collect(),
            last_removal: Default::default(),
            groups,
            users: HashMap::default(),
            stream,
            votes,
            rounds: Rounds { due_at, earlier_start, ..Rounds::default() },
            trimmed: BTreeSet::new(),
            needs_upkeep: true,
            is_closing: false,
            room: Room::default(),
            carried_bytes: 0,
        }
    }

    pub fn write_due_summaries(&mut self, config: &Config) -> Result<()> {
        let overdue = self.stream.bytes.checked_sub(self.rounds.due_at);
        overdue.map_or(Ok(()), |overdue| self.continue_round(config, overdue))
    }

    /// Writes the summaries that so many `overdue` bytes of other records have paid for, and at least one.
    pub fn continue_round(&mut self, config: &Config, overdue: u64) -> Result<()> {
        let Self { groups, stream, rounds, .. } = self;
        if rounds.current.is_none() {
            (rounds.began_at, rounds.current_bytes) = (stream.bytes, 0);
        }
        let (start, mut after) = rounds.current.take().unwrap_or((stream.next, None));
        let before = stream.bytes;
        loop {
            let rest = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
            let (mut records, mut summaries, mut former) = (Vec::new(), Vec::new(), Vec::new());
            let wanted = (overdue / ROUND_PACE).saturating_sub(stream.bytes - before);
            let mut is_complete = true;
            for (&id, group) in groups.range_mut(rest) {
                if summaries.len() as u64 > wanted.min(1 << 20) {
                    is_complete = false;
                    break;
                }
                let unpaged = group.places.page_out(config.page_runs_min(), |page| {
                    records.push(Entry { payload: page.into(), ..Entry::default() });
                    stream.next + (records.len() as u64 - 1)
                });
                former.extend(unpaged.map(|places| (id, places)));
                Change::encode_summary(id, group, &mut summaries);
                after = Some(id);
            }
            rounds.current_bytes += summaries.len() as u64;
            let mut control = stream.begin_control(records.len());
            control.extend(summaries);
            stream.append(records, control).inspect_err(|_| put_back(groups, former))?;
            if is_complete {
                // Only a record behind the last summary may say so, since a crash can end the stream at any record.
                rounds.earlier_start = std::mem::replace(&mut stream.replay_from, start);
                stream.append(Vec::new(), stream.begin_control(0))?;
                rounds.bytes = rounds.current_bytes;
                rounds.due_at = rounds.began_at + rounds.spacing(config);
                return Ok(());
            }
            if let Some(ahead) = ((stream.bytes - before) * ROUND_PACE).checked_sub(overdue) {
                rounds.current = Some((start, after));
                rounds.due_at = stream.bytes + ahead;
                return Ok(());
            }
        }
    }
}

/// Gives the groups their `former` places again, since the stream has refused the records that the new ones name.
pub(crate) fn put_back(groups: &mut States, former: Vec<(GroupId, Places)>) {
    for (id, places) in former {
        groups.get_mut(&id).expect("the lock has been held").places = places;
    }
}

impl fmt::Debug for Shared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Shared").field("dir", &self.config.log.dir).finish_non_exhaustive()
    }
}
