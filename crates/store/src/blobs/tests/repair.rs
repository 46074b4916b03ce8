//! Tests of repair, on three nodes' real blob files and [`FaultDisk`]s. A model stands in for the rows,
//! and a function call for the network. There is a story for each rule, and a seeded simulation.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use tidemark_disk::{Disk, Fault, FaultDisk};
use tidemark_kv::testing::{Serial, put};
use tidemark_kv::{MemoryState, Meta, ValueId, View};
use tidemark_log::{Config, Entry, Index, Log, Op, Position, SteppedLog};

use super::{
    DATABASE, MemoryTombstones, apply, blobs_of, create_database, open_blobs_in, write_log,
};
use crate::blobs::list::{BlobRecord, FileSum};
use crate::blobs::salvage::Salvage;
use crate::blobs::{
    Answered, BlobRead, BlobStore, DamageReport, Holding, Peers, ValueReply, ValueRequest, Waiter,
};
use crate::config::StoreConfig;
use crate::error::StoreError;
use crate::files::checksum::CheckedFile;
use crate::migration::{OLD_SLOT_BYTES, crc};
use crate::slot::{SLOT_BYTES, Slot};

const NODES: usize = 3;

struct Node {
    disk: FaultDisk,
    blobs: BlobStore,
    tombstones: MemoryTombstones,
    rows: MemoryState,
    /// The rows and the tombstones that a crash would bring back.
    snapshot: (MemoryState, MemoryTombstones),
    is_reachable: bool,
    /// It flips a bit in each value that it sends.
    is_lying: bool,
}

type Nodes = [Mutex<Node>];

/// The other nodes, as one of them sees them. Requests and replies pass through their encodings.
struct Others {
    own: usize,
    nodes: std::sync::Weak<Nodes>,
}

impl Peers for Others {
    fn ask(
        &self,
        request: &ValueRequest,
        _: Waiter,
        take: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        let (nodes, mut answered) = (self.nodes.upgrade().unwrap(), Answered::ByAll);
        let mut bytes = Vec::new();
        request.encode(&mut bytes);
        let request = ValueRequest::decode(&bytes).unwrap();
        for node in (0..NODES).filter(|node| *node != self.own).map(|node| nodes[node].lock()) {
            let answer =
                || node.blobs.answer(&request, node.rows.applied().index, &node.tombstones);
            let Some(Ok(mut reply)) = node.is_reachable.then(answer) else {
                answered = Answered::NotByAll;
                continue;
            };
            if let (true, ValueReply::Values(values)) = (node.is_lying, &mut reply) {
                for value in values {
                    if let Holding::Intact(bytes) = value {
                        *bytes = [&[bytes[0] ^ 1], &bytes[1..]].concat().into();
                    }
                }
            }
            bytes.clear();
            reply.encode(&mut bytes);
            if take(ValueReply::decode(&bytes).unwrap()).is_break() {
                return Answered::NotByAll;
            }
        }
        answered
    }
}

fn open(disk: &FaultDisk, rows: &MemoryState) -> BlobStore {
    // With this little garbage allowed, ordinary rewrites meet the damage too.
    let config =
        StoreConfig { garbage_bytes_min: 0, lenient_garbage_bytes: 0, ..StoreConfig::small() };
    open_blobs_in(disk, Path::new(DATABASE), rows, config).unwrap()
}

impl Node {
    fn new(seed: u64) -> Self {
        let (disk, rows) = (FaultDisk::new(seed), MemoryState::default());
        create_database(&disk);
        let (tombstones, snapshot) = Default::default();
        let blobs = open(&disk, &rows);
        Self { disk, blobs, tombstones, rows, snapshot, is_reachable: true, is_lying: false }
    }

    fn apply_up_to(&mut self, log: &[Entry], last: usize) {
        let entries = &log[self.rows.applied().index.0 as usize..last.min(log.len())];
        apply(&self.blobs, &self.tombstones, entries);
        self.rows.apply(entries).unwrap();
    }

    fn take_snapshot(&mut self) {
        self.blobs.prepare_snapshot().unwrap();
        self.snapshot = (self.rows.clone(), self.tombstones.clone());
        self.blobs.horizon().note_snapshot(self.rows.applied().index);
    }

    /// Runs the collector, and takes any snapshot that it asks for.
    fn collect(&mut self) -> DamageReport {
        self.blobs.make_repair_due();
        self.blobs.collect_garbage(&self.tombstones).unwrap();
        if self.tombstones.is_snapshot_requested.take() {
            self.take_snapshot();
        }
        self.blobs.damage_report()
    }

    fn read(&self, meta: Meta) -> Result<Bytes, StoreError> {
        let mut value = Bytes::new();
        let (id, len) = (meta.value_id(), meta.value_len);
        let check_in_row = |id| Ok(self.tombstones.check_in_row(id));
        self.blobs.read(&mut [BlobRead { id, len, value: &mut value }], &check_in_row)?;
        Ok(value)
    }

    /// Reads every value of its rows, and returns the ids of those that are refused.
    fn refused(&self) -> Vec<ValueId> {
        let is_refused = |(meta, expected): &(Meta, Bytes)| match self.read(*meta) {
            Ok(value) => {
                assert!(value == expected, "a wrong value: {meta:?}");
                false
            }
            Err(StoreError::Unrepaired { .. } | StoreError::ValueLost { .. }) => true,
            Err(error) => panic!("{meta:?}: {error}"),
        };
        blobs_of(&self.rows).into_iter().filter(is_refused).map(|it| it.0.value_id()).collect()
    }

    fn files(&self) -> Vec<crate::FileInfo> {
        self.blobs.with_list(|list| list.files().collect())
    }

    /// Returns whether every file matches its checksum, and notes those that do not.
    fn scrub(&self) -> bool {
        let check = |info: &_| {
            let mut file =
                CheckedFile::open(Arc::new(self.disk.clone()), Path::new(DATABASE), info)?;
            while file.next_piece()?.is_some() {}
            Ok::<_, StoreError>(())
        };
        let bad = self.files().into_iter().filter(|info| check(info).is_err());
        bad.filter(|info| self.blobs.note_damaged(&info.name)).count() == 0
    }

    /// The `.values` file that holds a blob, with the offsets of the blob and of its slot.
    fn place(&self, id: ValueId) -> (PathBuf, u64, u64) {
        let file = self.blobs.file_of(id);
        let slots = file.slots().unwrap();
        let at = slots.iter().position(|slot| slot.id == id).unwrap();
        (file.values_path().to_owned(), slots[at].offset.into(), (at * SLOT_BYTES) as u64)
    }

    fn corrupt(&self, id: ValueId) {
        let (path, offset, _) = self.place(id);
        self.disk.overwrite(&path, offset + 100, b"corrupt").unwrap();
    }

    fn corrupt_slot(&self, id: ValueId, byte: u64) {
        let (path, _, offset) = self.place(id);
        self.disk.flip_bit(&path.with_extension("slots"), offset + byte).unwrap();
    }

    fn has_sound_files(&self) -> bool {
        self.blobs.catalog().damage().known().files.is_empty()
    }
}

struct Cluster {
    nodes: Arc<Nodes>,
    model: Serial,
    rng: Rng,
}

impl Cluster {
    fn new(seed: u64) -> Self {
        let nodes = (0..NODES).map(|node| Mutex::new(Node::new(seed * 3 + node as u64))).collect();
        let cluster = Self { nodes, model: Serial::default(), rng: Rng::with_seed(seed) };
        (0..NODES).for_each(|node| cluster.connect(node));
        cluster
    }

    /// Every node has keys 0 to 19 in one blob file. [`value`] gives their ids.
    fn filled() -> Self {
        let mut cluster = Self::new(1);
        (0..20).for_each(|key| cluster.put(key));
        cluster.catch_up();
        cluster
    }

    fn node(&self, node: usize) -> parking_lot::MutexGuard<'_, Node> {
        self.nodes[node].lock()
    }

    fn connect(&self, own: usize) {
        let others = Others { own, nodes: Arc::downgrade(&self.nodes) };
        self.node(own).blobs.context().peers.get_or_init(|| Arc::new(others));
    }

    /// Commits a put, which no node has applied yet.
    fn put(&mut self, key: usize) {
        let mut value = vec![0; self.rng.usize(200..1500)];
        self.rng.fill(&mut value);
        self.model.run(&put(key.to_string(), value)).unwrap();
    }

    fn catch_up(&self) {
        for mut node in self.nodes.iter().map(Mutex::lock) {
            node.apply_up_to(&self.model.log, usize::MAX);
            node.take_snapshot();
        }
    }

    /// Cuts the power of a node, and starts it again on `disk`.
    fn restart_on(&self, number: usize, disk: FaultDisk) {
        let mut node = self.node(number);
        disk.power_loss();
        (node.rows, node.tombstones) = node.snapshot.clone();
        node.blobs = open(&disk, &node.rows);
        node.disk = disk;
        drop(node);
        self.connect(number);
    }

    fn restart(&self, node: usize) {
        let disk = self.node(node).disk.fork();
        self.restart_on(node, disk);
    }

    fn set_reachable(&self, nodes: &[usize], is_reachable: bool) {
        for node in nodes {
            self.node(*node).is_reachable = is_reachable;
        }
    }

    /// The values that a node cannot read without its peers.
    fn refused_alone(&self, node: usize) -> Vec<ValueId> {
        self.set_reachable(&[0, 1, 2], false);
        let refused = self.node(node).refused();
        self.set_reachable(&[0, 1, 2], true);
        refused
    }

    /// Runs a node's collector, after which it must need no peer, and know of no damage.
    #[track_caller]
    fn assert_repairs(&self, node: usize) {
        assert_eq!(self.node(node).collect().warning(), None);
        assert!(self.node(node).scrub());
        assert_eq!(self.refused_alone(node), []);
    }
}

/// The id of the first value of this key in [`Cluster::filled`].
fn value(key: u64) -> ValueId {
    ValueId { index: Index(key + 1), ordinal: 0 }
}

#[test]
fn any_damage_to_a_blob_file_is_read_around_and_then_repaired() {
    type Kind = fn(&FaultDisk, &Path, u64) -> std::io::Result<()>;
    let kinds: [Kind; 4] =
        [FaultDisk::flip_bit, FaultDisk::spoil_sector, FaultDisk::truncate, |disk, path, _| {
            disk.delete(path)
        }];
    for (damage, is_in_slots) in kinds.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for byte in 0..SLOT_BYTES as u64 {
            let cluster = Cluster::filled();
            let (path, value_offset, slot_offset) = cluster.node(0).place(value(byte % 20));
            let (path, offset) = if is_in_slots {
                (path.with_extension("slots"), slot_offset)
            } else {
                (path, value_offset)
            };
            damage(&cluster.node(0).disk, &path, offset + byte).unwrap();
            cluster.restart(0);
            assert_eq!(cluster.node(0).refused(), []);
            assert!(!cluster.node(0).has_sound_files(), "{path:?} at {byte}");
            cluster.assert_repairs(0);
        }
    }
}

#[test]
fn every_node_has_another_bad_value_and_another_bad_slot_in_the_same_file() {
    let cluster = Cluster::filled();
    for node in 0..NODES {
        cluster.node(node).corrupt(value(node as u64));
        cluster.node(node).corrupt_slot(value(5 + 5 * node as u64), 0);
    }
    (0..NODES).for_each(|node| assert_eq!(cluster.node(node).refused(), []));
    (0..NODES).for_each(|node| cluster.assert_repairs(node));
}

#[test]
fn a_buffered_value_that_the_memory_has_corrupted_is_neither_served_nor_sent_nor_saved() {
    for has_log in [false, true] {
        let mut cluster = Cluster::filled();
        cluster.put(20);
        let mut node = cluster.node(0);
        let log = write_log(&node.disk, &cluster.model.log, 64 << 10);
        if has_log {
            node.blobs.context().log.get_or_init(|| log.reader());
        }
        let mut buffer = super::buffer_of(&node.tombstones, &cluster.model.log[20..]);
        let corrupt = Bytes::from(vec![0; buffer.blobs[0].bytes.len()]);
        buffer.blobs[0].bytes = corrupt.clone();
        node.blobs.add(buffer, || Ok(())).unwrap();
        node.rows.apply(&cluster.model.log[20..]).unwrap();

        let expected = if has_log { Vec::new() } else { vec![value(20)] };
        assert_eq!(node.refused(), expected);
        let request = ValueRequest::Values(vec![(value(20), corrupt.len() as u32)]);
        let reply = node.blobs.answer(&request, Index(21), &node.tombstones).unwrap();
        assert!(reply != ValueReply::Values(vec![Holding::Intact(corrupt)]));
        drop(node);
        cluster.catch_up();
        assert_eq!(cluster.refused_alone(0), expected);
        cluster.assert_repairs(0);
    }
}

#[test]
fn a_value_that_does_not_match_our_slot_is_not_believed() {
    let cluster = Cluster::filled();
    cluster.node(0).corrupt(value(3));
    cluster.node(1).is_lying = true;
    cluster.set_reachable(&[2], false);
    assert_eq!(cluster.node(0).refused(), [value(3)]);
    cluster.set_reachable(&[2], true);
    assert_eq!(cluster.node(0).refused(), []);
    cluster.assert_repairs(0);
}

#[test]
fn a_node_that_has_lost_a_slot_believes_no_peer_alone_while_another_could_answer() {
    let cluster = Cluster::filled();
    cluster.node(0).corrupt_slot(value(3), 0);
    cluster.node(1).is_lying = true;
    assert_eq!(cluster.node(0).refused(), [value(3)]);
    cluster.set_reachable(&[2], false);
    assert_eq!(cluster.node(0).refused(), [value(3)]);
    assert_eq!(cluster.node(0).collect().lost_values, 0);
    cluster.node(1).is_lying = false;
    cluster.set_reachable(&[2], true);
    cluster.assert_repairs(0);
}

#[test]
fn a_node_that_has_lost_a_slot_believes_no_wrong_last_copy() {
    for byte in 0..SLOT_BYTES as u64 {
        let cluster = Cluster::filled();
        cluster.node(0).tombstones.have_rows_hashes = true;
        cluster.node(0).corrupt(value(3));
        cluster.node(0).corrupt_slot(value(3), byte);
        cluster.node(2).corrupt(value(3));
        cluster.node(1).is_lying = true;
        assert_eq!(cluster.node(0).refused(), [value(3)]);
        cluster.node(0).collect();
        assert_eq!(cluster.node(0).refused(), [value(3)]);
        cluster.node(1).is_lying = false;
        cluster.assert_repairs(0);
    }
}

#[test]
fn slots_are_not_rebuilt_from_the_only_list_if_our_rows_have_other_hashes() {
    let (mut cluster, mut other) = (Cluster::filled(), Cluster::filled());
    cluster.model.run(&put("20", vec![1; 300])).unwrap();
    other.model.run(&put("20", vec![2; 300])).unwrap();
    cluster.node(1).apply_up_to(&other.model.log, usize::MAX);
    cluster.catch_up();
    cluster.node(0).tombstones.have_rows_hashes = true;
    for node in [0, 2] {
        cluster.node(node).corrupt_slot(value(20), 0);
    }
    cluster.node(0).scrub();
    assert_eq!(cluster.node(0).collect().damaged_files, 0);
    assert_eq!(cluster.node(0).refused(), [value(20)]);
}

/// Every member has answered, and neither they nor our row contradict that peer.
#[test]
pub(crate) fn a_node_that_has_lost_its_only_hash_believes_no_wrong_last_copy() {
    for byte in 0..SLOT_BYTES as u64 {
        let cluster = Cluster::filled();
        cluster.node(0).corrupt_slot(value(3), byte);
        cluster.node(2).corrupt(value(3));
        cluster.node(1).is_lying = true;
        assert_eq!(cluster.node(0).refused(), [value(3)]);
        cluster.node(1).is_lying = false;
        assert_eq!(cluster.node(0).refused(), [], "our own slot is the second witness");
        cluster.assert_repairs(0);
    }
}

/// Node 1 has stored other bytes under a hash of their own, and only it can still list or send that value.
#[test]
pub(crate) fn neither_a_read_nor_a_rewrite_takes_bytes_and_their_hash_on_one_word() {
    let (mut cluster, mut other) = (Cluster::filled(), Cluster::filled());
    cluster.model.run(&put("20", vec![1; 300])).unwrap();
    other.model.run(&put("20", vec![2; 300])).unwrap();
    cluster.node(1).apply_up_to(&other.model.log, usize::MAX);
    cluster.catch_up();
    for node in [0, 2] {
        cluster.node(node).corrupt_slot(value(20), 0);
    }
    let files = cluster.node(0).files();
    for _ in 0..2 {
        assert_eq!(cluster.node(0).refused(), [value(20)]);
        let report = cluster.node(0).collect();
        assert_eq!((report.damaged_files, report.lost_values), (1, 0));
    }
    assert_eq!(cluster.node(0).files(), files, "our own copy is destroyed");

    cluster.put(20);
    cluster.node(0).apply_up_to(&cluster.model.log, usize::MAX);
    cluster.node(0).collect();
    cluster.assert_repairs(0);
}

#[test]
fn slots_are_not_rebuilt_from_the_list_of_one_peer_that_has_applied_another_value() {
    let (mut cluster, mut other) = (Cluster::filled(), Cluster::filled());
    cluster.model.run(&put("20", vec![1; 300])).unwrap();
    other.model.run(&put("20", vec![2; 300])).unwrap();
    cluster.node(1).apply_up_to(&other.model.log, usize::MAX);
    cluster.catch_up();
    cluster.node(0).corrupt_slot(value(20), 0);
    cluster.node(0).scrub();
    assert_eq!(cluster.node(0).collect().damaged_files, 1);
    assert_eq!(cluster.node(0).refused(), [value(20)]);
}

/// The gaps around the two slots overlap on every node, so no member can list either.
#[test]
fn a_slot_that_is_damaged_on_every_member_costs_only_its_own_value() {
    let cluster = Cluster::filled();
    for node in 0..NODES {
        let (path, _, offset) = cluster.node(node).place(value(3));
        let damaged_slots = if node == 0 { 2 } else { 1 };
        for slot in 0..damaged_slots {
            let check = offset + (slot * SLOT_BYTES + 20) as u64;
            cluster.node(node).disk.flip_bit(&path.with_extension("slots"), check).unwrap();
        }
    }
    for node in 0..NODES {
        assert_eq!(cluster.node(node).refused(), [value(3)]);
        let report = cluster.node(node).collect();
        assert_eq!((report.damaged_files, report.lost_values), (0, 1));
        cluster.restart(node);
        assert!(cluster.node(node).scrub());
        assert_eq!(cluster.refused_alone(node), [value(3)]);
    }
    let aside = tidemark_disk::Disk::list(&cluster.node(0).disk, Path::new("/state/aside"));
    assert_eq!(aside.unwrap().len(), 2);
}

/// The log needs no slot to vouch for a value, once its entry is known to be committed.
#[test]
fn a_value_whose_slot_every_member_has_lost_is_taken_from_a_members_log() {
    for (holder, byte) in [(0, 0), (0, 20), (2, 0), (2, 20)] {
        let cluster = Cluster::filled();
        let log = write_log(&cluster.node(holder).disk, &cluster.model.log, 64 << 10);
        cluster.node(holder).blobs.context().log.get_or_init(|| log.reader());
        (0..NODES).for_each(|node| cluster.node(node).corrupt_slot(value(3), byte));
        assert_eq!(cluster.node(0).refused(), [value(3)]);
        assert_eq!(cluster.node(0).collect().lost_values, 0, "{holder}, {byte}");

        cluster.node(holder).blobs.context().committed.store(20, Release);
        assert_eq!(cluster.node(0).refused(), []);
        cluster.assert_repairs(0);
    }
}

#[test]
fn the_nodes_own_log_is_a_copy_too() {
    let cluster = Cluster::filled();
    let log = write_log(&cluster.node(0).disk, &cluster.model.log, 64 << 10);
    cluster.node(0).blobs.context().log.get_or_init(|| log.reader());
    cluster.node(0).corrupt(value(3));
    cluster.set_reachable(&[1, 2], false);
    assert_eq!(cluster.node(0).refused(), []);
    cluster.assert_repairs(0);
}

#[test]
fn a_lost_value_fails_alone_stays_on_record_and_ends_with_its_key() {
    let mut cluster = Cluster::filled();
    (0..NODES).for_each(|node| cluster.node(node).corrupt(value(3)));
    cluster.node(0).corrupt(value(4));
    assert!(!cluster.node(0).scrub());
    cluster.node(0).collect();
    assert!(cluster.node(0).scrub() && cluster.node(0).has_sound_files());

    // Later rewrites carry it along, although no peer answers.
    cluster.restart(0);
    cluster.set_reachable(&[1, 2], false);
    let before = cluster.node(0).place(value(3)).0;
    (5..20).for_each(|key| cluster.put(key));
    cluster.catch_up();
    let report = cluster.node(0).collect();
    assert_ne!(cluster.node(0).place(value(3)).0, before);
    assert_eq!((report.damaged_files, report.lost_values), (0, 1));
    assert_eq!(report.revisions, [value(3).index]);
    assert_eq!(cluster.refused_alone(0), [value(3)]);

    // The repair itself asks for the snapshot after which the value is garbage.
    cluster.put(3);
    cluster.node(0).apply_up_to(&cluster.model.log, usize::MAX);
    cluster.node(0).collect();
    cluster.assert_repairs(0);
}

#[test]
fn no_value_is_given_up_while_a_member_is_silent_and_the_damage_outlives_a_restart() {
    let cluster = Cluster::filled();
    cluster.node(0).corrupt(value(3));
    cluster.node(1).corrupt(value(3));
    cluster.set_reachable(&[2], false);
    assert_eq!(cluster.node(0).refused(), [value(3)]);
    cluster.node(0).collect();
    cluster.restart(0);
    let report = cluster.node(0).blobs.damage_report();
    assert_eq!((report.damaged_files, report.missing_values, report.lost_values), (1, 1, 0));
    assert!(!cluster.node(0).has_sound_files());

    cluster.set_reachable(&[2], true);
    cluster.assert_repairs(0);
}

/// The log keeps the entries of a damaged file, so a repair that waited for that member would fill the disk.
#[test]
fn slots_are_rebuilt_beside_a_silent_member_once_the_disk_is_short_unless_that_gives_up_a_hash() {
    for (have_rows_hashes, is_unreadable) in [(true, false), (true, true), (false, false)] {
        let cluster = Cluster::filled();
        cluster.set_reachable(&[2], false);
        let mut node = cluster.node(0);
        node.tombstones.have_rows_hashes = have_rows_hashes;
        let (path, _, offset) = node.place(value(3));
        let damage = if is_unreadable { FaultDisk::spoil_sector } else { FaultDisk::flip_bit };
        damage(&node.disk, &path.with_extension("slots"), offset).unwrap();
        node.scrub();
        assert_eq!(node.collect().damaged_files, 1);

        node.blobs.context().free_space.set(1 << 30, true);
        assert_eq!(node.collect().damaged_files, u64::from(!have_rows_hashes));
        drop(node);
        cluster.set_reachable(&[2], !have_rows_hashes);
        cluster.assert_repairs(0);
    }
}

#[test]
fn the_scrub_has_a_damaged_record_of_damage_written_again() {
    let cluster = Cluster::filled();
    (0..NODES).for_each(|node| cluster.node(node).corrupt(value(3)));
    cluster.node(0).scrub();
    assert_eq!(cluster.node(0).collect().lost_values, 1);
    cluster.node(0).disk.flip_bit(&Path::new(DATABASE).join("DAMAGE"), 1).unwrap();
    cluster.node(0).blobs.scrub_lists();
    cluster.node(0).collect();
    cluster.restart(0);
    assert_eq!(cluster.node(0).blobs.damage_report().lost_values, 1);
}

#[test]
fn disks_that_all_fail_their_reads_for_a_while_lose_nothing() {
    let cluster = Cluster::filled();
    let image = |node: usize| {
        let node = cluster.node(node);
        let (path, offset, _) = node.place(value(3));
        let bytes = tidemark_disk::Disk::read(&node.disk, &path).unwrap();
        node.disk.spoil_sector(&path, offset + 100).unwrap();
        (path, bytes)
    };
    let images: Vec<_> = (0..NODES).map(image).collect();
    for node in 0..NODES {
        assert!(cluster.node(node).refused().contains(&value(3)));
        assert_eq!(cluster.node(node).collect().damaged_files, 1);
    }
    // Writing its own bytes over a sector makes it readable again.
    let (path, bytes) = &images[2];
    let file =
        tidemark_disk::Disk::open(&cluster.node(2).disk, path, tidemark_disk::OpenMode::Write);
    file.unwrap().write_at(0, bytes).unwrap();
    (0..NODES).for_each(|node| cluster.assert_repairs(node));
}

#[test]
fn a_rewrite_that_finds_no_room_leaves_nothing_behind_and_is_tried_again() {
    let mut cluster = Cluster::filled();
    (0..18).for_each(|key| cluster.put(key));
    cluster.catch_up();
    let mut node = cluster.node(0);
    let (used_bytes, files) = (node.disk.used_bytes(), node.files());
    node.disk.set_capacity(Some(used_bytes + 100));
    node.collect();
    let names = tidemark_disk::Disk::list(&node.disk, Path::new(DATABASE)).unwrap();
    assert_eq!((node.files(), names.len()), (files.clone(), files.len() + 1));

    node.disk.set_capacity(None);
    node.collect();
    assert_ne!(node.files(), files);
}

#[test]
fn the_room_for_a_rewrite_allows_for_the_slots_of_the_shortest_blobs() {
    let (space, free_bytes) = (crate::files::space::FreeSpace::default(), 8 << 20);
    space.set(free_bytes, true);
    let blobs = space.room_bytes().unwrap() / 129;
    assert!(space.fits(blobs * (129 + SLOT_BYTES as u64)));
}

/// Nodes 1 and 2 have collected the first values of keys 0 to 17. Node 0 has not heard of that.
fn node_0_lags() -> Cluster {
    let mut cluster = Cluster::filled();
    (0..18).for_each(|key| cluster.put(key));
    for node in [1, 2] {
        cluster.node(node).apply_up_to(&cluster.model.log, usize::MAX);
        cluster.node(node).take_snapshot();
        cluster.node(node).collect();
    }
    cluster
}

#[test]
fn a_value_that_the_peers_have_collected_is_not_lost_but_waits_for_its_tombstone() {
    let cluster = node_0_lags();
    cluster.node(0).corrupt(value(3));
    assert_eq!(cluster.node(0).refused(), [value(3)]);
    let report = cluster.node(0).collect();
    assert_eq!((report.damaged_files, report.lost_values), (1, 0));

    cluster.node(0).apply_up_to(&cluster.model.log, usize::MAX);
    cluster.node(0).collect();
    cluster.assert_repairs(0);
}

#[test]
fn slots_are_not_rebuilt_from_a_peer_that_has_collected_what_our_snapshot_needs() {
    let cluster = node_0_lags();
    cluster.node(0).corrupt_slot(value(3), 0);
    cluster.node(0).scrub();
    assert_eq!(cluster.node(0).collect().damaged_files, 1);
    cluster.restart(0);
    assert_eq!(cluster.node(0).refused(), [value(3)]);

    cluster.node(0).apply_up_to(&cluster.model.log, usize::MAX);
    cluster.node(0).collect();
    cluster.assert_repairs(0);
}

#[test]
fn a_value_whose_only_good_copy_is_in_the_log_of_a_lagging_member_is_not_lost() {
    let mut cluster = Cluster::filled();
    cluster.put(20);
    let log = super::write_log(&FaultDisk::new(9), &cluster.model.log, 1 << 20);
    cluster.node(2).blobs.context().log.get_or_init(|| log.reader());
    for mut node in [0, 1].map(|node| cluster.node(node)) {
        node.apply_up_to(&cluster.model.log, usize::MAX);
        node.take_snapshot();
        node.corrupt(value(20));
    }
    // It does not know yet that the entry is committed, so only an intact slot can vouch for its copy.
    cluster.node(1).corrupt_slot(value(20), 20);
    assert_eq!(cluster.node(1).refused(), [value(20)]);
    assert_eq!(cluster.node(1).collect().lost_values, 0);
    assert_eq!(cluster.node(0).refused(), []);
    cluster.assert_repairs(0);
}

/// Gives node 2 a log that had these entries, and has been emptied. The node then loses power, and starts
/// again. Returns the directory where the entries are kept.
fn empty_a_log(cluster: &Cluster, entries: &[Entry], snapshot: Index) -> (SteppedLog, PathBuf) {
    let mut log = write_log(&cluster.node(2).disk, entries, 64 << 10);
    log.reader().keep_emptied(snapshot).unwrap();
    let base = Position { index: Index(1000), ..log.reader().terms().last() };
    log.submit(Op::Reset(base)).unwrap();
    log.run_until_idle();
    cluster.restart(2);
    let lagging = cluster.node(2);
    let log = write_log(&lagging.disk, &[], 64 << 10);
    lagging.blobs.context().log.get_or_init(|| log.reader());
    let emptied = Path::new("/log/emptied");
    (log, emptied.join(&lagging.disk.list(emptied).unwrap()[0]))
}

#[test]
fn the_values_of_a_log_that_was_emptied_are_given_only_for_the_hashes_that_they_match() {
    for is_committed in [true, false] {
        let (mut cluster, mut other) = (Cluster::filled(), Cluster::filled());
        cluster.model.run(&put("20", vec![1; 300])).unwrap();
        other.model.run(&put("20", vec![if is_committed { 1 } else { 2 }; 300])).unwrap();
        let _log = empty_a_log(&cluster, &other.model.log, Index(10));
        for mut node in [0, 1].map(|node| cluster.node(node)) {
            node.apply_up_to(&cluster.model.log, usize::MAX);
            node.take_snapshot();
            node.corrupt(value(20));
        }
        assert_eq!(cluster.node(0).refused().is_empty(), is_committed);
        assert_eq!(cluster.node(0).collect().lost_values, u64::from(!is_committed));
    }
}

/// The log that was set aside last is of another history, and has another value with the same id.
#[test]
fn a_lost_value_is_supplied_from_a_log_that_was_set_aside() {
    for is_emptied in [false, true] {
        let (mut cluster, mut other) = (Cluster::filled(), Cluster::filled());
        cluster.model.run(&put("20", vec![1; 300])).unwrap();
        other.model.run(&put("20", vec![2; 300])).unwrap();
        cluster.catch_up();
        (0..NODES).for_each(|node| cluster.node(node).corrupt(value(20)));
        let disk = cluster.node(2).disk.clone();
        let set_aside = |entries: &[Entry]| {
            let mut log = write_log(&disk, entries, 64 << 10);
            if is_emptied {
                log.reader().keep_emptied(Index(10)).unwrap();
                let base = Position { index: Index(1000), ..log.reader().terms().last() };
                log.submit(Op::Reset(base)).unwrap();
                log.run_until_idle();
            }
            drop(log);
            Log::set_aside(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
        };
        set_aside(&other.model.log);
        let reader = write_log(&disk, &[], 64 << 10).reader();
        cluster.node(2).blobs.context().log.get_or_init(|| reader);
        assert_eq!(cluster.node(0).refused(), [value(20)]);
        assert_eq!(cluster.node(0).collect().lost_values, 1);

        set_aside(&cluster.model.log);
        set_aside(&other.model.log);
        assert_eq!(cluster.node(0).refused(), []);
        (0..NODES).for_each(|node| cluster.assert_repairs(node));
    }
}

#[test]
fn a_value_is_supplied_from_a_log_that_was_set_aside_without_its_lists() {
    let cluster = Cluster::filled();
    (0..NODES).for_each(|node| cluster.node(node).corrupt(value(3)));
    let (disk, aside) = (cluster.node(2).disk.clone(), Path::new("/log/aside"));
    drop(write_log(&disk, &cluster.model.log, 64 << 10));
    Log::set_aside(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
    for list in disk.list(aside).unwrap().iter().filter(|name| name.starts_with("list.")) {
        disk.delete(&aside.join(list)).unwrap();
    }
    let reader = write_log(&disk, &[], 64 << 10).reader();
    cluster.node(2).blobs.context().log.get_or_init(|| reader);
    cluster.node(0).scrub();
    assert_eq!(cluster.node(0).collect().lost_values, 0, "it is called lost");
    (0..NODES).for_each(|node| cluster.assert_repairs(node));
}

/// An earlier record of the log's tail is damaged beyond correction. An open then cuts the value off with it.
#[test]
fn a_value_is_supplied_from_behind_damage_in_a_log_that_was_set_aside_or_repaired() {
    for is_set_aside in [true, false] {
        let cluster = Cluster::filled();
        (0..NODES).for_each(|node| cluster.node(node).corrupt(value(3)));
        let (disk, config) = (cluster.node(2).disk.clone(), Config::new("/log", "/run"));
        drop(write_log(&disk, &cluster.model.log[..10], 64 << 10));
        let tail = Log::inspect(Arc::new(disk.clone()), &config.dir).unwrap().tail.unwrap().path;
        let (bytes, payload) = (disk.read(&tail).unwrap(), &cluster.model.log[1].payload);
        let at = bytes.windows(payload.len()).position(|it| it == &payload[..]).unwrap();
        let file = disk.open(&tail, tidemark_disk::OpenMode::Write).unwrap();
        file.write_at(at as u64, &[!payload[0], !payload[1]]).unwrap();
        if is_set_aside {
            Log::set_aside(Arc::new(disk.clone()), config).unwrap();
        }
        let reader = write_log(&disk, &[], 64 << 10).reader();
        assert!(reader.terms().last().index < value(3).index);
        cluster.node(2).blobs.context().log.get_or_init(|| reader);
        cluster.node(0).scrub();
        assert_eq!(cluster.node(0).collect().lost_values, 0, "{is_set_aside}");
        (0..NODES).for_each(|node| cluster.assert_repairs(node));
    }
}

#[test]
fn a_kept_value_that_cannot_be_read_for_now_is_not_lost() {
    for name in ["list.", ".seg"] {
        let mut cluster = Cluster::filled();
        cluster.put(20);
        let (_log, kept) = empty_a_log(&cluster, &cluster.model.log, Index(20));
        let disk = cluster.node(2).disk.clone();
        for file in disk.list(&kept).unwrap().iter().filter(|file| file.contains(name)) {
            let path = kept.join(file);
            for offset in (0..disk.stat(&path).unwrap().len).step_by(512) {
                disk.spoil_sector(&path, offset).unwrap();
            }
        }
        for mut node in [0, 1].map(|node| cluster.node(node)) {
            node.apply_up_to(&cluster.model.log, usize::MAX);
            node.take_snapshot();
            node.corrupt(value(20));
        }
        // Without its list, the log is salvaged.
        let refused = if name == ".seg" { vec![value(20)] } else { Vec::new() };
        assert_eq!(cluster.node(0).refused(), refused);
        assert_eq!(cluster.node(0).collect().lost_values, 0, "{name}");
        cluster.node(2).disk.mend_sectors();
        cluster.assert_repairs(0);
    }
}

/// Every member has applied the value, and its copy in each blob file is corrupt.
#[test]
fn a_value_that_a_members_log_cannot_give_for_now_is_not_lost() {
    for is_emptied in [true, false] {
        let mut cluster = Cluster::filled();
        cluster.put(20);
        cluster.catch_up();
        let disk = cluster.node(2).disk.clone();
        let (_log, dir) = if is_emptied {
            empty_a_log(&cluster, &cluster.model.log, Index(20))
        } else {
            let log = write_log(&disk, &cluster.model.log, 64 << 10);
            cluster.node(2).blobs.context().log.get_or_init(|| log.reader());
            (log, PathBuf::from("/log"))
        };
        let disk = cluster.node(2).disk.clone();
        for file in disk.list(&dir).unwrap().iter().filter(|file| file.contains(".seg")) {
            let path = dir.join(file);
            disk.open(&path, tidemark_disk::OpenMode::Read).unwrap().evict().unwrap();
            for offset in (0..disk.stat(&path).unwrap().len).step_by(512) {
                disk.spoil_sector(&path, offset).unwrap();
            }
        }
        (0..NODES).for_each(|node| cluster.node(node).corrupt(value(20)));
        assert_eq!(cluster.node(0).refused(), [value(20)]);
        assert_eq!(cluster.node(0).collect().lost_values, 0, "{is_emptied}");
        disk.mend_sectors();
        cluster.assert_repairs(0);
    }
}

#[test]
fn a_list_that_is_made_from_the_files_omits_none_of_them_for_a_bad_sector() {
    for extension in ["values", "slots"] {
        let mut cluster = Cluster::new(1);
        (0..400).for_each(|key| cluster.put(key));
        cluster.catch_up();
        let node = cluster.node(0);
        let path = node.place(value(0)).0.with_extension(extension);
        node.disk.power_loss();
        node.disk.spoil_sector(&path, 0).unwrap();
        let context = open(&node.disk, &node.rows).catalog().context().clone();
        let list = crate::blobs::relist::list_from_files(Path::new(DATABASE), &context).unwrap();
        let sizes: Vec<_> = list.files().map(|it| it.size).collect();
        assert_eq!(sizes, node.files().iter().map(|it| it.size).collect::<Vec<_>>());
    }
}

#[test]
fn a_value_that_one_member_cannot_read_for_now_is_not_lost() {
    for (unread, is_in_slots) in [(0, false), (0, true), (2, false), (2, true)] {
        let cluster = Cluster::filled();
        (0..NODES).filter(|node| *node != unread).for_each(|it| cluster.node(it).corrupt(value(3)));
        let (values, offset, slot_offset) = cluster.node(unread).place(value(3));
        let slot = (values.with_extension("slots"), slot_offset);
        let (path, offset) = if is_in_slots { slot } else { (values, offset) };
        cluster.node(unread).disk.spoil_sector(&path, offset).unwrap();
        assert_eq!(cluster.node(0).refused(), [value(3)]);
        assert_eq!(cluster.node(0).collect().lost_values, 0);

        cluster.node(unread).disk.mend_sectors();
        cluster.assert_repairs(0);
    }
}

#[test]
fn slots_are_rebuilt_although_the_peers_have_always_collected_beyond_our_snapshot() {
    let mut cluster = Cluster::filled();
    cluster.node(0).corrupt_slot(value(19), 0);
    cluster.node(0).scrub();
    for _ in 0..2 {
        (0..18).for_each(|key| cluster.put(key));
        for node in [1, 2] {
            cluster.node(node).apply_up_to(&cluster.model.log, usize::MAX);
            cluster.node(node).take_snapshot();
            cluster.node(node).collect();
        }
        cluster.node(0).apply_up_to(&cluster.model.log, usize::MAX);
        cluster.node(0).collect();
    }
    assert_eq!(cluster.node(0).blobs.damage_report().warning(), None);
    assert_eq!(cluster.refused_alone(0), []);
}

/// The view stands for the checkpoint of a backup, which waits for the repair.
#[test]
fn an_open_view_holds_up_the_rebuilding_of_slots_only_if_it_needs_one_that_the_peers_have_collected()
 {
    for (replaced, damaged_files) in [(0..18, 0), (0..20, 1)] {
        let mut cluster = Cluster::filled();
        cluster.node(0).corrupt_slot(value(19), 0);
        cluster.node(0).scrub();
        cluster.node(0).blobs.horizon().pin(Index(20));
        replaced.for_each(|key| cluster.put(key));
        cluster.catch_up();
        cluster.node(1).collect();
        cluster.node(2).collect();
        cluster.node(0).collect();
        assert_eq!(cluster.node(0).collect().damaged_files, damaged_files);

        cluster.node(0).blobs.horizon().unpin(Index(20));
        cluster.assert_repairs(0);
    }
}

#[test]
fn slots_are_not_rebuilt_from_a_peer_that_has_not_applied_them() {
    let mut cluster = Cluster::filled();
    cluster.put(20);
    cluster.node(0).apply_up_to(&cluster.model.log, usize::MAX);
    cluster.node(0).take_snapshot();
    cluster.node(0).corrupt_slot(value(20), 0);
    cluster.node(0).scrub();
    assert_eq!(cluster.node(0).collect().damaged_files, 1);

    // The peer's copy is only in its memory.
    cluster.node(2).apply_up_to(&cluster.model.log, usize::MAX);
    cluster.assert_repairs(0);
}

#[test]
fn a_power_cut_at_any_step_of_a_repair_loses_neither_a_value_nor_the_record_of_a_lost_one() {
    let cluster = Cluster::filled();
    (0..NODES).for_each(|node| cluster.node(node).corrupt(value(3)));
    cluster.node(0).corrupt(value(4));
    cluster.node(0).scrub();
    let disk = cluster.node(0).disk.clone();
    disk.record_forks(true);
    cluster.node(0).collect();

    let mut was_known = false;
    for step in disk.take_forks().into_iter().chain([disk.fork()]) {
        let mut is_known = true;
        for _ in 0..16 {
            cluster.restart_on(0, step.fork());
            let report = cluster.node(0).blobs.damage_report();
            is_known &= report.warning().is_some();
            assert!(is_known || !was_known, "the damage was forgotten");
            assert!(report.lost_values == 1 || !cluster.node(0).scrub(), "a loss is not on record");
            assert_eq!(cluster.node(0).refused(), [value(3)]);
        }
        was_known = is_known;
    }
    assert!(was_known && cluster.node(0).scrub());
}

/// A rescue gives up each value that this does not find.
#[test]
fn one_read_error_hides_no_value_from_a_salvage() {
    let cluster = Cluster::filled();
    let node = cluster.node(0);
    node.corrupt(value(3));
    let file = node.blobs.file_of(value(3));
    for successes in 0..25 {
        node.disk.fail_after(Fault::Read, successes);
        let salvage = Salvage::open(node.blobs.catalog(), &file).unwrap();
        assert_eq!(salvage.intact_slots().unwrap().len(), 19, "read {successes}");
    }
}

impl BlobStore {
    pub(crate) fn downgrade_backup(&self, path: &Path) {
        Self::of_backup(path, self.catalog().context().clone()).unwrap().downgrade();
    }

    /// Rewrites its slots and their list as version 2 of the state had them.
    pub(crate) fn downgrade(&self) {
        self.store_crcs(OLD_SLOT_BYTES);
    }

    fn store_crcs(&self, slot_bytes: usize) {
        let (catalog, disk) = (self.catalog(), &**self.catalog().context().disk());
        for (at, file) in catalog.files().iter().enumerate() {
            let (values, mut bytes) = (file.open_values().unwrap(), Vec::new());
            for slot in file.slots().unwrap() {
                // A value that is corrupt already stays so.
                let value = match file.read_run(&*values, &[slot]) {
                    Err(StoreError::Damaged { detail, .. }) if detail.contains("checksum") => None,
                    read => read.unwrap().next(),
                };
                let check = value.map_or(0, |value| crc(slot.id, &value));
                Slot::with_check(slot.id, slot.offset, slot.len, check).encode(&mut bytes);
                bytes.truncate(bytes.len() - SLOT_BYTES + slot_bytes);
            }
            crate::files::durable::write(disk, file.slots_path(), &bytes).unwrap();
            let slots =
                FileSum { size: bytes.len() as u64, crc: crate::files::checksum::crc32c(&bytes) };
            let record = BlobRecord { slots, slot_bytes, ..file.record() };
            catalog.replace_files(at..at + 1, Index(0), || Some(record));
        }
        self.with_list(|list| list.save(disk, catalog.path())).unwrap();
    }
}

impl Node {
    fn checks(&self) -> Vec<u64> {
        let files = self.blobs.catalog().files();
        files.iter().flat_map(|file| file.slots().unwrap()).map(|slot| slot.check()).collect()
    }
}

#[test]
fn old_slots_become_those_of_the_peers_whatever_damage_or_power_cut_the_conversion_meets() {
    let mut cluster = Cluster::filled();
    for keys in [20..40, 40..60] {
        keys.for_each(|key| cluster.put(key));
        cluster.catch_up();
    }
    let (values, offset, _) = cluster.node(0).place(value(3));
    let slots = cluster.node(0).place(value(23)).0.with_extension("slots");
    cluster.node(0).blobs.downgrade();
    cluster.node(0).disk.flip_bit(&values, offset).unwrap();
    cluster.node(0).disk.flip_bit(&slots, 100).unwrap();
    cluster.restart(0);
    let disk = cluster.node(0).disk.clone();
    disk.record_forks(true);
    cluster.node(0).blobs.upgrade().unwrap();

    for step in disk.take_forks().into_iter().chain([disk.fork()]) {
        for _ in 0..8 {
            cluster.restart_on(0, step.fork());
            cluster.node(0).blobs.upgrade().unwrap();
            cluster.assert_repairs(0);
            assert_eq!(cluster.node(0).checks(), cluster.node(1).checks());
        }
    }
}

/// Every node converts a state in which the value of key 3 is corrupt. The bytes that `turn_up` makes of that value
/// then appear in its place on node 1.
fn converted_without_a_good_copy(turn_up: impl Fn(&[u8]) -> Vec<u8>) -> Cluster {
    let cluster = Cluster::filled();
    for number in 0..NODES {
        let (values, offset, _) = cluster.node(number).place(value(3));
        cluster.node(number).blobs.downgrade();
        cluster.node(number).disk.flip_bit(&values, offset).unwrap();
        cluster.restart(number);
        cluster.node(number).blobs.upgrade().unwrap();
    }
    assert_eq!(cluster.node(0).refused(), [value(3)]);
    let (values, offset, _) = cluster.node(1).place(value(3));
    let (_, good) =
        blobs_of(&cluster.model.state).into_iter().find(|it| it.0.value_id() == value(3)).unwrap();
    let found = turn_up(&good);
    assert_eq!(crc(value(3), &found), crc(value(3), &good));
    cluster.node(1).disk.overwrite(&values, offset, &found).unwrap();
    cluster
}

/// Nothing can tell this run from that of the next test.
#[test]
#[should_panic(expected = "the good copy is refused")]
fn a_value_that_was_corrupt_everywhere_during_its_conversion_is_served_once_a_good_copy_turns_up() {
    let cluster = converted_without_a_good_copy(<[u8]>::to_vec);
    assert_eq!(cluster.node(0).refused(), [], "the good copy is refused");
}

#[test]
fn another_value_with_the_crc_of_a_lost_one_is_refused_until_its_key_is_put_again() {
    let mut cluster = converted_without_a_good_copy(|good| {
        let polynomial = [0xf1, 0x76, 0xec, 0x05, 0x01].into_iter().chain(std::iter::repeat(0));
        good.iter().zip(polynomial).map(|(byte, bits)| byte ^ bits).collect()
    });
    (0..NODES).for_each(|node| assert_eq!(cluster.node(node).refused(), [value(3)]));
    cluster.put(3);
    cluster.catch_up();
    (0..NODES).for_each(|node| cluster.assert_repairs(node));
}

#[test]
pub(crate) fn the_last_copy_of_a_value_that_the_others_have_given_up_must_match_the_hash_of_its_holder()
 {
    let cluster = Cluster::filled();
    for number in [0, 2] {
        cluster.node(number).blobs.downgrade();
        cluster.restart(number);
        cluster.node(number).corrupt(value(3));
        cluster.node(number).blobs.upgrade().unwrap();
    }
    cluster.node(1).is_lying = true;
    cluster.node(0).collect();
    assert_eq!(cluster.node(0).refused(), [value(3)]);
    cluster.node(1).is_lying = false;
    cluster.assert_repairs(0);
}

/// Node 0 has lost a slot, and node 1 cannot convert its file.
#[test]
fn a_file_that_could_not_be_converted_lists_the_hashes_that_its_peers_list() {
    let cluster = Cluster::filled();
    let slots = cluster.node(1).place(value(3)).0.with_extension("slots");
    cluster.node(1).blobs.downgrade();
    cluster.node(1).disk.flip_bit(&slots, 13 * OLD_SLOT_BYTES as u64 + 21).unwrap();
    cluster.restart(1);
    cluster.node(1).blobs.upgrade().unwrap();

    let request = ValueRequest::Slots { ids: value(0)..=value(9), horizon: Index(20) };
    let [unconverted, sound] = [1, 2].map(|node| {
        let node = cluster.node(node);
        node.blobs.answer(&request, Index(20), &node.tombstones).unwrap()
    });
    assert_eq!(unconverted, sound);
    cluster.node(0).corrupt_slot(value(3), 21);
    assert!(!cluster.node(0).scrub());
    cluster.assert_repairs(0);
    cluster.assert_repairs(1);
}

#[test]
fn a_slot_is_repaired_although_one_peer_lists_a_crc_and_the_other_a_hash() {
    for with_crc in [1, 2] {
        let cluster = Cluster::filled();
        cluster.node(with_crc).blobs.downgrade();
        cluster.restart(with_crc);
        cluster.node(with_crc).corrupt(value(3));
        cluster.node(with_crc).blobs.upgrade().unwrap();

        cluster.node(0).corrupt_slot(value(3), 21);
        assert!(!cluster.node(0).scrub());
        cluster.assert_repairs(0);
        assert_eq!(cluster.node(0).checks(), cluster.node(3 - with_crc).checks());
    }
}

/// Version 4 left such slots for the values that it could not read when it converted a state.
#[test]
fn a_converted_file_that_has_kept_crcs_is_not_converted_again_and_its_values_are_repaired() {
    let cluster = Cluster::filled();
    cluster.node(0).blobs.store_crcs(SLOT_BYTES);
    cluster.restart(0);
    cluster.node(0).corrupt(value(3));
    let files = cluster.node(0).files();
    cluster.node(0).blobs.upgrade().unwrap();
    assert_eq!(cluster.node(0).files(), files);
    assert_eq!(cluster.refused_alone(0), [value(3)]);
    cluster.assert_repairs(0);
    assert_eq!(cluster.node(0).checks(), cluster.node(1).checks());
}

#[test]
fn a_value_that_no_member_can_read_during_its_conversion_is_served_once_a_disk_reads_again() {
    let cluster = Cluster::filled();
    for number in 0..NODES {
        let (values, offset, _) = cluster.node(number).place(value(3));
        cluster.node(number).blobs.downgrade();
        cluster.restart(number);
        let node = cluster.node(number);
        node.disk.spoil_sector(&values, offset).unwrap();
        node.blobs.upgrade().unwrap();
    }
    (0..NODES).for_each(|node| assert_eq!(cluster.node(node).collect().lost_values, 0));
    assert!(!cluster.node(0).refused().contains(&value(19)));
    cluster.node(0).disk.mend_sectors();
    cluster.assert_repairs(0);
    // The others have no hash, so they wait for a second member.
    assert!(cluster.node(1).refused().contains(&value(3)));
    assert_eq!(cluster.node(1).collect().lost_values, 0);
    cluster.node(2).disk.mend_sectors();
    cluster.assert_repairs(2);
    cluster.assert_repairs(1);
}

#[test]
fn the_conversion_needs_no_room_for_a_second_set_of_slots() {
    let mut cluster = Cluster::filled();
    for key in 20..220 {
        cluster.put(key);
        if key % 20 == 19 {
            cluster.catch_up();
        }
    }
    cluster.node(0).blobs.downgrade();
    cluster.restart(0);
    let node = cluster.node(0);
    node.disk.set_capacity(Some(node.disk.used_bytes() + 5 * 20 * SLOT_BYTES as u64));
    node.blobs.upgrade().unwrap();
    assert_eq!(node.checks(), cluster.node(1).checks());
}

/// What a seed of the simulation may damage for good.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Harm {
    /// Any byte of any file, on every node but the last.
    Files,
    /// Values on every node. Each has one node that is spared, unless it [`is_doomed`].
    Values,
}

fn is_doomed(id: ValueId) -> bool {
    id.index.0.is_multiple_of(5)
}

impl Cluster {
    fn harm(&mut self, number: usize, harm: Harm) {
        let (node, rng) = (self.nodes[number].lock(), &mut self.rng);
        if harm == Harm::Values {
            let ids = blobs_of(&node.snapshot.0).into_iter().map(|(meta, _)| meta.value_id());
            let exposed = ids.filter(|id| is_doomed(*id) || id.index.0 as usize % NODES != number);
            exposed.filter(|_| rng.u8(..4) == 0).for_each(|id| node.corrupt(id));
        } else if let Some(file) = rng.choice(node.files()).filter(|_| number != NODES - 1) {
            let (path, offset) = (Path::new(DATABASE).join(file.name), rng.u64(..file.size));
            // The file may have been deleted already.
            let _ = match rng.u8(..8) {
                0 => node.disk.delete(&path),
                1 => node.disk.truncate(&path, offset),
                2 | 3 => node.disk.spoil_sector(&path, offset),
                _ => node.disk.flip_bit(&path, offset),
            };
        }
    }

    /// Runs a node's collector, and cuts the power at one of its steps.
    fn cut_power_while_collecting(&mut self, number: usize) {
        let node = self.nodes[number].lock();
        node.disk.record_forks(true);
        node.blobs.make_repair_due();
        node.blobs.collect_garbage(&node.tombstones).unwrap();
        let steps = node.disk.take_forks();
        node.disk.record_forks(false);
        let step = self.rng.choice(steps).unwrap_or_else(|| node.disk.fork());
        drop(node);
        self.restart_on(number, step);
        self.node(number).refused();
    }

    /// Every read on some disks fails, while all nodes read and repair.
    fn fail_reads_for_a_while(&mut self) {
        let failing: Vec<_> = (0..NODES).filter(|_| self.rng.u8(..4) > 0).collect();
        let set =
            |on| failing.iter().for_each(|it| self.node(*it).disk.set_failing(Fault::Read, on));
        // A node that cannot read its slots has no checksum with which to notice a lie.
        let was_lying = std::mem::take(&mut self.node(1).is_lying);
        set(true);
        for node in 0..NODES {
            self.node(node).refused();
            self.node(node).collect();
        }
        set(false);
        self.node(1).is_lying = was_lying;
    }

    /// Two nodes that have both lost a value's only hash refuse it. The third must still serve it.
    fn put_again_what_one_member_alone_has(&mut self) {
        assert_eq!(self.refused_alone(NODES - 1), []);
        for node in [0, 1, 0, 1] {
            self.node(node).scrub();
            assert_eq!(self.node(node).collect().lost_values, 0);
        }
        let alone = [0, 1].map(|node| self.refused_alone(node));
        for id in [0, 1].map(|node| self.node(node).refused()).concat() {
            assert!(alone.iter().all(|it| it.contains(&id)), "two members have {id:?}");
            let entry = &self.model.log[id.index.0 as usize - 1];
            let effect = tidemark_kv::Effects::of(entry).next().unwrap().unwrap();
            self.model.run(&put(effect.key, effect.content.unwrap().1)).unwrap();
        }
        self.catch_up();
    }

    fn take_random_step(&mut self, harm: Harm) {
        let number = self.rng.usize(..NODES);
        match self.rng.u8(..20) {
            0..3 => {
                let keys: Vec<_> =
                    (0..self.rng.usize(..12)).map(|_| self.rng.usize(..30)).collect();
                for key in keys {
                    self.put(key);
                }
            }
            3..7 => {
                let applied = self.node(number).rows.applied().index.0 as usize;
                let last = applied + self.rng.usize(..40);
                self.node(number).apply_up_to(&self.model.log, last);
            }
            7..10 => self.node(number).take_snapshot(),
            10..12 => drop(self.node(number).collect()),
            12..14 => self.harm(number, harm),
            14 => drop(self.node(number).refused()),
            15 => drop(self.node(number).scrub()),
            16 | 17 => self.nodes[number].lock().is_reachable = self.rng.u8(..3) > 0,
            18 => self.cut_power_while_collecting(number),
            _ => self.fail_reads_for_a_while(),
        }
    }
}

/// Returns how many damaged files the nodes found in the end, and how many values were lost.
fn simulate(seed: u64, have_rows_hashes: bool) -> (u64, usize) {
    let mut cluster = Cluster::new(seed);
    for mut node in cluster.nodes.iter().map(Mutex::lock) {
        node.tombstones.have_rows_hashes = have_rows_hashes;
        node.snapshot.1.have_rows_hashes = have_rows_hashes;
    }
    let harm = if seed.is_multiple_of(2) { Harm::Files } else { Harm::Values };
    cluster.node(1).is_lying = harm == Harm::Values && seed % 4 == 1;
    (0..300).for_each(|_| cluster.take_random_step(harm));

    cluster.node(1).is_lying = false;
    cluster.set_reachable(&[0, 1, 2], true);
    cluster.catch_up();
    if harm == Harm::Files && !have_rows_hashes {
        cluster.put_again_what_one_member_alone_has();
    }
    let lost = cluster.node(0).refused();
    assert!(lost.iter().all(|id| harm == Harm::Values && is_doomed(*id)), "{lost:?} had a copy");
    for node in [2, 1, 0, 2, 1, 0] {
        cluster.node(node).scrub();
        cluster.node(node).collect();
    }
    let mut found_files = 0;
    for number in 0..NODES {
        found_files += cluster.node(number).blobs.damage_report().found_files;
        cluster.restart(number);
        let report = cluster.node(number).blobs.damage_report();
        assert_eq!((report.damaged_files, report.lost_values), (0, lost.len() as u64));
        assert!(cluster.node(number).scrub());
        assert_eq!(cluster.refused_alone(number), lost);
    }
    (found_files, lost.len())
}

/// Nodes apply, snapshot and collect at their own pace, beside damage, partitions, failing disks and
/// power cuts. No read is ever wrong, and in the end every node has every value that had a good copy.
/// `REPAIR_SEEDS` sets the number of runs.
#[test]
fn no_interleaving_of_repairs_and_faults_loses_a_value_that_had_a_good_copy() {
    let seeds = std::env::var("REPAIR_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    for have_rows_hashes in [true, false] {
        let run = |seed| {
            let outcome = std::panic::catch_unwind(|| simulate(seed, have_rows_hashes));
            outcome.unwrap_or_else(|_| panic!("seed {seed}, with hashes: {have_rows_hashes}"))
        };
        let (found_files, lost): (Vec<_>, Vec<_>) = (0..seeds).map(run).unzip();
        assert!(found_files.iter().sum::<u64>() > seeds && lost.iter().any(|lost| *lost > 0));
    }
}

/// While a sector gives `EIO`, a salvage finds fewer entries in its segment, or none.
#[test]
fn a_value_is_supplied_from_a_salvaged_log_once_its_disk_reads_again() {
    for is_head_bad in [true, false] {
        let cluster = Cluster::filled();
        (0..NODES).for_each(|node| cluster.node(node).corrupt(value(19)));
        let (disk, aside) = (cluster.node(2).disk.clone(), Path::new("/log/aside"));
        drop(write_log(&disk, &cluster.model.log, 64 << 10));
        let tail = Log::inspect(Arc::new(disk.clone()), Path::new("/log")).unwrap().tail.unwrap();
        Log::set_aside(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
        for list in disk.list(aside).unwrap().iter().filter(|name| name.starts_with("list.")) {
            disk.delete(&aside.join(list)).unwrap();
        }
        let segment = aside.join(tail.path.file_name().unwrap());
        let (bytes, payload) = (disk.read(&segment).unwrap(), &cluster.model.log[19].payload);
        let at = bytes.windows(payload.len()).position(|it| it == &payload[..]).unwrap();
        for offset in if is_head_bad { vec![0, 4096, 8192] } else { vec![at as u64] } {
            disk.spoil_sector(&segment, offset).unwrap();
        }
        let reader = write_log(&disk, &[], 64 << 10).reader();
        cluster.node(2).blobs.context().log.get_or_init(|| reader);
        assert_eq!(cluster.node(0).refused(), [value(19)]);

        disk.mend_sectors();
        assert_eq!(cluster.node(0).refused(), [], "{is_head_bad}");
        (0..NODES).for_each(|node| cluster.assert_repairs(node));
    }
}
