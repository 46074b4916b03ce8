//! Returns to states with several levels of tables, whose compactions run under open views. Node 0 receives, and node 1 gives.

use rust_rocksdb::WaitForCompactOptions;
use tidemark_kv::Table;

use super::updates::{delete, put_keys, shared_records, shared_records_in, update};
use super::*;
use crate::database::open_rows;
use crate::rows::rocks::layout::{Batch, row_key};
use crate::rows::rocks::options::block_cache;
use crate::varint;

/// A value of this length lies in its row, so no check of the blobs notices if that row is wrong.
const SHORT: usize = 120;

/// Both nodes have their keys in many small tables, and a few in newer ones.
fn with_old_tables(seed: u64, keys: usize) -> Cluster {
    with_old_tables_of([4 * keys as u64; 2], seed, keys)
}

fn with_old_tables_of(table_bytes: [u64; 2], seed: u64, keys: usize) -> Cluster {
    let cluster = Cluster::new(seed);
    put_keys(&cluster, (0..keys).filter(|it| it % 8 > 0), SHORT);
    put_keys(&cluster, (0..keys).step_by(8), 200);
    for (node, bytes) in table_bytes.into_iter().enumerate() {
        cluster.settle(node).unwrap();
        let database = cluster.nodes[node].store().view().database().clone();
        database.rocks.set_table_file_bytes(bytes);
        database.rocks.compact_all();
    }
    for _ in 0..2 {
        put_keys(&cluster, keys..keys + 70, 200);
        (0..2).for_each(|node| cluster.settle(node).unwrap());
    }
    cluster
}

fn compact(cluster: &Cluster, node: usize, numbers: Range<usize>) {
    let [first, last] =
        [numbers.start, numbers.end].map(|it| row_key(Table::Keys, key(it).as_bytes()));
    let view = cluster.nodes[node].store().view();
    view.database().rocks.db().compact_range(Some(first), Some(last));
}

/// Merges a node's newest tables into a level above its old ones, as happens in a large state. Returns how many
/// levels below the first have tables. No later flush starts a compaction, which would race with the test.
fn merge_above_old_tables(cluster: &Cluster, node: usize) -> usize {
    let view = cluster.nodes[node].store().view();
    let db = view.database().rocks.db();
    let shape = [
        ("max_bytes_for_level_base", "262144"),
        ("level0_file_num_compaction_trigger", "1"),
        ("disable_auto_compactions", "false"),
    ];
    db.set_options(&shape).unwrap();
    db.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
    db.set_options(&[("disable_auto_compactions", "true")]).unwrap();
    let tables = db.live_files().unwrap();
    (1..7).filter(|level| tables.iter().any(|table| table.level == *level)).count()
}

/// Changes a node's records behind the back of its running hash.
fn tamper(cluster: &Cluster, node: usize, change: impl FnOnce(&mut Batch)) {
    let (store, mut batch) = (cluster.nodes[node].store(), Batch::default());
    change(&mut batch);
    store.view().database().rocks.write(&batch, store.progress().position.index).unwrap();
    store.snapshot_and_wait().unwrap();
}

/// While node 0 is away, node 1 overwrites some keys, does to them what `then` says, and gets both versions into one
/// table. Node 0 then returns.
fn return_after_two_versions(then: impl Fn(&Cluster, usize)) {
    let cluster = with_old_tables(1, 4000);
    let short_valued = || (1000..1400).filter(|it| it % 8 > 0);
    put_keys(&cluster, short_valued(), 8);
    cluster.settle(1).unwrap();
    let _older_view = cluster.nodes[1].store().view();
    short_valued().for_each(|number| then(&cluster, number));
    cluster.settle(1).unwrap();
    assert!(merge_above_old_tables(&cluster, 1) > 1);
    update(&cluster);
}

#[test]
fn a_return_misses_no_put_among_keys_that_have_two_versions_in_one_table() {
    return_after_two_versions(|cluster, number| put_keys(cluster, number..=number, 8));
}

#[test]
fn a_return_misses_no_delete_among_keys_that_have_two_versions_in_one_table() {
    return_after_two_versions(|cluster, number| delete(cluster, number..number + 1));
}

#[test]
fn a_return_replaces_old_rows_that_have_gone_wrong() {
    let cluster = Cluster::new(1);
    put_keys(&cluster, 0..4000, SHORT);
    (0..2).for_each(|node| cluster.settle(node).unwrap());
    tamper(&cluster, 0, |batch| batch.remove_record(&row_key(Table::Keys, key(1001).as_bytes())));
    for node in &cluster.nodes[..2] {
        node.store().view().database().rocks.compact_all();
    }
    for _ in 0..3 {
        put_keys(&cluster, 4000..4070, 200);
        (0..2).for_each(|node| cluster.settle(node).unwrap());
    }
    cluster.put([4000], 1..2);
    cluster.install(0, &cluster.wire(&[1]));
    assert!(shared_records(&cluster.nodes[0]) == shared_records(&cluster.nodes[1]));
}

#[test]
fn a_receiver_of_version_0_1_is_shown_no_waypoint() {
    let cluster = Cluster::with_keys(10, 0..2);
    tamper(&cluster, 1, |batch| batch.record(b"c\0\0", b"a waypoint"));
    let mut request = vec![7];
    varint::put(&mut request, &[1, 10, 0, 1, 1]);
    let request = StateRequest::decode(&[&request[..], b"cd"].concat()).unwrap();
    let [without, with] = [0, 1].map(|node| {
        let store = cluster.nodes[node].store();
        store.answer(&StateRequest::Checkpoint(1, Index(0)));
        store.answer(&request)
    });
    assert!(matches!(without, StateReply::Rows(_)));
    assert_eq!(with, without);
}

#[test]
fn a_value_of_an_old_row_is_fetched_if_its_file_is_known_to_be_gone() {
    let cluster = with_old_tables(1, 64_000);
    cluster.stop(0);
    fs::remove_file(&cluster.nodes[0].files("/db-", ".values")[2]).unwrap();
    cluster.start(0);
    put_keys(&cluster, 0..1, 200);
    update(&cluster);
}

/// Flips a bit of one of the receiver's many tables, at the `place` for that table's size. A return must replace it.
fn return_over_a_bad_table(place: impl Fn(u64) -> u64) {
    let cluster = with_old_tables(1, 64_000);
    let receiver = &cluster.nodes[0];
    put_keys(&cluster, 0..1, 200);
    cluster.settle(1).unwrap();
    let mut tables = receiver.files("/db-", ".sst");
    tables.sort();
    let table = &tables[tables.len() / 2];
    try_flip(table, place(fs::metadata(table).unwrap().len()));
    assert!(cluster.install(0, &cluster.wire(&[1])).table_bytes > 0);
    assert!(receiver.scrub());
}

#[test]
fn a_return_replaces_a_bad_block_among_the_old_rows() {
    return_over_a_bad_table(|_| 50_000);
}

/// Only RocksDB reads the magic number that ends a table.
#[test]
fn a_return_replaces_a_table_that_rocksdb_cannot_open() {
    return_over_a_bad_table(|size| size - 3);
}

/// Leaves the donor with several versions of these keys in one table. Returns how many levels have merged tables.
fn overwrite_under_open_views(cluster: &Cluster, rng: &mut Rng, keys: Range<usize>) -> usize {
    let mut views = Vec::new();
    for _ in 0..rng.usize(2..4) {
        put_keys(cluster, keys.clone().filter(|it| it % 8 > 0), 8);
        cluster.settle(1).unwrap();
        views.push(cluster.nodes[1].store().view());
    }
    merge_above_old_tables(cluster, 1)
}

/// Checks the rows that node 0 would have if it returned now, and leaves it as it is.
fn rehearse_return(cluster: &Cluster) {
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    let fetched = open_rows(&staged.files, &config(), &block_cache(&config())).unwrap();
    assert!(shared_records_in(&fetched) == shared_records(&cluster.nodes[1]), "the rows differ");
    drop((fetched, staged));
    cluster.nodes[0].store().abandon_transfer().unwrap();
}

/// The donor puts, deletes, compacts and restarts. The receiver may have had another history, for long or briefly.
///
/// Most compactions of a range leave one level and one version of each key, where little can go wrong. So each
/// history begins with several of both, and a return is rehearsed whenever the donor has just got them. The first
/// overwrites span many old tables, so it does not matter where those end.
pub(super) fn all_rows_are_the_donors(seed: u64) {
    const KEYS: usize = 4000;
    // Tables of one size would all end at the same keys or all just apart, by the chance of each database's random id.
    let cluster = with_old_tables_of([16_000, 56_000], seed, KEYS);
    let mut rng = Rng::with_seed(seed);
    let forked_entries = [0, 0, 1, 200][seed as usize % 4];
    if forked_entries > 0 {
        let ledger = cluster.ledger.lock();
        let mut fork =
            Serial { state: ledger.state.clone(), log: ledger.log.clone(), ..Serial::default() };
        drop(ledger);
        for history in [&mut fork, &mut cluster.ledger.lock()] {
            history.write_row(Table::Keys, key(KEYS).into(), Some("same".into()));
        }
        fork.run(&put(key(rng.usize(..KEYS)), "forked")).unwrap();
        cluster.ledger.lock().write_row(Table::Settings, "absent".into(), None);
        for history in [&mut fork, &mut cluster.ledger.lock()] {
            (1..forked_entries).for_each(|_| drop(history.run(&put(key(KEYS), "same"))));
        }
        let node = &cluster.nodes[0];
        for entries in fork.log[node.applied()..].chunks(50) {
            node.store().apply(entries).unwrap();
            node.store().snapshot_and_wait().unwrap();
        }
    }
    assert!(
        overwrite_under_open_views(&cluster, &mut Rng::with_seed(!seed), KEYS / 4..KEYS * 3 / 4)
            > 1
    );
    rehearse_return(&cluster);
    for _ in 0..rng.usize(1..8) {
        let first = rng.usize(..KEYS);
        let numbers = first..first + [1, 1, 30, 300][rng.usize(..4)];
        if rng.bool() {
            let first = rng.usize(..KEYS);
            overwrite_under_open_views(&cluster, &mut rng, first..first + 400);
            rehearse_return(&cluster);
        }
        match rng.u8(..3) {
            0 => put_keys(&cluster, numbers.clone(), [8, 200][rng.usize(..2)]),
            _ => delete(&cluster, numbers.clone()),
        }
        cluster.put([KEYS + 1], 1..2);
        let node = usize::from(rng.u8(..4) > 0);
        match rng.u8(..4) {
            0 => assert!(cluster.restart(node)),
            1 => {}
            _ => compact(&cluster, node, numbers),
        }
    }
    let sent = cluster.install_over_fork(0, &cluster.wire(&[1]), forked_entries > 0);
    assert!(sent.table_bytes == 0 || forked_entries > 0);
    assert!(shared_records(&cluster.nodes[0]) == shared_records(&cluster.nodes[1]));
    cluster.assert_nothing_leaks(0..1);
}

/// Nearly all ranges are equal at both ends, and the others differ by one row. The receiver's may be of another history.
pub(super) fn a_few_differing_rows_are_found(seed: u64) {
    const KEYS: usize = 4000;
    let (cluster, mut rng) =
        (with_old_tables_of([16_000, 56_000], seed, KEYS), Rng::with_seed(seed));
    let is_forked = seed % 2 == 1;
    if is_forked {
        let mut ledger = cluster.ledger.lock();
        let mut fork =
            Serial { state: ledger.state.clone(), log: ledger.log.clone(), ..Serial::default() };
        let sold = key(rng.usize(..KEYS) | 1);
        fork.run(&put(sold.clone(), "alice")).unwrap();
        ledger.run(&put(sold, "carol")).unwrap();
        let node = &cluster.nodes[0];
        node.store().apply(&fork.log[node.applied()..]).unwrap();
        node.store().snapshot_and_wait().unwrap();
    }
    for _ in 0..rng.usize(1..4) {
        let number = rng.usize(..KEYS);
        match rng.u8(..3) {
            0 => put_keys(&cluster, number..=number, [8, 200][rng.usize(..2)]),
            _ => delete(&cluster, number..number + 1),
        }
        cluster.put([KEYS + 1], 1..2);
        compact(&cluster, rng.usize(..2), number..number + 1);
    }
    let sent = cluster.install_over_fork(0, &cluster.wire(&[1]), is_forked);
    assert_eq!(sent.table_bytes > 0, is_forked);
    assert!(shared_records(&cluster.nodes[0]) == shared_records(&cluster.nodes[1]));
}

/// A tenth of the keys are long, and some of those have the most bytes that a key may have.
fn write_anything(cluster: &Cluster, rng: &mut Rng, keys: usize) {
    let name = |number: usize| {
        let padding = if number % 200 < 20 { [300, 5000, (16 << 10) - 16][number % 3] } else { 0 };
        format!("{}{}{}", key(number / 4 * 4), "-".repeat(padding), key(number))
    };
    let (first, table) = (rng.usize(..keys), [Table::Leases, Table::Deadlines][rng.usize(..2)]);
    let (numbers, kind) = (first..first + [1, 1, 10, 150][rng.usize(..4)], rng.u8(..7));
    if kind < 2 {
        return delete(cluster, numbers);
    }
    let mut ledger = cluster.ledger.lock();
    for number in numbers {
        let value = self_checked(rng, [8, 200][number % 2]);
        match kind {
            2 | 3 => ledger.write_row(table, key(number).into(), (kind == 2).then(|| value.into())),
            _ => drop(ledger.run(&put(name(number), value)).unwrap()),
        }
    }
}

/// So a state that one return has made is the base or the donor of the next. `RETURN_SEEDS=100` runs more seeds.
#[test]
fn members_that_return_from_each_other_in_turn_keep_the_same_rows() {
    const KEYS: usize = 3000;
    for seed in 0..std::env::var("RETURN_SEEDS").map_or(2, |it| it.parse().unwrap()) {
        let (cluster, mut rng) = (with_old_tables(seed, KEYS), Rng::with_seed(seed));
        cluster.settle(2).unwrap();
        for _ in 0..10 {
            let receiver = rng.usize(..3);
            let donor = (receiver + rng.usize(1..3)) % 3;
            for step in 0..rng.usize(6..14) {
                write_anything(&cluster, &mut rng, KEYS);
                for node in (0..3).filter(|node| *node != receiver || step < 4) {
                    cluster.apply(node, cluster.last()).unwrap();
                    let first = rng.usize(..KEYS);
                    match rng.u8(..16) {
                        0 | 1 => assert!(cluster.restart(node)),
                        2 | 3 => compact(&cluster, node, first..first + 300),
                        4 => cluster.nodes[node].store().view().database().rocks.compact_all(),
                        5..12 => cluster.settle(node).unwrap(),
                        _ => {}
                    }
                }
            }
            cluster.put([KEYS], donor..donor + 1);
            let wire = cluster.wire(&[donor]);
            assert_eq!(cluster.install(receiver, &wire).table_bytes, 0, "seed {seed}");
            let [own, donors] = [receiver, donor].map(|it| shared_records(&cluster.nodes[it]));
            assert!(own == donors, "seed {seed}");
        }
        cluster.assert_nothing_leaks(0..3);
    }
}

#[test]
fn a_state_with_a_known_bad_block_among_its_old_rows_is_copied() {
    let cluster = with_old_tables(1, 8000);
    let mut tables = cluster.nodes[0].files("/db-", ".sst");
    tables.sort();
    flip(&tables[tables.len() / 2], 5000);
    assert!(!cluster.nodes[0].scrub());
    cluster.put([0], 1..2);
    assert!(cluster.install(0, &cluster.wire(&[1])).table_bytes > 0);
    assert!(cluster.nodes[0].scrub());
}
