//! Checkpoints from one store into another, without a network.

use std::fs;
use std::time::Duration;

use fastrand::Rng;
use tidemark_kv::kind;
use tidemark_kv::testing::put;

use super::{History, Serial, copy, eventually, files, files_named, open};
use crate::checksum::crc32c;
use crate::{Checkpoint, FileInfo, Incoming, Listing, PIECE_BYTES, StagedCheckpoint, Store};

fn receive_file(checkpoint: &Checkpoint, incoming: &Incoming, number: usize) {
    let mut from = checkpoint.open(&incoming.listing().files[number]).unwrap();
    let mut to = incoming.create(number).unwrap();
    while let Some(piece) = from.next_piece().unwrap() {
        to.write(piece).unwrap();
    }
    to.finish().unwrap();
}

pub(super) fn receive(checkpoint: &Checkpoint, store: &Store) -> StagedCheckpoint {
    let incoming = store.receive(checkpoint.listing().clone()).unwrap();
    for &number in incoming.missing() {
        receive_file(checkpoint, &incoming, number);
    }
    store.stage(incoming).unwrap()
}

#[test]
fn a_checkpoint_holds_the_latest_writes_and_never_takes_a_state_back() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (donor, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(1));
    model.append(kind::MEMBERSHIP, "members".into());
    model.fill(&mut rng, 99);
    donor.apply(&model.log).unwrap();
    let old = donor.checkpoint().unwrap();
    donor.apply(&model.fill(&mut rng, 3000)).unwrap();

    assert_eq!(receiver.install(receive(&donor.checkpoint().unwrap(), &receiver)), Ok(true));
    assert_eq!(
        (model.assert_prefix(&receiver), receiver.snapshot_position().index.0),
        (3100, 3100)
    );
    assert_eq!(receive(&old, &receiver).progress().position.index.0, 100);
    assert_eq!(receiver.install(receive(&old, &receiver)), Ok(false));

    receiver.apply(&model.fill(&mut rng, 100)).unwrap();
    receiver.snapshot_and_wait().unwrap();
    drop(receiver);
    assert_eq!(model.assert_prefix(&open(dirs[1].path())), 3200);
}

#[test]
fn a_crash_around_the_commit_point_leaves_the_old_state_or_the_new() {
    let dirs = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let [donor, receiver, before, after] = dirs.each_ref().map(tempfile::TempDir::path);
    let (mut model, donor, store) = (Serial::default(), open(donor), open(receiver));
    donor.apply(&model.fill(&mut Rng::with_seed(2), 200)).unwrap();
    store.apply(&model.log[..50]).unwrap();
    store.snapshot_and_wait().unwrap();
    let checkpoint = donor.checkpoint().unwrap();
    drop((receive(&checkpoint, &store), store));

    copy(receiver, before);
    let store = open(before);
    assert_eq!(model.assert_prefix(&store), 50);
    assert!(store.receive(checkpoint.listing().clone()).unwrap().missing().is_empty());

    copy(receiver, after);
    fs::rename(after.join("incoming/files"), after.join("db-2-ab")).unwrap();
    let store = open(after);
    assert_eq!(model.assert_prefix(&store), 200);
    eventually("the old database goes", || files_named(after, "CURRENT").len() == 1);
}

#[test]
fn files_are_kept_for_the_same_database_only() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (donor, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(3));
    donor.apply(&model.fill(&mut rng, 100)).unwrap();
    drop(receive(&donor.checkpoint().unwrap(), &receiver));

    donor.apply(&model.fill(&mut rng, 100)).unwrap();
    let newer = donor.checkpoint().unwrap();
    let missing = |listing| receiver.receive(listing).unwrap().missing().len();
    // The second snapshot's table, values and slots, and the three files of each checkpoint.
    assert_eq!((missing(newer.listing().clone()), newer.listing().files.len()), (6, 9));
    assert_eq!(missing(Listing { source: 7, ..newer.listing().clone() }), 9);

    assert_eq!(receiver.install(receive(&newer, &receiver)), Ok(true));
    assert_eq!(model.assert_prefix(&receiver), 200);
}

#[test]
fn a_transfer_that_goes_on_with_a_later_checkpoint_takes_that_ones_blob_list() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (donor, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(6));
    donor.apply(&model.fill_below(10, &mut rng, 10)).unwrap();
    drop(receive(&donor.checkpoint().unwrap(), &receiver));

    donor.apply(&model.fill_below(10, &mut rng, 10)).unwrap();
    assert_eq!(receiver.install(receive(&donor.checkpoint().unwrap(), &receiver)), Ok(true));
    assert_eq!(model.assert_prefix(&receiver), 20);
}

/// A disk that is put back to an old image uses the same file names again. If every value ends
/// with its own CRC, all `.values` files of one size have the same CRC too.
#[test]
fn a_blob_file_is_not_taken_for_one_with_the_same_name_size_and_crc() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [original, image, receiver] = dirs.each_ref().map(tempfile::TempDir::path);
    let mut model = Serial::default();
    for number in 0..3 {
        let mut value = vec![number; 1000];
        value.extend(crc32c(&value).to_le_bytes());
        model.run(&put(format!("key{number}"), value)).unwrap();
    }
    drop(open(original));
    copy(original, image);
    let receiver = open(receiver);
    let transfer = |donor, batches: &[&[_]]| {
        let donor = open(donor);
        for batch in batches {
            donor.apply(batch).unwrap();
            donor.snapshot_and_wait().unwrap();
        }
        receive(&donor.checkpoint().unwrap(), &receiver)
    };
    drop(transfer(original, &[&model.log[..1], &model.log[1..2]]));
    assert_eq!(receiver.install(transfer(image, &[&model.log[..2], &model.log[2..]])), Ok(true));
    assert_eq!(model.assert_prefix(&receiver), 3);
}

#[test]
fn files_that_are_not_what_was_announced_are_never_staged() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (donor, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    donor.apply(&Serial::default().fill(&mut Rng::with_seed(4), 100)).unwrap();
    let checkpoint = donor.checkpoint().unwrap();

    let mut boastful = checkpoint.listing().clone();
    boastful.progress.position.index.0 += 1;
    let mut listings = vec![boastful];
    for left_out in 0..checkpoint.listing().files.len() {
        listings.push(checkpoint.listing().clone());
        listings[left_out + 1].files.remove(left_out);
    }
    for listing in listings {
        let incoming = receiver.receive(listing.clone()).unwrap();
        for &number in incoming.missing() {
            receive_file(&checkpoint, &incoming, number);
        }
        assert!(receiver.stage(incoming).unwrap_err().is_damage(), "{listing:?}");
        assert_eq!(receiver.unfinished_transfer(), None);
    }
}

#[test]
fn a_listing_cannot_name_a_path_outside_its_directory() {
    let listing = |names: &[&str]| {
        let files =
            names.iter().map(|&name| FileInfo { name: name.into(), size: 1, crc: 2 }).collect();
        Listing { id: 1, source: 2, progress: tidemark_kv::Progress::default(), files }
    };
    let decode = |bytes: &[u8]| Listing::decode(bytes, std::path::Path::new("a test")).ok();
    let good = listing(&["000012.sst", "000013.values", "MANIFEST-000005", "CURRENT"]);
    assert_eq!(decode(&good.encode()), Some(good));
    for name in
        ["", "..", "../1.sst", "/1.sst", "MANIFEST-../x", "1.sst/", ".sst", "1.log", "CURRENT"]
    {
        assert_eq!(decode(&listing(&["CURRENT", name]).encode()), None, "{name}");
    }
}

#[test]
fn a_checkpoint_outlives_a_restart_but_not_its_expiry() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    store.apply(&Serial::default().fill(&mut Rng::with_seed(5), 100)).unwrap();
    let listing = store.checkpoint().unwrap().listing().clone();
    drop(store);

    let store = open(dir.path());
    assert_eq!(store.expire_checkpoints(Duration::from_hours(1), 4), Ok(1));
    assert_eq!(store.find_checkpoint(listing.id).unwrap().listing(), &listing);
    assert_eq!(store.expire_checkpoints(Duration::ZERO, 4), Ok(0));
    assert!(store.find_checkpoint(listing.id).is_none());
    eventually("its links go", || files(&dir.path().join("trash")).is_empty());
}

/// `/dev/null` takes every write and refuses every fsync, so the first error is the first fsync.
#[test]
fn a_file_that_is_received_is_first_synced_after_8_mib() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    let files = vec![FileInfo { name: "1.values".into(), size: 16 << 20, crc: 0 }];
    let listing = Listing { id: 1, source: 1, progress: store.progress(), files };
    let incoming = store.receive(listing).unwrap();
    std::os::unix::fs::symlink("/dev/null", dir.path().join("incoming/partial/1.values")).unwrap();

    let (mut file, piece) = (incoming.create(0).unwrap(), vec![0; PIECE_BYTES]);
    let synced_at = (1..=64).find(|_| file.write(&piece).is_err());
    assert_eq!(synced_at, Some((8 << 20) / PIECE_BYTES));
}

#[test]
fn a_disk_that_is_short_of_space_gives_up_a_checkpoint_only_for_the_files_that_it_alone_holds() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    let checkpoint = store.checkpoint().unwrap();
    let outgoing = dir.path().join("outgoing").join(format!("{:016x}", checkpoint.listing().id));
    let is_given_up = |free_bytes, is_short| {
        store.set_free_space(free_bytes, is_short);
        store.manage_space().unwrap();
        checkpoint.is_released()
    };
    // This stands for a file that the state has, and then drops.
    let original = dir.path().join("original");
    std::fs::write(&original, vec![0; 1 << 20]).unwrap();
    std::fs::hard_link(&original, outgoing.join("999.values")).unwrap();
    assert!(!is_given_up(0, true));
    std::fs::remove_file(original).unwrap();
    assert!(!is_given_up(3 << 20, false));
    assert!(!is_given_up(5 << 20, true));
    assert!(is_given_up(3 << 20, true));
}
