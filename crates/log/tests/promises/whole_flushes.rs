//! Faults that strike every block of a flush. A design that only survives a flipped bit fails these.
//!
//! A flush that the disk drops after it was acknowledged must be noticed. Noise in a flush that a power
//! cut interrupts must cause no doubt. The blocks of a flush are found by comparing disks, so these
//! tests know nothing of the format.

use std::path::PathBuf;

use fastrand::Rng;
use tidemark_disk::BLOCK;
use tidemark_log::{Disk, FaultDisk, Notice, Op, Step, Verdict};

use crate::rig::{Rig, assert_holds, entries};

const SEEDS: u64 = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Design {
    Default,
    /// It acknowledges after one flush.
    OneFlush,
    /// The same, and it takes every trace of an unfinished write for a loss.
    OneFlushAndWary,
}

struct Block {
    path: PathBuf,
    offset: u64,
    before: Vec<u8>,
}

struct Flush {
    blocks: Vec<Block>,
    /// What a power cut just after it leaves.
    after: Rig,
    /// The last entry that had been acknowledged when it began.
    acknowledged: u64,
}

fn after_power_cut(rig: &Rig, disk: FaultDisk) -> Rig {
    disk.set_forgetting(true);
    disk.power_loss();
    Rig { disk, config: rig.config.clone() }
}

fn changed_blocks(before: &Rig, after: &Rig) -> Vec<Block> {
    let mut blocks = Vec::new();
    for path in after.disk.list(&after.config.dir).unwrap().iter().map(|name| after.path(name)) {
        let Ok(mut old) = before.disk.read(&path) else { continue };
        let new = after.disk.read(&path).unwrap();
        old.resize(new.len(), 0);
        for (number, (old, new)) in old.chunks(BLOCK).zip(new.chunks(BLOCK)).enumerate() {
            if old != new {
                let offset = (number * BLOCK) as u64;
                blocks.push(Block { path: path.clone(), offset, before: old.to_vec() });
            }
        }
    }
    blocks
}

/// Runs a log that is now busy and now quiet, and stops just as it acknowledges an entry. Returns its
/// flushes and that entry.
fn run(design: Design, rng: &mut Rng) -> (Vec<Flush>, u64) {
    let mut rig = Rig::new();
    rig.config.wait_for_ack_mark = design == Design::Default;
    if rng.bool() {
        rig.config.prepare_bytes_per_second = 0;
    }
    let mut log = rig.open();
    let mut before = after_power_cut(&rig, rig.disk.fork());
    rig.disk.record_forks(true);
    let (mut flushes, mut ends, mut acknowledged) = (Vec::new(), vec![0], 0);
    let wanted = rng.u64(1..150);
    loop {
        let last = ends[ends.len() - 1];
        let end = last + rng.choice([1, 1, 4, 30]).unwrap();
        log.submit(Op::Append(entries(last + 1..=end))).unwrap();
        ends.push(end);
        let steps = [Step::Write, Step::Sync, Step::Mark, Step::Background];
        for &step in &steps[..rng.usize(2..=4)] {
            let notices = log.step(step);
            for disk in rig.disk.take_forks().into_iter().chain([rig.disk.fork()]) {
                let after = after_power_cut(&rig, disk);
                let blocks = changed_blocks(&before, &after);
                before = after.fork();
                if !blocks.is_empty() {
                    flushes.push(Flush { blocks, after, acknowledged });
                }
            }
            for notice in notices {
                if let Notice::Durable { ticket } = notice {
                    acknowledged = ends[ticket.0 as usize];
                }
            }
            if acknowledged >= wanted {
                return (flushes, acknowledged);
            }
        }
    }
}

/// The last entry that the log has, and the last that its host fears to have lost.
fn reopen(design: Design, rig: &Rig) -> (u64, Option<u64>) {
    let found = rig.examine().unwrap();
    let last = found.terms.last().index.0;
    assert_holds(&rig.inspect().reader, 1..=last);
    let has_trace = found.intent.is_some() || found.verdict != Verdict::Clean;
    let doubt = match found.verdict {
        _ if design == Design::OneFlushAndWary && has_trace => Some(u64::MAX),
        Verdict::PossiblyLost { exact_mark, .. } => {
            Some(exact_mark.map_or(u64::MAX, |it| it.index.0))
        }
        Verdict::Clean | Verdict::Torn { .. } => None,
    };
    (last, doubt)
}

/// For how many seeds the last acknowledged entry is lost in silence, if its flush suffers `harm`.
fn silent_losses(design: Design, harm: fn(&Rig, &[Block], &mut Rng)) -> usize {
    let is_silent = |&seed: &u64| {
        let mut rng = Rng::with_seed(seed);
        let (flushes, acknowledged) = run(design, &mut rng);
        let has_entry = |flush: &&Flush| flush.after.inspect().terms.last().index.0 >= acknowledged;
        let rig = flushes.last().unwrap().after.fork();
        harm(&rig, &flushes.iter().find(has_entry).unwrap().blocks, &mut rng);
        let (last, doubt) = reopen(design, &rig);
        last < acknowledged && doubt < Some(acknowledged)
    };
    (0..SEEDS).filter(is_silent).count()
}

/// For how many seeds some flush causes doubt, if a power cut in its middle does `harm` to it.
fn needless_doubts(design: Design, harm: fn(&Rig, &[Block], &mut Rng)) -> usize {
    let has_doubt = |&seed: &u64| {
        let mut rng = Rng::with_seed(seed);
        run(design, &mut rng).0.iter().any(|flush| {
            harm(&flush.after, &flush.blocks, &mut rng);
            let (last, doubt) = reopen(design, &flush.after);
            assert!(last >= flush.acknowledged, "seed {seed}");
            doubt.is_some()
        })
    };
    (0..SEEDS).filter(has_doubt).count()
}

fn dropped(rig: &Rig, blocks: &[Block], _: &mut Rng) {
    for block in blocks {
        rig.disk.overwrite(&block.path, block.offset, &block.before).unwrap();
    }
}

fn zeroed(rig: &Rig, blocks: &[Block], _: &mut Rng) {
    for block in blocks {
        rig.disk.overwrite(&block.path, block.offset, &vec![0; block.before.len()]).unwrap();
    }
}

fn noise(rig: &Rig, blocks: &[Block], rng: &mut Rng) {
    for block in blocks {
        let mut noise = block.before.clone();
        rng.fill(&mut noise);
        rig.disk.overwrite(&block.path, block.offset, &noise).unwrap();
    }
}

fn one_flipped_bit(rig: &Rig, blocks: &[Block], rng: &mut Rng) {
    let block = rng.choice(blocks).unwrap();
    rig.disk.flip_bit(&block.path, block.offset + rng.u64(..28)).unwrap();
}

#[test]
fn an_acknowledged_flush_that_is_dropped_or_garbled_whole_is_noticed() {
    let losses = [dropped, zeroed, noise].map(|harm| silent_losses(Design::Default, harm));
    assert_eq!(losses, [0; 3]);
}

#[test]
fn noise_in_every_block_in_flight_causes_no_doubt() {
    let doubts = [dropped, zeroed, noise].map(|harm| needless_doubts(Design::Default, harm));
    assert_eq!(doubts, [0; 3]);
}

#[test]
fn designs_with_one_flush_fail_even_if_they_notice_every_flipped_bit() {
    assert_eq!(silent_losses(Design::OneFlushAndWary, one_flipped_bit), 0);
    let failures = [
        silent_losses(Design::OneFlush, dropped),
        silent_losses(Design::OneFlushAndWary, dropped),
        needless_doubts(Design::OneFlushAndWary, noise),
    ];
    println!("of {SEEDS} seeds, these fail: {failures:?}");
    assert!(!failures.contains(&0));
}
