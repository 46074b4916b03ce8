//! Which values are in the real page cache.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_disk::{Disk, OnMiss, OpenMode, RealDisk, without_waiting};
use tidemark_kv::{Keys, Table, ValueId};
use tidemark_log::Index;

use super::blobs::open_log;
use super::{Serial, eventually, files_named, open, put};
use crate::blobs::BlobRead;
use crate::{Store, StoreConfig};

const VALUE_BYTES: usize = 8000;

fn has_cached_value_in_the_middle(path: &Path) -> bool {
    let file = RealDisk.open(path, OpenMode::Read).unwrap();
    without_waiting(OnMiss::GiveUp, || file.read_at(100_000, &mut [0; VALUE_BYTES])).is_some()
}

#[test]
fn a_shared_segment_leaves_the_page_cache_unless_values_are_read_much() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let config =
        StoreConfig { cached_value_bytes: 0, page_cache_bytes: u64::MAX, ..StoreConfig::small() };
    let state = dir.path().join("state");
    let (log, store) =
        (open_log(dir.path()), Store::open(&state, config, Arc::new(|_| true)).unwrap());
    store.share_segments_of(log.reader());
    let mut write_segment = |reads: usize| {
        (0..reads).for_each(|_| drop(store.view().find_value(Table::Keys, b"0").unwrap()));
        let view = store.view();
        let (blobs, logged) = (&view.database().blobs, model.log.len());
        let next = blobs.flushed_through() + 1;
        for key in logged..logged + 33 {
            model.run(&put(key.to_string(), vec![7; VALUE_BYTES])).unwrap();
        }
        log.append(model.log[logged..].to_vec()).unwrap();
        store.apply(&model.log[logged..]).unwrap();
        // The first round may leave its segment open.
        eventually("sealing", || logged == 0 || log.reader().sealed_segment(next).is_some());
        blobs.flush_due().unwrap();
        files_named(&state, ".values").into_iter().max()
    };
    let [.., unread_before] = [0; 3].map(&mut write_segment);
    // These reads justify six segments.
    let [_, _, read, .., unread_after] =
        [100, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0].map(&mut write_segment);
    for unread in [unread_before, unread_after].map(Option::unwrap) {
        eventually("the eviction", || !has_cached_value_in_the_middle(&unread));
    }
    assert!(has_cached_value_in_the_middle(&read.unwrap()));
}

#[test]
fn values_whose_reads_were_started_arrive_without_anybody_waiting_for_them() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    for key in 0..3 {
        model.run(&put(key.to_string(), vec![key; VALUE_BYTES])).unwrap();
        store.apply(&model.log[model.log.len() - 1..]).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    super::unwaiting::evict(&dir);
    let (view, mut values) = (store.view(), [const { Bytes::new() }; 3]);
    let id = |index| ValueId { index: Index(index), ordinal: 0 };
    let wanted =
        (1..).zip(&mut values).map(|(at, value)| BlobRead { id: id(at), len: VALUE_BYTES, value });
    let (blobs, mut wanted) = (&view.database().blobs, wanted.collect::<Vec<_>>());
    let read = |wanted: &mut [BlobRead<'_>]| {
        without_waiting(OnMiss::GiveUp, || blobs.read(wanted, &|_| unreachable!()))
    };
    assert_eq!(read(&mut wanted), None);
    blobs.start_reads(&wanted);
    eventually("the disk", || read(&mut wanted).is_some());
    assert_eq!(values, [0, 1, 2].map(|key| vec![key; VALUE_BYTES]));
}
