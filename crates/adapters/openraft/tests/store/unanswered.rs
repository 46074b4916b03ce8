//! A restarted member whose gate gets no answer, as beside hosts that have no gate yet.

use std::sync::Arc;
use std::time::Duration;

use openraft::Vote;
use openraft::raft::VoteRequest;
use openraft::storage::RaftLogStorage;
use serde::Serialize;
use tidemark_log::FaultDisk;
use tidemark_log_member::moves;
use tidemark_log_openraft::{Gate, Start, Testimony};
use tokio::time::{sleep, timeout};

use crate::host::Raft;
use crate::machine::{Machine, Types};
use crate::old_disks::Machines;
use crate::{new_disk, open_sound};

/// Only there to end a test that would hang.
const TIMEOUT: Duration = Duration::from_secs(60);

fn term_of_a_move() -> u64 {
    moves::announcing_term(1).unwrap()
}

async fn disk_in_term_five() -> FaultDisk {
    let disk = new_disk(1);
    open_sound(&disk, Start::New).save_vote(&Vote::new_committed(5, 1)).await.unwrap();
    disk
}

/// Whether the gate admits a leader, and a candidate, of this term.
fn admits(gate: &Gate<Types>, term: u64) -> [bool; 2] {
    let request = VoteRequest::new(Vote::new(term, 3), None);
    [gate.admits_leader(&Vote::new_committed(term, 3), None), gate.admits_candidate(&request)]
}

#[tokio::test]
async fn restarted_member_follows_and_votes_until_it_meets_the_term_of_a_move() {
    let gate = open_sound(&disk_in_term_five().await, Start::Restart).gate();
    assert_eq!(admits(&gate, 6), [true; 2]);
    assert_eq!(admits(&gate, term_of_a_move()), [false; 2]);
    assert_eq!(admits(&gate, 6), [false; 2]);
}

#[tokio::test]
async fn restart_does_not_hide_a_move_of_which_only_the_store_has_learnt() {
    let (disk, term) = (disk_in_term_five().await, term_of_a_move());
    open_sound(&disk, Start::Restart).save_vote(&Vote::new(term, 1)).await.unwrap();
    assert_eq!(admits(&open_sound(&disk, Start::Restart).gate(), term + 1), [false; 2]);
}

/// Of three members, one is down. One has reached `term`, and never campaigns. The third restarts with no shorter a log.
async fn restart_beside_a_voter_in(term: u64) -> (Raft, Gate<Types>) {
    let machines = Machines::found(3).await;
    let mut ends = Vec::new();
    for (&id, disk) in &machines.disks {
        machines.cluster.stop(id).await.unwrap();
        disk.crash();
        let end = open_sound(disk, Start::Restart).get_log_state().await.unwrap().last_log_id;
        ends.push((end, id));
    }
    ends.sort();
    let (voter, restarted) = (ends[0].1, ends[2].1);
    let vote = Vote::new(term, voter);
    open_sound(&machines.disks[&voter], Start::Restart).save_vote(&vote).await.unwrap();
    let voter = machines.start(voter, Start::Restart).await;
    voter.gate.vouch_for_disk();
    // The gate's task has yet to run, and allows campaigns as it ends.
    tokio::task::yield_now().await;
    voter.raft.runtime_config().elect(false);

    let store = open_sound(&machines.disks[&restarted], Start::Restart);
    let gate = store.gate();
    let settings = Arc::new(gate.settings(openraft::Config::default()));
    let raft = Raft::new(restarted, settings, machines.cluster, store, Machine::default());
    let raft = raft.await.unwrap();
    tokio::spawn(gate.clone().run(raft.clone(), |_, _, _| async { None }));
    (raft, gate)
}

#[tokio::test]
async fn restarted_member_is_elected_although_nobody_answers_its_gate() {
    let (raft, gate) = restart_beside_a_voter_in(1000).await;
    let write = async {
        while raft.client_write(7).await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, write).await.expect("nobody is elected");
    assert!(gate.is_open());
}

#[tokio::test]
async fn original_that_learns_of_its_move_from_a_refusal_never_leads() {
    let (raft, gate) = restart_beside_a_voter_in(term_of_a_move()).await;
    // It may have stopped already.
    _ = raft.wait(Some(TIMEOUT)).metrics(|it| it.current_term >= term_of_a_move(), "").await;
    let stop = async {
        loop {
            // As a campaign would that began just before the gate closed.
            _ = raft.trigger().elect(false).await;
            sleep(Duration::from_millis(500)).await;
            match raft.client_write(7).await {
                Ok(_) => panic!("the original has taken a write"),
                Err(error) if error.fatal().is_some() => break error,
                Err(_) => {}
            }
        }
    };
    let stop = timeout(TIMEOUT, stop).await.unwrap();
    assert!(stop.to_string().contains("refusing to lead"), "{stop}");
    assert!(!gate.is_open());
}

#[test]
fn testimony_of_the_first_gates_is_understood() {
    #[derive(Default, Serialize)]
    struct First {
        vote: Option<()>,
        reached: Option<()>,
        members: openraft::type_config::alias::StoredMembershipOf<Types>,
    }
    let bytes = rmp_serde::to_vec_named(&First::default()).unwrap();
    rmp_serde::from_slice::<Testimony<Types>>(&bytes).unwrap();
}
