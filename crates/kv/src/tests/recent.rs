//! A read of recent rows over a store that lags gives the answer of the state that it names.

use fastrand::Rng;
use tidemark_etcd::pb::RangeRequest;

use crate::testing::{Requests, Serial, put};
use crate::{MemoryState, RecentRows, Request, View, read, revision};

/// A log, and the state after each of its prefixes.
fn history(seed: u64) -> (Serial, Vec<MemoryState>) {
    let (mut serial, mut requests) = (Serial::default(), Requests::new(seed));
    let mut states = vec![MemoryState::default()];
    while states.len() < 200 {
        let request = requests.next(revision(serial.next_index()));
        let _ = serial.run(&request);
        if serial.log.len() == states.len() {
            states.push(serial.state.clone());
        }
    }
    (serial, states)
}

fn get(key: impl Into<bytes::Bytes>) -> Request {
    Request::Range(RangeRequest { key: key.into(), ..RangeRequest::default() })
}

#[test]
fn whatever_is_left_out_and_however_far_the_store_lags_a_read_shows_one_state() {
    let (mut answered_alone, mut wide_over_store) = (0, 0);
    for seed in 0..300 {
        let ((serial, states), mut rng) = (history(seed), Rng::with_seed(seed));
        let keys: Vec<_> = (serial.log.iter().flat_map(crate::Effects::of).flatten()).collect();
        let bytes_max = *rng.choice(&[500, 4000, 1 << 20]).unwrap();
        let mut recent = RecentRows::new(states[0].applied().index, bytes_max);
        let (mut requests, lag) = (Requests::new(!seed), *rng.choice(&[4, 4, 100]).unwrap());
        let (mut committed, mut stored, mut shown) = (0, 0, 0);
        while committed < serial.log.len() {
            let next = serial.log.len().min(committed + rng.usize(1..4));
            if rng.u8(..16) > 0 {
                recent.extend(&serial.log[committed..next]);
            }
            committed = next;
            if rng.u8(..lag) == 0 {
                stored = rng.usize(stored..=committed);
                recent.note_stored(states[stored].applied().index);
            }
            recent.note_policy(states[stored].applied().index, states[stored].policy().clone());
            assert!((shown..=committed).contains(&(recent.shown().0 as usize)));
            shown = recent.shown().0 as usize;

            let request = get(rng.choice(&keys).unwrap().key.clone());
            let (patch, view) = (recent.patch_for(&request), rng.usize(stored..=committed));
            let answer = read(&patch.over(&states[view]), &request);
            assert_eq!(answer, read(&states[view.max(shown)], &request), "seed {seed}");
            if let Some(alone) = patch.alone(usize::MAX) {
                assert_eq!(read(&alone, &request), read(&states[shown], &request));
                answered_alone += 1;
            }

            let drawn = (0..8).map(|_| requests.next(revision(states[shown].applied().index)));
            let reads = drawn.filter(|it| it.is_read_only() && it.validate().is_ok());
            for request in reads.filter(|it| it.highest_revision() == 0) {
                let answer = read(&recent.patch_for(&request).over(&states[view]), &request);
                assert_eq!(answer, read(&states[view.max(shown)], &request), "seed {seed}");
                wide_over_store += usize::from(request.is_wide() && view < shown);
            }
        }
    }
    assert!(answered_alone > 1000 && wide_over_store > 1000);
}

#[test]
fn rows_are_used_again_once_the_store_has_caught_up_with_an_overflow() {
    let (mut serial, mut recent) =
        (Serial::default(), RecentRows::new(tidemark_log::Index(0), 4000));
    for _ in 0..20 {
        serial.run(&put("key", vec![7; 1000])).unwrap();
    }
    recent.extend(&serial.log[..10]);
    assert_eq!(recent.shown().0, 3);
    recent.note_stored(serial.log[9].index);
    recent.note_policy(serial.log[9].index, serial.state.policy().clone());
    recent.extend(&serial.log[10..12]);
    assert_eq!(recent.shown().0, 12);
    assert!(recent.patch_for(&get("key")).alone(999).is_none());
}

/// Reads a value of this length by its key and in a range, after a bit of it has flipped among the recent rows.
fn read_from_bad_memory(len: usize) {
    let (mut serial, mut recent) =
        (Serial::default(), RecentRows::new(tidemark_log::Index(0), 1 << 20));
    serial.run(&put("key", vec![7; len])).unwrap();
    let mut entry = serial.log[0].clone();
    let mut payload = entry.payload.to_vec();
    let at = payload.windows(len).position(|it| it == vec![7; len]).unwrap();
    payload[at] ^= 1;
    entry.payload = payload.into();
    recent.note_policy(tidemark_log::Index(0), serial.state.policy().clone());
    recent.extend(&[entry]);

    let range = RangeRequest { key: "a".into(), range_end: "z".into(), ..Default::default() };
    for request in [get("key"), Request::Range(range)] {
        let patch = recent.patch_for(&request);
        let answer = read(&patch.over(&MemoryState::default()), &request);
        assert!(answer == Err(crate::Refusal::StateUnreadable), "a wrong value");
        assert!(patch.alone(usize::MAX).is_none());
        assert_eq!(read(&patch.over(&serial.state), &request), read(&serial.state, &request));
    }
}

#[test]
fn a_long_value_that_the_memory_has_corrupted_is_not_served() {
    read_from_bad_memory(200);
}

#[test]
fn a_short_value_that_is_corrupted_while_it_is_a_recent_row_is_not_served() {
    let (mut serial, mut recent) =
        (Serial::default(), RecentRows::new(tidemark_log::Index(0), 1 << 20));
    serial.run(&put("key", "alice")).unwrap();
    recent.extend(&serial.log);
    crate::testing::flip_in_memory(
        serial.log[0].payload.windows(5).find(|it| it == b"alice").unwrap(),
    );
    let read = std::thread::spawn(move || recent.patch_for(&get("key")));
    let panic = read.join().expect_err("a wrong value");
    assert!(panic.downcast_ref::<String>().unwrap().contains("corrupt in memory"));
}

/// The bit flips before the entry reaches the recent rows. A read must then wait for the store.
fn assert_left_to_the_store(key: &[u8], flipped: &[u8]) {
    let (mut serial, mut recent) =
        (Serial::default(), RecentRows::new(tidemark_log::Index(0), 1 << 20));
    serial.run(&put(key.to_vec(), "alice")).unwrap();
    let payload = &serial.log[0].payload;
    crate::testing::flip_in_memory(
        payload.windows(flipped.len()).find(|it| *it == flipped).unwrap(),
    );
    recent.note_policy(tidemark_log::Index(0), serial.state.policy().clone());
    recent.extend(&serial.log);
    assert_eq!(recent.shown().0, 0, "a wrong value");
    let request = Request::Range(RangeRequest { key: key.to_vec().into(), ..Default::default() });
    assert!(recent.patch_for(&request).alone(usize::MAX).is_none(), "a wrong value");
}

#[test]
fn a_short_value_that_the_memory_has_corrupted_is_not_served() {
    assert_left_to_the_store(b"key", b"alice");
}

#[test]
fn a_key_that_the_memory_has_corrupted_hides_no_row() {
    assert_left_to_the_store(b"key", b"key");
    assert_left_to_the_store(&[7; 200], &[7; 200]);
}
