use tidemark_etcd::pb;
use tidemark_replica::Membership;

use super::*;
use crate::Reply;
use crate::testing::{LIMITS, TestClient, read, write};

const SHARE: usize = LIMITS.share_units;

fn send(
    admission: &mut Admission<TestClient>,
    connection: u64,
    operation: &Operation,
    count: usize,
) {
    for _ in 0..count {
        let (client, allowance) = (TestClient::default(), Allowance::default());
        let operation = operation.clone();
        admission.receive(NewCall {
            client,
            connection,
            operation,
            allowance,
            timeout_ticks: 1000,
        });
    }
}

fn attempts(admission: &mut Admission<TestClient>) -> Vec<Attempt> {
    std::iter::from_fn(|| admission.next_attempt()).collect()
}

fn failures(admission: &mut Admission<TestClient>) -> Vec<Failure> {
    admission.drain_answers().filter_map(|(_, answer)| answer.err()).collect()
}

#[expect(clippy::unnecessary_wraps, reason = "it is an answer")]
fn success() -> Answer {
    Ok(Reply::Members(Membership::default().into()))
}

#[test]
fn a_connection_waits_for_its_own_share_and_holds_up_neither_its_reads_nor_other_connections() {
    let mut admission = Admission::new(LIMITS);
    send(&mut admission, 1, &write(0).operation, SHARE + 2);
    let first = attempts(&mut admission);
    assert_eq!(first.len(), SHARE);
    send(&mut admission, 1, &read(0).operation, 1);
    send(&mut admission, 2, &write(0).operation, 1);
    assert_eq!(attempts(&mut admission).len(), 2);
    admission.finish(first[0].handle, success());
    assert_eq!(attempts(&mut admission).len(), 1);

    for _ in 0..=CALL_TICKS_MAX {
        admission.tick(false, None);
    }
    assert_eq!(failures(&mut admission), [Failure::Overloaded]);
}

#[test]
fn connections_take_turns_at_the_places_for_writes_and_reads_still_pass() {
    let mut admission = Admission::new(Limits { open_writes_max: 2, ..LIMITS });
    send(&mut admission, 1, &write(0).operation, SHARE);
    send(&mut admission, 2, &write(0).operation, 1);
    let mut routed = VecDeque::from(attempts(&mut admission));
    send(&mut admission, 1, &read(0).operation, 1);
    assert_eq!((routed.len(), attempts(&mut admission).len()), (2, 1));
    let mut order = Vec::new();
    while let Some(attempt) = routed.pop_front() {
        order.push(admission.calls[attempt.handle].connection);
        admission.finish(attempt.handle, success());
        routed.extend(attempts(&mut admission));
    }
    assert_eq!((&order[..5], order.len()), (&[1, 1, 1, 2, 1][..], SHARE + 1));
    assert!(failures(&mut admission).is_empty() && admission.connections.len() == 1);
}

#[test]
fn an_overloaded_node_refuses_a_busy_connection_before_a_quiet_one_and_reads_still_pass() {
    let mut admission = Admission::new(FULL_SIZE);
    send(&mut admission, 1, &write(0).operation, 1);
    (0..100).for_each(|_| admission.tick(false, None));
    send(&mut admission, 1, &write(0).operation, 20);
    assert_eq!((attempts(&mut admission).len(), failures(&mut admission).len()), (8, 13));
    assert!(admission.write_room().is_some_and(|room| room.admits(0) && !room.admits(8)));
    send(&mut admission, 2, &write(0).operation, 1);
    send(&mut admission, 1, &read(0).operation, 1);
    assert_eq!(attempts(&mut admission).len(), 2);
}

#[test]
fn a_connection_has_two_costly_calls_at_a_time_and_each_has_memory_for_its_reply() {
    let mut admission = Admission::new(LIMITS);
    send(&mut admission, 1, &write(0).operation, 3);
    for attempt in attempts(&mut admission) {
        admission.finish(attempt.handle, Err(Failure::ReplyTooLarge(800 << 10)));
    }
    let costly = attempts(&mut admission);
    let raised = Allowance { costly: true, reply_bytes: 900 << 10 };
    assert_eq!(costly.iter().map(|it| it.allowance).collect::<Vec<_>>(), [raised, raised]);

    admission.finish(costly[0].handle, Err(Failure::ReplyTooLarge(TestClient::MEMORY_BYTES)));
    admission.finish(costly[1].handle, Err(Failure::OutcomeUnknown(String::new())));
    assert_eq!(
        failures(&mut admission),
        [Failure::Overloaded, Failure::OutcomeUnknown(String::new())]
    );
    for _ in 1..ATTEMPTS_MAX {
        let [attempt] = &attempts(&mut admission)[..] else { panic!("one is left") };
        admission.finish(attempt.handle, Err(Refusal::Contended.into()));
    }
    assert_eq!(failures(&mut admission), [Refusal::Contended.into()]);
    assert!(admission.calls.is_empty() && admission.connections.is_empty());
}

#[test]
fn calls_that_wait_for_a_costly_turn_do_not_hold_up_cheap_ones() {
    let mut admission = Admission::new(LIMITS);
    send(&mut admission, 1, &read(0).operation, SHARE);
    for attempt in attempts(&mut admission) {
        admission.finish(attempt.handle, Err(Refusal::TooCostly.into()));
    }
    assert_eq!(attempts(&mut admission).len(), COSTLY_CALLS_MAX);
    send(&mut admission, 1, &read(0).operation, SHARE);
    assert_eq!(attempts(&mut admission).len(), SHARE);
}

#[test]
fn large_requests_leave_room_for_small_ones_and_those_are_bounded_too() {
    let value = vec![0; 60 << 10].into();
    let put = pb::PutRequest { key: "a".into(), value, ..Default::default() };
    let large = Operation::Kv(tidemark_kv::Request::Put(put).into());
    let limits = Limits { open_request_bytes_max: 1 << 20, open_bytes_max: 2 << 20, ..LIMITS };
    let mut admission = Admission::new(limits);
    (0..100).for_each(|connection| send(&mut admission, connection, &large, 1));
    assert_eq!(attempts(&mut admission).len(), 14);
    (100..2000).for_each(|connection| send(&mut admission, connection, &read(0).operation, 1));
    let admitted = attempts(&mut admission).len();
    assert!((500..600).contains(&admitted), "{admitted}");
}

#[test]
fn a_flood_of_serializable_reads_leaves_room_for_a_quiet_write() {
    let key = vec![0; 3000].into();
    let range = pb::RangeRequest { key, serializable: true, ..Default::default() };
    let serializable = Operation::Kv(tidemark_kv::Request::Range(range).into());
    let mut admission = Admission::new(Limits { open_request_bytes_max: 256 << 10, ..LIMITS });
    (1..200).for_each(|connection| send(&mut admission, connection, &serializable, 1));
    assert!(attempts(&mut admission).len() < 199, "the flood has filled the room");
    send(&mut admission, 0, &write(0).operation, 1);
    assert_eq!(attempts(&mut admission).len(), 1, "the quiet connection is refused");
}

/// Without a leader, only a serializable read can be answered.
#[test]
fn a_quiet_connection_can_read_while_many_others_wait_for_a_leader() {
    let mut admission = Admission::new(LIMITS);
    admission.set_progress(None, Index(0));
    for connection in 1..=480 {
        send(&mut admission, connection, &write(0).operation, 1);
        send(&mut admission, connection, &read(0).operation, 1);
    }
    attempts(&mut admission);
    let range = pb::RangeRequest { key: "a".into(), serializable: true, ..Default::default() };
    let serializable = Operation::Kv(tidemark_kv::Request::Range(range).into());
    send(&mut admission, 0, &serializable, 1);
    assert_eq!(attempts(&mut admission).len(), 1, "the quiet connection is refused");

    (500..1000).for_each(|connection| send(&mut admission, connection, &serializable, 1));
    let eighth = LIMITS.open_bytes_max / 8 / CALL_OVERHEAD_BYTES;
    assert!(attempts(&mut admission).len() <= eighth, "such reads are bounded too");
}

#[test]
fn a_call_keeps_its_room_until_the_router_has_answered_although_its_client_has_left() {
    let mut admission = Admission::new(LIMITS);
    send(&mut admission, 1, &write(0).operation, SHARE + 1);
    let routed = attempts(&mut admission);
    for (_, call) in &mut admission.calls {
        call.client.as_mut().unwrap().leave();
    }
    admission.tick(false, None);
    admission.tick(false, None);
    assert_eq!(failures(&mut admission), [Refusal::Cancelled.into()]);
    assert!(routed.iter().all(|attempt| attempt.cancellation.is_cancelled()));
    send(&mut admission, 1, &write(0).operation, 1);
    assert!(!admission.has_attempts());
}

fn client(admission: &mut Admission<TestClient>, handle: CallHandle) -> &mut TestClient {
    admission.calls[handle].client.as_mut().unwrap()
}

#[test]
fn a_client_is_asked_once_however_long_it_waits_and_not_at_all_if_it_is_answered_promptly() {
    let mut admission = Admission::new(LIMITS);
    send(&mut admission, 1, &read(0).operation, 3 * SHARE);
    admission.tick(false, None);
    assert!((0..3 * SHARE).all(|it| client(&mut admission, it).times_asked == 0));
    (1..CALL_TICKS_MAX).for_each(|_| admission.tick(false, None));
    assert!((0..3 * SHARE).all(|it| client(&mut admission, it).times_asked == 1));
}

#[test]
fn a_call_is_cancelled_in_the_tick_after_its_client_leaves_and_not_by_a_false_alarm() {
    let mut admission = Admission::new(LIMITS);
    for _ in 0..3 {
        send(&mut admission, 1, &read(0).operation, SHARE);
        (0..5).for_each(|_| admission.tick(false, None));
    }
    let routed = attempts(&mut admission);
    let cancelled = || routed.iter().filter(|it| it.cancellation.is_cancelled()).count();
    let queued = 2 * SHARE + 1;
    let mut failures_after = |act: fn(&mut TestClient)| {
        act(client(&mut admission, routed[0].handle));
        act(client(&mut admission, queued));
        admission.tick(false, None);
        failures(&mut admission)
    };
    assert_eq!((failures_after(TestClient::wake), cancelled()), (vec![], 0));
    assert_eq!(failures_after(TestClient::leave), [Refusal::Cancelled.into()]);
    assert_eq!(cancelled(), 1);
    let others: Vec<_> = (SHARE..3 * SHARE).filter(|it| *it != queued).collect();
    assert_eq!(admission.connections[&1][Kind::Read as usize].waiting, others);
}

#[test]
fn an_overdue_call_is_given_up_in_the_tick_in_which_the_disk_is_found_stalled() {
    let mut admission = Admission::new(LIMITS);
    send(&mut admission, 1, &write(0).operation, 1);
    (0..CALL_TICKS_MAX + 10).for_each(|_| admission.tick(false, None));
    admission.tick(false, Some("stalled"));
    assert_eq!(failures(&mut admission), [Failure::OutcomeUnknown("stalled".into())]);
}

#[test]
fn a_call_that_hangs_on_the_disk_is_given_up_once() {
    let mut admission = Admission::new(LIMITS);
    send(&mut admission, 1, &write(0).operation, 1);
    let handle = attempts(&mut admission)[0].handle;
    for _ in 0..2 * CALL_TICKS_MAX {
        admission.tick(false, Some("stalled"));
    }
    admission.finish(handle, Err(Refusal::TooCostly.into()));
    assert_eq!(failures(&mut admission), [Failure::OutcomeUnknown("stalled".into())]);
    assert!(admission.calls.is_empty() && !admission.has_attempts());
}

#[test]
fn a_call_is_answered_at_its_deadline_and_keeps_its_room() {
    let mut admission = Admission::new(LIMITS);
    for operation in [write(0).operation, read(0).operation] {
        let (client, allowance) = (TestClient::default(), Allowance::default());
        admission.receive(NewCall {
            client,
            connection: 1,
            operation,
            allowance,
            timeout_ticks: 4,
        });
    }
    let routed = attempts(&mut admission);
    let mut failures_after = |ticks| {
        (0..ticks).for_each(|_| admission.tick(false, None));
        failures(&mut admission)
    };
    let why = || "the deadline has passed".to_owned();
    assert_eq!(failures_after(5), []);
    assert_eq!(failures_after(1), [Failure::OutcomeUnknown(why()), Failure::Unavailable(why())]);
    assert_eq!(admission.routed, 2);
    admission.finish(routed[0].handle, success());
    assert_eq!(admission.drain_answers().count(), 0);
}

#[test]
fn a_node_without_a_leader_that_is_full_sends_its_clients_elsewhere() {
    let open_bytes_max = 41 * CALL_OVERHEAD_BYTES;
    let mut admission = Admission::new(Limits { open_writes_max: 4, open_bytes_max, ..LIMITS });
    admission.set_progress(None, Index(0));
    (0..21).for_each(|connection| send(&mut admission, connection, &write(0).operation, 1));
    assert_eq!((attempts(&mut admission).len(), admission.calls.len()), (4, 20));
    assert!(matches!(failures(&mut admission)[..], [Failure::Unavailable(_)]));
}

/// The limits of a node with the default settings.
const FULL_SIZE: Limits = Limits {
    share_units: 512,
    open_writes_max: 3072,
    open_bytes_max: 128 << 20,
    open_request_bytes_max: 48 << 20,
    ..LIMITS
};

/// A node whose writes come over 100 connections, and are served in turn.
struct Loaded {
    admission: Admission<TestClient>,
    routed: VecDeque<Attempt>,
    arrived: u64,
}

impl Loaded {
    fn new() -> Self {
        Self { admission: Admission::new(FULL_SIZE), routed: VecDeque::new(), arrived: 0 }
    }

    /// So many writes arrive in a tick, and so many can be served. Returns the failures.
    fn tick(&mut self, leader: Option<Term>, arriving: usize, served: usize) -> Vec<Failure> {
        let Self { admission, routed, arrived } = self;
        admission.set_clock(Duration::from_millis(25 * admission.now));
        admission.set_progress(leader, Index(0));
        for _ in 0..arriving {
            *arrived += 1;
            send(admission, *arrived % 100, &write(0).operation, 1);
        }
        routed.extend(attempts(admission));
        assert!(routed.len() <= FULL_SIZE.open_writes_max);
        for attempt in routed.drain(..served.min(routed.len())) {
            admission.finish(attempt.handle, success());
        }
        admission.tick(leader.is_none(), None);
        failures(admission)
    }
}

/// It takes as long as any call waits for a leader.
#[test]
fn a_node_refuses_nothing_however_long_a_change_of_leader_takes() {
    let mut node = Loaded::new();
    for _ in 0..200 {
        assert_eq!(node.tick(None, 50, 0), [], "refused while no leader was known");
    }
    for _ in 0..200 {
        assert_eq!(node.tick(Some(Term(1)), 50, 200), [], "refused by the new leader");
    }
    assert_eq!((node.admission.calls.len(), node.admission.request_bytes), (0, 0));
}

/// A new leader is so short of CPU that it ticks every 150 ms, and serves 1,000 writes/s. For 15 s it is
/// offered so many, with a deadline of 2 s. Returns the percentage of them that time out.
fn percent_timed_out_when_starved(per_second: u64) -> u64 {
    const TICK_MS: u64 = 150;
    let Loaded { mut admission, mut routed, mut arrived } = Loaded::new();
    admission.set_progress(Some(Term(1)), Index(0));
    let mut timed_out = 0;
    for tick in 1..=15_000 / TICK_MS {
        admission.set_clock(Duration::from_millis(tick * TICK_MS));
        for attempt in routed.drain(..routed.len().min(TICK_MS as usize)) {
            admission.finish(attempt.handle, success());
        }
        for _ in 0..per_second * TICK_MS / 1000 {
            arrived += 1;
            admission.receive(NewCall {
                client: TestClient::default(),
                connection: arrived % 20,
                operation: write(0).operation,
                allowance: Allowance::default(),
                timeout_ticks: 2000 / TICK_MS,
            });
        }
        routed.extend(attempts(&mut admission));
        admission.tick(false, None);
        let failures = failures(&mut admission);
        timed_out += failures.iter().filter(|it| **it != Failure::Overloaded).count() as u64;
    }
    100 * timed_out / arrived
}

#[test]
fn a_starved_node_serves_in_time_what_it_is_able_to() {
    assert_eq!(percent_timed_out_when_starved(900), 0);
}

#[test]
fn a_starved_node_refuses_the_writes_that_it_cannot_serve_in_time() {
    let percent = percent_timed_out_when_starved(4000);
    assert!(percent <= 10, "{percent}% of the writes timed out");
}

#[test]
fn writes_stop_waiting_for_room_if_the_new_leader_is_overloaded_too() {
    let mut node = Loaded::new();
    (0..40).for_each(|_| drop(node.tick(None, 400, 0)));
    (0..200).for_each(|_| drop(node.tick(Some(Term(1)), 400, 200)));
    assert!(node.tick(Some(Term(1)), 400, 200).contains(&Failure::Overloaded));
    assert_eq!(node.admission.calls.len(), node.admission.routed);
}

/// It has served this load before, and its memory is full before its writes have waited for half a second.
#[test]
fn a_node_that_has_become_too_slow_sheds_once_no_more_writes_can_wait() {
    let mut node = Loaded::new();
    (0..100).for_each(|_| assert_eq!(node.tick(Some(Term(0)), 2500, 2500), []));
    (0..100).for_each(|_| drop(node.tick(Some(Term(0)), 2500, 2000)));
    assert!(node.admission.write_room().is_some());
    assert_eq!(node.admission.calls.len(), node.admission.routed);
}

#[test]
fn a_costly_write_takes_none_of_the_room_that_an_overloaded_node_has_for_others() {
    let mut admission = Admission::new(LIMITS);
    let range_end = "b".into();
    let delete = pb::DeleteRangeRequest { key: "a".into(), range_end, ..Default::default() };
    let wide = Operation::Kv(tidemark_kv::Request::DeleteRange(delete).into());
    send(&mut admission, 1, &wide, 1);
    let first = attempts(&mut admission)[0].handle;
    admission.finish(first, Err(Refusal::TooCostly.into()));
    send(&mut admission, 2, &write(0).operation, 1);
    assert_eq!(attempts(&mut admission).len(), 2);
    for tick in 0..100 {
        admission.set_clock(Duration::from_millis(25 * tick));
        admission.tick(false, None);
    }
    (3..23).for_each(|connection| send(&mut admission, connection, &write(0).operation, 1));
    assert_eq!((attempts(&mut admission).len(), failures(&mut admission).len()), (9, 11));
}

#[test]
fn a_call_is_answered_at_its_deadline_although_that_is_later_than_the_router_would_wait() {
    let mut admission = Admission::new(LIMITS);
    admission.receive(NewCall {
        client: TestClient::default(),
        connection: 1,
        operation: read(0).operation,
        allowance: Allowance::default(),
        timeout_ticks: 2 * CALL_TICKS_MAX,
    });
    assert_eq!(attempts(&mut admission).len(), 1);
    (0..2 * CALL_TICKS_MAX + 2).for_each(|_| admission.tick(false, None));
    assert_eq!(failures(&mut admission), [Failure::Unavailable("the deadline has passed".into())]);
}

/// The node has handed over, and can pass new writes to its successor.
#[test]
fn writes_that_hang_on_the_disk_are_no_backlog_once_they_have_been_answered() {
    let mut admission = Admission::new(LIMITS);
    (0..10).for_each(|connection| send(&mut admission, connection, &write(0).operation, 1));
    assert_eq!(attempts(&mut admission).len(), 10);
    for tick in 1..=2 * CALL_TICKS_MAX {
        admission.set_clock(Duration::from_millis(25 * tick));
        admission.tick(false, Some("stalled"));
    }
    assert_eq!(failures(&mut admission), vec![Failure::OutcomeUnknown("stalled".into()); 10]);
    send(&mut admission, 10, &write(0).operation, 1);
    assert!(failures(&mut admission).is_empty(), "it is refused as overload");
}

/// Their clients' deadlines pass first. They fill one connection's share, and half of the node's memory.
#[test]
fn calls_that_hang_on_the_disk_keep_nothing_but_their_memory() {
    let limits = Limits { open_bytes_max: 4 * SHARE * CALL_OVERHEAD_BYTES, ..LIMITS };
    let mut admission = Admission::new(limits);
    let room_for_reads = |admission: &mut Admission<TestClient>| {
        (2..1000).for_each(|connection| send(admission, connection, &read(0).operation, 1));
        let admitted = attempts(admission);
        for it in &admitted {
            admission.finish(it.handle, success());
        }
        admitted.len()
    };
    let room = room_for_reads(&mut admission);
    send(&mut admission, 1, &write(0).operation, SHARE);
    admission.calls.iter_mut().for_each(|(_, call)| call.deadline = 4);
    let hung = attempts(&mut admission);
    for tick in 1..=2 * CALL_TICKS_MAX {
        admission.set_clock(Duration::from_millis(25 * tick));
        admission.tick(false, Some("stalled"));
    }
    assert!(room_for_reads(&mut admission) <= room - SHARE);
    send(&mut admission, 1, &write(0).operation, SHARE);
    let passed_on = attempts(&mut admission);
    assert_eq!(passed_on.len(), SHARE);

    hung.iter().chain(&passed_on).for_each(|it| admission.finish(it.handle, success()));
    assert_eq!(room_for_reads(&mut admission), room);
    assert!(admission.calls.is_empty() && admission.connections.is_empty());
    assert_eq!((admission.routed_writes, admission.routed_write_units), (0, 0));
}

#[test]
fn a_renewal_passes_its_own_connections_writes_while_those_wait_for_room() {
    let mut admission = Admission::new(Limits { open_writes_max: 2, ..LIMITS });
    send(&mut admission, 1, &write(0).operation, 2 * SHARE);
    assert_eq!(attempts(&mut admission).len(), 2);
    let renew = tidemark_kv::Command::Renew(tidemark_kv::lease::Renew { ids: vec![7] });
    send(&mut admission, 1, &Operation::of(tidemark_kv::Request::Command(renew)), 1);
    assert!(matches!(&attempts(&mut admission)[..], [only] if only.operation.is_urgent()));
}

#[test]
fn a_node_that_is_flooded_with_reads_refuses_those_of_busy_connections_and_no_write() {
    let Loaded { mut admission, mut routed, .. } = Loaded::new();
    for tick in 1..=80 {
        admission.set_clock(Duration::from_millis(25 * tick));
        for attempt in routed.drain(..routed.len().min(500)) {
            admission.finish(attempt.handle, success());
        }
        admission.tick(false, None);
        (0..10).for_each(|connection| send(&mut admission, connection, &read(0).operation, 150));
        routed.extend(attempts(&mut admission));
    }
    assert!(failures(&mut admission).contains(&Failure::Overloaded));
    assert!(admission.calls.len() < 2000, "{} reads are open", admission.calls.len());
    assert_eq!(admission.reads, admission.calls.len());
    assert!(admission.read_room().is_some() && admission.write_room().is_none());
    send(&mut admission, 9, &write(0).operation, 1);
    send(&mut admission, 10, &read(0).operation, 1);
    assert_eq!(attempts(&mut admission).len(), 2);
}

/// Its writes queue for less than their allowance, so its limit rises beyond its places for them.
#[test]
fn a_node_goes_on_shedding_while_a_flood_fills_its_places() {
    let mut node = Loaded::new();
    (0..40).for_each(|_| drop(node.tick(Some(Term(0)), 9000, 1000)));
    (0..200).for_each(|_| drop(node.tick(Some(Term(0)), 9000, 3072)));
    for _ in 0..200 {
        node.tick(Some(Term(0)), 9000, 3072);
        assert!(
            node.admission.write_room().is_some_and(|it| it.units <= FULL_SIZE.open_writes_max)
        );
        assert_eq!(node.admission.calls.len(), node.admission.routed, "writes wait");
    }
}

/// The host has memory for 26,000 calls, and refuses the rest before they arrive here.
#[test]
fn a_node_sheds_although_its_host_keeps_the_backlog_from_growing() {
    let mut node = Loaded::new();
    (0..100).for_each(|_| assert_eq!(node.tick(Some(Term(0)), 2500, 2500), []));
    for _ in 0..100 {
        let room = 26_000 - node.admission.calls.len();
        if room < 2500 {
            node.admission.note_host_full();
        }
        node.tick(Some(Term(0)), room.min(2500), 2000);
    }
    assert!(node.admission.write_room().is_some());
}

/// A write that has a place takes no longer than usual, so the only queue is that for the places.
#[test]
fn a_node_sheds_a_surge_that_waits_only_for_its_places() {
    let mut node = Loaded::new();
    (0..100).for_each(|_| drop(node.tick(Some(Term(0)), 1, 1)));
    (0..20).for_each(|_| drop(node.tick(Some(Term(0)), 9000, 3072)));
    assert!(node.admission.write_room().is_some());
}
