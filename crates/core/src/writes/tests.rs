use tidemark_kv::MemoryState;

use super::*;
use crate::testing::{LIMITS, costly_write, write};

/// The leader of term 1, with an empty state and this many writes in its queue.
fn leading(queued: u32) -> Writes<u32> {
    let mut writes = Writes::new(LIMITS);
    writes.enter_term(Some(Term(1)));
    writes.note_applied(Index(0));
    for client in 0..queued {
        writes.admit(write(client));
    }
    writes
}

fn start_all(writes: &mut Writes<u32>, proposed: usize) -> Vec<Evaluation<u32>> {
    std::iter::from_fn(|| writes.next_to_prefetch(proposed)).collect()
}

fn decide(writes: &mut Writes<u32>, write: Evaluation<u32>, index: Option<Index>) -> Decision {
    let rows = write.prefetch(&MemoryState::default());
    writes.evaluate(write, rows, index).1
}

#[test]
fn a_full_queue_does_not_keep_costly_writes_out() {
    let writes = leading(LIMITS.queue_max as u32);
    assert!(!writes.has_room_for(&write(9)));
    assert!(writes.has_room_for(&costly_write(9)));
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
fn a_write_is_proposed_only_while_this_node_may_propose() {
    let mut writes = leading(2);
    let [first, second] = start_all(&mut writes, 0).try_into().unwrap();
    assert!(matches!(decide(&mut writes, first, Some(Index(1))), Decision::Propose(..)));
    assert!(matches!(decide(&mut writes, second, None), Decision::Reroute));
}

#[test]
fn a_new_term_evaluates_nothing_with_the_old_terms_overlay() {
    let mut writes = leading(2);
    let started = writes.next_to_prefetch(0).unwrap();
    assert!(!writes.enter_term(Some(Term(1))));
    assert!(writes.enter_term(Some(Term(3))));
    assert!(writes.next_to_prefetch(0).is_none());
    assert!(matches!(decide(&mut writes, started, Some(Index(1))), Decision::Reroute));
}
