//! The ack mark travels ahead of the next batch, so the two may reach the disk in either order.

use std::path::PathBuf;

use fastrand::Rng;
use tidemark_disk::BLOCK;
use tidemark_log::{Disk, Notice, Op, Step, SteppedLog, Tail, Verdict};

use crate::rig::{Rig, assert_holds, entries, fill};

fn write(log: &mut SteppedLog, first: u64, last: u64) -> Vec<Notice> {
    log.submit(Op::Append(entries(first..=last))).unwrap();
    log.step(Step::Write)
}

/// The machine after a power cut that keeps nothing unsynced.
fn synced_part(rig: &Rig) -> Rig {
    let rig = rig.fork();
    rig.disk.record_forks(false);
    rig.disk.set_forgetting(true);
    rig.disk.power_loss();
    rig
}

#[test]
fn an_entry_is_durable_before_the_batch_behind_it_is_synced() {
    let rig = Rig::new();
    let mut log = rig.open();
    fill(&mut log, 1..=10);
    write(&mut log, 11, 11);
    let [Notice::Synced { ticket }] = log.step(Step::Sync)[..] else { panic!("it is not synced") };
    let (Tail { path, end_offset }, before) = (rig.inspect().tail.unwrap(), log.stats());
    write(&mut log, 12, 12);
    assert!(matches!(log.step(Step::Mark)[..], [Notice::Durable { ticket: it }] if it == ticket));
    assert_eq!((log.stats().marks_ahead, log.stats().mark_syncs), (1, before.mark_syncs));

    let cut_off = synced_part(&rig);
    let found = cut_off.inspect();
    assert_eq!((found.terms.last().index.0, found.verdict), (11, Verdict::Clean));
    cut_off.disk.delete(&cut_off.path("mark")).unwrap();
    cut_off.disk.truncate(&path, end_offset - 1).unwrap();
    let verdict = cut_off.examine().unwrap().verdict;
    let Verdict::PossiblyLost { exact_mark, .. } = verdict else { panic!("{verdict:?}") };
    assert_eq!(exact_mark.unwrap().index.0, 11);
}

/// The path, offset and new bytes of each block of a segment that has been written and not synced.
fn blocks_in_flight(rig: &Rig, synced: &Rig) -> Vec<(PathBuf, u64, Vec<u8>)> {
    let mut blocks = Vec::new();
    for path in synced.segment_files() {
        // A file that is being deleted takes no more blocks.
        let [old, new] = [synced, rig].map(|rig| rig.disk.read(&path).unwrap_or_default());
        let pairs = (0..).step_by(BLOCK).zip(old.chunks(BLOCK).zip(new.chunks(BLOCK)));
        let changed = pairs.filter(|(_, (old, new))| old != new);
        blocks.extend(changed.map(|(offset, (_, new))| (path.clone(), offset, new.to_vec())));
    }
    blocks
}

/// Cuts the power so that each block in flight arrives, is dropped or holds noise, all alike or each by itself.
fn power_cuts(rig: &Rig, rng: &mut Rng) -> [Rig; 4] {
    let synced = synced_part(rig);
    let blocks = blocks_in_flight(rig, &synced);
    [0..1, 1..2, 2..3, 0..3].map(|fates| {
        let cut_off = synced.fork();
        for (path, offset, bytes) in &blocks {
            let mut bytes = bytes.clone();
            match rng.u8(fates.clone()) {
                0 => continue,
                1 => rng.fill(&mut bytes),
                _ => {}
            }
            cut_off.disk.overwrite(path, *offset, &bytes).unwrap();
        }
        cut_off
    })
}

#[test]
fn no_order_of_the_blocks_in_flight_causes_doubt_or_hides_a_loss() {
    let (mut marks_ahead, mut early_acknowledgements) = (0, 0);
    for seed in 0..100 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        rig.config.copies_ack_mark = seed % 2 == 0;
        let mut log = rig.open();
        rig.disk.record_forks(true);
        // For each ticket, its last entry and where that ends.
        let (mut appends, mut durable) = (vec![(0, None)], 0);
        for _ in 0..60 {
            let steps =
                [Step::Write, Step::Write, Step::Sync, Step::Sync, Step::Mark, Step::Background];
            let (step, mut notices) = (rng.choice(steps).unwrap(), Vec::new());
            if step == Step::Write {
                let before = appends[appends.len() - 1].0;
                let last = before + rng.choice([1, 1, 4, 30]).unwrap();
                write(&mut log, before + 1, last);
                appends.push((last, rig.inspect().tail));
            } else {
                notices = log.step(step);
            }
            for disk in rig.disk.take_forks() {
                let within_step = Rig { disk, config: rig.config.clone() };
                for cut_off in power_cuts(&within_step, &mut rng) {
                    let verdict = cut_off.inspect().verdict;
                    assert!(!matches!(verdict, Verdict::PossiblyLost { .. }), "seed {seed}");
                }
            }
            for notice in notices {
                if let Notice::Durable { ticket } = notice {
                    durable = ticket.0 as usize;
                    early_acknowledgements += u32::from(log.sync_is_due());
                }
            }
            let (acknowledged, end) = &appends[durable];
            for cut_off in power_cuts(&rig, &mut rng) {
                let found = cut_off.inspect();
                assert!(!matches!(found.verdict, Verdict::PossiblyLost { .. }), "seed {seed}");
                let Some(Tail { path, end_offset }) = end else { continue };
                assert_holds(&found.reader, 1..=*acknowledged);

                // Damage in a sealed segment is for a read to find.
                if log.reader().sealed_segment(tidemark_log::Index(*acknowledged)).is_none() {
                    cut_off.disk.flip_bit(path, end_offset - 1).unwrap();
                    let verdict = cut_off.examine().unwrap().verdict;
                    let is_noticed = matches!(verdict, Verdict::PossiblyLost { exact_mark, .. }
                        if exact_mark.is_none_or(|mark| mark.index.0 >= *acknowledged));
                    assert!(is_noticed, "seed {seed}: {verdict:?}");
                }
            }
        }
        marks_ahead += log.stats().marks_ahead;
    }
    assert!(
        marks_ahead > 200 && early_acknowledgements > 30,
        "{marks_ahead}, {early_acknowledgements}"
    );
}
