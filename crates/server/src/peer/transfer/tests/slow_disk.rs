//! Transfers in which one end's disk is held still.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidemark_log::Index;
use tidemark_store::{PIECE_BYTES, StagedCheckpoint};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, copy_bidirectional, duplex};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::{DONOR, Node, PATIENT};
use crate::fixture::{PATIENCE, history};
use crate::peer::transfer::wire::{Kind, WAIT, WAITS_MAX, Wire};
use crate::peer::transfer::{TransferConfig, TransferError};

/// So small that bytes which get through a connection were read by its other end.
const BUFFER_BYTES: usize = 1024;

/// A node's runtime, with one thread for the disk. That does its work in order.
struct Machine(Option<Runtime>);

impl Machine {
    fn new() -> Self {
        let mut builder = Builder::new_multi_thread();
        Self(Some(builder.worker_threads(1).max_blocking_threads(1).enable_all().build().unwrap()))
    }

    fn runtime(&self) -> &Runtime {
        self.0.as_ref().unwrap()
    }

    /// Disk work that starts from now on waits until the result is dropped.
    fn hold_disk(&self) -> mpsc::Sender<()> {
        let (hold, released) = mpsc::channel();
        self.runtime().spawn_blocking(move || released.recv());
        hold
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.0.take().unwrap().shutdown_background();
    }
}

/// A transfer whose bytes the test carries.
struct Relay {
    donor: Machine,
    receiver: Machine,
    to_donor: DuplexStream,
    to_receiver: DuplexStream,
    served: JoinHandle<Result<(), TransferError>>,
    fetched: JoinHandle<Result<StagedCheckpoint, TransferError>>,
}

impl Relay {
    /// Stops half way through the first piece of a large file.
    async fn begin([giving, taking]: [Arc<Node>; 2]) -> Self {
        let (donor, receiver) = (Machine::new(), Machine::new());
        let ((theirs, to_donor), (ours, to_receiver)) =
            (duplex(BUFFER_BYTES), duplex(BUFFER_BYTES));
        let served = donor.runtime().spawn(async move { giving.transfer.serve(theirs).await });
        let fetch = async move { taking.transfer.fetch(ours, DONOR, Index(1)).await };
        let fetched = receiver.runtime().spawn(fetch);
        let mut relay = Self { donor, receiver, to_donor, to_receiver, served, fetched };
        loop {
            let bytes = relay.carry_header().await;
            if bytes == PIECE_BYTES {
                relay.carry(PIECE_BYTES / 2).await;
                return relay;
            }
            relay.carry(bytes).await;
        }
    }

    /// Carries so many of the donor's bytes, and meanwhile what the receiver says.
    async fn carry(&mut self, count: usize) -> Vec<u8> {
        let (mut bytes, mut said, mut done) = (vec![0; count], [0; BUFFER_BYTES], 0);
        let carried = async {
            while done < count {
                tokio::select! {
                    read = self.to_donor.read(&mut bytes[done..]) => {
                        let read = Some(read.unwrap()).filter(|it| *it > 0).expect("no donor");
                        self.to_receiver.write_all(&bytes[done..done + read]).await.unwrap();
                        done += read;
                    }
                    read = self.to_receiver.read(&mut said) => {
                        let read = Some(read.unwrap()).filter(|it| *it > 0).expect("no receiver");
                        self.to_donor.write_all(&said[..read]).await.unwrap();
                    }
                }
            }
        };
        timeout(PATIENCE, carried).await.expect("the transfer stands still");
        bytes
    }

    /// Returns the length of the body.
    async fn carry_header(&mut self) -> usize {
        u32::from_le_bytes(self.carry(WAIT.len()).await[1..].try_into().unwrap()) as usize
    }

    async fn carry_this_piece_and_the_next(&mut self) {
        self.carry(PIECE_BYTES / 2).await;
        assert_eq!(self.carry_header().await, PIECE_BYTES);
        self.carry(PIECE_BYTES).await;
    }

    async fn finish(mut self) {
        drop(copy_bidirectional(&mut self.to_donor, &mut self.to_receiver).await);
        self.served.await.unwrap().unwrap();
        self.fetched.await.unwrap().unwrap();
    }
}

fn nodes(config: TransferConfig) -> [Arc<Node>; 2] {
    let donor = Node::with(&history(1000, 1000));
    donor.store.snapshot_and_wait().unwrap();
    [donor, Node::with(&[])].map(|node| Arc::new(node.restart(config)))
}

#[tokio::test]
async fn a_donor_reads_the_next_piece_while_it_sends() {
    let nodes = nodes(PATIENT);
    let mut relay = Relay::begin(nodes.clone()).await;
    let held = relay.donor.hold_disk();
    relay.carry_this_piece_and_the_next().await;
    drop(held);
    relay.finish().await;
}

#[tokio::test]
async fn a_receiver_takes_the_next_piece_while_it_writes() {
    let nodes = nodes(PATIENT);
    let mut relay = Relay::begin(nodes.clone()).await;
    let (held, before) = (relay.receiver.hold_disk(), nodes[1].transfer.progress());
    relay.carry_this_piece_and_the_next().await;
    assert_eq!(nodes[1].transfer.progress(), before);
    drop(held);
    relay.finish().await;
}

async fn outlasts_a_stall_of(end: fn(&Relay) -> &Machine) {
    let config = TransferConfig { silence_max: Duration::from_secs(3), ..PATIENT };
    let nodes = nodes(config);
    let relay = Relay::begin(nodes.clone()).await;
    let held = end(&relay).hold_disk();
    let stall = async {
        sleep(2 * config.silence_max).await;
        drop(held);
    };
    tokio::join!(relay.finish(), stall);
}

#[tokio::test]
async fn a_receiver_whose_disk_stalls_is_not_taken_for_dead() {
    outlasts_a_stall_of(|relay| &relay.receiver).await;
}

#[tokio::test]
async fn a_donor_whose_disk_stalls_is_not_taken_for_dead() {
    outlasts_a_stall_of(|relay| &relay.donor).await;
}

#[tokio::test]
async fn short_spells_of_work_add_up_to_a_wait() {
    let ((ours, mut peer), silence_max) = (duplex(BUFFER_BYTES), Duration::from_millis(40));
    let (mut wire, mut heard) = (Wire::new(ours, silence_max), Vec::new());
    sleep(silence_max / 4).await;
    wire.busy(async {}).await;
    drop(wire);
    peer.read_to_end(&mut heard).await.unwrap();
    assert_eq!(heard, WAIT);
}

#[tokio::test]
async fn only_waits_in_a_row_mean_a_hung_disk() {
    let (ours, mut peer) = duplex(PIECE_BYTES);
    let mut wire = Wire::new(ours, 2 * PATIENCE);
    // Three bytes at a time, so that a send often ends with half a header read.
    for bytes in WAIT.repeat(2 * WAITS_MAX).chunks(3) {
        peer.write_all(bytes).await.unwrap();
        wire.send(Kind::Piece, &[0]).await.unwrap();
    }
    peer.write_all(&[Kind::Done as u8, 0, 0, 0, 0]).await.unwrap();
    wire.receive(Kind::Done).await.unwrap();

    peer.write_all(&WAIT.repeat(WAITS_MAX)).await.unwrap();
    let sent = timeout(PATIENCE, wire.send(Kind::Piece, &vec![0; PIECE_BYTES])).await;
    assert!(matches!(sent, Ok(Err(TransferError::Silent))), "{sent:?}");
}
