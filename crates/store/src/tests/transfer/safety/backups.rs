//! Chains of backups, in directories and as objects. Each is restored, and then replayed to a later index.

use super::super::*;
use super::Run;
use crate::tests::replay::runs_of;
use crate::tests::stored::Bucket;
use crate::{Backup, StoredBackup};

/// The last backup of each kind, which is the base of the next.
#[derive(Default)]
pub(super) struct Shelf {
    in_directory: Option<(Backup, TempDir)>,
    bucket: Arc<Bucket>,
    stored: Option<StoredBackup>,
}

impl Run {
    pub(super) fn back_up_and_restore(&self) {
        let (donor, shelf) = (self.below(NODES), &mut *self.shelf.lock());
        self.write();
        self.cluster.apply(donor, self.cluster.last()).unwrap();
        let work = directory_in_memory();
        if self.below(3) == 0 {
            let base = shelf.in_directory.as_ref().map(|it| &it.0);
            let take =
                |wire: &Wire<'_>| Store::back_up(wire, FetchPlan::default(), base, work.path());
            let backup = self.take_in_two_tries(donor, &|| {}, &take);
            self.restore_and_replay(&backup);
            shelf.in_directory = Some((backup, work));
        } else {
            let (bucket, base) = (&shelf.bucket, shelf.stored.as_ref());
            *bucket.puts_left.lock() = (self.below(3) == 0).then(|| self.below(6));
            let take = |wire: &Wire<'_>| {
                Store::back_up_to(
                    wire,
                    FetchPlan::default(),
                    bucket.clone(),
                    base,
                    work.path(),
                    config(),
                )
            };
            let stored = self.take_in_two_tries(donor, &|| *bucket.puts_left.lock() = None, &take);
            bucket.keep_only(&stored);
            self.restore_and_replay(
                &stored.open((bucket.clone(), 1 << 20), work.path(), &mut drop).unwrap(),
            );
            shelf.stored = Some(stored);
        }
        self.expire_checkpoints();
    }

    /// The donor goes on working. In the first try it may lie once, or go silent.
    fn take_in_two_tries<T>(
        &self,
        donor: usize,
        heal: &dyn Fn(),
        take: &dyn Fn(&Wire<'_>) -> Result<T, StoreError>,
    ) -> T {
        let will_lie = AtomicBool::new(self.below(2) == 0);
        let wire = |bytes_max| {
            let wire = self.cluster.wire(&[donor]).before(move |donor, _, sent| {
                if self.below(8) == 0 {
                    self.work(donor);
                }
                if sent.bytes < bytes_max { Ok(()) } else { Err(silence()) }
            });
            wire.bending(|_, reply| {
                if reply.len() > VALUE_BYTES as usize && will_lie.swap(false, SeqCst) {
                    falsify_a_value(reply);
                }
            })
        };
        let first = take(&wire([20_000, u64::MAX, u64::MAX][self.below(3)]));
        heal();
        first.unwrap_or_else(|error| {
            assert!(matches!(error, StoreError::Donor { .. }), "{error}");
            take(&wire(u64::MAX)).unwrap()
        })
    }

    /// The first entries that are offered are those of another history.
    fn restore_and_replay(&self, backup: &Backup) {
        assert_eq!(backup.verify(&mut drop), Ok(Vec::new()));
        let dir = directory_in_memory();
        let store = Store::open(dir.path(), config(), Arc::new(|_| true)).unwrap();
        store.restore(backup, &mut drop).unwrap();
        let assert_at = |index: usize| {
            let view = store.view();
            assert_eq!(view.applied().index.0, index as u64);
            assert!(
                contents(&view).unwrap() == self.expected_in(&view),
                "a restore differs from the model"
            );
        };
        let base = backup.listing().progress.position.index.0 as usize;
        assert_at(base);

        self.write();
        let log = self.cluster.ledger.lock().log.clone();
        let until = base + 1 + self.below(log.len() - base);
        let mut fork = log.clone();
        fork[base - 1].payload = log[base - 2].payload.clone();
        let replay =
            |log| store.replay(runs_of(log, 1 + self.below(40)), Index(until as u64), &mut drop);
        assert!(replay(&fork).is_err(), "another history has been replayed");
        assert_at(base);
        replay(&log).unwrap();
        assert_at(until);
    }
}
