//! Damage, and the rarer races. After each accident every node is whole again.

use tidemark_kv::History as _;

use super::super::*;
use super::{KEYS, Run};
use crate::blobs::{BlobContext, BlobStore};
use crate::rows::rocks::layout::ROW;
use crate::tests::checkpoint::back_up;
use crate::tests::{open, records_of};
use crate::{ReadableState, replace_state};

impl Run {
    pub(super) fn have_an_accident(&self, node: usize) {
        let accidents = [
            Self::fail_the_log,
            Self::bring_back_an_old_list,
            Self::cut_the_manifest,
            Self::rot_a_table,
            Self::rescue_a_rotten_table,
            Self::rot_a_value,
            Self::lose_a_value,
            Self::upgrade_with_a_rotten_value,
            Self::overtake_the_backfill,
            Self::return_from_a_fork,
        ];
        accidents[self.below(accidents.len())](self, node);
        self.check(node);
    }

    /// Puts a value, which every node then has in its snapshot.
    fn put_everywhere(&self) -> (Bytes, Bytes) {
        let number = self.below(KEYS);
        (0..NODES).for_each(|node| self.release_view(node));
        self.cluster.put([number], 0..NODES);
        (key(number).into(), self.cluster.value_of(number))
    }

    fn read(&self, node: usize, key: &Bytes) -> Result<Bytes, Refusal> {
        get(&self.store(node).view(), key).map(|found| found.expect("a key is gone").value)
    }

    fn database_of(&self, node: usize) -> PathBuf {
        self.store(node).view().database().path().to_owned()
    }

    /// Waits until the node's files are sound, and it has given up this many values.
    fn await_repairs(&self, node: usize, lost: u64) {
        eventually("the repairs end", || {
            // A server's polls do this. Without history it does nothing.
            self.store(node).advance_floor(Instant::now());
            self.store(node).collect_garbage_now().unwrap();
            let damage = self.store(node).damage();
            (damage.damaged_files, damage.missing_values, damage.lost_values) == (0, lost, lost)
        });
    }

    /// Starts a damaged node. It must have all of its last snapshot, or say so and rebuild itself from the log.
    fn start_damaged(&self, node: usize) {
        if self.cluster.start(node) {
            assert_eq!(self.cluster.nodes[node].applied(), self.cluster.last(), "it has shrunk");
            self.check(node);
        }
        self.cluster.settle(node).unwrap();
        self.store(node).delete_leftovers().unwrap();
    }

    fn fail_the_log(&self, node: usize) {
        let (durable, it) = (self.cluster.nodes[node].applied(), &self.cluster.nodes[node]);
        self.store(node).snapshot_and_wait().unwrap();
        self.release_view(node);
        it.has_log_failed.store(true, SeqCst);
        self.write();
        let _ = self.cluster.settle(node);
        self.cluster.stop(node);
        it.has_log_failed.store(false, SeqCst);
        assert!(self.cluster.start(node));
        assert_eq!(it.applied(), durable, "a state is ahead of its log");
    }

    fn bring_back_an_old_list(&self, node: usize) {
        let list = self.database_of(node).join("VALUES");
        let old = fs::read(&list).unwrap();
        self.put_everywhere();
        self.stop(node);
        fs::write(list, old).unwrap();
        self.start_damaged(node);
    }

    fn cut_the_manifest(&self, node: usize) {
        let database = self.database_of(node);
        self.put_everywhere();
        self.stop(node);
        for manifest in files_named(&database, "MANIFEST") {
            let bytes = fs::read(&manifest).unwrap();
            fs::write(manifest, &bytes[..bytes.len() - 1 - self.below(bytes.len() / 2)]).unwrap();
        }
        self.start_damaged(node);
    }

    /// The first member that is asked for rows has moved on.
    fn rot_a_table(&self, node: usize) {
        let [ahead, level] = [1, 2].map(|it| (node + it) % NODES);
        self.put_everywhere();
        self.store(node).view().database().rocks.compact_all();
        // This empties its cache.
        assert!(self.cluster.restart(node), "a crash has cost a state");
        for table in files_named(&self.database_of(node), ".sst") {
            try_flip(&table, 30);
        }
        let view = self.store(node).view();
        let expected = self.expected_in(&view);
        assert!(contents(&view).ok().is_none_or(|found| found == expected), "a scan lacks keys");
        drop(view);
        assert!(!self.cluster.nodes[node].scrub());
        self.cluster.put(0..KEYS, ahead..ahead + 1);
        self.store(node).mend(&self.cluster.wire(&[ahead, level]), &|| true).unwrap();
        let view = self.store(node).view();
        assert_eq!(view.floor(), view.progress().position.index, "it has another's floor");
    }

    /// Each key must be as it was, or lie in a span that the rescue names. The node itself is left alone.
    fn rescue_a_rotten_table(&self, node: usize) {
        let dir = directory_in_memory();
        self.put_everywhere();
        self.stop(node);
        crate::tests::copy(self.cluster.nodes[node].dir.path(), dir.path());
        assert!(self.cluster.start(node), "a crash has cost a state");
        let [Some(database), _] = ReadableState::databases_in(dir.path()).unwrap() else {
            panic!("a state has no database");
        };
        for table in files_named(&database, ".sst") {
            flip(&table, 30);
        }
        let readable = ReadableState::read(&database, &[], &mut |_| {}).unwrap();
        replace_state(dir.path(), Some(&readable)).unwrap();
        let (rescued, spans) = (crate::tests::history::open(dir.path()), readable.missing_spans());
        let floor = rescued.view().floor();
        assert_eq!(floor, rescued.progress().position.index, "it may have lost undo records");
        for key in (0..KEYS).map(|number| Bytes::from(key(number))) {
            let is_same =
                get(&rescued.view(), &key) == get(&self.cluster.ledger.lock().state, &key);
            assert!(is_same || spans.iter().any(|span| span.contains(&key)), "a loss is not named");
        }
    }

    /// The node is cut off at first, and then the peer that it asks first lies.
    fn rot_a_value(&self, node: usize) {
        let (it, liar) = (&self.cluster.nodes[node], &self.cluster.nodes[usize::from(node == 0)]);
        let (key, value) = self.put_everywhere();
        it.is_cut_off.store(true, SeqCst);
        it.corrupt(&value);
        assert_eq!(self.read(node, &key).err(), Some(Refusal::StateUnreadable));
        liar.is_lying.store(true, SeqCst);
        it.is_cut_off.store(false, SeqCst);
        assert!(self.read(node, &key) == Ok(value), "a repair gives no value, or a wrong one");
        self.await_repairs(node, 0);
        liar.is_lying.store(false, SeqCst);
    }

    fn lose_a_value(&self, node: usize) {
        let (key, value) = self.put_everywhere();
        self.cluster.nodes.iter().for_each(|node| node.corrupt(&value));
        for _ in 0..2 {
            assert!(self.read(node, &key).is_err(), "a lost value is served");
            self.await_repairs(node, 1);
        }
        self.cluster.ledger.lock().run(&put(key, "again")).unwrap();
        self.expire_checkpoints();
        self.put_everywhere();
        for node in 0..NODES {
            assert!(self.cluster.nodes[node].scrub());
            self.await_repairs(node, 0);
        }
    }

    /// The node is then backed up, with a base from a history that has another value of the same CRC there.
    fn upgrade_with_a_rotten_value(&self, node: usize) {
        let (it, database) = (&self.cluster.nodes[node], self.database_of(node));
        let ledger = self.cluster.ledger.lock();
        let mut fork =
            Serial { state: ledger.state.clone(), log: ledger.log.clone(), ..Serial::default() };
        drop(ledger);
        let (key, value) = self.put_everywhere();
        let other = self_checked(&mut self.cluster.rng.lock(), value.len());
        fork.run(&put(key.clone(), other)).unwrap();

        self.stop(node);
        let context =
            Arc::new(BlobContext::of_stopped(Arc::new(tidemark_disk::RealDisk), &database));
        BlobStore::of_backup(&database, context).unwrap().downgrade();
        it.corrupt(&value);
        it.is_cut_off.store(true, SeqCst);
        assert!(self.cluster.start(node));
        assert_eq!(self.cluster.unreadable(node).len(), 1);

        let dir = tempfile::tempdir().unwrap();
        let forked = open(dir.path());
        forked.apply(&fork.log).unwrap();
        let (base, _work) = back_up(&forked);
        let read_from_a_backup = || {
            let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
            let backup = Store::back_up(&*it.store(), plan, Some(&base), dirs[0].path()).unwrap();
            let restored = open(dirs[1].path());
            restored.restore(&backup, &mut drop).unwrap();
            get(&restored.view(), &key).map(|found| found.unwrap().value)
        };
        assert!(read_from_a_backup().is_err(), "a backup has a value that nothing vouches for");
        it.is_cut_off.store(false, SeqCst);
        self.await_repairs(node, 0);
        assert!(read_from_a_backup() == Ok(value), "a backup has another history's value");
    }

    /// Another history has a value of the same id, length and CRC as ours. The node has applied that, or fetched it.
    fn return_from_a_fork(&self, node: usize) {
        let (cluster, donor) = (&self.cluster, (node + 1) % NODES);
        self.put_everywhere();
        self.store(node).abandon_transfer().unwrap();
        let ledger = cluster.ledger.lock();
        let mut fork =
            Serial { state: ledger.state.clone(), log: ledger.log.clone(), ..Serial::default() };
        drop(ledger);
        fork.run(&put(key(0), self_checked(&mut cluster.rng.lock(), VALUE_BYTES as usize)))
            .unwrap();
        cluster.put([0, 1], donor..donor + 1);

        let store = self.store(node);
        if self.below(2) == 0 {
            store.apply(&fork.log[fork.log.len() - 1..]).unwrap();
            store.snapshot_and_wait().unwrap();
        } else {
            let dir = directory_in_memory();
            let forked = open(dir.path());
            forked.apply(&fork.log).unwrap();
            drop(store.fetch(&forked, FetchPlan::default()).unwrap());
        }
        cluster.install_over_fork(node, &cluster.wire(&[donor]), true);
    }

    /// Entries are applied between the backfill's read of some rows and its write.
    fn overtake_the_backfill(&self, node: usize) {
        let database = self.store(node).view().database().clone();
        let rows = records_of(&self.store(node), ROW);
        self.write();
        self.cluster.apply(node, self.cluster.last()).unwrap();
        for (key, row) in rows {
            database.rocks.replace_if_unchanged(&key, Some(&row), &row).unwrap();
        }
    }
}
