//! Serves reads on the thread that holds their connections, so that the core sees one [barrier](crate::barrier) for many.
//!
//! A read waits for a barrier that is sent after it has arrived. Once that has passed, the connections take turns, so a
//! greedy one slows only itself. A flood is shed by the same [limit](ReadLimit) as in the core.
//!
//! This only ever answers with a success, or refuses a flood. A read that would need the disk, costs much, or fails for any
//! other reason goes to the core as a call of its own, and so does each read of a barrier that fails.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_kv::{Cost, EncodedResponse, Meter, NamedRows, OnMiss, Request, View};
use tidemark_mutant::mutant;
use tidemark_replica::{ELECTION_TICKS, is_worth_a_round};

use crate::admission::{NewCall, ReadLimit};
use crate::barrier::{Barrier, Pass};
use crate::call::{Allowance, Answer, Operation, Reply};
use crate::failure::Failure;
use crate::round::Round;

/// What one read may cost here: about 0.1 ms.
const READ_COST_MAX: Cost = Cost { rows: 256, bytes: 256 << 10 };
/// What a read costs besides its rows, with the sending of its reply.
const CALL_COST: Cost = Cost::of_rows(16);
/// The thread goes back to its sockets after this much, which is about 40 reads of one key.
const TURN_COST: Cost = Cost { rows: 768, bytes: 256 << 10 };
/// A turn is longer by this much for each read that has arrived since the last. Otherwise a thread that lacks time would
/// spend nearly all of it on receiving reads, and answer each only after its client had given up.
const ARRIVAL_COST: Cost = Cost { rows: 40, bytes: 4 << 10 };
/// A read that comes from a socket with a backlog adds only this, which is a quarter of its cost.
///
/// A thread that served a flood as fast as it received it would leave the backlog in the sockets. The limit would not see
/// it there, so nothing would be refused, and the writes on those connections would wait behind it until they timed out.
const LATE_ARRIVAL_COST: Cost = Cost { rows: 5, bytes: 1 << 10 };
/// A connection has so many reads served in a row, whose replies then share a write to its socket.
const READS_IN_A_ROW_MAX: usize = 16;
/// A larger request may name thousands of keys.
const REQUEST_BYTES_MAX: usize = 2 << 10;
/// The core paces its questions to the other members too. So a read should wait far less for its barrier than for those.
const BARRIERS_PER_ROUND: usize = 4;
/// The core looks up the keys of a barrier all at once.
const BARRIER_READS_MAX: usize = 256;
/// Barriers count as this connection, so that they wait behind no client's calls. Serializable ones count as the one
/// before it, since all others wait while there is no leader.
const BARRIER_CONNECTION: u64 = u64::MAX - 2;

/// Names a barrier until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BarrierId {
    is_serializable: bool,
    number: u64,
}

/// What the host must do with a read next.
pub enum Outcome<C> {
    /// Give its client this answer.
    Answer(C, Answer),
    /// Give it to the core.
    Call(NewCall<C>),
}

/// The reads of one thread. `C` is whatever the host needs to reach a client.
///
/// The host gives it each call that it [takes](Self::takes), and sends the core each [barrier](Self::next_barrier). It brings
/// back their [answers](Self::finish_barrier), and has it [take turns](Self::take_turn) while it [has work](Self::has_work).
pub struct SharedReads<C> {
    tick: Duration,
    /// The linearizable reads that wait for a barrier, and the serializable ones.
    waiting: [Waiting<C>; 2],
    connections: HashMap<u64, Connection<C>, foldhash::fast::FixedState>,
    /// The connections that have reads whose barrier has passed.
    line: VecDeque<u64>,
    open: usize,
    /// What the reads that have arrived since the last turn add to the next.
    credit: Cost,
    /// Whether any of those came late, so that the thread must soon go back to its sockets.
    is_behind: bool,
    limit: ReadLimit,
}

struct Read<C> {
    client: C,
    connection: u64,
    request: Arc<Request>,
    allowance: Allowance,
    timeout_ticks: u64,
    arrived_at: Duration,
}

struct Waiting<C> {
    unsent: Vec<Read<C>>,
    sent: VecDeque<(u64, Vec<Read<C>>)>,
    sent_reads: usize,
    barriers: u64,
    /// Whether the unsent reads must not wait any longer for the open barriers.
    is_hurried: bool,
}

impl<C> Default for Waiting<C> {
    fn default() -> Self {
        Self {
            unsent: Vec::new(),
            sent: VecDeque::new(),
            sent_reads: 0,
            barriers: 0,
            is_hurried: false,
        }
    }
}

struct Connection<C> {
    open: usize,
    /// Each read has the pass of its own barrier, since no other covers its keys.
    passed: VecDeque<(Read<C>, Arc<Pass>)>,
}

impl<C> SharedReads<C> {
    /// `tick` is the interval of the core's ticks.
    pub fn new(tick: Duration) -> Self {
        Self {
            tick,
            waiting: Default::default(),
            connections: HashMap::default(),
            line: VecDeque::new(),
            open: 0,
            credit: Cost::default(),
            is_behind: false,
            limit: ReadLimit::default(),
        }
    }

    /// Whether a call is a small read of single keys as they are now. A scan would mostly miss the cache, and be begun twice.
    pub fn takes(call: &NewCall<C>) -> bool {
        let Operation::Kv(request) = &call.operation else { return false };
        request.is_read_only()
            && !matches!(request.body(), Request::Command(_))
            && !request.is_wide()
            && request.highest_revision() == 0
            && request.encoded_len() <= REQUEST_BYTES_MAX
            && !call.allowance.costly
    }

    /// Begins a read, or refuses it in a flood. It `is_late` if its connection has long had unread requests.
    pub fn receive(
        &mut self,
        call: NewCall<C>,
        is_late: bool,
        now: Duration,
    ) -> Option<Outcome<C>> {
        let NewCall { client, connection, operation, allowance, timeout_ticks } = call;
        let Operation::Kv(request) = operation else { unreachable!("it takes only reads") };
        self.limit.tick(now);
        self.credit = self.credit + if is_late { LATE_ARRIVAL_COST } else { ARRIVAL_COST };
        self.is_behind |= is_late;
        let own_reads = || self.connections.get(&connection).map_or(0, |it| it.open);
        if self.limit.room().is_some_and(|room| !room.admits(own_reads())) {
            return Some(Outcome::Answer(client, Err(Failure::Overloaded)));
        }
        self.limit.note_arrival();
        self.limit.note_start(1);
        self.open += 1;
        let idle = || Connection { open: 0, passed: VecDeque::new() };
        self.connections.entry(connection).or_insert_with(idle).open += 1;
        let waiting = &mut self.waiting[usize::from(may_be_stale(&request))];
        let read = Read { client, connection, request, allowance, timeout_ticks, arrived_at: now };
        waiting.next_batch().push(read);
        None
    }

    /// The host has refused calls for lack of memory.
    pub fn note_host_full(&mut self) {
        self.limit.note_full(self.open);
    }

    /// Whether any read waits for a barrier to be sent. The host must then [hurry](Self::hurry) it within a tick.
    pub fn has_unsent(&self) -> bool {
        self.waiting.iter().any(|it| !it.unsent.is_empty())
    }

    /// Makes a barrier due for those reads. An open one can take an election timeout to fail, and nothing looks at their deadlines here.
    pub fn hurry(&mut self) {
        for waiting in &mut self.waiting {
            waiting.is_hurried = !waiting.unsent.is_empty();
        }
    }

    /// A barrier that is due, as a call whose answer `client_for` will bring to [`Self::finish_barrier`].
    ///
    /// It soon gives up, since only the core can end a single read whose client has left or whose time is up.
    pub fn next_barrier<B>(
        &mut self,
        client_for: impl FnOnce(BarrierId) -> B,
    ) -> Option<NewCall<B>> {
        if !self.has_work() {
            self.credit = Cost::default();
        }
        let is_serializable = self.waiting.iter().position(Waiting::is_barrier_due)? == 1;
        let waiting = &mut self.waiting[usize::from(is_serializable)];
        let count = waiting.unsent.len().min(BARRIER_READS_MAX);
        let reads: Vec<_> = waiting.unsent.drain(..count).collect();
        let rows = NamedRows::of(reads.iter().map(|it| &*it.request)).into();
        let timeout_ticks = reads.iter().map(|it| it.timeout_ticks).fold(ELECTION_TICKS, u64::min);
        waiting.is_hurried &= !waiting.unsent.is_empty();
        waiting.barriers += 1;
        waiting.sent_reads += reads.len();
        waiting.sent.push_back((waiting.barriers, reads));
        Some(NewCall {
            client: client_for(BarrierId { is_serializable, number: waiting.barriers }),
            connection: BARRIER_CONNECTION - u64::from(is_serializable),
            operation: Operation::Barrier(Barrier { is_serializable, rows }),
            allowance: Allowance::default(),
            timeout_ticks,
        })
    }

    /// Takes the core's answer to a barrier.
    pub fn finish_barrier(
        &mut self,
        id: BarrierId,
        answer: Answer,
        now: Duration,
        outcomes: &mut Vec<Outcome<C>>,
    ) {
        let waiting = &mut self.waiting[usize::from(id.is_serializable)];
        let place = waiting.sent.iter().position(|(number, _)| *number == id.number);
        let (_, reads) = place.and_then(|it| waiting.sent.remove(it)).expect("it is answered once");
        waiting.sent_reads -= reads.len();
        let Ok(Reply::Passed(pass)) = answer else {
            self.limit.note_held_up(now);
            for read in reads {
                self.close(&read, now);
                outcomes.push(Outcome::Call(read.into_call(unconfirmed, now, self.tick)));
            }
            return;
        };
        for read in reads {
            let connection = self.connections.get_mut(&read.connection).expect("it has a read");
            if connection.passed.is_empty() {
                self.line.push_back(read.connection);
            }
            connection.passed.push_back((read, pass.clone()));
        }
    }

    /// Whether any read waits only for its turn.
    pub fn has_work(&self) -> bool {
        !self.line.is_empty()
    }

    /// Serves some of those reads. `store` must have been taken after the last call of [`Self::finish_barrier`].
    pub fn take_turn(&mut self, store: &impl View, now: Duration, outcomes: &mut Vec<Outcome<C>>) {
        let is_behind = std::mem::take(&mut self.is_behind);
        // Each turn costs a write to a socket, so little credit is saved up.
        if is_behind && self.credit.is_within(TURN_COST) {
            return;
        }
        let least = if is_behind { Cost::default() } else { TURN_COST };
        let mut turn = Round::new(least + std::mem::take(&mut self.credit));
        while turn.has_room()
            && let Some(number) = self.line.pop_front()
        {
            for _ in 0..READS_IN_A_ROW_MAX {
                let connection = self.connections.get_mut(&number).filter(|_| turn.has_room());
                let next = connection.and_then(|it| it.passed.pop_front());
                let Some((read, pass)) = next else { break };
                let meter = Meter::new(READ_COST_MAX);
                let response = pass.over(store).ok().and_then(|it| {
                    it.without_waiting(OnMiss::GiveUp, || pass.read(&it, &read.request, &meter))?
                        .ok()
                });
                turn.spend(CALL_COST + meter.used());
                self.close(&read, now);
                outcomes.push(match response {
                    Some(it) => Outcome::Answer(read.client, Ok(EncodedResponse::new(&it).into())),
                    None => Outcome::Call(read.into_call(Operation::PassedRead, now, self.tick)),
                });
            }
            if self.connections.get(&number).is_some_and(|it| !it.passed.is_empty()) {
                self.line.push_back(number);
            }
        }
    }

    fn close(&mut self, read: &Read<C>, now: Duration) {
        self.limit.note_end(1, now.saturating_sub(read.arrived_at));
        self.open -= 1;
        let connection = self.connections.get_mut(&read.connection).expect("it has a read");
        connection.open -= 1;
        if connection.open == 0 {
            self.connections.remove(&read.connection);
        }
    }
}

impl<C> Waiting<C> {
    /// A read never joins a barrier that has been sent.
    ///
    /// The leader answers a barrier's question, and then a slot is sold. A read that arrived after the sale and used
    /// that barrier would show the slot as free.
    fn next_batch(&mut self) -> &mut Vec<Read<C>> {
        mutant!(JoinSentBarrier => if !self.sent.is_empty() {
            self.sent_reads += 1;
            return &mut self.sent[0].1;
        });
        &mut self.unsent
    }

    fn is_barrier_due(&self) -> bool {
        self.is_hurried
            || self.unsent.len() >= BARRIER_READS_MAX
            || is_worth_a_round(BARRIERS_PER_ROUND * self.unsent.len(), self.sent_reads)
    }
}

impl<C> Read<C> {
    fn into_call(
        self,
        operation: fn(Arc<Request>) -> Operation,
        now: Duration,
        tick: Duration,
    ) -> NewCall<C> {
        let Self { client, connection, request, allowance, timeout_ticks, arrived_at } = self;
        let waited_ticks = now.saturating_sub(arrived_at).div_duration_f64(tick) as u64;
        let timeout_ticks = timeout_ticks.saturating_sub(waited_ticks);
        NewCall { client, connection, operation: operation(request), allowance, timeout_ticks }
    }
}

/// Only serializable reads share a serializable barrier, which asks no other member.
///
/// A follower is cut off, and the others sell a slot. Its own state would show a linearizable read the slot as free.
fn may_be_stale(request: &Request) -> bool {
    mutant!(ShareSerializableBarrier => return true);
    request.is_serializable()
}

/// The reads of a barrier that has failed begin again.
///
/// A follower is far behind, and so declines a barrier. If its reads counted as passed, they would show its old state.
fn unconfirmed(request: Arc<Request>) -> Operation {
    mutant!(FailedBarrierPasses => return Operation::PassedRead(request));
    Operation::Kv(request)
}

#[cfg(test)]
mod tests;
