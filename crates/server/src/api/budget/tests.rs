use std::pin::pin;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::Semaphore;

use super::eviction::LOOKS_PER_PERIOD;
use super::*;

const MIB: usize = 1 << 20;

/// It has 256 MiB for calls, 128 MiB for what is standing, and 64 MiB for batches.
fn budget() -> Arc<Budget> {
    Budget::new(2048 * MIB)
}

fn take_all(account: &Arc<Account>, pool: Pool, bytes: usize) -> Vec<Charge> {
    std::iter::from_fn(|| account.charge(pool, bytes).ok()).collect()
}

/// Fills a pool with one charge of each of many connections.
fn fill(budget: &Budget, pool: Pool) -> Vec<Charge> {
    std::iter::from_fn(|| budget.open_account().charge(pool, MIB).ok()).collect()
}

fn unread(budget: &Budget, bytes: usize) -> Charge {
    let mut charge = budget.open_account().charge(Pool::Batches, bytes).unwrap();
    charge.await_client(true);
    charge
}

fn look(budget: &Budget, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        eviction::look(number, &budget.pools, &budget.open_accounts());
    }
}

fn is_evicted(charge: &Charge) -> bool {
    charge.account().until_evicted().now_or_never().is_some()
}

#[test]
fn a_greedy_connection_leaves_room_for_modest_ones() {
    let budget = budget();
    let (greedy, modest) = (budget.open_account(), budget.open_account());
    let hoard = take_all(&greedy, Pool::Calls, MIB);
    assert_eq!(hoard.len(), 128);
    assert!(modest.charge(Pool::Calls, 32 * MIB).is_ok());
    drop(hoard);
    assert!(greedy.charge(Pool::Calls, MIB).is_ok());
    assert_eq!(budget.held_bytes(), 0);
}

#[test]
fn many_busy_connections_leave_room_for_a_quiet_one() {
    for count in [100, 500] {
        let budget = Budget::new(256 * MIB);
        let busy: Vec<_> = (0..count).map(|_| budget.open_account()).collect();
        let attempts = busy.iter().cycle().take(20_000);
        let calls: Vec<_> =
            attempts.filter_map(|it| it.charge(Pool::Calls, 4 << 10).ok()).collect();
        assert!(calls.len() > 7000, "most of the budget is unused");
        assert!(take_all(&budget.open_account(), Pool::Calls, 4 << 10).len() >= 4);
    }
}

#[test]
fn a_quiet_connection_is_served_however_far_the_others_have_overdrawn() {
    let budget = budget();
    let (busy, quiet) = (budget.open_account(), budget.open_account());
    let mut replies = busy.empty(Pool::Calls);
    replies.correct_to(300 * MIB);
    replies.await_client(true);
    assert_eq!(take_all(&quiet, Pool::Calls, 4 << 10).len(), 8);
    assert!(busy.charge(Pool::Calls, 4 << 10).is_err());
    assert!(quiet.keeps_up() && !busy.keeps_up());
}

#[test]
fn many_modest_connections_stay_within_each_limit_and_take_nothing_of_another_pool() {
    let budget = budget();
    let held = [Pool::Batches, Pool::Standing, Pool::Calls].map(|pool| fill(&budget, pool));
    assert_eq!(held.each_ref().map(Vec::len), [64, 128, 256]);
}

#[test]
fn an_urgent_call_has_room_on_a_connection_that_floods_the_node_and_may_use_that_of_others() {
    let account = budget().open_account();
    let flood = take_all(&account, Pool::Calls, 1 << 10);
    let mut urgent = account.open_call(Pool::Urgent, 16 * MIB).unwrap();
    assert!(urgent.grow(MIB).is_err());
    drop(flood);
    assert!(urgent.grow(MIB).is_ok());
    assert_eq!((urgent.pool(), urgent.bytes(), account.calls()), (Pool::Calls, 17 * MIB, 1));
    drop(urgent);
    assert_eq!(account.calls(), 0);
}

#[test]
fn a_connection_that_waits_beyond_its_share_holds_up_no_other() {
    let budget = budget();
    let (stalled, other) = (budget.open_account(), budget.open_account());
    let mut held = take_all(&stalled, Pool::Batches, MIB);
    let mut waiting = pin!(stalled.reserve(Pool::Batches, MIB));
    assert!(waiting.as_mut().now_or_never().is_none());
    assert!(other.reserve(Pool::Batches, 32 * MIB).now_or_never().is_some());
    held.pop();
    assert!(waiting.now_or_never().is_some());
}

#[test]
fn smaller_batches_do_not_overtake_a_large_one_unless_it_gives_up() {
    for gives_up in [false, true] {
        let budget = budget();
        let (mut held, account) = (fill(&budget, Pool::Batches), budget.open_account());
        let mut large = Box::pin(account.reserve(Pool::Batches, 2 * MIB));
        assert!(large.as_mut().now_or_never().is_none());
        held.pop();
        assert!(fill(&budget, Pool::Batches).is_empty());
        assert!(budget.open_account().charge(Pool::Batches, 1000).is_ok(), "this is guaranteed");
        if gives_up {
            drop(large);
            assert_eq!(fill(&budget, Pool::Batches).len(), 1);
        } else {
            held.pop();
            assert_eq!(large.now_or_never().unwrap().bytes(), 2 * MIB);
        }
    }
}

#[test]
fn nobody_holds_a_place_while_waiting_for_memory_or_memory_while_waiting_for_a_place() {
    let (budget, places) = (budget(), Semaphore::new(1));
    let (held, account) = (fill(&budget, Pool::Batches), budget.open_account());
    let mut both = pin!(account.reserve_with_place(MIB, &places));
    assert!(both.as_mut().now_or_never().is_none());
    let place = places.try_acquire().unwrap();
    drop(held);
    assert!(both.as_mut().now_or_never().is_none());
    assert_eq!(budget.held_bytes(), 0);
    drop(place);
    assert!(both.now_or_never().is_some());
}

#[test]
fn only_the_largest_of_those_who_do_not_read_are_evicted() {
    let budget = budget();
    let (watchers, waiting_calls) = (fill(&budget, Pool::Standing), fill(&budget, Pool::Calls));
    let stalled = [10, 20, 5, 11].map(|mib| unread(&budget, mib * MIB));
    look(&budget, 1..2 * LOOKS_PER_PERIOD);
    assert!(!stalled.iter().any(is_evicted));
    look(&budget, 2 * LOOKS_PER_PERIOD..100);
    assert_eq!(stalled.each_ref().map(is_evicted), [false, true, false, true]);
    assert!(!watchers.iter().chain(&waiting_calls).any(is_evicted));
}

#[test]
fn a_client_that_always_has_much_to_read_and_reads_it_is_not_evicted() {
    let budget = budget();
    let mut reply = unread(&budget, 20 * MIB);
    for period in 0..5 {
        look(&budget, (1..=LOOKS_PER_PERIOD).map(|it| period * LOOKS_PER_PERIOD + it));
        reply = reply.account().charge(Pool::Batches, 20 * MIB).unwrap();
        reply.await_client(true);
    }
    assert!(!is_evicted(&reply));
}

#[test]
fn a_client_that_reads_slowly_and_in_steps_is_not_evicted_but_one_that_only_trickles_is() {
    let budget = budget();
    let (slow, trickling) = (unread(&budget, 32 * MIB), unread(&budget, 20 * MIB));
    for period in 0..5 {
        slow.note_sent(2 * MIB);
        trickling.note_sent(1000);
        look(&budget, (1..=LOOKS_PER_PERIOD).map(|it| period * LOOKS_PER_PERIOD + it));
    }
    assert!(is_evicted(&trickling) && !is_evicted(&slow));
}

#[test]
fn the_watchers_of_one_large_event_have_one_place_in_line_and_hold_up_no_ordinary_event() {
    let budget = budget();
    let mut held = fill(&budget, Pool::Batches);
    let accounts: Vec<_> = (0..100).map(|_| budget.open_account()).collect();
    let sizes = std::iter::repeat_n(MIB, 99).chain([MIB - 1]);
    let mut waiting: FuturesUnordered<_> =
        accounts.iter().zip(sizes).map(|(it, bytes)| it.reserve(Pool::Batches, bytes)).collect();
    let mut served = || (0..10).filter_map(|_| waiting.next().now_or_never()?).collect::<Vec<_>>();
    assert!(served().is_empty());
    assert!(budget.open_account().charge(Pool::Batches, 2 * 66_000).is_ok());
    held.truncate(held.len() - 2);
    assert!(served().iter().any(|it| it.bytes() == MIB - 1));
}

#[test]
fn urgent_calls_beside_a_full_pool_are_bounded_on_each_connection_and_on_all() {
    let budget = Budget::new(0);
    let (account, calls_bytes) = (budget.open_account(), budget.limit_bytes(Pool::Calls));
    let _flood = account.charge(Pool::Calls, calls_bytes).unwrap();
    let own = take_all(&account, Pool::Urgent, 256 << 10);
    assert_eq!(own.len(), 2);
    let _others: Vec<_> =
        (0..100).flat_map(|_| take_all(&budget.open_account(), Pool::Urgent, 64 << 10)).collect();
    assert_eq!(budget.held_bytes(), calls_bytes + calls_bytes / 8);
    assert!(account.charge(Pool::Urgent, 1).is_err());
}

#[test]
fn paused_watchers_of_one_event_hold_nobody_up_and_are_evicted_together() {
    let budget = budget();
    let event = bytes::Bytes::from(vec![7; MIB]);
    let send = |_| {
        let mut charge = unread(&budget, MIB);
        (if charge.should_share() { charge.share(event.clone()) } else { event.clone() }, charge)
    };
    let mut held: Vec<_> = (0..500).map(send).collect();
    assert_eq!(held[499].0, event);
    look(&budget, 1..=2 * LOOKS_PER_PERIOD);
    assert_eq!(held.iter().filter(|(_, charge)| !is_evicted(charge)).count(), 16);
    held.drain(..499);
    assert_eq!(budget.held_bytes(), MIB);
    drop(held);
    assert_eq!(budget.held_bytes(), 0);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "it waits for a further eviction")]
fn a_watcher_waits_for_one_eviction_however_many_of_other_events_are_paused() {
    let budget = budget();
    let mut held: Vec<_> = (0..64).map(|_| unread(&budget, MIB)).collect();
    let accounts: Vec<_> = (0..100).map(|_| budget.open_account()).collect();
    let mut waiting: Vec<_> =
        accounts.iter().map(|it| Box::pin(it.reserve(Pool::Batches, MIB))).collect();
    assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
    look(&budget, 1..=2 * LOOKS_PER_PERIOD);
    held.retain(|it| !is_evicted(it));
    let served: Vec<_> = waiting.iter_mut().map(FutureExt::now_or_never).collect();
    assert!(served[0].is_some());
    assert!(served[99].is_some(), "it waits for a further eviction");
}
