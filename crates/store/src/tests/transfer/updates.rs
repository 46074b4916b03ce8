//! Returns of a node that has old rows. Node 0 receives.

use std::sync::atomic::AtomicUsize;

use rust_rocksdb::DB;
use tidemark_kv::Table;
use tidemark_kv::testing::Requests;

use super::*;
use crate::RowReply;
use crate::rows::rocks::layout::{BACKFILL_KEY, Batch, SHARED_KEYS};
use crate::rows::rocks::{Record, Records};

const KEYS: usize = 20_000;

/// Nodes 0 and 1 have many keys, with values of this length.
fn with_many_keys(len: usize) -> Cluster {
    let cluster = Cluster::new(1);
    put_keys(&cluster, 0..KEYS, len);
    (0..2).for_each(|node| cluster.settle(node).unwrap());
    cluster
}

pub(super) fn put_keys(cluster: &Cluster, numbers: impl Iterator<Item = usize>, len: usize) {
    for number in numbers {
        let value = self_checked(&mut cluster.rng.lock(), len);
        cluster.ledger.lock().run(&put(key(number), value)).unwrap();
    }
}

pub(super) fn delete(cluster: &Cluster, numbers: Range<usize>) {
    let (key, range_end) = (key(numbers.start).into(), key(numbers.end).into());
    let request = DeleteRangeRequest { key, range_end, prev_kv: false };
    cluster.ledger.lock().run(&Request::DeleteRange(request)).unwrap();
}

/// The size of the entries that node 0 has not applied.
fn missed_bytes(cluster: &Cluster) -> u64 {
    let applied = cluster.nodes[0].applied();
    cluster.ledger.lock().log[applied..].iter().map(|entry| entry.payload.len() as u64).sum()
}

/// The backfill's place is left out, since each node goes on with that by itself.
pub(super) fn shared_records_in(db: &DB) -> Vec<Record> {
    let records = db.with_prefixes(SHARED_KEYS.start[0]..SHARED_KEYS.end[0]).map(Result::unwrap);
    records.filter(|(key, _)| **key != *BACKFILL_KEY).collect()
}

pub(super) fn shared_records(node: &Node) -> Vec<Record> {
    node.store().snapshot_and_wait().unwrap();
    shared_records_in(node.store().view().database().rocks.db())
}

/// Brings node 0 level with node 1, record for record, and without a table.
pub(super) fn update(cluster: &Cluster) -> Traffic {
    cluster.settle(1).unwrap();
    let sent = cluster.install(0, &cluster.wire(&[1]));
    assert_eq!(sent.table_bytes, 0);
    assert!(shared_records(&cluster.nodes[0]) == shared_records(&cluster.nodes[1]));
    sent
}

#[test]
fn a_return_costs_at_most_twice_the_entries_that_were_missed_whatever_they_did() {
    let changes: [fn(&Cluster, usize); 7] = [
        |cluster, len| put_keys(cluster, (0..KEYS).step_by(50), len),
        |cluster, len| put_keys(cluster, 0..KEYS, len),
        |cluster, len| put_keys(cluster, KEYS..2 * KEYS, len),
        |cluster, _| (0..KEYS).step_by(50).for_each(|it| delete(cluster, it..it + 1)),
        |cluster, _| (0..KEYS).step_by(4).for_each(|it| delete(cluster, it..it + 2)),
        |cluster, _| (0..KEYS).step_by(1000).for_each(|it| delete(cluster, it..it + 999)),
        |cluster, len| {
            delete(cluster, 5000..9000);
            put_keys(cluster, (5000..9000).step_by(3), len);
        },
    ];
    for (number, change) in changes.iter().enumerate() {
        for len in [8, 200] {
            let cluster = with_many_keys(len);
            change(&cluster, len);
            let missed_bytes = missed_bytes(&cluster);
            let sent = update(&cluster);
            assert!(sent.bytes <= 2 * missed_bytes, "change {number}: {missed_bytes}, {sent:?}");
        }
    }
}

#[test]
fn no_old_value_is_listed_and_the_replaced_ones_become_garbage() {
    let cluster = with_many_keys(200);
    put_keys(&cluster, (0..KEYS).step_by(100), 200);
    (0..KEYS).step_by(1000).for_each(|it| delete(&cluster, it + 1..it + 50));
    assert_eq!(update(&cluster).listed_values, KEYS / 100);
    assert!(cluster.restart(0));
    cluster.assert_nothing_leaks(0..1);
}

#[test]
fn a_return_and_a_copy_report_their_checks_from_nothing_to_all() {
    let cluster = with_many_keys(200);
    put_keys(&cluster, (0..KEYS).step_by(100), 200);
    for sent in [update(&cluster), cluster.install(2, &cluster.wire(&[1]))] {
        let (first, last) = (sent.checks[0], sent.checks[sent.checks.len() - 1]);
        assert_eq!((first.done_bytes, last.done_bytes), (0, first.total_bytes));
        assert!(first.total_bytes > (KEYS * crate::slot::SLOT_BYTES) as u64);
        assert!(sent.checks.len() > 3 && sent.checks.is_sorted_by_key(|it| it.done_bytes));
    }
}

#[test]
fn random_requests_leave_the_same_records_as_the_donors() {
    for seed in 0..20 {
        let (cluster, mut requests) = (Cluster::new(seed), Requests::new(seed));
        for round in 0..4 {
            for _ in 0..300 {
                let request = requests.next(cluster.last().try_into().unwrap());
                let _ = cluster.ledger.lock().run(&request);
            }
            if round == 0 { cluster.settle(0).unwrap() } else { drop(update(&cluster)) }
        }
    }
}

#[test]
fn the_rows_of_other_tables_are_set_and_removed_too() {
    let cluster = with_many_keys(8);
    let write = |table, key: &'static str, value: Option<u8>| {
        let value = value.map(|byte| vec![byte; 300].into());
        cluster.ledger.lock().write_row(table, key.into(), value);
    };
    for table in Table::ALL {
        for key in ["kept", "removed", "renewed"] {
            write(table, key, Some(1));
        }
        cluster.settle(0).unwrap();
        write(table, "added", Some(2));
        write(table, "removed", None);
        write(table, "renewed", Some(2));
        update(&cluster);
    }
}

/// The tables' checksums are right, as they are after a bit has flipped in memory.
#[test]
fn a_base_with_a_wrong_or_a_missing_row_is_replaced_by_the_donors_tables() {
    for is_missing in [false, true] {
        let cluster = with_many_keys(8);
        let (view, mut batch) = (cluster.nodes[0].store().view(), Batch::default());
        let (key, mut row) = shared_records(&cluster.nodes[0]).swap_remove(KEYS / 2);
        *row.last_mut().unwrap() ^= 1;
        if is_missing {
            batch.remove_record(&key);
        } else {
            batch.record(&key, &row);
        }
        batch.progress(view.progress());
        view.database().rocks.write(&batch, view.applied().index).unwrap();
        drop(view);
        cluster.settle(0).unwrap();
        delete(&cluster, KEYS / 2 + 1..KEYS / 2 + 3);
        cluster.settle(1).unwrap();
        assert!(cluster.install(0, &cluster.wire(&[1])).table_bytes > 0);
    }
}

#[test]
fn a_base_with_a_bad_block_that_the_return_meets_is_replaced_by_the_donors_tables() {
    let cluster = with_many_keys(200);
    cluster.put([0], 1..2);
    cluster.nodes[0].files("/db-", ".sst").iter().for_each(|table| try_flip(table, 5000));
    let sent = cluster.install(0, &cluster.wire(&[1]));
    assert!(sent.table_bytes > 0 && sent.value_bytes() == VALUE_BYTES, "{sent:?}");
    assert!(cluster.nodes[0].scrub());
}

#[test]
fn a_donor_that_meets_a_bad_block_learns_of_it_and_another_takes_over() {
    let cluster = with_many_keys(8);
    cluster.put([0], 1..3);
    cluster.nodes[1].store().view().database().rocks.compact_all();
    assert!(cluster.restart(1));
    cluster.nodes[1].files("/db-", ".sst").iter().for_each(|table| try_flip(table, 50_000));
    let refused = cluster.fetch(0, &cluster.wire(&[1])).unwrap_err();
    assert!(matches!(refused, StoreError::Donor { .. }), "{refused}");
    assert!(cluster.nodes[1].store().poll().unwrap_err().is_damage());
    assert_eq!(cluster.install(0, &cluster.wire(&[2])).table_bytes, 0);
}

/// Node 0 has missed puts and deletes that nodes 1 and 2 have.
fn lagging() -> Cluster {
    let cluster = Cluster::with_keys(1000, 0..1);
    (0..1000).step_by(90).for_each(|it| delete(&cluster, it..it + 2));
    cluster.put((5..1100).step_by(20), 1..3);
    cluster
}

#[test]
fn a_donor_that_dies_at_any_request_leaves_the_old_state_whole_and_another_takes_over() {
    for dies_at in 0.. {
        let (cluster, requests) = (lagging(), AtomicUsize::new(0));
        let wire = cluster.wire(&[1]).before(|_, _, _| {
            if requests.fetch_add(1, SeqCst) < dies_at { Ok(()) } else { Err(silence()) }
        });
        if cluster.fetch(0, &wire).is_ok() {
            return assert!(dies_at > 8);
        }
        assert!(cluster.restart(0));
        assert_eq!((cluster.nodes[0].applied(), cluster.unreadable(0)), (1000, Vec::new()));
        assert_eq!(cluster.install(0, &cluster.wire(&[2])).table_bytes, 0);
        cluster.assert_nothing_leaks(0..1);
    }
}

/// The network has a checksum of its own, so this is a donor whose memory is bad.
#[test]
fn no_flipped_bit_in_the_changes_or_a_sketch_gets_a_wrong_state_installed() {
    let (cluster, mut rng) = (lagging(), Rng::with_seed(1));
    let sketches = AtomicUsize::new(0);
    for _ in 0..200 {
        let (number, bit, replies) = (rng.usize(..6), rng.usize(..), AtomicUsize::new(0));
        let wire = cluster.wire(&[1]).bending(|_, reply| {
            if let Some(StateReply::Rows(rows)) = StateReply::decode(reply)
                && replies.fetch_add(1, SeqCst) == number
            {
                sketches.fetch_add(matches!(rows, RowReply::Sketch(_)).into(), SeqCst);
                // Half of the flips hit the numbers and the end that a reply begins with.
                let at = bit / 16 % if bit % 16 < 8 { reply.len().min(24) } else { reply.len() };
                reply[at] ^= 1 << (bit % 8);
            }
        });
        if let Ok(staged) = cluster.fetch(0, &wire) {
            let config = config();
            let cache = crate::rows::rocks::options::block_cache(&config);
            let db = crate::database::open_rows(&staged.files, &config, &cache).unwrap();
            assert!(shared_records_in(&db) == shared_records(&cluster.nodes[1]), "bit {bit}");
        }
    }
    assert!(sketches.into_inner() > 0);
}

/// A request names both ends of its range. Earlier releases stored keys of over a megabyte.
#[test]
fn a_node_returns_although_its_keys_are_long() {
    for (count, len) in [(100, 16 << 10), (4, 3 << 19)] {
        let cluster = Cluster::new(1);
        for number in 0..count {
            cluster.ledger.lock().write_row(
                Table::Attachments,
                vec![number; len].into(),
                Some("".into()),
            );
        }
        cluster.settle(0).unwrap();
        put_keys(&cluster, 0..1, 8);
        update(&cluster);
    }
}
