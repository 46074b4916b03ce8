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
    let bytes: u64 = [3, 7, 9].map(|at| values[at].metadata().unwrap().len()).iter().sum();
    fs::remove_file(&values[3]).unwrap();
    flip(&values[7].with_extension("slots"), 100);
    fs::write(&values[9], "short").unwrap();
    cluster.nodes[0].is_cut_off.store(true, SeqCst);
    assert!(cluster.start(0));
    assert_eq!(cluster.install(0, &cluster.wire(&[1])).value_bytes(), bytes + VALUE_BYTES);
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

#[test]
fn a_node_without_room_for_old_and_new_values_drops_only_those_that_were_replaced() {
    let (cluster, capacity) = lagging_on_a_tight_disk();
    let first = cluster.wire(&[1]).breaking_after(STATE_BYTES / 3);
    let failure = fetch_within(capacity, &cluster, &first).unwrap_err();
    assert!(matches!(failure, StoreError::Donor { .. }), "{failure}");
    for _ in 0..2 {
        let unreadable = cluster.unreadable(0);
        assert!(!unreadable.is_empty() && !unreadable.iter().any(|kv| cluster.is_current(kv)));
        assert!(!is_a_donor(&cluster.nodes[0].store()));
        assert!(cluster.nodes[0].store().damage().pruned_through.is_some());
        assert!(cluster.restart(0), "a pruned state opens");
    }

    let second = cluster.wire(&[1]);
    let staged = fetch_within(capacity, &cluster, &second).unwrap();
    assert_eq!(first.traffic().value_bytes() + second.traffic().value_bytes(), STATE_BYTES / 2);
    assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
    assert_eq!(cluster.unreadable(0), []);
    assert!(is_a_donor(&cluster.nodes[0].store()));
    cluster.assert_nothing_leaks(0..1);
}

/// The donor's lists are cut short, so that the requests for them show the pruning half done.
#[test]
fn pruning_frees_each_file_as_soon_as_it_has_been_rewritten() {
    let cluster = Cluster::with_keys(KEYS, 0..2);
    cluster.put(every_other_key(), 1..2);
    let node = &cluster.nodes[0];
    let files_before = node.files("/db-", ".values").len();
    let short_lists = |_, encoded: &mut Vec<u8>| {
        if let Some(StateReply::Values(ValueReply::Slots(Holding::Intact(mut list)))) =
            StateReply::decode(encoded)
            && list.slots.len() > 50
        {
            list.slots.truncate(50);
            list.through = list.slots[49].0;
            *encoded = StateReply::Values(ValueReply::Slots(Holding::Intact(list))).encode();
        }
    };
    let wire = cluster.wire(&[1]).bending(short_lists).before(|_, _, _| {
        assert!(node.files("/db-", ".values").len() <= files_before);
        Ok(())
    });
    // The disk seems to stay below its reserve, and to have room for every step.
    node.store().set_free_space(STATE_BYTES, false);
    let plan = FetchPlan { reserve_bytes: STATE_BYTES, ..FetchPlan::default() };
    node.store().fetch(&wire, plan).unwrap();
    assert_eq!(cluster.unreadable(0).len(), KEYS / 2);
}

#[test]
fn a_pruned_state_that_the_log_brings_up_to_date_is_whole_and_a_donor_again() {
    let (cluster, capacity) = lagging_on_a_tight_disk();
    drop(fetch_within(capacity, &cluster, &cluster.wire(&[1])).unwrap());
    assert_ne!(cluster.unreadable(0), []);
    cluster.nodes[0].store().abandon_transfer().unwrap();
    cluster.apply(0, cluster.last()).unwrap();
    assert_eq!(cluster.unreadable(0), []);
    cluster.install(2, &cluster.wire(&[0]));
    cluster.assert_nothing_leaks(0..3);
}

/// While the donor keeps its checkpoint, nothing can be pruned. The writes fill the disk meanwhile.
#[test]
fn a_fetch_that_runs_out_of_room_leaves_enough_to_prune_what_it_has_fetched() {
    let cluster = Cluster::with_keys(KEYS, 1..2);
    // These sizes differ by less than a file, so that some try ends just above the limit.
    for spare_bytes in [0, 1, 2, 3].map(|quarters| 4 * FILE_BYTES + quarters * FILE_BYTES / 4) {
        let capacity = cluster.nodes[0].used_bytes() + STATE_BYTES + spare_bytes;
        let overwriting = cluster.wire(&[1]).before(|_, request, _| {
            if let StateRequest::Checkpoint(..) = request {
                cluster.put((0..KEYS).step_by(5), 1..2);
            }
            Ok(())
        });
        let failure = fetch_within(capacity, &cluster, &overwriting).unwrap_err();
        assert!(matches!(failure, StoreError::NoRoom { .. }), "{failure}");
        drop(fetch_within(capacity, &cluster, &cluster.wire(&[1])).unwrap());
        cluster.nodes[0].store().abandon_transfer().unwrap();
        eventually("its files go", || cluster.nodes[0].files("", ".values").is_empty());
    }
}

#[test]
fn nothing_is_pruned_for_a_donor_whose_tables_are_corrupt() {
    let (cluster, capacity) = lagging_on_a_tight_disk();
    // The donor answers its first requests without reading this block.
    let table = &cluster.nodes[1].files("/db-", ".sst")[0];
    flip(table, table.metadata().unwrap().len() / 2);
    let failure = fetch_within(capacity, &cluster, &cluster.wire(&[1])).unwrap_err();
    assert!(failure.to_string().contains("fails its checksum"), "{failure}");
    assert_eq!(cluster.unreadable(0), []);
}

#[test]
fn nothing_is_pruned_or_fetched_for_a_state_that_could_never_fit() {
    let (cluster, capacity) = lagging_on_a_tight_disk();
    cluster.put(KEYS..KEYS * 3 / 2, 1..2);
    let wire = cluster.wire(&[1]);
    let failure = fetch_within(capacity, &cluster, &wire).unwrap_err();
    assert!(matches!(failure, StoreError::NoRoom { .. }), "{failure}");
    assert_eq!((wire.traffic().value_bytes(), cluster.unreadable(0)), (0, vec![]));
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
    assert_eq!(store.install(crate::tests::checkpoint::receive(&backup, &store)), Ok(true));
    assert_eq!(cluster.ledger.lock().assert_prefix(&store), KEYS as u64 * 3 / 2);
    cluster.assert_nothing_leaks(0..1);
}
