//! Transfers that meet one fault each. Node 0 receives.

use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicUsize;

use parking_lot::Condvar;
use tidemark_kv::Progress;

use super::*;
use crate::slot::NO_CHECK;
use crate::tests::{make_unreachable, remove_hashes_from_rows};
use crate::{FileInfo, Listing, REQUESTS_MAX};

const KEYS: usize = 300;

fn is_for_values(request: &StateRequest) -> bool {
    matches!(request, StateRequest::Values(_, ValueRequest::Values(_)))
}

#[test]
fn a_donor_that_has_the_index_gives_its_state_and_one_that_lacks_it_declines() {
    let cluster = Cluster::with_keys(KEYS, 1..2);
    let plan = FetchPlan { at_least: Index(KEYS as u64 + 1), ..FetchPlan::default() };
    let declined = cluster.nodes[0].store().fetch(&cluster.wire(&[1]), plan).unwrap_err();
    assert!(declined.to_string().contains("it has applied 300 and 301 is needed"), "{declined}");

    cluster.install(0, &cluster.wire(&[1]));
    assert!(cluster.nodes[1].files("/outgoing", "").is_empty());
    assert!(!cluster.nodes[0].dir.path().join("incoming").exists());
}

/// Once it has made its checkpoint, the donor replaces every value in it and collects all that it may.
#[test]
fn a_donor_keeps_the_values_of_its_checkpoint_until_the_tables_are_asked_for() {
    let cluster = Cluster::with_keys(KEYS, 1..2);
    let (step, donor) = (AtomicUsize::new(0), &cluster.nodes[1]);
    let value_bytes = || donor.store().view().database().blobs.disk_bytes() / VALUE_BYTES;
    let wire = cluster.wire(&[1]).before(|_, request, _| {
        match (step.load(SeqCst), request) {
            (0, StateRequest::Checkpoint(..)) | (1, _) => cluster.put(0..KEYS, 1..2),
            (2, StateRequest::Release(..)) => {
                cluster.settle(1).unwrap();
                assert!(value_bytes() < KEYS as u64 * 3 / 2, "it has kept its garbage");
            }
            _ => return Ok(()),
        }
        step.fetch_add(1, SeqCst);
        Ok(())
    });
    cluster.install(0, &wire);
    assert_eq!((cluster.nodes[0].applied(), step.load(SeqCst)), (2 * KEYS, 3));
}

#[test]
fn a_donor_that_has_collected_values_of_its_checkpoint_gets_nothing_staged() {
    for is_listed_first in [false, true] {
        let cluster = Cluster::with_keys(KEYS, 1..2);
        let step = AtomicUsize::new(0);
        let wire = cluster.wire(&[1]).before(|_, request, _| {
            match (step.load(SeqCst), request) {
                (0, StateRequest::Checkpoint(..)) => cluster.put(0..KEYS, 1..2),
                (1, _) if is_for_values(request) == is_listed_first => {
                    // This ends its pin, and leaves the tables to be had.
                    let StateRequest::Values(checkpoint, _) = *request else { panic!() };
                    let piece = StateRequest::Piece { checkpoint, file: 0, offset: 0 };
                    cluster.nodes[1].store().answer(&piece);
                    cluster.put((0..KEYS).filter(|number| number % 20 > 0), 1..2);
                }
                _ => return Ok(()),
            }
            step.fetch_add(1, SeqCst);
            Ok(())
        });
        let failure = cluster.fetch(0, &wire).unwrap_err();
        assert!(matches!(failure, StoreError::Donor { .. }), "{failure}");
        cluster.install(0, &cluster.wire(&[1]));
    }
}

#[test]
fn a_further_donor_that_lies_is_silent_or_is_ahead_costs_no_value() {
    let cluster = Cluster::with_keys(KEYS * 3, 1..NODES);
    cluster.put(0..KEYS * 3, 3..4);
    let lying = cluster.wire(&[1, 2, 3]).bending(|node, reply| {
        if node == 2 {
            falsify_a_value(reply);
        }
    });
    assert!(cluster.install(0, &lying).value_bytes_from[2] > 0);

    cluster.nodes[0].store().discard().unwrap();
    let silent = |node, _: &_, _: &_| if node == 2 { Err(silence()) } else { Ok(()) };
    cluster.install(0, &cluster.wire(&[1, 2, 3]).before(silent));
}

/// The values that arrived first lack those that are live at the second donor's index.
#[test]
fn a_donor_that_is_behind_the_one_before_it_still_gives_a_whole_state() {
    let cluster = Cluster::with_keys(KEYS, 1..3);
    cluster.put((0..KEYS).step_by(100), 1..2);
    drop(cluster.fetch(0, &cluster.wire(&[1])).unwrap());
    cluster.install(0, &cluster.wire(&[2]));
    assert_eq!(cluster.nodes[0].applied(), KEYS);
    cluster.assert_nothing_leaks(0..1);
}

/// Between two tries, the log brings the old state further, and its collector merges four files. One
/// of its files then covers some entries that a fetched file covers too.
#[test]
fn no_two_files_of_the_new_state_cover_the_same_entry() {
    let cluster = Cluster::with_keys(10, 0..2);
    cluster.put(10..40, 1..2);
    drop(cluster.fetch(0, &cluster.wire(&[1])).unwrap());
    for through in [15, 20, 25] {
        cluster.apply(0, through).unwrap();
        cluster.nodes[0].store().snapshot_and_wait().unwrap();
    }
    cluster.nodes[0].store().collect_garbage_now().unwrap();
    assert_eq!(cluster.nodes[0].files("/db-", ".values").len(), 1);
    assert_eq!(cluster.install(0, &cluster.wire(&[1])).value_bytes(), 0);

    // A list of its values would have those entries twice.
    cluster.install(2, &cluster.wire(&[0]));
    cluster.assert_nothing_leaks(0..1);
}

#[test]
fn a_corrupt_table_is_not_installed_and_its_donor_learns_of_it() {
    for kind in [".sst", "MANIFEST"] {
        let cluster = Cluster::with_keys(200, 1..2);
        flip(&cluster.nodes[1].files("/db-", kind)[0], 60);
        let refused = cluster.fetch(0, &cluster.wire(&[1])).unwrap_err();
        assert!(matches!(refused, StoreError::Donor { .. }), "{kind}: {refused}");
        assert!(cluster.nodes[1].store().poll().unwrap_err().is_damage(), "{kind}");
        assert!(cluster.nodes[1].files("/outgoing", "").is_empty());
    }
}

#[test]
fn a_checkpoint_that_is_not_what_was_announced_is_never_staged() {
    let cluster = Cluster::with_keys(100, 1..2);
    let lies: [fn(&mut Listing); 4] = [
        |listing| listing.progress.position.index.0 -= 1,
        |listing| listing.progress.hash += 1,
        |listing| drop(listing.files.pop()),
        |listing| listing.files[0].name = "999.sst".into(),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let wire = cluster.wire(&[1]).bending(|_, reply| {
            if let Some(StateReply::Checkpoint(mut listing)) = StateReply::decode(reply) {
                lie(&mut listing);
                *reply = StateReply::Checkpoint(listing).encode();
            }
        });
        assert!(cluster.fetch(0, &wire).unwrap_err().is_damage(), "lie {number}");
        assert!(cluster.nodes[0].files("/incoming", ".sst").is_empty());
    }
    cluster.install(0, &cluster.wire(&[1]));
}

/// Both of the donor's databases have a table of the same name.
#[test]
fn a_corrupt_table_of_a_donors_former_state_does_not_fail_its_present_one() {
    let cluster = Cluster::with_keys(200, 1..2);
    let store = cluster.nodes[1].store();
    store.answer(&StateRequest::Checkpoint(1, Index(0)));
    store.discard().unwrap();
    cluster.put(0..10, 1..2);
    store.answer(&StateRequest::Release(1, Some(0)));
    store.poll().unwrap();
}

#[test]
fn a_corrupt_value_or_slot_is_not_sent_and_its_donor_repairs_it() {
    for kind in [".values", ".slots"] {
        let cluster = Cluster::with_keys(200, 1..3);
        let donor = &cluster.nodes[1];
        flip(&donor.files("/db-", kind)[0], 60);
        cluster.install(0, &cluster.wire(&[1]));
        eventually("the report", || donor.store().damage().found_files == 1);
        assert_eq!(cluster.unreadable(1), [], "{kind}");
    }
}

#[test]
fn no_value_is_given_up_that_its_only_donor_cannot_repair_yet() {
    for kind in [".values", ".slots"] {
        let cluster = Cluster::with_keys(20, 1..2);
        let (donor, requests) = (&cluster.nodes[1], AtomicUsize::new(0));
        donor.is_cut_off.store(true, SeqCst);
        flip(&donor.files("/db-", kind)[0], 60);
        // A whole fetch takes fewer requests than this.
        let wire = cluster.wire(&[1]).before(|_, _, _| {
            if requests.fetch_add(1, SeqCst) < 20 { Ok(()) } else { Err(silence()) }
        });
        let refused = cluster.fetch(0, &wire).unwrap_err();
        assert!(matches!(refused, StoreError::Donor { .. }), "{kind}: {refused}");
        eventually("the report", || donor.store().damage().damaged_files == 1);
        donor.store().poll().unwrap();
    }
}

#[test]
fn a_transfer_goes_on_without_a_value_that_a_silent_member_may_have_and_finds_it_later() {
    let cluster = Cluster::with_keys(20, 1..NODES);
    cluster.stop(3);
    cluster.nodes[1..3].iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
    let store = cluster.nodes[0].store();
    assert_eq!(store.install(cluster.fetch(0, &cluster.wire(&[1, 2])).unwrap()), Ok(true));
    let damage = store.damage();
    assert_eq!((damage.missing_values, damage.lost_values), (1, 0));
    assert_eq!(cluster.unreadable(0).len(), 1);

    cluster.start(3);
    eventually("the repair", || {
        store.poll().unwrap();
        store.damage().warning().is_none()
    });
    assert_eq!(cluster.unreadable(0), []);
}

/// Its file has to be fetched again for its short end, and the donor cannot reach it.
#[test]
fn a_transfer_keeps_the_receivers_own_copy_of_a_value_that_the_donor_lacks() {
    let cluster = Cluster::with_keys(20, 0..2);
    cluster.put(20..21, 1..2);
    cluster.nodes[..2].iter().for_each(|node| node.is_cut_off.store(true, SeqCst));
    cluster.nodes[1].corrupt(&cluster.value_of(7));
    let file = fs::File::options().write(true).open(&cluster.nodes[0].files("/db-", ".values")[0]);
    file.unwrap().set_len(15 * VALUE_BYTES).unwrap();
    cluster.install(0, &cluster.wire(&[1]));
}

#[test]
fn a_value_that_every_node_has_lost_fails_alone_and_stays_on_record() {
    let cluster = Cluster::with_keys(KEYS, 1..NODES);
    cluster.nodes.iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
    let store = cluster.nodes[0].store();
    assert_eq!(store.install(cluster.fetch(0, &cluster.wire(&[1, 2, 3])).unwrap()), Ok(true));
    let damage = store.damage();
    assert_eq!((damage.lost_values, damage.revisions), (1, vec![Index(8)]));
    assert_eq!(get(&store.view(), &key(7).into()), Err(Refusal::ValueLost));
    assert_eq!(cluster.unreadable(0).len(), 1);
    cluster.assert_nothing_leaks(0..NODES);
}

#[test]
fn a_transfer_goes_on_without_more_than_4096_lost_values() {
    let cluster = Cluster::new(1);
    for number in 0..5000 {
        cluster.ledger.lock().run(&put(key(number), vec![1; 200])).unwrap();
    }
    for node in 1..NODES {
        cluster.settle(node).unwrap();
    }
    for values in cluster.nodes.iter().flat_map(|node| node.files("/db-", ".values")) {
        let file = fs::File::options().write(true).open(values).unwrap();
        file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize], 0).unwrap();
    }
    eventually("the rewrite", || {
        cluster.nodes[1].scrub();
        cluster.nodes[1].store().collect_garbage_now().unwrap();
        cluster.nodes[1].store().damage().damaged_files == 0
    });
    let store = cluster.nodes[0].store();
    assert_eq!(store.install(cluster.fetch(0, &cluster.wire(&[1])).unwrap()), Ok(true));
    assert_eq!(store.damage().lost_values, 5000);
}

#[test]
fn a_slot_that_every_node_has_lost_holds_up_no_transfer() {
    let cluster = Cluster::with_keys(20, 1..NODES);
    for node in &cluster.nodes[1..] {
        flip(&node.files("/db-", ".slots")[0], 7 * 28 + 20);
    }
    let store = cluster.nodes[0].store();
    assert_eq!(store.install(cluster.fetch(0, &cluster.wire(&[1, 2, 3])).unwrap()), Ok(true));
    assert_eq!(get(&store.view(), &key(7).into()), Err(Refusal::ValueLost));
    assert_eq!(cluster.unreadable(0).len(), 1);
}

#[test]
fn a_slot_that_every_other_member_has_lost_holds_up_no_new_disk() {
    let cluster = Cluster::with_keys(20, 1..NODES);
    cluster.nodes[0].is_replaced.store(true, SeqCst);
    for node in &cluster.nodes[1..] {
        flip(&node.files("/db-", ".slots")[0], 7 * 28 + 20);
    }
    cluster.fetch(0, &cluster.wire(&[1, 2, 3])).unwrap();
}

/// What the rows of the first keys have of their values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rows {
    WithHashes,
    /// They are as version 3 of the state wrote them.
    WithoutHashes,
    /// They were without hashes when the nodes last started.
    Backfilled,
}

const ALL_ROWS: [Rows; 2] = [Rows::WithHashes, Rows::WithoutHashes];

/// The `nodes` have keys up to 20.
fn with_rows(rows: Rows, nodes: Range<usize>) -> Cluster {
    let cluster = Cluster::with_keys(20, nodes.clone());
    for node in nodes.filter(|_| rows != Rows::WithHashes) {
        let store = || cluster.nodes[node].store();
        let row = || {
            let records = store().view().database().rocks.view();
            records.get(format!("k{}", key(19)).as_bytes()).unwrap().map(|row| row.to_vec())
        };
        let with_hash = row();
        remove_hashes_from_rows(&store());
        assert_ne!(row(), with_hash);
        if rows == Rows::Backfilled {
            assert!(cluster.restart(node));
            eventually("the backfill", || store().poll().is_ok() && row() == with_hash);
        }
    }
    cluster
}

/// Node 0 has keys up to 20. While it seems to have a new disk, the others lose the slot of key 7, and give
/// that value up. They then go on, and ask nobody for it.
fn lose_a_slot_beside_an_unmounted_volume(rows: Rows) -> Cluster {
    let cluster = with_rows(rows, 0..NODES);
    cluster.nodes[0].is_replaced.store(true, SeqCst);
    for node in &cluster.nodes[1..] {
        flip(&node.files("/db-", ".slots")[0], 7 * 28 + 20);
    }
    for node in &cluster.nodes[1..] {
        eventually("the rewrite", || {
            node.scrub();
            node.store().collect_garbage_now().unwrap();
            let damage = node.store().damage();
            (damage.lost_values, damage.damaged_files) == (1, 0)
        });
        assert_eq!(node.files("/aside", ".values").len(), 1, "its bytes are not kept");
    }
    cluster.nodes[1..].iter().for_each(|node| node.is_cut_off.store(true, SeqCst));
    cluster.put(20..21, 1..NODES);
    cluster
}

/// The value of this key is damaged on all nodes but node 0 while they convert their states, so they keep its CRC.
fn keep_a_crc_on_the_others(cluster: &Cluster, number: usize) {
    cluster.nodes.iter().for_each(|node| node.is_cut_off.store(true, SeqCst));
    for node in 1..NODES {
        cluster.nodes[node].store().view().database().blobs.downgrade();
        cluster.stop(node);
        cluster.nodes[node].corrupt(&cluster.value_of(number));
        assert!(cluster.start(node));
    }
    cluster.put(20..21, 1..NODES);
}

/// No later value in node 0's file speaks for that of key 19.
#[test]
fn a_disk_that_returns_keeps_and_supplies_a_value_of_which_the_others_have_only_a_crc() {
    for number in [7, 19] {
        let cluster = with_rows(Rows::WithoutHashes, 0..NODES);
        keep_a_crc_on_the_others(&cluster, number);
        cluster.install(0, &cluster.wire(&[1]));

        cluster.nodes[1].is_cut_off.store(false, SeqCst);
        eventually("the repair", || {
            cluster.nodes[1].store().poll().unwrap();
            cluster.nodes[1].store().damage().warning().is_none()
        });
        assert_eq!(cluster.unreadable(1), []);
    }
}

/// The donor has got the value back since it listed it, so only a second reply shows a bit that flipped on the way.
#[test]
pub(super) fn a_value_that_was_listed_without_a_hash_is_not_taken_from_one_reply() {
    for bad_reply in [0, 1] {
        let (cluster, replies) = (with_rows(Rows::WithoutHashes, 1..2), AtomicUsize::new(0));
        let wire = cluster.wire(&[1]).bending(|_, encoded| match StateReply::decode(encoded) {
            Some(StateReply::Values(ValueReply::Slots(Holding::Intact(mut list)))) => {
                list.slots.iter_mut().take(1).for_each(|(.., check)| *check = NO_CHECK);
                *encoded = StateReply::Values(ValueReply::Slots(Holding::Intact(list))).encode();
            }
            Some(StateReply::Values(ValueReply::Values(values)))
                if !values.is_empty() && replies.fetch_add(1, SeqCst) == bad_reply =>
            {
                falsify_a_value(encoded);
            }
            _ => {}
        });
        let staged = cluster.fetch(0, &wire).unwrap();
        assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
        assert_eq!(cluster.unreadable(0), []);
        assert!(replies.load(SeqCst) > bad_reply + 1);
    }
}

/// Every value here has the same CRC. The copy is in a state that was set aside, or in an earlier try.
#[test]
fn a_last_copy_for_which_only_a_crc_speaks_is_saved_for_the_operator_and_holds_up_no_transfer() {
    for is_set_aside in [true, false] {
        let cluster = with_rows(Rows::WithoutHashes, usize::from(!is_set_aside)..NODES);
        if is_set_aside {
            cluster.stop(0);
            Store::set_aside_unopened(cluster.nodes[0].dir.path()).unwrap();
            cluster.start(0);
        } else {
            drop(cluster.fetch(0, &cluster.wire(&[1])).unwrap());
        }
        keep_a_crc_on_the_others(&cluster, 19);
        let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
        assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
        let saved = cluster.nodes[0].files("/aside", "value-20-0");
        assert!(fs::read(&saved[0]).unwrap() == cluster.value_of(19), "{is_set_aside}");
        assert_eq!(cluster.unreadable(0).len(), 1);
    }
}

/// Leaves the values of the first 15 keys.
fn cut_short(values: &std::path::Path) {
    fs::File::options().write(true).open(values).unwrap().set_len(15 * VALUE_BYTES).unwrap();
}

#[test]
fn a_volume_that_returns_keeps_and_supplies_a_value_whose_slot_the_others_have_lost() {
    for (rows, is_fetched_again) in ALL_ROWS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let cluster = lose_a_slot_beside_an_unmounted_volume(rows);
        if is_fetched_again {
            cut_short(&cluster.nodes[0].files("/db-", ".values")[0]);
        }
        cluster.nodes[0].is_cut_off.store(true, SeqCst);
        cluster.install(0, &cluster.wire(&[1]));

        cluster.nodes[0].is_replaced.store(false, SeqCst);
        cluster.nodes[1].is_cut_off.store(false, SeqCst);
        eventually("the repair", || {
            cluster.nodes[1].store().poll().unwrap();
            cluster.nodes[1].store().damage().warning().is_none()
        });
        assert_eq!(cluster.unreadable(1), []);
    }
}

/// The same, and node 0's state then goes to `damaged/`, with a blob file that is too short to be linked.
fn last_copy_in_a_damaged_state(rows: Rows, slots: u64) -> Cluster {
    let cluster = lose_a_slot_beside_an_unmounted_volume(rows);
    cluster.stop(0);
    cluster.nodes[0].files("/db-", ".sst").iter().for_each(|it| fs::remove_file(it).unwrap());
    cut_short(&cluster.nodes[0].files("/db-", ".values")[0]);
    let file = fs::File::options().write(true).open(&cluster.nodes[0].files("/db-", ".slots")[0]);
    file.unwrap().set_len(slots * 28).unwrap();
    assert!(!cluster.start(0));
    cluster
}

#[test]
fn a_last_copy_whose_slot_the_others_have_lost_is_used_if_a_later_slot_of_its_file_agrees() {
    for (rows, slots) in ALL_ROWS.into_iter().flat_map(|it| [(it, 20), (it, 9)]) {
        let cluster = last_copy_in_a_damaged_state(rows, slots);
        cluster.install(0, &cluster.wire(&[1]));
    }
}

/// No later slot of that file shows that it is of the others' history.
#[test]
fn a_last_copy_outside_a_state_is_used_although_the_others_have_lost_its_slot() {
    for rows in ALL_ROWS {
        let cluster = last_copy_in_a_damaged_state(rows, 8);
        cluster.install(0, &cluster.wire(&[1]));
    }
}

/// Node 0 has set its state aside, so that may be of another history. The others find their damage while it is
/// away, or while it answers.
fn install_beside_a_last_copy_that_was_set_aside(rows: Rows, is_away: bool) -> Cluster {
    let cluster = if is_away {
        lose_a_slot_beside_an_unmounted_volume(rows)
    } else {
        with_rows(rows, 0..NODES)
    };
    cluster.stop(0);
    Store::set_aside_unopened(cluster.nodes[0].dir.path()).unwrap();
    cluster.start(0);
    for node in cluster.nodes[1..].iter().filter(|_| !is_away) {
        flip(&node.files("/db-", ".slots")[0], 7 * 28 + 20);
    }
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
    cluster
}

#[test]
fn a_last_copy_that_nothing_can_vouch_for_is_saved_for_the_operator_and_holds_up_no_transfer() {
    for is_away in [true, false] {
        let cluster = install_beside_a_last_copy_that_was_set_aside(Rows::WithoutHashes, is_away);
        let saved = cluster.nodes[0].files("/aside", "value-8-0");
        assert!(fs::read(&saved[0]).unwrap() == cluster.value_of(7), "{is_away}");
        assert_eq!(cluster.unreadable(0).len(), 1);
    }
}

#[test]
fn a_last_copy_that_was_set_aside_is_served_although_the_others_have_lost_its_slot() {
    for is_away in [true, false] {
        let cluster = install_beside_a_last_copy_that_was_set_aside(Rows::WithHashes, is_away);
        assert_eq!(cluster.unreadable(0), [], "it is not served");
    }
}

#[test]
fn a_last_copy_that_was_set_aside_is_served_although_its_row_was_written_without_a_hash() {
    let cluster = install_beside_a_last_copy_that_was_set_aside(Rows::Backfilled, true);
    assert_eq!(cluster.unreadable(0), [], "it is not served");
}

/// Node 0 has set aside the state of `other`, and the others have lost the slot of key 7.
fn assert_no_copy_is_served_from(other: &Cluster, cluster: &Cluster) {
    for it in [cluster, other] {
        it.stop(0);
        Store::set_aside_unopened(it.nodes[0].dir.path()).unwrap();
    }
    let [ours, theirs] = [cluster, other].map(|it| it.nodes[0].dir.path().join("aside"));
    let _ = fs::remove_dir_all(&ours);
    fs::rename(theirs, ours).unwrap();
    cluster.start(0);
    for node in &cluster.nodes[1..] {
        flip(&node.files("/db-", ".slots")[0], 7 * 28 + 20);
    }
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
    assert_eq!([0, 1].map(|node| cluster.unreadable(node).len()), [1, 1]);
}

/// That history has other values of the same ids and lengths.
#[test]
fn a_copy_from_another_history_is_not_served_for_a_value_whose_slot_is_lost() {
    let (cluster, other) = (Cluster::with_keys(20, 1..NODES), Cluster::new(2));
    other.put(0..20, 0..1);
    assert_no_copy_is_served_from(&other, &cluster);
}

/// One script has loaded both clusters. Every slot that is left agrees with the state that was set aside.
#[test]
fn a_copy_from_a_history_that_differs_in_that_value_alone_is_not_served() {
    for rows in ALL_ROWS {
        let (cluster, other) = (with_rows(rows, 1..NODES), Cluster::new(2));
        for number in 0..20 {
            let mut value = cluster.value_of(number).to_vec();
            value[0] ^= u8::from(number == 7);
            other.ledger.lock().run(&put(key(number), value)).unwrap();
        }
        other.settle(0).unwrap();
        assert_no_copy_is_served_from(&other, &cluster);
    }
}

/// The read puts the value on record as missing, before any repair has looked at its file.
#[test]
fn a_read_of_a_value_whose_slot_is_lost_keeps_no_new_disk_waiting() {
    for rows in ALL_ROWS {
        let cluster = with_rows(rows, 1..NODES);
        cluster.nodes[0].is_replaced.store(true, SeqCst);
        for node in &cluster.nodes[1..] {
            flip(&node.files("/db-", ".slots")[0], 7 * 28 + 20);
        }
        for node in &cluster.nodes[1..] {
            get(&node.store().view(), &key(7).into()).unwrap_err();
        }
        cluster.fetch(0, &cluster.wire(&[1, 2, 3])).unwrap();
    }
}

/// The bit is in the slot's offset, so that it seems to overlap the next one.
#[test]
fn a_slot_that_is_damaged_on_every_member_costs_no_other_value() {
    let cluster = Cluster::with_keys(20, 1..NODES);
    for node in &cluster.nodes[1..] {
        flip(&node.files("/db-", ".slots")[0], 7 * 28 + 14);
    }
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
    assert_eq!([0, 1].map(|node| cluster.unreadable(node).len()), [1, 1]);
}

/// No repair has run yet, and no log has the value.
#[test]
fn the_first_read_beside_a_slot_that_is_damaged_on_every_member_finds_its_value() {
    let cluster = Cluster::with_keys(20, 0..NODES);
    for node in cluster.nodes.iter() {
        flip(&node.files("/db-", ".slots")[0], 7 * 28 + 14);
    }
    let found = get(&cluster.nodes[1].store().view(), &key(8).into());
    assert!(found.is_ok(), "an intact value is called lost: {found:?}");
}

/// Node 1 can list that value only with the others' help, and no member can supply it.
#[test]
fn a_donor_that_has_lost_the_slot_of_a_value_that_the_others_have_lost_gives_its_state() {
    let cluster = Cluster::with_keys(20, 1..NODES);
    cluster.nodes[2..].iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
    flip(&cluster.nodes[1].files("/db-", ".slots")[0], 7 * 28 + 20);
    cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    assert_eq!(cluster.nodes[1].files("/aside", ".values").len(), 1, "its bytes are not kept");
}

#[test]
fn a_donor_repairs_a_slot_although_its_peers_have_collected_beyond_its_checkpoint() {
    let cluster = Cluster::with_keys(20, 1..NODES);
    let (has_checkpoint, has_moved_on) = (AtomicBool::new(false), AtomicBool::new(false));
    let wire = cluster.wire(&[1]).before(|_, request, _| {
        if has_checkpoint.load(SeqCst) && !has_moved_on.swap(true, SeqCst) {
            cluster.put(0..18, 1..NODES);
            flip(&cluster.nodes[1].files("/db-", ".slots")[0], 19 * 28 + 20);
        }
        has_checkpoint.fetch_or(matches!(request, StateRequest::Checkpoint(..)), SeqCst);
        Ok(())
    });
    cluster.install(0, &wire);
}

/// Those members will apply nothing until they have the donor's state, so it must not wait for their lists.
#[test]
fn the_only_donor_repairs_a_slot_although_the_others_have_failed_and_are_behind() {
    let cluster = Cluster::with_keys(20, 0..NODES);
    cluster.put([0], 1..2);
    for node in [0, 2, 3].map(|node| &cluster.nodes[node]) {
        node.files("/db-", ".sst").iter().for_each(|table| try_flip(table, 30));
        assert!(!node.scrub());
    }
    flip(&cluster.nodes[1].files("/db-", ".slots")[0], 7 * 28 + 20);
    cluster.install(0, &cluster.wire(&[1]));
}

/// Node 0 cannot read its tombstones, and so can list nothing.
#[test]
fn the_only_donor_repairs_a_slot_although_the_others_have_failed_and_are_level() {
    let cluster = Cluster::with_keys(400, 0..2);
    cluster.put(0..3, 0..2);
    cluster.restart(0);
    cluster.nodes[0].files("/db-", ".sst").iter().for_each(|table| try_flip(table, 30));
    assert!(!cluster.nodes[0].scrub());
    flip(&cluster.nodes[1].files("/db-", ".slots")[0], 7 * 28 + 20);
    cluster.install(0, &cluster.wire(&[1]));
}

#[test]
fn the_only_donor_repairs_a_slot_from_states_that_do_not_open() {
    let cluster = Cluster::with_keys(20, 0..NODES);
    for node in [0, 2, 3] {
        cluster.stop(node);
        flip(&cluster.nodes[node].files("/db-", "CURRENT")[0], 0);
        assert!(!cluster.start(node));
    }
    flip(&cluster.nodes[1].files("/db-", ".slots")[0], 7 * 28 + 20);
    cluster.install(0, &cluster.wire(&[1]));
    assert_eq!(cluster.unreadable(1), []);
}

#[test]
fn the_last_copy_of_a_value_is_supplied_from_a_state_whose_list_is_damaged() {
    for is_set_aside in [false, true] {
        let cluster = Cluster::with_keys(200, 0..NODES);
        cluster.nodes[1..].iter().for_each(|node| node.corrupt(&cluster.value_of(107)));
        let node = &cluster.nodes[0];
        cluster.stop(0);
        flip(&node.files("/db-", "VALUES")[0], 0);
        if is_set_aside {
            Store::set_aside_unopened(node.dir.path()).unwrap();
        }
        cluster.start(0);
        cluster.install(0, &cluster.wire(&[1]));
    }
}

/// One bit makes the file's first slot, or its last, name an entry on the other side of the value.
#[test]
fn the_last_copy_of_a_value_is_supplied_from_a_state_without_its_list_or_the_ends_of_its_slots() {
    for (slot, index) in [(0, 17), (19, 4)] {
        let cluster = Cluster::with_keys(20, 0..NODES);
        cluster.nodes[1..].iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
        let node = &cluster.nodes[0];
        cluster.stop(0);
        flip(&node.files("/db-", "VALUES")[0], 0);
        let path = &node.files("/db-", ".slots")[0];
        let mut slots = fs::read(path).unwrap();
        slots[slot * 28] = index;
        fs::write(path, slots).unwrap();
        Store::set_aside_unopened(node.dir.path()).unwrap();
        cluster.start(0);
        cluster.install(0, &cluster.wire(&[1]));
    }
}

/// The second donor is behind the first, so the fetched file lacks one of its values and is written again.
#[test]
fn a_transfer_keeps_a_fetched_value_that_every_member_has_lost_since() {
    for is_interrupted in [false, true] {
        let cluster = Cluster::with_keys(20, 1..NODES);
        cluster.put([3], 1..2);
        drop(cluster.fetch(0, &cluster.wire(&[1])).unwrap());
        cluster.nodes[1..].iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
        if is_interrupted {
            let no_values = |_, request: &_, _: &_| {
                if is_for_values(request) { Err(silence()) } else { Ok(()) }
            };
            cluster.fetch(0, &cluster.wire(&[2]).before(no_values)).unwrap_err();
            cluster.restart(0);
        }
        assert_eq!(cluster.install(0, &cluster.wire(&[2])).value_bytes(), VALUE_BYTES);
    }
}

/// The same, while the fetched file or the list of those files cannot be read.
#[test]
fn a_transfer_keeps_a_fetched_last_copy_that_it_cannot_read_for_now() {
    for is_replaced in [true, false] {
        let cluster = Cluster::with_keys(20, 1..NODES);
        let node = &cluster.nodes[0];
        cluster.put([3], 1..2);
        drop(cluster.fetch(0, &cluster.wire(&[1])).unwrap());
        cluster.nodes[1..].iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
        let unread = if is_replaced {
            let no_values = |_, request: &_, _: &_| {
                if is_for_values(request) { Err(silence()) } else { Ok(()) }
            };
            cluster.fetch(0, &cluster.wire(&[2]).before(no_values)).unwrap_err();
            node.files("/replaced", ".values").remove(0)
        } else {
            node.files("/values-", "VALUES").remove(0)
        };
        let undo = make_unreachable(&unread);
        let staged = cluster.fetch(0, &cluster.wire(&[2])).or_else(|_| {
            undo();
            cluster.fetch(0, &cluster.wire(&[2]))
        });
        assert_eq!(node.store().install(staged.unwrap()), Ok(true));
        assert_eq!(cluster.unreadable(0), [], "{is_replaced}");
    }
}

/// The others gave the value up while this node's volume was away.
#[test]
fn a_transfer_keeps_an_own_copy_that_it_cannot_read_for_now_although_the_donor_calls_it_lost() {
    let cluster = Cluster::with_keys(20, 0..NODES);
    cluster.put(20..21, 1..NODES);
    let node = &cluster.nodes[0];
    node.is_cut_off.store(true, SeqCst);
    let path = node.files("/db-", ".values").remove(0);
    cut_short(&path);
    let call_it_lost = |_, encoded: &mut Vec<u8>| {
        if let Some(StateReply::Values(ValueReply::Values(mut values))) =
            StateReply::decode(encoded)
        {
            let it = Holding::Intact(cluster.value_of(7));
            values.iter_mut().filter(|value| **value == it).for_each(|it| *it = Holding::Lost);
            *encoded = StateReply::Values(ValueReply::Values(values)).encode();
        }
    };
    let wire = cluster.wire(&[1]).bending(call_it_lost);
    let undo = make_unreachable(&path);
    cluster.fetch(0, &wire).unwrap_err();
    undo();
    cluster.install(0, &wire);
}

/// Without its slots, the values of the damaged state are neither used nor offered.
#[test]
fn a_damaged_state_that_may_have_a_lost_value_is_set_aside_and_not_deleted() {
    let cluster = Cluster::with_keys(20, 0..NODES);
    cluster.nodes[1..].iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
    let node = &cluster.nodes[0];
    cluster.stop(0);
    flip(&node.files("/db-", "VALUES")[0], 0);
    flip(&node.files("/db-", ".slots")[0], 7 * 28 + 20);
    assert!(!cluster.start(0));
    assert_eq!(node.store().install(cluster.fetch(0, &cluster.wire(&[1])).unwrap()), Ok(true));
    node.store().delete_leftovers().unwrap();
    assert_eq!((node.store().damage().lost_values, node.files("/aside", ".values").len()), (1, 1));
}

/// Two clusters whose values have the same ids and lengths, and also the same checksums if they end
/// with their own.
fn twins() -> [Cluster; 2] {
    [1, 2].map(|seed| {
        let cluster = Cluster::new(seed);
        cluster.put(0..KEYS, 1..2);
        cluster
    })
}

#[test]
fn what_a_fetch_from_another_cluster_has_left_is_not_used() {
    let [ours, theirs] = twins();
    let plan = FetchPlan { history: 7, ..FetchPlan::default() };
    drop(ours.nodes[0].store().fetch(&theirs.wire(&[1]), plan).unwrap());
    ours.install(0, &ours.wire(&[1]));
}

#[test]
fn a_damaged_state_is_not_used_after_the_node_has_left_its_cluster() {
    let [ours, theirs] = twins();
    theirs.stop(1);
    let path = ours.nodes[0].dir.path();
    ours.stop(0);
    fs::remove_dir_all(path).unwrap();
    crate::tests::copy(theirs.nodes[1].dir.path(), path);
    ours.nodes[0].files("/db-", ".sst").iter().for_each(|table| fs::remove_file(table).unwrap());
    assert!(!ours.start(0));
    ours.stop(0);

    let aside = Store::set_aside_unopened(path).unwrap().unwrap();
    assert!(ours.start(0));
    ours.install(0, &ours.wire(&[1]));
    assert!(!files_named(&aside, ".values").is_empty(), "only an operator deletes them");
}

/// A majority that was rolled back, or another cluster, has put other values with the same ids.
#[test]
fn the_values_of_another_history_are_not_kept_although_their_crcs_are_the_same() {
    for is_damaged in [false, true] {
        let [ours, theirs] = twins();
        ours.put([0], 1..2);
        theirs.stop(1);
        ours.stop(0);
        let node = &ours.nodes[0];
        fs::remove_dir_all(node.dir.path()).unwrap();
        crate::tests::copy(theirs.nodes[1].dir.path(), node.dir.path());
        if is_damaged {
            node.files("/db-", ".sst").iter().for_each(|table| fs::remove_file(table).unwrap());
        }
        assert_eq!(ours.start(0), !is_damaged);
        ours.install_over_fork(0, &ours.wire(&[1]), !is_damaged);
    }
}

/// This should never happen within a cluster. If it does, the checksum tells.
#[test]
fn a_value_of_the_same_id_and_length_with_another_checksum_is_fetched_again() {
    let [ours, theirs] = [1, 2].map(|byte| {
        let cluster = Cluster::new(1);
        cluster.ledger.lock().run(&put("key", vec![byte; 1000])).unwrap();
        cluster.put([], 1..2);
        cluster
    });
    drop(ours.fetch(0, &theirs.wire(&[1])).unwrap());
    ours.install(0, &ours.wire(&[1]));
}

#[test]
fn tables_of_the_same_name_from_another_donor_are_not_reused() {
    let cluster = Cluster::with_keys(100, 1..2);
    cluster.put(100..200, 2..3);
    drop(cluster.fetch(0, &cluster.wire(&[1])).unwrap());
    cluster.install(0, &cluster.wire(&[2]));
}

#[test]
fn a_donor_lets_go_of_the_tables_that_the_receiver_has() {
    let cluster = Cluster::with_keys(10, 1..2);
    cluster.put(10..20, 1..2);
    let counts = Mutex::new(Vec::new());
    let wire = cluster.wire(&[1]).before(|_, request, _| {
        if let StateRequest::Piece { .. } | StateRequest::Release(..) = request {
            counts.lock().push(cluster.nodes[1].files("/outgoing", "").len());
        }
        Ok(())
    });
    cluster.install(0, &wire);
    assert_eq!(*counts.lock(), [4, 4, 3, 2, 1]);
}

/// Each backup begins before the checkpoint of the last has expired.
#[test]
fn checkpoints_that_overlap_keep_only_the_garbage_of_their_own_time() {
    let cluster = Cluster::with_keys(100, 1..2);
    let store = cluster.nodes[1].store();
    for id in 1..10 {
        store.answer(&StateRequest::Checkpoint(id, Index(0)));
        store.answer(&StateRequest::Release(id - 1, None));
        cluster.put(0..100, 1..2);
    }
    let bytes = store.view().database().blobs.disk_bytes();
    assert!(bytes < 3 * 100 * VALUE_BYTES, "{bytes}");
}

#[test]
fn collected_files_are_deleted_although_the_trash_was_removed() {
    let cluster = Cluster::with_keys(100, 1..2);
    fs::remove_dir_all(cluster.nodes[1].dir.path().join("trash")).unwrap();
    cluster.assert_nothing_leaks(1..2);
}

#[test]
fn the_link_to_a_dropped_table_is_deleted_although_the_trash_was_removed() {
    let cluster = Cluster::with_keys(10, 1..2);
    let node = &cluster.nodes[1];
    fs::remove_dir_all(node.dir.path().join("trash")).unwrap();
    let link = node.dir.path().join("held/dropped.sst");
    fs::write(&link, "rows").unwrap();
    cluster.put(10..20, 1..2);
    eventually("the link goes", || {
        node.store().poll().unwrap();
        !link.exists()
    });
}

#[test]
fn receivers_that_die_leave_a_bounded_number_of_checkpoints() {
    let cluster = Cluster::with_keys(10, 1..2);
    for id in 1..20 {
        cluster.nodes[1].store().answer(&StateRequest::Checkpoint(id, Index(0)));
    }
    assert_eq!(cluster.nodes[1].files("/outgoing", "CURRENT").len(), 8);
}

/// The network has a checksum of its own, so this is a donor whose memory is bad.
#[test]
fn no_flipped_bit_in_a_reply_gets_a_wrong_state_installed() {
    let cluster = Cluster::with_keys(5, 1..2);
    let lengths = Mutex::new(Vec::new());
    let counting = cluster.wire(&[1]).bending(|_, reply| lengths.lock().push(reply.len()));
    cluster.install(0, &counting);
    let mut rng = Rng::with_seed(1);
    let lengths = lengths.lock();
    for (number, len) in lengths.iter().enumerate() {
        for _ in 0..6 {
            cluster.nodes[0].store().discard().unwrap();
            cluster.nodes[0].store().abandon_transfer().unwrap();
            let (replies, bit) = (AtomicUsize::new(0), rng.usize(..8 * len));
            let wire = cluster.wire(&[1]).bending(|_, reply| {
                if replies.fetch_add(1, SeqCst) == number {
                    let at = bit / 8 % reply.len();
                    reply[at] ^= 1 << (bit % 8);
                }
            });
            // A wrong list makes it ask for a value that nobody has, until it gives up.
            let wire = wire.before(|_, _, _| {
                if replies.load(SeqCst) < lengths.len() { Ok(()) } else { Err(silence()) }
            });
            if let Ok(staged) = cluster.fetch(0, &wire) {
                assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
                assert_eq!(cluster.unreadable(0), [], "reply {number}, bit {bit}");
            }
        }
    }
}

#[test]
fn a_checkpoint_expires_a_minute_after_its_last_use() {
    let cluster = Cluster::with_keys(10, 1..2);
    let (donor, store) = (&cluster.nodes[1], cluster.nodes[1].store());
    let uses = [
        StateRequest::Checkpoint(1, Index(0)),
        StateRequest::Values(1, ValueRequest::Values(Vec::new())),
        StateRequest::Piece { checkpoint: 1, file: 0, offset: 0 },
    ];
    for request in uses {
        let before = Instant::now();
        store.answer(&request);
        store.expire_checkpoints_at(before + Duration::from_mins(1));
        assert_eq!(donor.files("/outgoing", "CURRENT").len(), 1, "{request:?}");
    }
    store.expire_checkpoints_at(Instant::now() + Duration::from_secs(61));
    assert!(donor.files("/outgoing", "").is_empty());
}

/// The receiver's disk stalls for so long that the donor gives up its checkpoint, before each request in turn.
#[test]
fn a_receiver_whose_disk_stalls_goes_on_without_fetching_its_values_again() {
    let mut tries_ended = 0;
    for stalled_at in 0.. {
        let cluster = Cluster::with_keys(KEYS, 1..2);
        let (requests, values) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let wire = cluster.wire(&[1]).before(|_, request, _| {
            if requests.fetch_add(1, SeqCst) == stalled_at {
                let later = Instant::now() + Duration::from_secs(61);
                cluster.nodes[1].store().expire_checkpoints_at(later);
            }
            if let StateRequest::Values(_, ValueRequest::Values(wanted)) = request {
                values.fetch_add(wanted.len(), SeqCst);
            }
            Ok(())
        });
        let staged = cluster.fetch(0, &wire).or_else(|_| {
            tries_ended += 1;
            cluster.fetch(0, &wire)
        });
        assert_eq!(cluster.nodes[0].store().install(staged.unwrap()), Ok(true));
        assert_eq!(cluster.unreadable(0), []);
        if requests.load(SeqCst) <= stalled_at {
            break;
        }
        assert_eq!((cluster.nodes[0].applied(), values.load(SeqCst)), (KEYS, KEYS), "{stalled_at}");
    }
    assert!(tries_ended > 0, "no stall has cost the checkpoint");
}

#[test]
fn a_listing_of_a_million_files_is_encoded_whole() {
    let file = |number| FileInfo { name: format!("{number}.values"), size: 64 << 20, crc: number };
    let files = (0..1_000_000).map(file).collect();
    let listing = Listing {
        id: 1,
        source: 2,
        cluster_version: tidemark_formats::ClusterVersion::OLDEST,
        progress: Progress::default(),
        files,
    };
    assert!(Listing::decode(&listing.encode(), Path::new("a test")) == Ok(listing));
}

/// A store whose requests for values are all held until this many are under way.
struct Gate<'a>(&'a Store, Mutex<usize>, Condvar);

impl Donors for Gate<'_> {
    fn ask(&self, _: usize, request: &StateRequest) -> Result<StateReply, String> {
        if is_for_values(request) {
            let mut arrived = self.1.lock();
            *arrived += 1;
            self.2.notify_all();
            let is_few = |arrived: &mut usize| *arrived < REQUESTS_MAX;
            if self.2.wait_while_for(&mut arrived, is_few, Duration::from_mins(1)).timed_out() {
                return Err("the receiver waits for each reply".to_owned());
            }
        }
        Ok(self.0.answer(request))
    }
}

/// So neither a round trip nor one end's disk leaves the other end idle.
#[test]
fn several_requests_are_under_way_at_a_time() {
    let (cluster, work) = (Cluster::with_keys(2000, 1..2), tempfile::tempdir().unwrap());
    let donor = cluster.nodes[1].store();
    // A backup has blob files of full size, which take many requests each.
    let gate = Gate(&donor, Mutex::new(0), Condvar::new());
    Store::back_up(&gate, FetchPlan::default(), None, work.path()).unwrap();
}

/// Every slot still matches its value, so nothing shows which ones are missing.
#[test]
fn a_slot_that_is_written_over_another_on_every_member_costs_only_that_value() {
    let cluster = Cluster::with_keys(20, 1..NODES);
    for node in &cluster.nodes[1..] {
        let path = &node.files("/db-", ".slots")[0];
        let mut slots = std::fs::read(path).unwrap();
        slots.copy_within(3 * 28..4 * 28, 12 * 28);
        std::fs::write(path, slots).unwrap();
    }
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
    assert_eq!([0, 1].map(|node| cluster.unreadable(node).len()), [1, 1]);
}

/// The flipped offset points at an equal value, so every slot still matches.
#[test]
fn a_damaged_slot_among_equal_values_costs_no_value() {
    for (slot, byte) in [(0, 13), (50, 13), (51, 13), (95, 13), (50, 12)] {
        let cluster = Cluster::new(1);
        for number in 0..100 {
            cluster.ledger.lock().run(&put(key(number), vec![7; 256])).unwrap();
        }
        for node in 1..NODES {
            cluster.settle(node).unwrap();
            flip(&cluster.nodes[node].files("/db-", ".slots")[0], slot * 28 + byte);
        }
        let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
        assert_eq!(cluster.nodes[0].store().install(staged), Ok(true));
        assert_eq!([0, 1].map(|node| cluster.unreadable(node).len()), [0, 0], "slot {slot}");
    }
}

#[test]
fn a_row_refutes_the_only_copy_of_a_value_whose_slot_is_lost() {
    let cluster = Cluster::with_history(1, Duration::from_mins(10));
    cluster.put(0..2, 0..2);
    cluster.stop(0);
    flip(&cluster.nodes[0].files("/db-", ".slots")[0], 0);
    cluster.nodes[1].is_lying.store(true, SeqCst);
    cluster.start(0);
    for revision in [1, 0] {
        let range = RangeRequest { key: key(0).into(), revision, ..RangeRequest::default() };
        let refusal = read(&cluster.nodes[0].store().view(), &Request::Range(range)).err();
        assert!(
            matches!(refusal, Some(Refusal::ValueLost | Refusal::StateUnreadable)),
            "{refusal:?}"
        );
    }
}
