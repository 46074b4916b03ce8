//! Every later version must read the directories in `tests/stored`. Never change one: add another.
//!
//! `format-1` was left by a killed process, after a save, a suffix truncation, a prefix truncation
//! and a restart.

use std::path::Path;
use std::sync::Arc;

use tidemark_log::{Config, Copied, Disk, Index, Log, RealDisk, Verdict};

use crate::rig::{assert_holds, entry, fill, vote};

#[test]
fn a_log_of_format_1_is_still_read_and_appended_to() {
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/format-1");
    let root = tempfile::tempdir().unwrap();
    let mut config = Config::new(root.path().join("log"), root.path().join("run"));
    std::fs::create_dir(&config.dir).unwrap();
    for name in RealDisk.list(&stored).unwrap() {
        std::fs::copy(stored.join(&name), config.dir.join(&name)).unwrap();
    }
    config.segment_size = 8192;
    let found = Log::examine(Arc::new(RealDisk), config).unwrap();
    assert_eq!((&found.verdict, &found.meta), (&Verdict::Clean, &vote(9)));
    assert_eq!(found.copied, Some(Copied::OtherFiles));
    let base = found.terms.base();
    assert_eq!((base, found.terms.last()), (entry(base.index.0).position(), entry(110).position()));
    assert!((Index(1)..=Index(50)).contains(&base.index));
    let mut log = found.accept_stepped(vote(9)).unwrap();
    fill(&mut log, 111..=120);
    assert_holds(&log.reader(), base.index.0 + 1..=120);
}

#[test]
fn an_entry_has_the_same_checksum_everywhere_and_for_good() {
    let fields = [&[5, 2, 0, 0, 0][..], &7_u64.to_le_bytes(), &3_u64.to_le_bytes(), b"ok"].concat();
    let (index, term) = (Index(7), tidemark_log::Term(3));
    let entry = tidemark_log::Entry { index, term, kind: 5, payload: "ok".into() };
    assert_eq!(entry.checksum(), crc_fast::crc32_iscsi(&fields));
}
