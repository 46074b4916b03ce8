//! Records that pass their checksums and make no sense must cause no panic and no endless loop.

use std::sync::{Arc, LazyLock};

use tidemark_log::{Config, Entry, FaultDisk, Log};
use tidemark_log_groups::Index;

use crate::rig::{self, STREAM, VOTES};

/// A closed log with every kind of record.
static SOUND: LazyLock<FaultDisk> = LazyLock::new(|| {
    let disk = rig::machine(1);
    let log = rig::open(&disk);
    let groups = [1, 2].map(|id| rig::group(&log, id));
    for index in 1..=30 {
        groups[0].append(vec![rig::entry(1, index, index / 9, 200)]).unwrap();
    }
    groups[0].set_commit(groups[0].last());
    groups[0].truncate_suffix(Index(29)).unwrap();
    groups[0].truncate_prefix(Index(3)).unwrap();
    groups[1].save(rig::vote(2, 2)).unwrap();
    groups[1].reset(groups[0].last()).unwrap();
    rig::group(&log, 3).remove().unwrap();
    drop(rig::group(&log, 4));
    log.close().unwrap();
    disk
});

/// Each four bytes of `script` choose a log and one of its records, and append a copy of that with one byte changed.
pub fn open_after(script: &[u8]) {
    let disk = SOUND.fork();
    for &[choice, offset, value, how] in script.as_chunks().0.iter().take(8) {
        let mut config = Config::new(if how.is_multiple_of(4) { VOTES } else { STREAM }, "/run");
        (config.segment_size, config.prepare_bytes_per_second) = (32 << 10, 0);
        let found = Log::examine(Arc::new(disk.clone()), config).unwrap();
        let (meta, base, last) = (found.meta.clone(), found.terms.base(), found.terms.last());
        let log = found.open(meta).unwrap();
        let mut records = log.reader().entries(base.index + 1, last.index, usize::MAX).unwrap();
        records.retain(|record| record.payload.len() != 200);
        let record = &records[usize::from(choice) % records.len()];
        let (mut payload, at) =
            (record.payload.to_vec(), usize::from(offset) % (record.payload.len() + 1));
        let end = payload.len().min(at + 1);
        let noise = if how & 4 == 0 {
            vec![value]
        } else {
            [vec![0xff; usize::from(how >> 5) + 2], vec![value]].concat()
        };
        payload.splice(at..end, noise);
        let (index, term, payload) = (last.index + 1, last.term, payload.into());
        log.append(vec![Entry { index, term, kind: record.kind, payload }]).unwrap();
    }
    let Ok(log) = rig::open_with(&disk, rig::config()) else { return };
    for id in log.ids() {
        let found = log.examine_group(id).unwrap();
        let meta = found.meta.clone();
        let Ok(group) = found.open(meta) else { continue };
        _ = group.entries(Index(0), Index(u64::MAX), 1 << 20);
        _ = group.append(vec![rig::entry(id, group.last().index.0 + 1, u64::MAX, 9000)]);
    }
    log.tidy().unwrap();
    log.close().unwrap();
}

#[cfg(test)]
#[test]
fn changed_records_never_panic() {
    for seed in 0..1000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut script = vec![0; 4 * rng.usize(1..4)];
        rng.fill(&mut script);
        open_after(&script);
    }
}
