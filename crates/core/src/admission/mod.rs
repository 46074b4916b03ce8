//! The one place where a client's call is let in, made to wait, refused, or tried again.
//!
//! A call passes two checks. It first takes some *units* of its connection's *share*, and waits if the
//! connection has used them all, so that a greedy client slows only itself. It then needs room on the
//! node. A write that finds too many others under way waits for its connection's turn, for as long as there
//! is memory for it. But a node that is [overloaded](overload) refuses it, which costs the leader nothing.
//! A node that is [flooded with reads](read_flood) likewise refuses those that it cannot serve soon.
//!
//! Every call is first attempted with a small [`Allowance`]. One that turns out to need a long scan or
//! a large reply comes back unapplied, and is attempted again as a *costly* call. A connection has only
//! two of those under way, so connections take turns at the few threads that serve them.
//!
//! A call stays here until the router has answered it, even if its client has left. Otherwise a client
//! could queue any amount of work by cancelling each call as soon as it was admitted. A call that hangs on
//! the disk keeps only its memory: the node may still be able to pass new calls on to the leader.

mod open;
mod overload;
mod read_flood;
mod schedule;
mod surge;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::task::Waker;
use std::time::Duration;

use slab::Slab;
use tidemark_kv::{Cancellation, Refusal};
use tidemark_log::{Index, Term};
use tidemark_mutant::mutant;

use self::open::{Kind, Open, Stage, raised_allowance};
pub use self::overload::Room;
use self::overload::{Success, WriteLimit};
pub(crate) use self::read_flood::ReadLimit;
use self::schedule::Schedule;
use crate::call::{Allowance, Answer, CALL_TICKS_MAX, CallHandle, Operation};
use crate::failure::Failure;
use crate::writes::Limits;

/// A call takes one unit, and one more for each of these in its request.
const UNIT_BYTES: usize = 4 << 10;
/// A call that names a range or many keys takes this many more: it may visit a thousand rows.
const WIDE_UNITS: usize = 31;
const COSTLY_CALLS_MAX: usize = 2;
/// How often a call is attempted before its client is told of contention.
const ATTEMPTS_MAX: u8 = 7;
/// The memory that an open call takes in addition to its request.
const CALL_OVERHEAD_BYTES: usize = 2 << 10;
/// Renewals of leases count as this connection, so that they never wait behind their own client's writes.
const URGENT_CONNECTION: u64 = u64::MAX - 1;

/// What the host keeps of a call in order to answer it.
pub trait Client {
    /// Whether nobody waits for the answer any more. If somebody does, `waker` must be woken when they
    /// leave. Only a call that has waited for more than a tick is asked.
    fn has_left(&mut self, waker: &Waker) -> bool;

    /// Sets aside memory for a reply of this size, in place of any that was set aside before. Returns
    /// whether there is that much.
    fn reserve_reply(&mut self, bytes: usize) -> bool;

    /// Whether its connection has read enough of its replies for a write to begin, whose reply cannot be refused.
    fn keeps_up(&self) -> bool {
        true
    }

    /// Whether it makes any further attempts itself. A standby does, since it must have the memory for the reply.
    fn is_relay(&self) -> bool {
        false
    }
}

/// A call that has just arrived.
#[derive(Debug)]
pub struct NewCall<C> {
    /// Comes back with the answer.
    pub client: C,
    /// Calls with the same number count against the same share.
    pub connection: u64,
    /// What the client asks for.
    pub operation: Operation,
    /// The resources that the first attempt may use.
    pub allowance: Allowance,
    /// After so many ticks, work on the call ends wherever that is safe.
    pub timeout_ticks: u64,
}

/// One attempt at a call, for the router.
pub(crate) struct Attempt {
    pub handle: CallHandle,
    pub operation: Operation,
    pub allowance: Allowance,
    pub cancellation: Cancellation,
    /// Whether it came as an [`Operation::PassedRead`].
    pub has_passed: bool,
}

#[derive(Default)]
struct Share {
    used: usize,
    waiting: VecDeque<CallHandle>,
    /// Whether its connection is in [`Admission::line`].
    is_in_line: bool,
}

pub(crate) struct Admission<C> {
    limits: Limits,
    now: u64,
    clock: Duration,
    calls: Slab<Open<C>>,
    /// A call is due in the tick after it enters a stage, at its [`Open::next_look`], and when its client leaves.
    schedule: Schedule,
    /// The connections whose next write waits only for room on the node. They take turns, a write at a time.
    line: VecDeque<u64>,
    /// Whether the disk held calls up at the last tick.
    was_stalled: bool,
    /// The shares of each connection that has open calls.
    connections: HashMap<u64, [Share; 3], foldhash::fast::FixedState>,
    /// The size of the requests of all those calls.
    request_bytes: usize,
    /// How many calls the router has, how many of them are writes, and the size of their requests.
    routed: usize,
    routed_writes: usize,
    routed_bytes: usize,
    /// The units of the ordinary ones among those writes.
    routed_write_units: usize,
    write_limit: WriteLimit,
    /// How many of the open calls are reads.
    reads: usize,
    read_limit: ReadLimit,
    admitted: VecDeque<CallHandle>,
    answered: Vec<(C, Answer)>,
}

impl<C: Client> Admission<C> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            now: 0,
            clock: Duration::ZERO,
            calls: Slab::new(),
            schedule: Schedule::new(),
            line: VecDeque::new(),
            was_stalled: false,
            connections: HashMap::default(),
            request_bytes: 0,
            routed: 0,
            routed_writes: 0,
            routed_bytes: 0,
            routed_write_units: 0,
            write_limit: WriteLimit::new(),
            reads: 0,
            read_limit: ReadLimit::default(),
            admitted: VecDeque::new(),
            answered: Vec::new(),
        }
    }

    pub fn set_clock(&mut self, clock: Duration) {
        self.clock = clock;
        self.write_limit.set_clock(clock);
    }

    /// Takes the leader's term, if there is a leader, and the commit index.
    pub fn set_progress(&mut self, leader: Option<Term>, committed: Index) {
        if self.write_limit.set_leader(leader) {
            self.read_limit.note_held_up(self.clock);
        }
        self.write_limit.set_committed(committed);
    }

    /// The room for writes, if any more would be refused.
    pub fn write_room(&self) -> Option<Room> {
        let room = self.write_limit.room(self.routed_write_units);
        let room = room.filter(|_| self.write_limit.is_shedding())?;
        let places_max = self.limits.open_writes_max;
        let places = Room::under(places_max - places_max / 5, self.routed_writes);
        Some(if places.units < room.units { places } else { room })
    }

    /// The room for reads, if any more would be refused.
    pub fn read_room(&self) -> Option<Room> {
        self.read_limit.room()
    }

    /// The host has refused calls for lack of memory. That counts towards an overload if a backlog here is why.
    pub fn note_host_full(&mut self) {
        self.read_limit.note_full(self.reads);
        if !self.line.is_empty() {
            self.write_limit.note_full();
        }
    }

    pub fn receive(&mut self, call: NewCall<C>) {
        let NewCall { client, connection, operation, allowance, timeout_ticks } = call;
        let (operation, has_passed) = match operation {
            Operation::PassedRead(request) => (Operation::Kv(request), true),
            operation => (operation, false),
        };
        let connection = if operation.is_urgent() { URGENT_CONNECTION } else { connection };
        let request_bytes = operation.request_bytes();
        let wide_units = if operation.is_wide() { WIDE_UNITS } else { 0 };
        let kind = if operation.is_read() { Kind::Read } else { Kind::Write };
        self.request_bytes += request_bytes;
        let handle = self.calls.insert(Open {
            client: Some(client),
            connection,
            operation,
            has_passed,
            allowance,
            cancellation: Cancellation::default(),
            arrived_at: self.clock,
            deadline: self.now.saturating_add(timeout_ticks),
            request_bytes,
            units: (1 + wide_units + request_bytes / UNIT_BYTES).min(self.limits.share_units),
            kind,
            attempts: 0,
            stage: Stage::Waiting(kind),
            since: self.now,
        });
        if kind == Kind::Read {
            self.reads += 1;
            self.read_limit.note_arrival();
        } else if self.calls[handle].may_be_refused() {
            self.write_limit.note_arrival();
        }
        self.wait_for(kind, handle);
    }

    /// Returns the next attempt that the router should make.
    pub fn next_attempt(&mut self) -> Option<Attempt> {
        let handle = self.admitted.pop_front()?;
        let Open { operation, allowance, cancellation, has_passed, .. } = &self.calls[handle];
        let (operation, cancellation) = (operation.clone(), cancellation.clone());
        Some(Attempt {
            handle,
            operation,
            allowance: *allowance,
            cancellation,
            has_passed: *has_passed,
        })
    }

    pub fn has_attempts(&self) -> bool {
        !self.admitted.is_empty()
    }

    /// Whether any client waits for an answer.
    pub fn has_clients(&self) -> bool {
        self.calls.iter().any(|(_, call)| call.client.is_some())
    }

    /// Takes the router's answer to an attempt.
    pub fn finish(&mut self, handle: CallHandle, answer: Answer) {
        let call = &mut self.calls[handle];
        self.routed -= 1;
        self.routed_bytes -= call.request_bytes;
        let start = match call.stage {
            Stage::Routed(start) => start,
            Stage::Hung => return drop(self.remove(handle)),
            Stage::Waiting(_) => unreachable!("the router answers each attempt once"),
        };
        self.routed_writes -= usize::from(call.kind == Kind::Write);
        if call.is_ordinary_write() {
            self.routed_write_units -= call.units;
            match &answer {
                Ok(_) => self.write_limit.note_success(Success {
                    arrived_at: call.arrived_at,
                    start,
                    units: call.units,
                }),
                Err(Failure::Refused(Refusal::Cancelled)) => {}
                Err(Failure::Refused(_) | Failure::ReplyTooLarge(_)) => {
                    self.write_limit.note_declined();
                }
                Err(_) => {}
            }
        }
        if call.is_ordinary_read() {
            self.read_limit.note_end(call.units, self.clock.saturating_sub(call.arrived_at));
        }
        let may_repeat =
            call.attempts < ATTEMPTS_MAX && call.client.as_ref().is_some_and(|it| !it.is_relay());
        let raised = answer.as_ref().err().and_then(|why| raised_allowance(call, why));
        let (connection, kind, is_costly) = (call.connection, call.kind, call.attempts > 1);
        if let Some(allowance) = raised.filter(|_| may_repeat) {
            call.allowance = allowance;
            if !is_costly {
                // It may wait long, and must not hold up the connection's cheap calls meanwhile.
                let shares = self.connections.get_mut(&connection).expect("it has an open call");
                shares[kind as usize].used -= call.units;
                self.wait_for(Kind::Costly, handle);
                return self.admit_line();
            }
            self.attempt(handle);
        } else {
            self.close(handle, answer);
        }
        self.admit_waiting(connection, kind);
        self.admit_line();
    }

    pub fn drain_answers(&mut self) -> impl Iterator<Item = (C, Answer)> {
        self.answered.drain(..)
    }

    /// Ends the calls whose time is up. `stall` says why the node's disk holds calls up, if it does.
    pub fn tick(&mut self, awaits_leader: bool, stall: Option<&str>) {
        self.now += 1;
        if stall.is_some() && !self.was_stalled {
            self.calls.iter().for_each(|(handle, _)| self.schedule.enter(handle, self.now));
        }
        self.was_stalled = stall.is_some();
        let (mut given_up, mut hung_calls) = (Vec::new(), Vec::new());
        for handle in self.schedule.take_due(self.now) {
            let Some(call) = self.calls.get_mut(handle) else { continue };
            self.schedule.enter(handle, call.next_look(self.now));
            let waited = self.now - call.since;
            // The router has answered by now, unless it waits for a thread that hangs on the disk.
            let hung = stall.filter(|_| waited > CALL_TICKS_MAX);
            if hung.is_some() && matches!(call.stage, Stage::Routed(_)) {
                hung_calls.push(handle);
            }
            let Some(client) = &mut call.client else { continue };
            if self.now > call.deadline
                || (waited > 1 && client.has_left(&self.schedule.waker(handle)))
            {
                call.cancellation.cancel();
            }
            // The router has had a tick in which to say that the cancelled call was not applied.
            let late = (self.now - 1 > call.deadline).then_some("the deadline has passed");
            match (call.stage, hung.or(late)) {
                (Stage::Waiting(_), _) if call.cancellation.is_cancelled() => {
                    given_up.push((handle, Refusal::Cancelled.into()));
                }
                (Stage::Waiting(kind), _) if kind != Kind::Costly && waited > CALL_TICKS_MAX => {
                    given_up.push((handle, Failure::no_room(self.write_limit.has_leader())));
                }
                (Stage::Routed(_), Some(why)) => {
                    let is_read = call.kind == Kind::Read;
                    let failure =
                        if is_read { Failure::Unavailable } else { Failure::OutcomeUnknown };
                    call.cancellation.cancel();
                    self.answered
                        .extend(call.client.take().map(|it| (it, Err(failure(why.into())))));
                }
                _ => {}
            }
        }
        self.stop_waiting(given_up);
        for handle in hung_calls {
            self.write_off(handle);
        }
        self.write_limit.tick(self.routed_write_units, awaits_leader);
        if stall.is_some() {
            self.read_limit.note_held_up(self.clock);
        }
        self.read_limit.tick(self.clock);
        self.admit_line();
    }

    /// Gives turns to the connections in line, while their writes can be admitted or must be refused.
    fn admit_line(&mut self) {
        while !self.line.is_empty() && (self.has_place(0) || !self.may_writes_wait()) {
            let connection = self.line.pop_front().expect("it is not empty");
            let shares = self.connections.get_mut(&connection).expect("it is kept while in line");
            shares[Kind::Write as usize].is_in_line = false;
            if let Some(handle) = self.take_turn(connection, Kind::Write, true) {
                self.attempt(handle);
            }
            self.admit_waiting(connection, Kind::Write);
        }
    }

    /// Whether one more write may be under way, for a connection that has so many units open.
    fn has_place(&self, own_units: usize) -> bool {
        self.routed_writes < self.limits.open_writes_max
            && self.write_limit.room(self.routed_write_units).is_none_or(|it| it.admits(own_units))
    }

    /// Half of the memory is left for reads, and the host holds more for each call than is counted here.
    fn may_writes_wait(&self) -> bool {
        let memory_bytes = self.request_bytes + self.calls.len() * CALL_OVERHEAD_BYTES;
        memory_bytes <= self.limits.open_bytes_max / 2 && !self.write_limit.is_shedding()
    }

    /// Takes back all that a hung call holds, except for its memory.
    ///
    /// A leader's state hangs under ten writes, and it hands over. If those writes still counted, they
    /// would be a backlog that never ends, and would fill the lowest limit for good.
    fn write_off(&mut self, handle: CallHandle) {
        self.return_share(handle);
        let call = &mut self.calls[handle];
        call.stage = Stage::Hung;
        self.routed_writes -= usize::from(call.kind == Kind::Write);
        if call.is_ordinary_write() {
            self.routed_write_units -= call.units;
        } else if call.is_ordinary_read() {
            self.read_limit.note_end(call.units, Duration::ZERO);
        }
        let (connection, kind) = (call.connection, call.kind);
        self.admit_waiting(connection, kind);
    }

    fn stop_waiting(&mut self, given_up: Vec<(CallHandle, Failure)>) {
        let mut affected = Vec::new();
        for (handle, why) in given_up {
            affected.push((self.calls[handle].connection, self.calls[handle].kind));
            self.leave_queue(handle);
            self.close(handle, Err(why));
        }
        affected.sort_unstable_by_key(|(connection, kind)| (*connection, *kind as u8));
        affected.dedup();
        for (connection, kind) in affected {
            self.admit_waiting(connection, kind);
        }
    }

    /// Takes a waiting call out of its share's queue, which is in the order of [`Open::since`].
    fn leave_queue(&mut self, handle: CallHandle) {
        let call = &self.calls[handle];
        let Stage::Waiting(kind) = call.stage else {
            unreachable!("only a waiting call is queued")
        };
        let shares = self.connections.get_mut(&call.connection).expect("it has an open call");
        let queue = &mut shares[kind as usize].waiting;
        let older = queue.partition_point(|it| self.calls[*it].since < call.since);
        let place = queue.range(older..).position(|it| *it == handle).expect("it is queued");
        queue.remove(older + place);
    }

    fn wait_for(&mut self, kind: Kind, handle: CallHandle) {
        self.schedule.enter(handle, self.now + 1);
        let call = &mut self.calls[handle];
        call.stage = Stage::Waiting(kind);
        call.since = self.now;
        let (connection, own_kind) = (call.connection, call.kind);
        self.connections.entry(connection).or_default()[kind as usize].waiting.push_back(handle);
        self.admit_waiting(connection, own_kind);
    }

    /// Attempts the calls for which a connection's shares have room, and forgets an idle connection.
    fn admit_waiting(&mut self, connection: u64, kind: Kind) {
        while let Some(handle) = self.take_turn(connection, kind, self.line.is_empty()) {
            self.attempt(handle);
        }
    }

    /// Returns a connection's next call to attempt. A write that must wait for room puts it in line.
    fn take_turn(
        &mut self,
        connection: u64,
        kind: Kind,
        is_first_in_line: bool,
    ) -> Option<CallHandle> {
        let must_queue = kind == Kind::Write
            && !(is_first_in_line && self.has_place(0))
            && self.may_writes_wait();
        // While reads are shed, each is admitted or refused at once.
        let is_shed = kind == Kind::Read && self.read_room().is_some();
        let shares = self.connections.get_mut(&connection)?;
        let costly = &mut shares[Kind::Costly as usize];
        if let Some(handle) = costly.waiting.pop_front_if(|_| costly.used < COSTLY_CALLS_MAX) {
            costly.used += 1;
            return Some(handle);
        }
        let share = &mut shares[kind as usize];
        let units = |handle: CallHandle| self.calls[handle].units;
        let fits = |handle: CallHandle| {
            mutant!(UnboundedShare => return true);
            is_shed || share.used + units(handle) <= self.limits.share_units
        };
        if let Some(&handle) = share.waiting.front().filter(|it| fits(**it)) {
            if !(must_queue && self.calls[handle].may_be_refused()) {
                share.used += units(handle);
                return share.waiting.pop_front();
            }
            if !std::mem::replace(&mut share.is_in_line, true) {
                self.line.push_back(connection);
            }
        }
        if shares.iter().all(|it| it.used == 0 && it.waiting.is_empty() && !it.is_in_line) {
            self.connections.remove(&connection);
        }
        None
    }

    /// Gives a call that has its turn to the router, or refuses it if the node has no room.
    ///
    /// A write cannot be refused once it is committed, so the memory for a large reply is reserved
    /// first. Otherwise 400 small transactions that each return 15 MB would make the node hold 6 GB.
    fn attempt(&mut self, handle: CallHandle) {
        let has_room = self.has_room_for(handle);
        let call = &mut self.calls[handle];
        call.attempts += 1;
        if !has_room && call.is_ordinary_write() && !self.write_limit.is_shedding() {
            self.write_limit.note_full();
        }
        call.stage = Stage::Routed(self.write_limit.start(self.routed_write_units));
        if call.since != self.now {
            call.since = self.now;
            self.schedule.enter(handle, self.now + 1);
        }
        let has_room_for_reply = |call: &mut Open<C>| match call.attempts {
            1 => !call.is_ordinary_write() || call.client.as_ref().is_none_or(C::keeps_up),
            _ => {
                call.client.as_mut().is_some_and(|it| it.reserve_reply(call.allowance.reply_bytes))
            }
        };
        if !has_room || !has_room_for_reply(call) {
            return self.close(handle, Err(Failure::no_room(self.write_limit.has_leader())));
        }
        self.routed += 1;
        self.routed_writes += usize::from(call.kind == Kind::Write);
        if call.is_ordinary_write() {
            self.routed_write_units += call.units;
        } else if call.is_ordinary_read() {
            self.read_limit.note_start(call.units);
        }
        self.routed_bytes += call.request_bytes;
        if 4 * self.routed_writes >= 3 * self.limits.open_writes_max {
            self.write_limit.note_reached();
        }
        self.admitted.push_back(handle);
    }

    /// The memory of the same connection's other calls is counted twice. A connection with many open calls is
    /// therefore refused first, and the last room goes to those with few. Likewise the last eighth of the
    /// room for requests goes to small ones.
    ///
    /// While there is no leader, small serializable reads have a ninth eighth of both. All other calls wait
    /// then, and would leave no room for the only ones that can be answered. With a leader, a flood of such
    /// reads would use that eighth to keep the node over the limit for everybody else.
    fn has_room_for(&self, handle: CallHandle) -> bool {
        let call = &self.calls[handle];
        let used = self.connections[&call.connection][call.kind as usize].used;
        let others = if call.attempts == 0 { used - call.units } else { used };
        let memory_bytes = self.routed_bytes + (self.routed + others) * CALL_OVERHEAD_BYTES;
        let is_serializable = matches!(&call.operation, Operation::Kv(it) if it.is_serializable());
        let (memory_eighths, request_eighths) = match call.request_bytes {
            UNIT_BYTES.. => (8, 7),
            _ if is_serializable && !self.write_limit.has_leader() => (9, 9),
            _ => (8, 8),
        };
        let own_units = if self.write_limit.is_shedding() { others } else { 0 };
        let has_place = match call.kind {
            Kind::Read => self.read_room().is_none_or(|room| room.admits(others)),
            _ => self.has_place(own_units),
        };
        !call.may_be_refused()
            || (memory_bytes <= self.limits.open_bytes_max / 8 * memory_eighths
                && self.routed_bytes + call.request_bytes
                    <= self.limits.open_request_bytes_max / 8 * request_eighths
                && (call.attempts > 0 || has_place))
    }

    /// Answers a call that the router does not have, and gives back what it held of its shares.
    fn close(&mut self, handle: CallHandle, answer: Answer) {
        self.return_share(handle);
        let client = self.remove(handle);
        self.answered.extend(client.map(|client| (client, answer)));
    }

    fn remove(&mut self, handle: CallHandle) -> Option<C> {
        let call = self.calls.remove(handle);
        self.request_bytes -= call.request_bytes;
        self.reads -= usize::from(call.kind == Kind::Read);
        call.client
    }

    fn return_share(&mut self, handle: CallHandle) {
        let call = &self.calls[handle];
        let shares = self.connections.get_mut(&call.connection).expect("it had an open call");
        match (call.stage, call.attempts) {
            (Stage::Waiting(_) | Stage::Hung, _) => {}
            (Stage::Routed(_), 1) => shares[call.kind as usize].used -= call.units,
            (Stage::Routed(_), _) => shares[Kind::Costly as usize].used -= 1,
        }
    }
}
