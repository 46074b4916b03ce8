//! Transfers that are interrupted, and what they cost the donor's disk meanwhile.

use tidemark_kv::Progress;
use tidemark_store::{FileInfo, Listing, PIECE_BYTES};
use tokio::io::duplex;

use super::{Node, PATIENT};
use crate::fixture::{PATIENCE, assert_applied, flip, history};
use crate::peer::transfer::TransferError;
use crate::peer::transfer::wire::{Kind, Wire};

/// A connection that breaks after this much carries one whole piece.
const ONE_PIECE: u64 = PIECE_BYTES as u64 + (16 << 10);

#[tokio::test]
async fn a_transfer_finishes_though_no_connection_carries_a_whole_file() {
    let entries = history(1000, 1000);
    let (donor, mut receiver) = (Node::with(&entries), Node::with(&[]));
    let mut received_bytes = 0;
    let staged = loop {
        let before = receiver.transfer.progress();
        let pulled = receiver.pull(&donor, 1000, ONE_PIECE).await;
        let after = receiver.transfer.progress();
        received_bytes += after.received_bytes;
        match pulled {
            Ok(staged) => break staged,
            Err(error) => assert!(after.is_worth_resuming(&before, &error), "{error}"),
        }
        assert!(received_bytes < 3 << 20, "the state has only 2 MB");
        receiver = receiver.restart(PATIENT);
    };
    assert_eq!(received_bytes, receiver.store.unfinished_transfer().unwrap().bytes());
    assert_eq!(receiver.store.install(staged), Ok(true));
    assert_applied(&receiver.store, &entries);
}

#[tokio::test]
async fn a_partial_file_that_was_corrupted_meanwhile_is_fetched_again() {
    let entries = history(1000, 1000);
    let (donor, receiver) = (Node::with(&entries), Node::with(&[]));
    receiver.pull(&donor, 1000, 3 * ONE_PIECE).await.unwrap_err();
    flip(&receiver.home.files(&["partial"])[0], 60);
    let refused = receiver.pull(&donor, 1000, u64::MAX).await;
    assert!(matches!(refused, Err(TransferError::Store(_))), "{refused:?}");
    receiver.install_from(&donor, 1000).await;
    assert_applied(&receiver.store, &entries);
}

#[tokio::test]
async fn a_donor_lets_go_of_the_files_that_the_receiver_has() {
    let (donor, receiver) = (Node::with(&history(1000, 1000)), Node::with(&[]));
    let mut arrived = 0;
    while arrived == 0 {
        receiver.pull(&donor, 1000, ONE_PIECE).await.unwrap_err();
        arrived = receiver.home.files(&["incoming/files"]).len();
    }
    let linked = donor.home.files(&["outgoing"]).len();
    receiver.pull(&donor, 1000, 1000).await.unwrap_err();
    assert_eq!(donor.home.files(&["outgoing"]).len(), linked - arrived);
}

#[tokio::test]
async fn a_listing_of_a_million_files_arrives_whole() {
    let file = |number| FileInfo { name: format!("{number}.values"), size: 64 << 20, crc: number };
    let files = (0..1_000_000).map(file).collect();
    let listing = Listing { id: 1, source: 2, progress: Progress::default(), files }.encode();
    let (ours, theirs) = duplex(64 << 10);
    let (mut donor, mut receiver) = (Wire::new(ours, PATIENCE), Wire::new(theirs, PATIENCE));
    for body in [&listing[..], &listing[..2 * PIECE_BYTES], &[]] {
        let (sent, received) = tokio::join!(
            donor.send_long(Kind::Listing, body),
            receiver.receive_long(Kind::Listing)
        );
        sent.unwrap();
        assert!(received.unwrap() == body);
    }
}
