//! Copies of one store into another or into a backup, without a network.

use std::fs;

use fastrand::Rng;
use tempfile::TempDir;
use tidemark_kv::kind;
use tidemark_kv::testing::put;
use tidemark_log::Index;

use super::{History, Serial, copy, eventually, files, files_named, open};
use crate::files::checksum::crc32c;
use crate::{
    Backup, FetchPlan, FileInfo, Listing, PIECE_BYTES, StagedCheckpoint, StateReply, StateRequest,
    Store,
};

pub(super) fn fetch(donor: &Store, store: &Store) -> StagedCheckpoint {
    store.fetch(donor, FetchPlan::default()).unwrap()
}

pub(super) fn back_up(store: &Store) -> (Backup, TempDir) {
    let work = tempfile::tempdir().unwrap();
    (Store::back_up(store, FetchPlan::default(), None, work.path()).unwrap(), work)
}

#[test]
fn a_checkpoint_holds_the_latest_writes_and_never_takes_a_state_back() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (donor, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(1));
    model.append(kind::MEMBERSHIP, "members".into());
    model.fill(&mut rng, 99);
    donor.apply(&model.log).unwrap();
    let old = open(dirs[2].path());
    old.apply(&model.log).unwrap();
    donor.apply(&model.fill(&mut rng, 3000)).unwrap();

    assert_eq!(receiver.install(fetch(&donor, &receiver)), Ok(true));
    assert_eq!(
        (model.assert_prefix(&receiver), receiver.snapshot_position().index.0),
        (3100, 3100)
    );
    assert_eq!(fetch(&old, &receiver).progress().position.index.0, 100);
    assert_eq!(receiver.install(fetch(&old, &receiver)), Ok(false));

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
    drop((fetch(&donor, &store), store));

    copy(receiver, before);
    let store = open(before);
    assert_eq!(model.assert_prefix(&store), 50);
    assert_eq!(store.install(fetch(&donor, &store)), Ok(true));
    assert_eq!(model.assert_prefix(&store), 200);

    copy(receiver, after);
    fs::rename(after.join("incoming/database"), after.join("db-2-ab")).unwrap();
    let store = open(after);
    assert_eq!(model.assert_prefix(&store), 200);
    eventually("the old database goes", || files_named(after, "CURRENT").len() == 1);
}

#[test]
fn tables_are_kept_for_the_same_database_only() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (donor, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(3));
    donor.apply(&model.fill(&mut rng, 100)).unwrap();
    drop(fetch(&donor, &receiver));

    donor.apply(&model.fill(&mut rng, 100)).unwrap();
    let newer = checkpoint(&donor, 1);
    let missing = |listing| receiver.receiver().receive(listing).unwrap().missing().len();
    // The second snapshot's table, and the two files of each checkpoint.
    assert_eq!((missing(newer.clone()), newer.files.len()), (3, 4));
    assert_eq!(missing(Listing { source: 7, ..newer }), 4);

    assert_eq!(receiver.install(fetch(&donor, &receiver)), Ok(true));
    assert_eq!(model.assert_prefix(&receiver), 200);
}

#[test]
fn a_transfer_that_goes_on_with_a_later_checkpoint_takes_that_ones_blob_list() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (donor, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(6));
    donor.apply(&model.fill_below(10, &mut rng, 10)).unwrap();
    drop(fetch(&donor, &receiver));

    donor.apply(&model.fill_below(10, &mut rng, 10)).unwrap();
    assert_eq!(receiver.install(fetch(&donor, &receiver)), Ok(true));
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
        fetch(&donor, &receiver)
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
    let (checkpoint, _work) = back_up(&donor);

    let mut boastful = checkpoint.listing().clone();
    boastful.progress.position.index.0 += 1;
    let mut listings = vec![boastful];
    for left_out in 0..checkpoint.listing().files.len() {
        listings.push(checkpoint.listing().clone());
        listings[left_out + 1].files.remove(left_out);
    }
    for listing in listings {
        let dir = tempfile::tempdir().unwrap();
        for file in &listing.files {
            fs::copy(checkpoint.path().join(&file.name), dir.path().join(&file.name)).unwrap();
        }
        fs::write(dir.path().join(Backup::LISTING), listing.encode()).unwrap();
        let restored = receiver.restore(&Backup::load(dir.path()).unwrap(), &mut drop);
        // The next would otherwise have the files that this one has copied.
        receiver.abandon_transfer().unwrap();
        assert!(restored.unwrap_err().is_damage(), "{listing:?}");
        assert_eq!(receiver.progress().position.index, Index(0));
    }
    receiver.restore(&checkpoint, &mut drop).unwrap();
    assert_eq!(receiver.progress(), donor.progress());
}

#[test]
fn a_listing_cannot_name_a_path_outside_its_directory() {
    let listing = |names: &[&str]| {
        let files =
            names.iter().map(|&name| FileInfo { name: name.into(), size: 1, crc: 2 }).collect();
        Listing {
            id: 1,
            source: 2,
            cluster_version: tidemark_formats::ClusterVersion::OLDEST,
            progress: tidemark_kv::Progress::default(),
            files,
        }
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

fn checkpoint(store: &Store, id: u64) -> Listing {
    let StateReply::Checkpoint(listing) = store.answer(&StateRequest::Checkpoint(id, Index(0)))
    else {
        panic!()
    };
    listing
}

fn gives_pieces(store: &Store, checkpoint: u64) -> bool {
    matches!(
        store.answer(&StateRequest::Piece { checkpoint, file: 0, offset: 0 }),
        StateReply::Piece(_)
    )
}

#[test]
fn a_checkpoint_is_made_once_and_ends_with_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, mut rng, store) = (Serial::default(), Rng::with_seed(5), open(dir.path()));
    store.apply(&model.fill(&mut rng, 100)).unwrap();
    let listing = checkpoint(&store, 1);
    store.apply(&model.fill(&mut rng, 100)).unwrap();
    assert!(checkpoint(&store, 1) == listing && gives_pieces(&store, 1));
    drop(store);

    let store = open(dir.path());
    assert!(!gives_pieces(&store, 1));
    let are_gone = |name| files(&dir.path().join(name)).is_empty();
    eventually("its links go", || are_gone("outgoing") && are_gone("trash"));
}

/// `/dev/null` takes every write and refuses every fsync, so the first error is the first fsync.
#[test]
fn a_file_that_is_received_is_first_synced_after_8_mib() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    let files = vec![FileInfo { name: "1.values".into(), size: 16 << 20, crc: 0 }];
    let listing = Listing {
        id: 1,
        source: 1,
        cluster_version: tidemark_formats::ClusterVersion::OLDEST,
        progress: store.progress(),
        files,
    };
    let incoming = store.receiver().receive(listing).unwrap();
    std::os::unix::fs::symlink("/dev/null", dir.path().join("incoming/part")).unwrap();

    let (mut file, piece) = (incoming.create(0).unwrap(), vec![0; PIECE_BYTES]);
    let synced_at = (1..=64).find(|_| file.write(&piece).is_err());
    assert_eq!(synced_at, Some((8 << 20) / PIECE_BYTES));
}

#[test]
fn a_disk_gives_up_a_checkpoint_only_if_it_is_short_of_space_and_goes_on_filling() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    checkpoint(&store, 1);
    let is_given_up = |free_bytes, is_short| {
        store.set_free_space(free_bytes, is_short);
        store.manage_space().unwrap();
        !gives_pieces(&store, 1)
    };
    assert!(!is_given_up(900 << 20, false));
    assert!(!is_given_up(100 << 20, false));
    assert!(!is_given_up(40 << 20, true));
    assert!(!is_given_up(31 << 20, true));
    assert!(is_given_up(29 << 20, true));
}
