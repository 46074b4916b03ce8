use tidemark_etcd::pb::RangeRequest;
use tidemark_kv::{Context, MemoryState, Patch};
use tidemark_log::Index;

use super::*;
use crate::testing::{read, state_with_long_value, write};

const TICK: Duration = Duration::from_millis(25);

/// A thread whose clients are named by their connections.
struct Thread {
    reads: SharedReads<u64>,
    store: MemoryState,
    now: Duration,
    is_late: bool,
    outcomes: Vec<Outcome<u64>>,
}

fn call(connection: u64, operation: Operation) -> NewCall<u64> {
    let allowance = Allowance::default();
    NewCall { client: connection, connection, operation, allowance, timeout_ticks: 100 }
}

fn pass(stored: u64) -> Reply {
    Reply::Passed(Pass::new(Index(stored), Patch::default(), Context::default()).into())
}

impl Thread {
    fn new() -> Self {
        let (reads, store) = (SharedReads::new(TICK), state_with_long_value());
        Self { reads, store, now: Duration::ZERO, is_late: false, outcomes: Vec::new() }
    }

    fn receive(&mut self, connection: u64, count: usize) {
        for _ in 0..count {
            let read = call(connection, read(0).operation);
            self.outcomes.extend(self.reads.receive(read, self.is_late, self.now));
        }
    }

    fn barrier(&mut self) -> Option<BarrierId> {
        self.reads.next_barrier(|id| id).map(|it| it.client)
    }

    fn finish(&mut self, id: BarrierId, answer: Answer) {
        self.reads.finish_barrier(id, answer, self.now, &mut self.outcomes);
    }

    fn barriers(&mut self) -> Vec<BarrierId> {
        std::iter::from_fn(|| self.barrier()).collect()
    }

    fn pass_all(&mut self, stored: u64) {
        while let Some(barrier) = self.barrier() {
            self.finish(barrier, Ok(pass(stored)));
        }
    }

    /// Returns the connections of the reads that have succeeded, and drops all other outcomes.
    fn turn(&mut self) -> Vec<u64> {
        self.reads.take_turn(&self.store, self.now, &mut self.outcomes);
        let success = |outcome| match outcome {
            Outcome::Answer(connection, Ok(_)) => Some(connection),
            _ => None,
        };
        self.outcomes.drain(..).filter_map(success).collect()
    }
}

#[test]
fn only_small_reads_of_present_single_keys_are_taken() {
    let takes = |range| SharedReads::takes(&call(0, Operation::of(Request::Range(range))));
    let key = RangeRequest { key: "a".into(), ..RangeRequest::default() };
    assert!(takes(key.clone()) && !takes(RangeRequest { range_end: "z".into(), ..key.clone() }));
    assert!(!takes(RangeRequest { revision: 1, ..key.clone() }));
    assert!(!takes(RangeRequest { key: vec![1; REQUEST_BYTES_MAX].into(), ..key }));
    assert!(!SharedReads::takes(&call(0, write(0).operation)));
}

#[test]
fn a_barrier_releases_only_the_reads_that_arrived_before_it_was_sent() {
    let mut thread = Thread::new();
    thread.receive(1, 2);
    let first = thread.barrier().unwrap();
    thread.receive(2, 1);
    thread.finish(first, Ok(pass(1)));
    assert_eq!(thread.turn(), [1, 1]);
    assert!(!thread.reads.has_work());
    let second = thread.barrier().unwrap();
    thread.finish(second, Ok(pass(1)));
    assert_eq!(thread.turn(), [2]);
    assert!(thread.barrier().is_none() && thread.reads.connections.is_empty());
}

#[test]
fn the_reads_of_a_failed_barrier_begin_again_with_the_time_that_they_have_left() {
    let mut thread = Thread::new();
    thread.receive(1, 1);
    let barrier = thread.reads.next_barrier(|id| id).unwrap();
    assert_eq!(barrier.timeout_ticks, ELECTION_TICKS);
    thread.now += 10 * TICK;
    thread.finish(barrier.client, Err(Barrier::declined()));
    let [Outcome::Call(call)] = &thread.outcomes[..] else { panic!("it goes to the core") };
    assert!(matches!(call.operation, Operation::Kv(_)) && call.timeout_ticks == 90);
}

#[test]
fn a_pass_that_comes_late_does_not_let_reads_see_an_older_state() {
    let mut thread = Thread::new();
    let [early, late] = [1, 2].map(|connection| {
        thread.receive(connection, 1);
        thread.barrier().unwrap()
    });
    thread.finish(late, Ok(pass(2)));
    thread.finish(early, Ok(pass(1)));
    // The store has been replaced by one that ends at entry 1.
    thread.reads.take_turn(&thread.store, thread.now, &mut thread.outcomes);
    let [Outcome::Call(left), Outcome::Answer(1, Ok(_))] = &thread.outcomes[..] else {
        panic!("only the read whose own pass is at entry 1 is served")
    };
    assert!(left.client == 2 && matches!(left.operation, Operation::PassedRead(_)));
}

#[test]
fn a_greedy_connection_slows_only_itself_and_a_turn_is_short() {
    let mut thread = Thread::new();
    thread.receive(1, 10_000);
    thread.receive(2, 1);
    thread.pass_all(1);
    let served = thread.turn();
    assert!(served.contains(&2) && served.len() < 50, "{served:?}");
}

#[test]
fn a_thread_that_seldom_gets_a_turn_answers_as_many_reads_as_it_receives() {
    let (mut thread, mut sent) = (Thread::new(), Vec::new());
    thread.store = MemoryState::default();
    for _ in 0..20 {
        (0..1000).for_each(|connection| thread.receive(connection, 1));
        for barrier in sent {
            thread.finish(barrier, Ok(pass(0)));
        }
        sent = thread.barriers();
        thread.turn();
        assert_eq!(thread.reads.open, 1000);
    }
}

#[test]
fn a_flood_is_shed_with_a_short_queue_and_a_quiet_connection_is_still_served() {
    let (mut thread, mut quiet_served) = (Thread::new(), 0);
    for millis in 0..3000 {
        thread.now = Duration::from_millis(millis);
        thread.receive(1, 100);
        thread.receive(2, 1);
        thread.pass_all(1);
        quiet_served += thread.turn().iter().filter(|it| **it == 2).count();
    }
    assert!(thread.reads.open < 500, "{}", thread.reads.open);
    assert!(quiet_served > 2400, "{quiet_served}");
}

/// Receiving a read takes the thread 15 µs, and so does serving it. A socket's turn has up to six.
#[test]
fn a_flood_that_a_thread_cannot_serve_is_refused_and_does_not_stay_in_the_socket() {
    const STEP: Duration = Duration::from_micros(15);
    const PER_SECOND: f64 = 45_000.0;
    let (mut thread, mut received, mut served) = (Thread::new(), 0, 0);
    thread.store = MemoryState::default();
    let (mut drained_at, mut unread) = (Duration::ZERO, 0);
    while thread.now < Duration::from_secs(5) {
        unread = (thread.now.as_secs_f64() * PER_SECOND) as usize - received;
        thread.is_late = thread.now > drained_at + Duration::from_millis(20);
        let count = unread.min(6);
        thread.receive(1, count);
        thread.pass_all(0);
        let answers = thread.turn().len();
        (received, served) = (received + count, served + answers);
        thread.now += STEP * (count + answers).max(1) as u32;
        if count == unread {
            drained_at = thread.now;
        }
    }
    assert!(unread < 1000 && thread.reads.open < 1000, "{unread} and {}", thread.reads.open);
    assert!(served > 80_000, "{served}");
}

#[test]
fn a_read_behind_a_large_open_barrier_gets_its_own_when_it_is_hurried() {
    let mut thread = Thread::new();
    thread.receive(1, 200);
    assert_eq!(thread.barriers().len(), 1);
    for _ in 0..2 {
        thread.receive(2, 1);
        assert!(thread.barriers().is_empty() && thread.reads.has_unsent());
        thread.reads.hurry();
        assert!(thread.barriers().len() == 1 && !thread.reads.has_unsent());
    }
}
