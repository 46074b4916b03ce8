//! Cuts, resets, trims and saves racing on the log's real threads, with a crash at every change.
//!
//! Every suffix truncation and reset starts a new term, and a payload names its own term and the
//! one before it. So an entry that comes back, or is joined to the wrong neighbour, shows.
//! `REWIND_SEEDS` sets how many histories to run.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use fastrand::Rng;
use tidemark_log::{
    Config, Entry, Error, FaultDisk, Index, Log, Meta, Mode, Notice, Op, Position, Reader, Term,
    Terms, Ticket, Verdict,
};

/// The log after one entry or one other operation.
#[derive(Clone, Default)]
struct State {
    terms: Terms,
    meta: Meta,
    /// The furthest that a prefix truncation may have reached.
    trimmed: Index,
    /// The last operation that is complete.
    ticket: Ticket,
}

/// A machine as it was at some moment, and the last `Written` and `Durable` that it had given.
type Moment = (FaultDisk, Ticket, Ticket);

fn entry(previous: Position, term: Term) -> Entry {
    let index = previous.index + 1;
    let mut payload = vec![previous.term.0 as u8, term.0 as u8, index.0 as u8];
    payload.resize(3 + Rng::with_seed(index.0 ^ term.0).usize(..3000), 7);
    Entry { index, term, kind: 0, payload: payload.into() }
}

fn assert_chained(entries: &[Entry]) {
    assert!(entries.windows(2).all(|pair| pair[1] == entry(pair[0].position(), pair[1].term)));
}

fn race(reader: &Reader, stop: &AtomicBool) {
    while !stop.load(Relaxed) {
        match reader.entries(reader.terms().base().index + 1, Index(u64::MAX), usize::MAX) {
            Ok(entries) => assert_chained(&entries),
            Err(Error::PrefixTruncated { .. } | Error::NotThere { .. }) => std::thread::yield_now(),
            Err(error) => panic!("{error}"),
        }
    }
}

fn churn(log: &Log, rng: &mut Rng) -> Vec<State> {
    let (mut now, mut states, mut term) = (State::default(), vec![State::default()], Term(1));
    for _ in 0..60 {
        let last = now.terms.last().index;
        let index = Index(rng.u64(now.trimmed.0..=last.0));
        let op = match rng.u8(..20) {
            0 | 1 => {
                term.0 += 1;
                now.terms.truncate_suffix(index + 1);
                Op::TruncateSuffix { from: index + 1 }
            }
            2 => {
                term.0 += 1;
                let base = Position { term, index: Index(rng.u64(..last.0 + 20)) };
                (now.terms, now.trimmed) = (Terms::new(base), base.index);
                Op::Reset(base)
            }
            3 | 4 => {
                now.meta.term.0 += 1;
                Op::Save(now.meta.clone())
            }
            5..8 => {
                now.trimmed = index;
                Op::TruncatePrefix { through: index, retain_bytes: 0 }
            }
            8 => Op::Sync,
            _ => {
                let entries = (0..rng.u8(1..8)).map(|_| {
                    let entry = entry(now.terms.last(), term);
                    now.terms.push(entry.position());
                    states.push(now.clone());
                    entry
                });
                Op::Append(entries.collect())
            }
        };
        now.ticket = log.submit(op).unwrap();
        states.push(now.clone());
        std::thread::sleep(std::time::Duration::from_micros(rng.u64(..200)));
    }
    states
}

/// The log must be in one of the states that include `promised`.
fn check(disk: FaultDisk, config: &Config, states: &[State], promised: Ticket, may_doubt: bool) {
    let disk = Arc::new(disk);
    let found = Log::examine(disk.clone(), config.clone()).unwrap();
    let verdict = &found.verdict;
    assert!(may_doubt || !matches!(verdict, Verdict::PossiblyLost { .. }), "{verdict:?}");
    assert_eq!(found.copied, None);
    let base = found.terms.base().index;
    let is_found = |state: &State| {
        let mut terms = state.terms.clone();
        terms.truncate_prefix(base);
        state.ticket >= promised && state.meta == found.meta && terms == found.terms
    };
    let state = states.iter().rfind(|state| is_found(state)).expect("no such state was asked for");
    // A prefix truncation may be carried out before the appends ahead of it are durable.
    let later = states.iter().filter(|later| later.ticket >= state.ticket);
    assert!(base <= later.map(|later| later.trimmed).max().unwrap());
    let entries = Log::inspect(disk, &config.dir).unwrap().entries();
    let entries: Vec<Entry> = entries.map(Result::unwrap).collect();
    assert_eq!(entries.len() as u64, found.terms.last().index.0 - base.0);
    assert!(entries.iter().all(|entry| found.terms.term(entry.index) == Some(entry.term)));
    assert_chained(&entries);
}

#[test]
fn racing_rewinds_lose_nothing_acknowledged_and_bring_nothing_back() {
    let seeds = std::env::var("REWIND_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    let mut points = 0;
    for seed in 0..seeds {
        let (disk, mut rng) = (FaultDisk::new(seed), Rng::with_seed(seed));
        disk.mount_volatile(Path::new("/run")).unwrap();
        disk.set_garbling(rng.bool());
        let mode = if seed % 2 == 0 { Mode::Strict } else { Mode::Relaxed };
        let mut config = Config::new("/log", "/run");
        config.mode = mode;
        config.segment_size = 32 << 10;
        config.batch_bytes_max = rng.u64(1..50_000);
        config.unsynced_entries_max = rng.u64(1..40);
        config.recycled_segments_max = rng.usize(..3);
        let (sender, moments) = mpsc::channel::<Moment>();
        let (machine, mut written, mut durable) = (disk.clone(), Ticket(0), Ticket(0));
        let found = Log::examine(Arc::new(disk.clone()), config.clone()).unwrap();
        let on_notice = move |notice| {
            for fork in machine.take_forks() {
                sender.send((fork, written, durable)).unwrap();
            }
            match notice {
                Notice::Written { ticket } => written = ticket,
                Notice::Synced { ticket } | Notice::Durable { ticket } => durable = ticket,
                _ => {}
            }
            sender.send((machine.fork(), written, durable)).unwrap();
        };
        let log = found.accept(Meta::default(), on_notice).unwrap();
        disk.record_forks(true);

        let (reader, stop) = (log.reader(), AtomicBool::new(false));
        let states = std::thread::scope(|scope| {
            scope.spawn(|| race(&reader, &stop));
            let churned = scope.spawn(move || (churn(&log, &mut rng), log.close())).join();
            stop.store(true, Relaxed);
            let (states, closed) = churned.unwrap();
            closed.map(|()| states).unwrap()
        });
        for (killed, written, durable) in moments {
            let unpowered = killed.fork();
            killed.crash();
            check(killed, &config, &states, written, false);
            unpowered.power_loss();
            check(unpowered, &config, &states, durable, mode == Mode::Relaxed);
            points += 2;
        }
    }
    println!("{points} crashes checked");
}
