use std::sync::mpsc;
use std::time::{Duration, Instant};

use tidemark_log::Index;
use tidemark_scheduler::Scheduler;

use super::{Part, Passes, Schedule, ScrubConfig, Scrubber};
use crate::fixture::{Home, PATIENCE, append, eventually, flip, history};

#[test]
fn corruption_that_no_read_would_touch_is_found_in_the_log_and_the_state() {
    let (home, entries) = (Home::new(), history(400, 100));
    let (store, log, (found, corruption)) = (home.store(), home.log(), mpsc::channel());
    append(&log, &entries);
    store.apply(&entries).unwrap();
    store.snapshot_and_wait().unwrap();
    let config = ScrubConfig {
        bytes_per_sec: 1 << 30,
        rest: Duration::from_millis(1),
        ..Default::default()
    };
    let found = move |through| _ = found.send(through);
    let _scrubber =
        Scrubber::start(store.clone(), log.reader(), Scheduler::default(), config, found).unwrap();

    assert!(corruption.recv_timeout(Duration::from_millis(200)).is_err() && store.poll().is_ok());

    // Two stretches: the first must not hide the second.
    home.corrupt_entry(&entries[5]);
    home.corrupt_entry(&entries[200]);
    while corruption.recv_timeout(PATIENCE).unwrap() < entries[200].index {}
    let first = corruption.recv_timeout(PATIENCE).unwrap();
    assert!((entries[5].index..entries[200].index).contains(&first));

    flip(&home.files(&["db-", ".values"])[0], 100);
    eventually("the bad value", || store.poll().is_ok() && store.damage().found_files == 1);
    flip(&home.files(&["db-", ".sst"])[0], 100);
    eventually("the state's corruption", || store.poll().is_err_and(|error| error.is_damage()));
}

/// If every step counted as a full piece, a pass over many small files would fall far short of its
/// rate.
#[test]
fn a_pass_over_the_state_counts_the_bytes_that_it_reads() {
    let home = Home::new();
    let (store, log) = (home.store(), home.log());
    // The collector would merge a fourth file with these while they are counted.
    for entries in history(300, 1000).chunks(100) {
        store.apply(entries).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    let on_log_corruption = |_| panic!("the log is empty");
    let mut passes =
        Passes { store, log: log.reader(), on_log_corruption, log_next: Index(0), state: None };
    let counted: usize = std::iter::from_fn(|| passes.state_step()).sum();
    let files = [".sst", ".values", ".slots"].map(|kind| home.files(&["db-", kind])).concat();
    let bytes: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
    assert_eq!(counted as u64, bytes);
}

/// Under load the pass over the log never ends. That must not slow the pass over the state.
#[test]
fn the_state_gets_its_whole_rate_beside_an_endless_log_on_a_slow_disk() {
    const PIECE: usize = 256 << 10;
    let config = ScrubConfig::default();
    let mut now = Instant::now();
    let (mut schedule, end) = (Schedule::new(config, now), now + Duration::from_secs(130));
    let mut read = [0; 2];
    while now < end {
        let (part, due) = schedule.next();
        now = now.max(due) + Duration::from_millis(15);
        schedule.advance(part, Some(PIECE), now);
        read[part as usize] += PIECE;
    }
    let mib = [Part::Log, Part::State].map(|part| read[part as usize] >> 20);
    assert!(mib[0].abs_diff(400) <= 1 && mib[1].abs_diff(800) <= 1, "{mib:?}");
}

#[test]
fn two_terabytes_are_read_in_twelve_hours_in_one_turn_of_five() {
    const PIECE: usize = 1 << 20;
    let (config, began) = (ScrubConfig::default(), Instant::now());
    let mut schedule = Schedule { state_bytes: 2 << 40, ..Schedule::new(config, began) };
    let mut now = began;
    for _ in 0..(2 << 40) / PIECE {
        now = now.max(schedule.due[Part::State as usize]) + Duration::from_millis(2);
        if (now - began).as_millis() % 2000 >= 400 {
            now = began + Duration::from_secs((now - began).as_secs() / 2 * 2 + 2);
        }
        schedule.advance(Part::State, Some(PIECE), now);
    }
    assert_eq!((now - began).as_secs() / 60, 12 * 60);
}

#[test]
fn a_pass_keeps_its_time_although_the_scheduler_gives_only_the_least() {
    const PIECE: usize = 256 << 10;
    const FLOOR: f64 = (2 << 20) as f64;
    let (config, began) = (ScrubConfig::default(), Instant::now());
    let mut schedule = Schedule { state_bytes: 2 << 40, ..Schedule::new(config, began) };
    let (mut now, mut left) = (began, (2 << 40) / PIECE);
    while left > 0 {
        let (part, due) = schedule.next();
        now = now.max(due);
        schedule.advance(part, Some(PIECE), now);
        now += Duration::from_secs_f64(PIECE as f64 / schedule.least_rate(now).max(FLOOR));
        left -= usize::from(part == Part::State);
    }
    assert_eq!((now - began).as_secs() / 60, 12 * 60);
}
