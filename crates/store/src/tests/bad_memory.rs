//! A bit flips in a row while that waits in a memtable or in the block cache.

use tempfile::TempDir;
use tidemark_kv::testing::flip_in_memory;
use tidemark_kv::{Keys, Refusal, Table};

use super::{History, Serial, contents, open, put};
use crate::Store;
use crate::rows::rocks::Purpose;
use crate::rows::rocks::layout::{ROW, row_key};

fn with_one_row() -> (TempDir, Store, Serial) {
    let (dir, mut model) = (TempDir::new().unwrap(), Serial::default());
    let store = open(dir.path());
    model.run(&put("slot", "alice")).unwrap();
    store.apply(&model.log).unwrap();
    (dir, store, model)
}

fn flip_value(store: &Store) {
    flip_in_memory(&store.view().records().get(&row_key(Table::Keys, b"slot")).unwrap().unwrap());
}

#[test]
fn a_row_that_is_corrupt_in_a_memtable_is_not_served() {
    let flip_key = |store: &Store| {
        let view = store.view();
        let mut rows = view.records().cursor(&[ROW], &[ROW + 1], Purpose::Request);
        flip_in_memory(rows.next().unwrap().unwrap().0);
    };
    for flip in [flip_value, flip_key] {
        let (_dir, store, _) = with_one_row();
        flip(&store);
        std::thread::scope(|scope| {
            let lookup = scope.spawn(|| drop(store.view().find_value(Table::Keys, b"slot")));
            let scan = scope.spawn(|| drop(contents(&store.view())));
            for read in [lookup, scan] {
                let panic = read.join().expect_err("a wrong answer");
                assert!(panic.downcast_ref::<&str>().unwrap().contains("corrupt in memory"));
            }
        });
    }
}

#[test]
fn a_row_that_is_corrupt_in_the_cache_is_not_served_and_its_table_is_kept() {
    let (dir, store, model) = with_one_row();
    store.snapshot_and_wait().unwrap();
    flip_value(&store);
    assert_eq!(store.view().find_value(Table::Keys, b"slot"), Err(Refusal::StateUnreadable));
    assert_eq!(contents(&store.view()), Err(Refusal::StateUnreadable));
    assert!(store.poll().is_err_and(|error| !error.is_damage()));
    drop(store);
    assert_eq!(model.assert_prefix(&open(dir.path())), 1);
}
