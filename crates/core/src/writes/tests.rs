use tidemark_etcd::pb::{DeleteRangeRequest, PutRequest};
use tidemark_kv::{Keys, MemoryState, Meta, OnMiss, Span, Table, View, Visitor};

use super::*;
use crate::testing::{
    DEADLINE, LIMITS, call, clients, costly_write, forwarded_puts, round, state_with_long_value,
    write,
};

/// The leader of term 1, with an empty state and this many writes in its queue, each in a batch of its own.
fn leading(queued: usize) -> Writes {
    let mut writes = Writes::new(LIMITS);
    writes.enter_term(Some(Term(1)));
    writes.note_applied(Index(0));
    for id in 0..queued {
        writes.admit_all(forwarded_puts(id as u64, 1));
    }
    writes
}

fn start_all(writes: &mut Writes, proposed: usize) -> Vec<Evaluation> {
    std::iter::from_fn(|| writes.next_to_prefetch(proposed)).collect()
}

fn decide(writes: &mut Writes, write: Evaluation, index: u64) -> Decision {
    decide_against(&MemoryState::default(), writes, write, index)
}

fn decide_against(
    state: &MemoryState,
    writes: &mut Writes,
    mut write: Evaluation,
    index: u64,
) -> Decision {
    let rows = write.prefetch(state, None);
    assert!(writes.take_prefetched(write, rows).is_none());
    let mut ordering = writes.pop_ready().unwrap();
    if !writes.can_order(&ordering) {
        return Decision::Reroute;
    }
    let (decision, memory) = writes.order(&mut ordering, (Index(index), None));
    let decision = decision.into_owned(memory);
    writes.end_ordering(ordering);
    decision
}

/// An empty state, in which every other write would wait for the disk.
#[derive(Default)]
struct HalfCold(MemoryState, std::cell::Cell<bool>);

impl Keys for HalfCold {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.0.scan(table, span, visit)
    }

    fn range_tombstones(&self) -> &tidemark_kv::RangeTombstones {
        self.0.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.0.value(key, meta)
    }
}

impl View for HalfCold {
    fn applied(&self) -> tidemark_log::Position {
        self.0.applied()
    }

    fn policy(&self) -> &tidemark_kv::auth::Policy {
        self.0.policy()
    }

    fn without_waiting<T>(&self, _: OnMiss, reads: impl FnOnce() -> T) -> Option<T> {
        self.1.replace(!self.1.get()).then_some(reads())
    }
}

fn counts(started: &[Evaluation]) -> Vec<usize> {
    started.iter().map(Evaluation::count).collect()
}

#[test]
fn a_batch_is_cut_to_the_room_in_the_window() {
    let mut writes = leading(0);
    writes.admit_all(forwarded_puts(10, 3));
    (0..3).for_each(|client| writes.admit(write(client)));
    assert_eq!(counts(&start_all(&mut writes, 2)), [2]);
    let started = start_all(&mut writes, 0);
    assert_eq!(counts(&started), [1, 1]);
    assert!(matches!(&*started[0].writes.batch, Batch::Forwarded(it) if it.ids() == (12..=12)));
}

#[test]
fn the_writes_that_wait_for_the_disk_hold_up_no_others_and_keep_those_in_the_overlay() {
    let mut writes = leading(0);
    writes.admit_all(forwarded_puts(10, 3));
    let mut started = writes.next_to_prefetch(0).unwrap();
    let rows = started.prefetch(&HalfCold::default(), Some(OnMiss::StartRead));
    let missed = started.take_missed().unwrap();
    assert!(missed.writes.numbers.clone().eq([0, 2]));
    assert!(writes.take_prefetched(started, rows).is_none());
    let mut ordering = writes.pop_ready().unwrap();
    assert_eq!(ordering.next(), Some(1));
    assert!(matches!(writes.order(&mut ordering, (Index(1), None)).0, Decision::Propose(..)));
    assert_eq!(writes.end_ordering(ordering).count(), 0);

    writes.note_applied(Index(1));
    assert!(writes.sequencer.as_ref().unwrap().bytes() > 0 && writes.prefetching == 2);
    assert_eq!(writes.abandon(missed).len(), 2);
    assert_eq!((writes.prefetching, writes.prefetching_bytes), (0, 0));
    assert_eq!(writes.sequencer.unwrap().bytes(), 0);
}

#[test]
fn the_writes_beside_a_hung_read_are_prefetched_again_and_ordered_once() {
    let mut writes = leading(0);
    writes.admit_all(forwarded_puts(10, 3));
    let mut hung = writes.next_to_prefetch(0).unwrap();
    assert!((0..10).all(|_| writes.recall_overdue(false).is_empty()), "the threads may be busy");
    writes.admit_all(forwarded_puts(20, 1));
    let later = writes.next_to_prefetch(0).unwrap();
    decide(&mut writes, later, 1);

    let [recalled] = writes.recall_overdue(false).try_into().unwrap();
    writes.readmit_singly(recalled);
    assert_eq!(counts(&start_all(&mut writes, 0)), [1, 1, 1]);
    assert!((0..10).all(|_| writes.recall_overdue(true).is_empty()));
    let rows = hung.prefetch(&MemoryState::default(), None);
    assert!(writes.take_prefetched(hung, rows).is_none() && writes.pop_ready().is_none());
    assert_eq!(writes.prefetching, 3);
}

#[test]
fn a_full_queue_does_not_keep_costly_writes_out() {
    let writes = leading(LIMITS.queue_max);
    assert!(!writes.has_room_for(&write(9)));
    assert!(writes.has_room_for(&costly_write(9)));
}

#[test]
fn a_long_scan_leaves_a_place_for_a_bounded_write_and_does_not_use_up_the_time_of_the_next() {
    let all = DeleteRangeRequest { key: "a".into(), range_end: "b".into(), prev_kv: false };
    let scan = |client| {
        let operation = crate::Operation::Kv(tidemark_kv::Request::DeleteRange(all.clone()).into());
        Call { operation, ..costly_write(client) }
    };
    let mut writes = leading(0);
    writes.admit(scan(1));
    let _running = writes.next_to_draft(&mut round()).unwrap();
    writes.admit(scan(2));
    writes.admit(costly_write(3));
    let bounded = writes.next_to_draft(&mut round()).expect("it waits for the scan");
    assert_eq!(clients([writes.abandon_draft(bounded)]), [3]);
    assert!(writes.next_to_draft(&mut round()).is_none());

    for has_stalled in [false, false, true] {
        writes.recall_overdue(has_stalled);
    }
    assert!(writes.take_costly(|it| it.is_expired(DEADLINE + 1)).is_empty());
    assert_eq!(clients(writes.take_costly(|it| it.is_expired(DEADLINE + 2))), [2]);
}

#[test]
fn the_window_holds_prefetching_and_proposed_writes() {
    let mut writes = leading(8);
    let mut started = start_all(&mut writes, 1);
    assert_eq!(started.len(), LIMITS.window_max - 1);
    writes.abandon(started.remove(0));
    assert_eq!(start_all(&mut writes, 1).len(), 1);
}

#[test]
fn compaction_pressure_shrinks_the_window_but_never_closes_it() {
    for (pressure, window) in [(0.0, 4), (0.5, 2), (1.0, 1), (7.0, 1)] {
        let mut writes = leading(8);
        writes.set_compaction_pressure(pressure);
        assert_eq!(start_all(&mut writes, 0).len(), window);
    }
}

#[test]
fn a_new_term_evaluates_nothing_with_the_old_terms_overlay() {
    let mut writes = leading(2);
    let started = writes.next_to_prefetch(0).unwrap();
    assert!(!writes.enter_term(Some(Term(1))));
    assert!(writes.enter_term(Some(Term(3))));
    assert!(writes.next_to_prefetch(0).is_none());
    assert!(matches!(decide(&mut writes, started, 1), Decision::Reroute));
}

#[test]
fn a_write_whose_reply_has_no_room_is_refused_before_it_is_written() {
    let (mut writes, state) = (leading(0), state_with_long_value());
    writes.note_applied(Index(1));
    let put = PutRequest { key: "slot".into(), prev_kv: true, ..PutRequest::default() };
    writes.admit(call(1, tidemark_kv::Request::Put(put)));
    let _held: Vec<_> = (0..LIMITS.reply_bytes_max / PART_BYTES_MAX)
        .map(|_| writes.reply_memory().reserve(PART_BYTES_MAX))
        .collect();
    let write = writes.next_to_prefetch(0).unwrap();
    let decision = decide_against(&state, &mut writes, write, 2);
    assert!(matches!(decision, Decision::Fail(Failure::ReplyTooLarge(_))), "{decision:?}");
}

/// A read that is still out keeps the entries after it in the overlay, and a full overlay stops writes.
#[test]
fn an_abandoned_write_does_not_pin_the_overlay() {
    let mut writes = leading(2);
    let [abandoned, proposed] = start_all(&mut writes, 0).try_into().unwrap();
    decide(&mut writes, proposed, 1);
    writes.abandon(abandoned);
    writes.note_applied(Index(1));
    assert_eq!(writes.sequencer.unwrap().bytes(), 0);
}

/// The sequencer would refuse a draft of a state that lacks an earlier write.
#[test]
fn a_costly_write_waits_until_the_writes_before_it_are_applied() {
    let mut writes = leading(1);
    let earlier = writes.next_to_prefetch(0).unwrap();
    decide(&mut writes, earlier, 1);
    writes.admit(costly_write(2));
    assert!(writes.next_to_draft(&mut round()).is_none());
    writes.note_applied(Index(1));
    assert!(writes.next_to_draft(&mut round()).is_some());
}
