mod resume;
mod slow_disk;

use std::sync::Arc;
use std::time::Duration;

use tidemark_log::{Entry, Index};
use tidemark_store::{StagedCheckpoint, Store};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, duplex, split};

use super::{Transfer, TransferConfig, TransferError};
use crate::fixture::{Home, PATIENCE, assert_applied, eventually, flip, history};
use crate::workers::throttle::{IoThrottle, ThrottleConfig};

const DONOR: u64 = 7;
const PATIENT: TransferConfig = TransferConfig {
    catch_up_wait: Duration::from_millis(50),
    silence_max: PATIENCE,
    expiry: Duration::from_hours(1),
};

struct Node {
    transfer: Transfer,
    store: Arc<Store>,
    home: Home,
}

impl Node {
    fn open(home: Home, config: TransferConfig) -> Self {
        let (store, throttle) =
            (home.store(), Arc::new(IoThrottle::new(ThrottleConfig::default())));
        Self { transfer: Transfer::new(store.clone(), throttle, config), store, home }
    }

    fn with(entries: &[Entry]) -> Self {
        let node = Self::open(Home::new(), PATIENT);
        entries.chunks(100).for_each(|batch| drop(node.store.apply(batch).unwrap()));
        node
    }

    fn restart(self, config: TransferConfig) -> Self {
        drop((self.transfer, self.store));
        Self::open(self.home, config)
    }

    /// Pulls from `donor` over a connection that breaks after `bytes_max`.
    async fn pull(
        &self,
        donor: &Self,
        at_least: u64,
        bytes_max: u64,
    ) -> Result<StagedCheckpoint, TransferError> {
        let ((ours, near), (theirs, far)) = (duplex(64 << 10), duplex(64 << 10));
        let network = async {
            let ((mut asks, mut to_us), (answers, mut to_them)) = (split(near), split(far));
            let mut answers = answers.take(bytes_max);
            tokio::select! {
                _ = copy(&mut asks, &mut to_them) => {}
                _ = copy(&mut answers, &mut to_us) => {}
            }
        };
        let fetch = self.transfer.fetch(ours, DONOR, Index(at_least));
        tokio::join!(fetch, donor.transfer.serve(theirs), network).0
    }

    async fn install_from(&self, donor: &Self, at_least: u64) {
        assert_eq!(
            self.store.install(self.pull(donor, at_least, u64::MAX).await.unwrap()),
            Ok(true)
        );
    }

    fn checkpoints(&self) -> usize {
        self.home.files(&["outgoing", "LISTING"]).len()
    }
}

#[tokio::test]
async fn a_donor_that_has_the_index_gives_its_state_and_one_that_lacks_it_declines() {
    let entries = history(3000, 3000);
    let (donor, receiver) = (Node::with(&entries), Node::with(&entries[..10]));
    let declined = receiver.pull(&donor, 3001, u64::MAX).await;
    assert!(matches!(declined, Err(TransferError::Declined(_))), "{declined:?}");

    receiver.install_from(&donor, 3000).await;
    assert_applied(&receiver.store, &entries);
    assert_eq!((donor.checkpoints(), receiver.store.unfinished_transfer()), (0, None));
    let (sent, received) = (donor.transfer.progress(), receiver.transfer.progress());
    assert_eq!((sent.sent_bytes, None), (received.received_bytes, received.fetching));
}

#[tokio::test]
async fn a_transfer_finishes_though_both_ends_crash_again_and_again() {
    let entries = history(10_000, 10_000);
    let (mut donor, mut receiver) = (Node::with(&entries[..8000]), Node::with(&[]));
    // No connection carries a third of the state, and the donor's state moves on meanwhile.
    let mut tries = 0;
    let staged = loop {
        tries += 1;
        assert!(tries < 20, "the transfer makes no progress");
        if let Ok(staged) = receiver.pull(&donor, 8000, 4 << 20).await {
            break staged;
        }
        (donor, receiver) = (donor.restart(PATIENT), receiver.restart(PATIENT));
        donor.store.apply(&entries[donor.store.progress().position.index.0 as usize..]).unwrap();
        donor.store.snapshot_and_wait().unwrap();
    };
    assert!(tries > 3);
    assert_eq!(receiver.store.install(staged), Ok(true));
    assert_applied(&receiver.store, &entries[..8000]);
}

#[tokio::test]
async fn a_newer_checkpoint_costs_only_its_new_files() {
    let entries = history(310, 1000);
    let (donor, receiver) = (Node::with(&entries[..300]), Node::with(&[]));
    drop(receiver.pull(&donor, 300, u64::MAX).await.unwrap());
    let first = receiver.transfer.progress().received_bytes;

    donor.store.apply(&entries[300..]).unwrap();
    receiver.install_from(&donor, 310).await;
    assert!(receiver.transfer.progress().received_bytes - first < first / 10);
    assert_applied(&receiver.store, &entries);
}

#[tokio::test]
async fn files_of_the_same_name_from_another_donor_are_not_reused() {
    let entries = history(200, 1000);
    let (one, other) = (Node::with(&entries[..100]), Node::with(&entries));
    let receiver = Node::with(&[]);
    drop(receiver.pull(&one, 1, u64::MAX).await.unwrap());
    receiver.install_from(&other, 1).await;
    assert_applied(&receiver.store, &entries);
}

#[tokio::test]
async fn a_corrupted_file_is_not_installed_and_its_donor_learns_of_it() {
    for kind in [".sst", ".values", ".slots", "MANIFEST"] {
        let (donor, receiver) = (Node::with(&history(200, 1000)), Node::with(&[]));
        donor.store.snapshot_and_wait().unwrap();
        flip(&donor.home.files(&["db-", kind])[0], 60);
        let refused = receiver.pull(&donor, 1, u64::MAX).await;
        assert!(matches!(refused, Err(TransferError::Declined(_))), "{kind}: {refused:?}");
        if matches!(kind, ".values" | ".slots") {
            // The donor has no peer to repair the file from, so it offers no checkpoint with it.
            let refused = receiver.pull(&donor, 1, u64::MAX).await.unwrap_err().to_string();
            assert!(refused.contains("has not been repaired yet"), "{kind}: {refused}");
            assert_eq!((donor.store.damage().damaged_files, donor.store.poll().err()), (1, None));
        } else {
            assert!(donor.store.poll().unwrap_err().is_damage(), "{kind}");
        }
        assert_eq!(donor.checkpoints(), 0);
    }
}

#[tokio::test]
async fn what_a_dead_peer_leaves_behind_expires_on_both_ends() {
    let (donor, receiver) = (Node::with(&history(1000, 1000)), Node::with(&[]));
    receiver.pull(&donor, 1, 1 << 20).await.unwrap_err();
    assert_eq!((donor.checkpoints(), receiver.store.unfinished_transfer().is_some()), (1, true));

    for node in [donor, receiver] {
        let node =
            Arc::new(node.restart(TransferConfig { expiry: Duration::from_millis(20), ..PATIENT }));
        let watched = node.clone();
        let gone = move || eventually("expiry", || watched.home.files(&["LISTING"]).is_empty());
        tokio::select! {
            () = node.transfer.expire() => unreachable!(),
            gone = tokio::task::spawn_blocking(gone) => gone.unwrap(),
        }
    }
}

#[test]
fn a_checkpoint_that_is_being_sent_does_not_expire_whatever_its_files_times() {
    let donor = Node::with(&history(10, 10));
    let expire = || donor.store.expire_checkpoints(Duration::ZERO, 0).unwrap();
    let made = donor.store.checkpoint().unwrap();
    assert_eq!(expire(), 1);
    let resumed = donor.store.find_checkpoint(made.listing().id).unwrap();
    drop(made);
    assert_eq!(expire(), 1);
    resumed.touch().unwrap();
    drop(resumed);
    assert_eq!((expire(), donor.checkpoints()), (0, 0));
}

#[tokio::test]
async fn a_silent_peer_is_given_up() {
    let config = TransferConfig { silence_max: Duration::from_millis(50), ..PATIENT };
    let (node, (mut stream, _silent)) = (Node::open(Home::new(), config), duplex(1024));
    assert!(matches!(node.transfer.serve(&mut stream).await, Err(TransferError::Silent)));
    assert!(matches!(
        node.transfer.fetch(stream, DONOR, Index(1)).await,
        Err(TransferError::Silent)
    ));
}

#[tokio::test]
async fn a_donor_that_is_busy_is_not_taken_for_dead() {
    let config =
        TransferConfig { silence_max: Duration::from_secs(2), catch_up_wait: PATIENCE, ..PATIENT };
    let (donor, receiver) = (Node::open(Home::new(), config), Node::open(Home::new(), config));
    let entries = history(10, 10);
    let catch_up = async {
        tokio::time::sleep(2 * config.silence_max).await;
        donor.store.apply(&entries).unwrap();
    };
    tokio::join!(receiver.install_from(&donor, 10), catch_up);
}

#[tokio::test]
async fn no_change_to_the_bytes_of_a_transfer_gets_a_wrong_state_installed() {
    let entries = history(5, 5);
    let (donor, receiver) = (Node::with(&entries), Node::with(&[]));
    // An Ask for index 1, then a Want of all six files.
    let mut asks = vec![1, 16, 0, 0, 0, 1];
    asks.extend([0; 15].iter().chain(&[3, 1, 0, 0, 0, 63]));
    let replay = |bytes: Vec<u8>| async move {
        let (stream, mut peer) = duplex(1 << 20);
        peer.write_all(&bytes).await.unwrap();
        peer.shutdown().await.unwrap();
        (stream, peer)
    };
    let (stream, mut peer) = replay(asks.clone()).await;
    donor.transfer.serve(stream).await.unwrap_err();
    let mut answers = Vec::new();
    peer.read_to_end(&mut answers).await.unwrap();

    let mut rng = fastrand::Rng::with_seed(1);
    for at in 0..asks.len() {
        let mut bent = asks.clone();
        bent[at] ^= rng.u8(1..);
        let (stream, _peer) = replay(bent).await;
        donor.transfer.serve(stream).await.unwrap_err();
    }
    assert!(donor.checkpoints() <= super::RECEIVERS_MAX);
    // Every byte of the listing and of the first header, and some of the rest.
    for at in (0..180).chain((0..70).map(|_| rng.usize(..answers.len()))) {
        let mut bent = answers.clone();
        bent[at] ^= 1 << (at % 8);
        let (stream, _peer) = replay(bent).await;
        assert!(receiver.transfer.fetch(stream, DONOR, Index(1)).await.is_err(), "byte {at}");
        receiver.store.abandon_transfer().unwrap();
    }

    let (stream, _peer) = replay(answers).await;
    let staged = receiver.transfer.fetch(stream, DONOR, Index(1)).await.unwrap();
    assert_eq!(receiver.store.install(staged), Ok(true));
    assert_applied(&receiver.store, &entries);
}
