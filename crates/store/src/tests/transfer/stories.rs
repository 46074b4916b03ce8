//! What a transfer costs. Node 0 receives, and every value has [`VALUE_BYTES`].

use super::*;
use crate::Backup;

const KEYS: usize = 1500;
const STATE_BYTES: u64 = KEYS as u64 * VALUE_BYTES;
const RESERVE_BYTES: u64 = 2 * FILE_BYTES;

fn every_other_key() -> impl Iterator<Item = usize> {
    (0..KEYS).step_by(2)
}

#[test]
fn a_returning_node_is_sent_the_live_values_that_it_missed_and_the_tables_and_slots() {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    // Every file loses some values, and two of each three that the node misses are garbage by now.
    for _ in 0..3 {
        cluster.put((0..KEYS).step_by(10), 1..2);
    }
    let sent = cluster.install(0, &cluster.wire(&[1]));
    let (missed_bytes, slot_bytes) = (STATE_BYTES / 10, 24 * KEYS as u64);
    assert_eq!(sent.value_bytes(), missed_bytes);
    assert!(sent.bytes <= missed_bytes * 5 / 4 + sent.table_bytes + slot_bytes, "{sent:?}");
}

#[test]
fn values_that_the_donor_has_collected_do_not_stay_on_the_receiver_for_ever() {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    cluster.put((0..KEYS).filter(|number| number % 10 > 0), 1..2);
    // The donor's rows no longer have the tombstones of the old values.
    cluster.settle(1).unwrap();
    cluster.install(0, &cluster.wire(&[1]));
    cluster.assert_nothing_leaks(0..1);
}

#[test]
fn a_table_that_is_found_corrupt_costs_no_values() {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    let node = &cluster.nodes[0];
    node.files("/db-", ".sst").iter().for_each(|table| try_flip(table, 30));
    assert!(!node.scrub());
    assert_eq!(cluster.install(0, &cluster.wire(&[1])).value_bytes(), 0);
}

#[test]
fn a_table_that_keeps_the_state_from_opening_costs_no_values_however_often_the_node_restarts() {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    cluster.stop(0);
    cluster.nodes[0].files("/db-", ".sst").iter().for_each(|table| fs::remove_file(table).unwrap());
    assert!(!cluster.start(0));
    cluster.fetch(0, &cluster.wire(&[1]).breaking_after(1000)).unwrap_err();
    assert!(cluster.restart(0));
    assert_eq!(cluster.install(0, &cluster.wire(&[1])).value_bytes(), 0);
    assert!(!cluster.nodes[0].dir.path().join("damaged").exists());
}

#[test]
fn a_blob_file_that_is_gone_or_short_or_has_bad_slots_costs_its_own_values() {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    cluster.put([0], 1..2);
    cluster.stop(0);
    let values = cluster.nodes[0].files("/db-", ".values");
    let bytes: u64 = [3, 9].map(|at| values[at].metadata().unwrap().len()).iter().sum();
    fs::remove_file(&values[3]).unwrap();
    flip(&values[7].with_extension("slots"), 100);
    fs::write(&values[9], "short").unwrap();
    cluster.nodes[0].is_cut_off.store(true, SeqCst);
    assert!(cluster.start(0));
    // One value is new, and one has lost its slot.
    assert_eq!(cluster.install(0, &cluster.wire(&[1])).value_bytes(), bytes + 2 * VALUE_BYTES);
}

/// No try carries a fifth of the state, and that state moves on meanwhile.
#[test]
fn a_change_of_donor_and_a_crash_of_both_ends_keep_what_has_arrived() {
    let cluster = Cluster::with_keys(KEYS, 1..NODES);
    let (mut tries, mut value_bytes) = (0, 0);
    let staged = loop {
        let donor = 1 + tries % 3;
        let wire = cluster.wire(&[donor]).breaking_after(STATE_BYTES / 6);
        let fetched = cluster.fetch(0, &wire);
        value_bytes += wire.traffic().value_bytes();
        if let Ok(staged) = fetched {
            break staged;
        }
        tries += 1;
        assert!(cluster.restart(0) && cluster.restart(donor) && tries < 20);
        cluster.put([tries], 1..NODES);
    };
    assert!(tries > 3);
    assert!(value_bytes <= STATE_BYTES + tries as u64 * VALUE_BYTES, "{value_bytes}");
    assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
    assert_eq!(cluster.unreadable(0), []);
}

#[test]
fn a_newer_checkpoint_costs_only_its_new_values_and_tables() {
    let cluster = Cluster::with_keys(200, 1..2);
    let first = cluster.wire(&[1]);
    drop(cluster.fetch(0, &first).unwrap());
    cluster.put(0..5, 1..2);
    let sent = cluster.install(0, &cluster.wire(&[1]));
    assert_eq!(sent.value_bytes(), 5 * VALUE_BYTES);
    assert!(sent.bytes < first.traffic().bytes / 10, "{sent:?}");
}

#[test]
fn each_of_several_donors_gives_a_share_of_the_values() {
    let cluster = Cluster::with_keys(KEYS, 1..NODES);
    let sent = cluster.install(0, &cluster.wire(&[1, 2, 3]));
    assert_eq!(sent.value_bytes(), STATE_BYTES);
    assert!(sent.value_bytes_from[1..].iter().all(|bytes| *bytes > STATE_BYTES / 5), "{sent:?}");
}

/// For each value that is sent, two are overwritten, and the donor collects all that it may.
#[test]
fn a_copy_that_is_slower_than_the_writes_still_ends() {
    let cluster = Cluster::with_keys(KEYS, 1..2);
    let wire = cluster.wire(&[1]).before(|_, request, sent| {
        assert!(sent.value_bytes() < 4 * STATE_BYTES, "it never ends");
        if let StateRequest::Values(_, ValueRequest::Values(wanted)) = request {
            let mut rng = cluster.rng.lock().fork();
            cluster.put((0..2 * wanted.len()).map(|_| rng.usize(..KEYS)), 1..2);
        }
        Ok(())
    });
    cluster.install(0, &wire);
    cluster.assert_nothing_leaks(0..2);
}

#[test]
fn a_copy_says_whether_it_gains_on_the_writes() {
    const STRETCH_KEYS: usize = 6500;
    for is_gaining in [true, false] {
        let cluster = Cluster::with_keys(STRETCH_KEYS, 1..2);
        let wire = cluster.wire(&[1]).before(|_, request, sent| {
            if let StateRequest::Values(_, ValueRequest::Values(wanted)) = request {
                let count = if is_gaining { wanted.len() / 4 } else { wanted.len() };
                cluster.put(cluster.last()..cluster.last() + count, 1..2);
            }
            if sent.is_gaining.is_empty() { Ok(()) } else { Err(silence()) }
        });
        cluster.fetch(0, &wire).unwrap_err();
        assert_eq!(wire.traffic().is_gaining, [is_gaining]);
    }
}

#[test]
fn a_copy_says_when_only_its_check_remains() {
    let cluster = Cluster::with_keys(KEYS, 1..2);
    let wire = cluster.wire(&[1]);
    cluster.install(0, &wire);
    assert_eq!(wire.traffic().checked_bytes, Some(wire.traffic().bytes));
}

#[test]
fn more_values_than_one_list_holds_arrive_whole() {
    let cluster = Cluster::new(1);
    let write = |keys: Range<usize>, step| {
        for number in keys.step_by(step) {
            let value = self_checked(&mut cluster.rng.lock(), 130);
            cluster.ledger.lock().run(&put(key(number), value)).unwrap();
        }
        cluster.settle(1).unwrap();
    };
    write(0..70_000, 1);
    assert_eq!(cluster.install(0, &cluster.wire(&[1])).value_bytes(), 70_000 * 130);
    write(0..70_000, 100);
    assert_eq!(cluster.install(0, &cluster.wire(&[1])).value_bytes(), 700 * 130);
}

/// Node 0 has missed an overwrite of half of the values in each of its files. Returns the size of a disk
/// that its state fills to about 85%.
fn lagging_on_a_tight_disk() -> (Cluster, u64) {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    cluster.put(every_other_key(), 1..2);
    let capacity = cluster.nodes[0].used_bytes() + RESERVE_BYTES + 2 * FILE_BYTES;
    (cluster, capacity)
}

fn fetch_within(
    capacity: u64,
    cluster: &Cluster,
    wire: &Wire<'_>,
) -> Result<StagedCheckpoint, StoreError> {
    let (node, reserve_bytes) = (&cluster.nodes[0], RESERVE_BYTES);
    let plan = FetchPlan { reserve_bytes, ..FetchPlan::default() };
    node.on_disk_of(capacity, reserve_bytes, || node.store().fetch(wire, plan))
}

/// A fetch must fail for lack of room, and then end once there is room for what it has asked for.
/// Returns that size.
fn asks_once(cluster: &Cluster, capacity: u64, meanwhile: impl FnOnce()) -> u64 {
    let failure = fetch_within(capacity, cluster, &cluster.wire(&[1])).unwrap_err();
    let StoreError::NoRoom { bytes } = failure else { panic!("{failure}") };
    meanwhile();
    let capacity = cluster.nodes[0].used_bytes() + bytes + RESERVE_BYTES;
    let staged = fetch_within(capacity, cluster, &cluster.wire(&[1])).unwrap();
    assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
    assert_eq!(cluster.unreadable(0), []);
    bytes
}

#[test]
fn a_node_without_room_keeps_its_whole_state_and_asks_once_for_what_it_has_missed() {
    let (cluster, capacity) = lagging_on_a_tight_disk();
    let asked_bytes = asks_once(&cluster, capacity, || {
        assert!(cluster.restart(0) && is_a_donor(&cluster.nodes[0].store()));
        assert_eq!(cluster.unreadable(0), []);
        assert!(cluster.nodes[0].files("/incoming", ".values").is_empty());
    });
    assert!(asked_bytes < STATE_BYTES * 6 / 10, "{asked_bytes}");
    cluster.assert_nothing_leaks(0..1);
}

/// The donor's tables are compressed, so they say little of what an update writes.
#[test]
fn the_room_that_a_node_asks_for_is_enough_whatever_it_has_missed() {
    const ROWS: usize = 6000;
    let name = |number| key(number) + &"-".repeat(1000);
    let write = |cluster: &Cluster, numbers: Range<usize>, len| {
        numbers.for_each(|it| drop(cluster.ledger.lock().run(&put(name(it), vec![1; len]))));
    };
    // The keys that are put, the length of their values, and the keys that are deleted.
    let misses = [(0..ROWS, 9, 0), (0..ROWS, 200, 0), (ROWS..2 * ROWS, 9, 0), (0..1, 9, ROWS / 3)];
    for (numbers, len, deleted) in misses {
        for is_damaged in [false, true] {
            println!("puts of {len} bytes to {numbers:?}, {deleted} deletes, damage: {is_damaged}");
            let cluster = Cluster::new(1);
            let compact = |node: usize| {
                cluster.settle(node).unwrap();
                cluster.nodes[node].store().view().database().rocks.compact_all();
            };
            write(&cluster, 0..ROWS, 8);
            compact(0);
            write(&cluster, numbers.clone(), len);
            (0..deleted).for_each(|it| super::updates::delete(&cluster, it..it + 1));
            compact(1);
            let node = &cluster.nodes[0];
            cluster.stop(0);
            if is_damaged {
                fs::remove_file(&node.files("/db-", "MANIFEST")[0]).unwrap();
            }
            assert_eq!(cluster.start(0), !is_damaged);
            let await_deletions =
                || eventually("an empty trash", || node.files("/trash", "").is_empty());
            await_deletions();
            asks_once(&cluster, node.used_bytes(), await_deletions);
        }
    }
}

/// Only the comparison with the checkpoint's list shows that those files are of no use.
#[test]
fn a_node_without_room_asks_once_for_all_the_blob_files_that_it_has_lost() {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    cluster.put([0], 1..2);
    cluster.stop(0);
    let node = &cluster.nodes[0];
    node.files("/db-", ".values").iter().step_by(2).for_each(|it| fs::remove_file(it).unwrap());
    node.is_cut_off.store(true, SeqCst);
    assert!(cluster.start(0));
    asks_once(&cluster, node.used_bytes() + RESERVE_BYTES + 2 * FILE_BYTES, || {});
}

#[test]
fn a_node_without_room_keeps_the_tables_of_its_damaged_state() {
    let (cluster, capacity) = lagging_on_a_tight_disk();
    let node = &cluster.nodes[0];
    cluster.stop(0);
    fs::write(&node.files("/db-", "CURRENT")[0], "garbled").unwrap();
    assert!(!cluster.start(0));
    let before = node.files("/damaged", "");
    asks_once(&cluster, capacity, || assert_eq!(node.files("/damaged", ""), before));
}

/// Earlier builds dropped values for room, and marked the state. The log may have made it whole since.
#[test]
fn a_state_that_was_pruned_opens_only_if_every_row_has_its_value() {
    for is_whole in [true, false] {
        let cluster = Cluster::with_keys(200, 0..2);
        let node = &cluster.nodes[0];
        if !is_whole {
            node.store().view().database().blobs.drop_first_file();
        }
        cluster.stop(0);
        fs::write(node.files("/db-", "CURRENT")[0].with_file_name("PRUNED"), "").unwrap();
        assert_eq!(cluster.start(0), is_whole);
        assert!(node.files("/db-", "PRUNED").is_empty());
        cluster.put([0], 1..2);
        cluster.install(0, &cluster.wire(&[1]));
    }
}

#[test]
fn tables_that_have_arrived_need_no_room_again() {
    let cluster = Cluster::new(1);
    for number in 0..20_000 {
        let value = self_checked(&mut cluster.rng.lock(), 100);
        cluster.ledger.lock().run(&put(key(number), value)).unwrap();
    }
    cluster.settle(1).unwrap();
    cluster.nodes[1].store().view().database().rocks.compact_all();
    let first = cluster.wire(&[1]);
    drop(cluster.fetch(0, &first).unwrap());
    assert!(first.traffic().table_bytes > 2 * RESERVE_BYTES);
    let capacity = cluster.nodes[0].used_bytes() + RESERVE_BYTES;
    fetch_within(capacity, &cluster, &cluster.wire(&[1])).unwrap();
}

#[test]
fn a_backup_from_another_node_than_its_bases_copies_only_new_values_and_leaves_the_base_alone() {
    let cluster = Cluster::with_keys(KEYS, 1..3);
    let work = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let back_up = |wire: &Wire<'_>, base: Option<&Backup>, work: &TempDir| {
        Store::back_up(wire, FetchPlan::default(), base, work.path()).unwrap()
    };
    let base = back_up(&cluster.wire(&[1]), None, &work[0]);
    let read_base = || files(base.path()).into_iter().map(|file| (fs::read(&file).unwrap(), file));
    let before: Vec<_> = read_base().collect();

    cluster.put(every_other_key(), 1..3);
    let wire = cluster.wire(&[2]);
    let backup = back_up(&wire, Some(&base), &work[1]);
    assert_eq!(wire.traffic().value_bytes(), STATE_BYTES / 2);
    assert!(read_base().eq(before));

    fs::remove_dir_all(base.path()).unwrap();
    let store = cluster.nodes[0].store();
    store.restore(&backup, &mut drop).unwrap();
    assert_eq!(cluster.ledger.lock().assert_prefix(&store), KEYS as u64 * 3 / 2);
    cluster.assert_nothing_leaks(0..1);
}

#[test]
fn a_bad_list_of_the_fetched_values_costs_no_room() {
    let cluster = Cluster::with_keys(KEYS, 1..2);
    let capacity = cluster.nodes[1].used_bytes() * 3 / 2 + RESERVE_BYTES;
    drop(fetch_within(capacity, &cluster, &cluster.wire(&[1])).unwrap());
    flip(&cluster.nodes[0].files("/values-", "VALUES")[0], 3);
    let tries = [(); 3].map(|()| fetch_within(capacity, &cluster, &cluster.wire(&[1])).map(drop));
    assert!(tries.iter().any(Result::is_ok), "{tries:?}");
}
