//! Returns that skip the rows which nobody has written meanwhile. Node 0 receives, and node 1 gives.

use std::sync::atomic::AtomicUsize;

use tidemark_kv::Table;

use super::updates::{delete, put_keys, shared_records, update};
use super::*;
use crate::rocks::layout::row_key;

/// Both nodes have their keys in many small tables, and have passed some waypoints since.
fn with_old_tables(seed: u64, keys: usize) -> Cluster {
    let cluster = Cluster::new(seed);
    put_keys(&cluster, 0..keys, 200);
    for node in 0..2 {
        cluster.settle(node).unwrap();
        let database = cluster.nodes[node].store().view().database().clone();
        database.rocks.set_table_file_bytes(4 * keys as u64);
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

/// How many requests for rows it takes to bring node 0 level.
fn count_requests(cluster: &Cluster) -> usize {
    cluster.settle(1).unwrap();
    let requests = AtomicUsize::new(0);
    let count = |_, request: &_, _: &_| {
        requests.fetch_add(matches!(request, StateRequest::Rows(_)).into(), SeqCst);
        Ok(())
    };
    drop(cluster.fetch(0, &cluster.wire(&[1]).before(count)).unwrap());
    update(cluster);
    requests.into_inner()
}

#[test]
fn a_return_reads_no_more_rows_in_a_state_that_is_eight_times_as_large() {
    let [small, large] = [8000, 64_000].map(|keys| {
        let cluster = with_old_tables(1, keys);
        put_keys(&cluster, (1..keys).step_by(keys / 100), 200);
        delete(&cluster, 5000..5001);
        assert!(cluster.restart(0));
        count_requests(&cluster)
    });
    assert!(large < small * 3 / 2, "{small} and {large} requests");
}

#[test]
fn a_value_of_a_skipped_row_is_fetched_if_its_file_is_known_to_be_gone() {
    let cluster = with_old_tables(1, 8000);
    cluster.stop(0);
    fs::remove_file(&cluster.nodes[0].files("/db-", ".values")[2]).unwrap();
    cluster.start(0);
    put_keys(&cluster, 0..1, 200);
    update(&cluster);
}

#[test]
fn a_bad_block_among_the_skipped_rows_is_left_to_the_scrub_and_then_replaced() {
    let cluster = with_old_tables(1, 64_000);
    let receiver = &cluster.nodes[0];
    put_keys(&cluster, 0..1, 200);
    cluster.settle(1).unwrap();
    let mut tables = receiver.files("/db-", ".sst");
    tables.sort();
    try_flip(&tables[tables.len() / 2], 50_000);
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    assert_eq!(receiver.store().install(staged), Ok(true));
    assert!(!receiver.scrub());

    assert!(cluster.install(0, &cluster.wire(&[1])).table_bytes > 0);
    assert!(receiver.scrub());
}

/// The donor puts, deletes, compacts and restarts. The receiver may have had another history, for long or briefly.
pub(super) fn skipped_rows_are_the_donors(seed: u64) {
    const KEYS: usize = 4000;
    let (cluster, mut rng) = (with_old_tables(seed, KEYS), Rng::with_seed(seed));
    let forked_entries = [0, 0, 1, 200][seed as usize % 4];
    if forked_entries > 0 {
        let ledger = cluster.ledger.lock();
        let mut fork = Serial { state: ledger.state.clone(), log: ledger.log.clone() };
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
    for _ in 0..rng.usize(1..8) {
        let first = rng.usize(..KEYS);
        let numbers = first..first + [1, 1, 30, 300][rng.usize(..4)];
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
    let sent = cluster.install(0, &cluster.wire(&[1]));
    assert!(sent.table_bytes == 0 || forked_entries > 0);
    assert!(shared_records(&cluster.nodes[0]) == shared_records(&cluster.nodes[1]));
    cluster.assert_nothing_leaks(0..1);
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
        let shortcuts = AtomicUsize::new(0);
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
            let wire = cluster.wire(&[donor]).before(|_, request, _| {
                shortcuts.fetch_add(format!("{request:?}").contains("Written").into(), SeqCst);
                Ok(())
            });
            assert_eq!(cluster.install(receiver, &wire).table_bytes, 0, "seed {seed}");
            let [own, donors] = [receiver, donor].map(|it| shared_records(&cluster.nodes[it]));
            assert!(own == donors, "seed {seed}");
        }
        assert!(shortcuts.into_inner() > 0, "seed {seed} skips nothing");
        cluster.assert_nothing_leaks(0..3);
    }
}

#[test]
fn a_state_with_a_known_bad_block_among_its_old_rows_skips_nothing() {
    let cluster = with_old_tables(1, 8000);
    let mut tables = cluster.nodes[0].files("/db-", ".sst");
    tables.sort();
    flip(&tables[tables.len() / 2], 5000);
    assert!(!cluster.nodes[0].scrub());
    cluster.put([0], 1..2);
    assert!(cluster.install(0, &cluster.wire(&[1])).table_bytes > 0);
    assert!(cluster.nodes[0].scrub());
}
