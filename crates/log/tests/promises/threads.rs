//! The log on its own threads. Nothing here is timed, beyond giving up on a hang.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidemark_disk::Fault;
use tidemark_log::{
    Config, Disk, Error, Index, Log, Meta, Mode, Notice, Reader, RealDisk, Ticket, Turn, Verdict,
};

use crate::rig::{Rig, assert_holds, entries, entry, vote};

const HANG: Duration = Duration::from_secs(60);

fn open(disk: Arc<dyn Disk>, config: &Config) -> (Log, mpsc::Receiver<Notice>) {
    let (sender, notices) = mpsc::channel();
    let found = Log::examine(disk, config.clone()).unwrap();
    (found.accept(Meta::default(), move |notice| drop(sender.send(notice))).unwrap(), notices)
}

fn wait_until_durable(notices: &mpsc::Receiver<Notice>, wanted: Ticket) {
    loop {
        match notices.recv_timeout(HANG).unwrap() {
            Notice::Durable { ticket } if ticket >= wanted => return,
            Notice::Failed(error) => panic!("{error}"),
            _ => {}
        }
    }
}

/// Reads at both ends of the log, where segments are being truncated, cut and used again.
fn race(reader: &Reader, stop: &AtomicBool) {
    while !stop.load(Relaxed) {
        let terms = reader.terms();
        for from in [terms.base().index + 1, Index(terms.last().index.0.saturating_sub(5))] {
            match reader.entries(from, from + 200, 50_000) {
                Ok(got) => {
                    assert!(got.iter().zip(from.0..).all(|(got, index)| *got == entry(index)));
                }
                Err(Error::PrefixTruncated { .. } | Error::NotThere { .. }) => {}
                Err(error) => panic!("{error}"),
            }
        }
    }
}

fn churn(log: &Log, notices: &mpsc::Receiver<Notice>, rounds: u64) -> u64 {
    let (mut rng, mut last) = (fastrand::Rng::with_seed(rounds), 0);
    for round in 0..rounds {
        let count = rng.u64(20..60);
        let mut ticket = log.append(entries(last + 1..=last + count)).unwrap();
        last += count;
        match rng.u8(..20) {
            0 => {
                last -= 10;
                ticket = log.truncate_suffix(Index(last + 1)).unwrap();
            }
            1 => ticket = log.save(vote(round)).unwrap(),
            2..10 => ticket = log.truncate_prefix(Index(last.saturating_sub(100)), 0).unwrap(),
            _ => {}
        }
        if round % 100 == 0 {
            wait_until_durable(notices, ticket);
        }
    }
    last
}

#[test]
fn readers_racing_with_truncations_get_right_entries_or_none() {
    let root = tempfile::tempdir().unwrap();
    for (case, mode) in
        [Mode::Strict, Mode::Relaxed, Mode::Strict, Mode::Relaxed].into_iter().enumerate()
    {
        let (rig, real) = (Rig::new(), case < 2);
        let (disk, mut config) = (if real { Arc::new(RealDisk) } else { rig.seam() }, rig.config);
        (config.dir, config.runtime_dir) =
            (root.path().join(case.to_string()), root.path().join("run"));
        (config.mode, config.batch_bytes_max) = (mode, 100_000);
        let (log, notices) = open(disk.clone(), &config);
        let stop = AtomicBool::new(false);
        let last = std::thread::scope(|scope| {
            for reader in [log.reader(), log.reader().bulk()] {
                let stop = &stop;
                scope.spawn(move || race(&reader, stop));
            }
            let last = scope
                .spawn(move || (churn(&log, &notices, if real { 300 } else { 3000 }), log.close()))
                .join();
            stop.store(true, Relaxed);
            last.unwrap()
        });
        last.1.unwrap();
        let seen = Log::inspect(disk, &config.dir).unwrap();
        assert!(seen.closed && seen.verdict == Verdict::Clean && seen.terms.base().index.0 > 0);
        assert_holds(&seen.reader, seen.terms.base().index.0 + 1..=last.0);
    }
}

#[test]
fn what_threads_acknowledged_survives_a_fault_at_any_moment() {
    for seed in 0..600 {
        let mut rig = Rig::new();
        rig.disk = tidemark_log::FaultDisk::new(seed);
        rig.disk.mount_volatile(Path::new("/run")).unwrap();
        rig.config.mode = if seed % 2 == 0 { Mode::Strict } else { Mode::Relaxed };
        (rig.config.batch_bytes_max, rig.config.unsynced_entries_max) = (10_000, 64);
        let (log, notices) = open(rig.seam(), &rig.config);
        match seed % 3 {
            0 => rig.disk.halt_after(seed / 2),
            1 => rig.disk.fail_after(Fault::Sync, seed / 10),
            _ => rig.disk.fail_after(Fault::Write, seed / 4),
        }
        // Ticket t ends at entry 10 t. It is enough for a backlog, and for every fault to strike.
        let _ = (0..200).try_for_each(|t| log.append(entries(10 * t + 1..=10 * t + 10)).map(drop));
        assert!(log.close().is_err(), "seed {seed}: the fault never struck");
        let notices: Vec<_> = notices.into_iter().collect();
        assert!(matches!(notices.last(), Some(Notice::Failed(_))));
        let durable = notices.iter().filter_map(|notice| match notice {
            Notice::Durable { ticket } => Some(10 * ticket.0),
            _ => None,
        });
        let durable: Vec<_> = durable.collect();
        assert!(durable.is_sorted());
        rig.disk.power_loss();
        let found = rig.examine().unwrap();
        let last = found.terms.last().index.0;
        assert!(last >= *durable.last().unwrap_or(&0), "seed {seed}");
        assert_eq!(
            matches!(found.verdict, Verdict::PossiblyLost { .. }),
            seed % 2 == 1,
            "seed {seed}"
        );
        assert_holds(&rig.inspect().reader, 1..=last);
    }
}

#[test]
fn a_log_that_writes_ahead_on_a_narrow_disk_goes_on_to_the_end_and_keeps_what_it_acknowledged() {
    for seed in 0..8 {
        let mut rig = Rig::new();
        rig.disk = tidemark_log::FaultDisk::new(seed);
        rig.disk.mount_volatile(Path::new("/run")).unwrap();
        rig.config.segment_size = 2 << 20;
        rig.config.batch_bytes_max = if seed % 2 == 0 { 300_000 } else { 4 << 20 };
        let (log, notices) = open(rig.seam(), &rig.config);
        // A disk is narrow if its syncs are slow and large. So each is held until the next has its entries.
        let is_held = Arc::new(AtomicBool::new(false));
        let gate = Arc::clone(&is_held);
        rig.disk.filter_syncs(move |_, _| {
            std::thread::sleep(Duration::from_millis(6));
            while gate.load(Relaxed) {
                std::thread::sleep(Duration::from_micros(100));
            }
            true
        });
        let (mut ends, mut last, mut awaited) = (vec![0], 0, Ticket(0));
        let mut append = |count| {
            let ticket = log.append(entries(last + 1..=last + count))?;
            last += count;
            ends.resize(ticket.0 as usize, last - count);
            ends.push(last);
            // The disk is slower than these appends, which must not pile up without a limit.
            std::thread::sleep(Duration::from_micros(500 + log.queued_bytes() / 1000));
            Ok::<_, Error>(ticket)
        };
        // Whatever is queued or written ahead when the appends pause must still become durable.
        for pause in 1..=3 {
            let (before, began) = (log.stats().writes_ahead, Instant::now());
            while log.stats().writes_ahead <= before + 5 && began.elapsed() < HANG {
                append(250).unwrap();
                is_held.store(log.queued_bytes() < 300_000, Relaxed);
            }
            is_held.store(false, Relaxed);
            assert!(log.stats().writes_ahead > before + 5, "seed {seed} does not write ahead");
            awaited = if pause == 2 { log.save(vote(1)) } else { append(1) }.unwrap();
            wait_until_durable(&notices, awaited);
        }
        rig.disk.halt_after(5 + 7 * seed);
        while append(250).is_ok() {}
        drop(log);
        let durable = notices.into_iter().filter_map(|notice| match notice {
            Notice::Durable { ticket } => Some(ticket),
            _ => None,
        });
        let durable = ends[durable.last().unwrap_or(awaited).0 as usize];
        rig.disk.power_loss();
        let found = rig.inspect();
        let last = found.terms.last().index.0;
        assert!(last >= durable && !matches!(found.verdict, Verdict::PossiblyLost { .. }));
        assert_holds(&found.reader, 1..=last);
    }
}

#[test]
fn the_timers_sync_entries_and_then_the_mark_and_then_the_log_is_still() {
    for mode in [Mode::Strict, Mode::Relaxed] {
        let mut rig = Rig::new();
        rig.config.mode = mode;
        let (log, notices) = open(rig.seam(), &rig.config);
        wait_until_durable(&notices, log.append(entries(1..=3)).unwrap());
        let becomes_idle = (0..HANG.as_millis() / 100).any(|_| {
            let changes = rig.disk.changes();
            std::thread::sleep(Duration::from_millis(100));
            log.stats().mark_syncs == 1 && rig.disk.changes() == changes
        });
        assert!(becomes_idle);
        rig.disk.power_loss();
        assert_eq!(rig.inspect().synced_mark.index, Index(3));
    }
}

#[test]
fn a_panic_in_the_callback_stops_the_log() {
    let rig = Rig::new();
    let callback = |notice| assert!(matches!(notice, Notice::Failed(_)), "the host's bug");
    let log = rig.examine().unwrap().accept(Meta::default(), callback).unwrap();
    log.append(entries(1..=3)).unwrap();
    assert!(
        matches!(log.close(), Err(Error::Stopped(cause)) if matches!(*cause, Error::Panicked { .. }))
    );
}

#[test]
fn a_log_with_an_offset_ends_one_segment_early_by_that_share_and_keeps_every_entry() {
    for offset in [0.0, 0.2, 0.8, 1.0] {
        let mut rig = Rig::new();
        (rig.config.segment_size, rig.config.prepare_bytes_per_second) = (256 << 10, 0);
        let (log, notices) = open(rig.seam(), &rig.config);
        log.set_turn(Turn { offset, is_now: true });
        for index in 1..=300 {
            wait_until_durable(&notices, log.append(vec![entry(index)]).unwrap());
        }
        let reader = log.reader();
        log.close().unwrap();
        assert_holds(&rig.open().reader(), 1..=300);

        let after = |index: Index| reader.sealed_segment(index + 1);
        let segments = std::iter::successors(after(Index(0)), |segment| after(segment.last()));
        let shares: Vec<_> = segments.map(|it| it.bytes() as f64 / f64::from(256 << 10)).collect();
        assert!(shares.len() >= 3 && shares[1..].iter().all(|share| *share > 0.9), "{shares:?}");
        assert!((shares[0] + offset - 1.0).abs() < 0.1, "{offset}: {shares:?}");
    }
}
