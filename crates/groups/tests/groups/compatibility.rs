//! A shared log that an earlier release has written opens whole.

use std::path::Path;

use tidemark_disk::OpenMode;
use tidemark_log_groups::{Disk, Index, Verdict};

use crate::rig::{all_entries, entry, group, machine, open, vote};

/// Version 0.2 wrote it with the rig's settings, and was killed. Groups 1 to 3 each saved `vote(2, id)`, and appended 30
/// entries of 100 bytes one by one. Group 2 trimmed ten, and group 3 cut ten. Group 4 made those old, until they had been
/// carried, and was removed.
#[test]
fn log_of_version_0_2_opens_whole_and_goes_on() {
    let (disk, stored) =
        (machine(1), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/0.2"));
    for name in ["stream", "votes"] {
        let dir = Path::new("/log").join(name);
        disk.create_dir_all(&dir).unwrap();
        for file in std::fs::read_dir(stored.join(name)).unwrap().map(Result::unwrap) {
            let copy = disk.open(&dir.join(file.file_name()), OpenMode::Create).unwrap();
            copy.write_at(0, &std::fs::read(file.path()).unwrap()).unwrap();
        }
    }
    for added in 0..2 {
        let log = open(&disk);
        assert_eq!(log.ids(), [1, 2, 3]);
        for (id, first, last) in [(1, 1, 30), (2, 11, 30), (3, 1, 20)] {
            let found = log.examine_group(id).unwrap();
            assert!(found.verdict == Verdict::Clean && found.meta == vote(2, id), "{found:?}");
            drop(found);
            let (group, last) = (group(&log, id), last + added);
            let expected: Vec<_> = (first..=last).map(|index| entry(id, index, 1, 100)).collect();
            assert!(all_entries(&group) == expected && group.base().index == Index(first - 1));
            group.append(vec![entry(id, last + 1, 1, 100)]).unwrap();
        }
        log.tidy().unwrap();
    }
}
