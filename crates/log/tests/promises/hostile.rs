//! Opens a log after a script has mangled its files. The fuzz target runs this too.
//!
//! Mangling may go as far as mending a frame's checksum, which reaches the decoders behind it. Such
//! a forgery can make the log lie about its extent, but still not panic or invent an entry.

use std::sync::LazyLock;

use tidemark_log::{Disk, Entry, Error, Index, Log, Op, Verdict};

use crate::rig::{Rig, apply, entry, fill, vote};

const LAST: u64 = 150;

static INTACT: LazyLock<Rig> = LazyLock::new(|| {
    let mut rig = Rig::new();
    rig.config.segment_size = 16 << 10;
    let mut log = rig.open();
    fill(&mut log, 1..=100);
    apply(&mut log, Op::TruncateSuffix { from: Index(96) });
    apply(&mut log, Op::TruncatePrefix { through: Index(60), retain_bytes: 0 });
    fill(&mut log, 96..=LAST);
    apply(&mut log, Op::Save(vote(9)));
    rig.disk.crash();
    rig
});

/// Gives the frame at the start of `bytes` the right checksum, if its length allows.
pub fn mend_frame(bytes: &mut [u8]) {
    let Some(len) = bytes.get(12..16) else { return };
    let end = 16 + u32::from_le_bytes(len.try_into().unwrap()) as usize;
    if end + 4 <= bytes.len() {
        let crc = crc_fast::crc32_iscsi(&bytes[..end]);
        bytes[end..end + 4].copy_from_slice(&crc.to_le_bytes());
    }
}

pub fn open_after(script: &[u8]) {
    let rig = INTACT.fork();
    let dirs = [&rig.config.dir, &rig.config.runtime_dir];
    let paths: Vec<_> = dirs
        .iter()
        .flat_map(|dir| rig.disk.list(dir).unwrap().into_iter().map(|name| dir.join(name)))
        .collect();
    let (mut forged, mut harms) = (false, 0);
    for &[file, action, low, high, value, len] in script.as_chunks().0 {
        let path = &paths[usize::from(file) % paths.len()];
        let Ok(mut bytes) = rig.disk.read(path) else { continue };
        let offset = u64::from(u16::from_le_bytes([low, high])) % (bytes.len() as u64 + 1);
        harms += 1;
        match action % 8 {
            0 => rig.disk.delete(path),
            1 => rig.disk.truncate(path, offset),
            2 => rig.disk.overwrite(path, offset, &vec![value; 1 + usize::from(len).pow(2) / 4]),
            3 => rig.disk.flip_bit(path, offset),
            4 => {
                let other =
                    rig.disk.read(&paths[usize::from(value) % paths.len()]).unwrap_or_default();
                rig.disk.overwrite(
                    path,
                    offset / 4096 * 4096,
                    &other[other.len().min(usize::from(len % 8) * 4096)..],
                )
            }
            _ => {
                forged = true;
                let start = if bytes.len() > 8192 { usize::from(high % 3) * 4096 } else { 0 };
                let frame = &mut bytes[start..];
                frame
                    .iter_mut()
                    .skip(12 + usize::from(low))
                    .take(1 + usize::from(len % 8))
                    .for_each(|byte| *byte = value);
                mend_frame(frame);
                rig.disk.overwrite(path, 0, &bytes)
            }
        }
        .unwrap();
    }

    if let Ok(seen) = Log::inspect(rig.seam(), &rig.config.dir) {
        seen.entries().flatten().for_each(|got| assert_eq!(got, entry(got.index.0)));
    }
    let found = match rig.examine() {
        Err(Error::MetaLost { .. }) if harms > 1 => return,
        Err(Error::Newer { .. }) if forged => return,
        found => found.unwrap(),
    };
    let last = found.terms.last();
    if !forged && !found.fresh {
        assert_eq!(found.meta, vote(9));
        assert!(last.index.0 == LAST || matches!(found.verdict, Verdict::PossiblyLost { .. }));
    }
    // A forged record may have any term.
    let mut log = found.overruling_vote().accept_stepped(vote(10)).unwrap();
    let next = Entry { index: last.index + 1, term: last.term, ..entry(0) };
    apply(&mut log, Op::Append(vec![next.clone()]));
    apply(&mut log, Op::TruncatePrefix { through: last.index, retain_bytes: 20_000 });
    assert_eq!(log.reader().entries(next.index, next.index, 0).unwrap(), [next]);
    log.close().unwrap();
}
