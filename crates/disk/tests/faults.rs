//! The fault-injecting disk is as harsh as it says, and no harsher.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use tidemark_disk::{Disk, Fault, FaultDisk, File, OpenMode, RealDisk, Restore};

fn at(path: &str) -> &Path {
    Path::new(path)
}

fn durable_file(disk: &FaultDisk, path: &str, bytes: &[u8]) -> Arc<dyn File> {
    let file = disk.open(at(path), OpenMode::Create).unwrap();
    file.write_at(0, bytes).unwrap();
    file.sync().unwrap();
    disk.sync_dir(at(path).parent().unwrap()).unwrap();
    file
}

/// Everything that `look` sees after a power loss, over many seeds.
fn outcomes<T: Ord>(before: impl Fn(&FaultDisk), look: impl Fn(&FaultDisk) -> T) -> BTreeSet<T> {
    let outcome = |seed| {
        let disk = FaultDisk::new(seed);
        before(&disk);
        disk.power_loss();
        look(&disk)
    };
    (0..1000).map(outcome).collect()
}

#[test]
fn a_crash_keeps_the_page_cache_and_kills_handles_and_locks() {
    let disk = FaultDisk::new(0);
    let file = disk.open(at("/a"), OpenMode::Create).unwrap();
    file.write_at(0, b"written").unwrap();
    let _lock = disk.lock(at("/")).unwrap();
    assert_eq!(disk.lock(at("/")).unwrap_err().kind(), ErrorKind::WouldBlock);
    disk.crash();
    assert!(file.write_at(0, b"late").is_err());
    assert_eq!(disk.read(at("/a")).unwrap(), b"written");
    disk.lock(at("/")).unwrap();
}

#[test]
fn a_power_loss_keeps_unsynced_writes_in_any_order() {
    let write = |disk: &FaultDisk| {
        let file = durable_file(disk, "/a", &[1; 3 * 4096]);
        file.write_at(4096, &[2; 4096]).unwrap();
        file.write_at(8192, &[3; 4096]).unwrap();
    };
    let look = |disk: &FaultDisk| {
        let bytes = disk.read(at("/a")).unwrap();
        assert_eq!(bytes[..4096], [1; 4096]);
        (bytes[4096], bytes[8192])
    };
    assert_eq!(outcomes(write, look), [(1, 1), (1, 3), (2, 1), (2, 3)].into());
}

#[test]
fn the_last_write_is_torn_at_any_byte() {
    let write = |disk: &FaultDisk| durable_file(disk, "/a", b"....").write_at(0, b"abcd").unwrap();
    let seen = outcomes(write, |disk| String::from_utf8(disk.read(at("/a")).unwrap()).unwrap());
    assert!(seen.iter().eq(["....", "a...", "ab..", "abc.", "abcd"]));
}

#[test]
fn unsynced_names_are_undone_but_never_out_of_order() {
    let change = |disk: &FaultDisk| {
        durable_file(disk, "/old", b"");
        disk.open(at("/a"), OpenMode::Create).unwrap();
        disk.rename(at("/a"), at("/b")).unwrap();
        disk.remove_file(at("/old")).unwrap();
    };
    let seen = outcomes(change, |disk| disk.list(at("/")).unwrap().join(" "));
    assert!(seen.iter().eq(["", "a", "a old", "b", "b old", "old"]));
}

#[test]
fn a_failed_sync_marks_pages_clean() {
    let lost = (0..50).filter(|&seed| {
        let disk = FaultDisk::new(seed);
        let file = durable_file(&disk, "/a", b"old");
        file.write_at(0, b"new").unwrap();
        disk.fail_after(Fault::Sync, 0);
        file.sync().unwrap_err();
        file.sync().unwrap();
        assert_eq!(disk.read(at("/a")).unwrap(), b"new");
        disk.power_loss();
        disk.read(at("/a")).unwrap() == b"old"
    });
    assert!((1..50).contains(&lost.count()));
}

#[test]
fn a_full_disk_refuses_growth_only() {
    let disk = FaultDisk::new(0);
    let file = durable_file(&disk, "/a", &[1; 100]);
    disk.set_capacity(Some(100));
    file.write_at(0, &[2; 100]).unwrap();
    assert_eq!(file.write_at(100, &[2]).unwrap_err().kind(), ErrorKind::StorageFull);
    drop(file);
    disk.remove_file(at("/a")).unwrap();
    durable_file(&disk, "/b", &[1; 100]);
}

#[test]
fn a_volatile_directory_outlasts_a_crash_and_not_a_power_loss() {
    let disk = FaultDisk::new(0);
    disk.mount_volatile(at("/var/run")).unwrap();
    durable_file(&disk, "/var/run/a", b"mark");
    disk.crash();
    assert_eq!(disk.list(at("/var/run")).unwrap(), ["a"]);
    disk.power_loss();
    assert!(disk.list(at("/var/run")).unwrap().is_empty());
}

#[test]
fn a_restored_copy_has_the_old_bytes_in_new_or_the_same_files() {
    for how in [Restore::NewFiles, Restore::InPlace] {
        let disk = FaultDisk::new(0);
        disk.create_dir(at("/d")).unwrap();
        let inode = durable_file(&disk, "/d/a", b"old").stat().unwrap().inode;
        let image = disk.copy_dir(at("/d")).unwrap();
        durable_file(&disk, "/d/a", b"newer");
        durable_file(&disk, "/d/b", b"");
        disk.restore_dir(at("/d"), &image, how).unwrap();
        disk.power_loss();
        assert_eq!(disk.list(at("/d")).unwrap(), ["a"]);
        assert_eq!(disk.read(at("/d/a")).unwrap(), b"old");
        assert_eq!(disk.stat(at("/d/a")).unwrap().inode == inode, how == Restore::InPlace);
    }
}

/// Applies one random operation under `root`, and describes what came of it.
fn operate(disk: &dyn Disk, root: &Path, seed: u64) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut path = || root.join(rng.choice(["a", "b", "c", "a/a", "a/b", "b/a"]).unwrap());
    let (one, other) = (path(), path());
    let (offset, bytes) = (rng.u64(..10_000), vec![rng.u8(..); rng.usize(1..6000)]);
    let outcome = match rng.u8(..8) {
        0 => disk.create_dir(&one),
        1 => disk.remove_dir(&one),
        2 => disk.remove_file(&one),
        3 => disk.rename(&one, &other),
        4 => disk.hard_link(&one, &other),
        5 => disk.open(&one, OpenMode::Write).and_then(|file| file.set_len(offset)),
        _ => disk.open(&one, OpenMode::Create).and_then(|file| file.write_at(offset, &bytes)),
    };
    let links = disk.stat(&one).ok().filter(|stat| !stat.is_dir).map(|stat| stat.links);
    format!("{:?}", (outcome.is_ok(), links, disk.list(&one).ok(), disk.read(&other).ok()))
}

#[test]
fn without_faults_it_behaves_as_a_real_file_system() {
    let (root, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new(0));
    for seed in 0..5000 {
        let (real, simulated) =
            (operate(&RealDisk, root.path(), seed), operate(&disk, at("/"), seed));
        assert!(real == simulated, "operation {seed} differs");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        let disk = FaultDisk::new(seed);
        let step = |operation| {
            if operation % 17 == 0 {
                disk.power_loss();
            }
            operate(&disk, at("/"), operation)
        };
        (0..3000).map(step).collect::<Vec<_>>()
    };
    assert!(run(1) == run(1) && run(1) != run(2));
}

#[test]
fn garbling_leaves_noise_or_zeroes_in_a_sector_that_was_being_written() {
    let write = |disk: &FaultDisk| {
        disk.set_garbling(true);
        durable_file(disk, "/a", &[1; 512]).write_at(0, &[2; 512]).unwrap();
    };
    let look = |disk: &FaultDisk| match disk.read(at("/a")).unwrap() {
        bytes if bytes == [0; 512] => "zeroes",
        bytes if bytes.iter().all(|byte| [1, 2].contains(byte)) => "old or new",
        _ => "noise",
    };
    assert_eq!(outcomes(write, look), ["noise", "old or new", "zeroes"].into());
}

#[test]
fn a_sync_of_a_prefix_protects_that_prefix_alone() {
    let write = |disk: &FaultDisk| {
        let file = durable_file(disk, "/a", &[1; 2 * 4096]);
        file.write_at(0, &[2; 2 * 4096]).unwrap();
        file.sync_prefix(4096).unwrap();
    };
    let look = |disk: &FaultDisk| {
        let bytes = disk.read(at("/a")).unwrap();
        assert_eq!(bytes[..4096], [2; 4096]);
        bytes[4096]
    };
    assert_eq!(outcomes(write, look), [1, 2].into());
}

#[test]
fn a_real_file_syncs_prefixes_of_any_length_and_leaves_no_mapping() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("prefixed");
    let file = RealDisk.open(&path, OpenMode::Create).unwrap();
    file.write_at(0, &[1; 5000]).unwrap();
    for len in [8192, 0, 100, 1 << 20] {
        file.sync_prefix(len).unwrap();
    }
    drop(file);
    assert_eq!(RealDisk.read(&path).unwrap(), [1; 5000]);
    assert!(!std::fs::read_to_string("/proc/self/maps").unwrap_or_default().contains("prefixed"));
}
