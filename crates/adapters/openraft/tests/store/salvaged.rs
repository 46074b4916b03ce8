//! A member whose log lacks entries that its state has.

use std::path::Path;
use std::sync::Arc;

use futures_util::stream;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::{RaftLogReader, Vote};
use tidemark_log::{Disk, FaultDisk, Index, Position, Salvage, Term};
use tidemark_log_openraft::{LogStore, Opened, Start};

use crate::doubt::{killed_disk, rot_tail};
use crate::host::{Cluster, Raft};
use crate::machine::{Machine, Types};
use crate::{entry, new_disk, open, open_sound};

const APPLIED: u64 = 30;
const LAST: u64 = 60;

/// Entries 0 to [`LAST`], none of them purged. Those up to [`APPLIED`] are of term 1, and the rest of `term`.
async fn fill(store: &mut LogStore<Types>, term: u64) {
    let mut entries: Vec<_> =
        (0..=LAST).map(|it| entry(if it > APPLIED { term } else { 1 }, it)).collect();
    if term > 1 {
        entries[APPLIED as usize + 1].payload = openraft::EntryPayload::Blank;
    }
    store.save_vote(&Vote::new_committed(term, 1)).await.unwrap();
    store.blocking_append(entries).await.unwrap();
}

async fn salvaged(base: u64, term: u64) -> LogStore<Types> {
    let disk = new_disk(1);
    fill(&mut open_sound(&disk, Start::New), term).await;
    salvage(&disk, base);
    open_sound(&disk, Start::Restart)
}

/// Replaces the log by its entries from `base` on.
fn salvage(disk: &FaultDisk, base: u64) {
    disk.rename(Path::new("/log"), Path::new("/old")).unwrap();
    let salvage = Salvage::scan(Arc::new(disk.clone()), Path::new("/old")).unwrap();
    let base = Position { term: Term(0), index: Index(base) };
    salvage.write_to(crate::config(), base, |_| None).unwrap();
}

/// Starts member 2 with a state that has applied the entries up to [`APPLIED`].
async fn start(store: LogStore<Types>) -> Result<Raft, Box<dyn std::error::Error>> {
    let mut machine = Machine::default();
    machine.apply(stream::iter((0..=APPLIED).map(|index| Ok((entry(1, index), None))))).await?;
    let network = Cluster::default();
    Ok(Raft::new(2, Arc::default(), network, store, machine).await?)
}

async fn assert_starts_with_the_rest(mut store: LogStore<Types>) {
    let mut reader = store.get_log_reader().await;
    let raft = start(store).await.unwrap();
    let rest = reader.try_get_log_entries(APPLIED + 1..).await.unwrap();
    assert_eq!(rest.len() as u64, LAST - APPLIED);
    raft.shutdown().await.unwrap();
}

#[tokio::test]
async fn member_starts_on_a_log_that_was_salvaged_from_within_its_snapshot() {
    for base in [23, APPLIED, APPLIED + 1] {
        assert_starts_with_the_rest(salvaged(base, 1).await).await;
    }
}

#[tokio::test]
async fn member_does_not_start_with_a_gap_behind_its_snapshot() {
    for term in [1, 2] {
        assert!(start(salvaged(APPLIED + 2, term).await).await.is_err());
    }
}

#[tokio::test]
async fn member_starts_on_a_salvaged_log_that_begins_with_a_new_leader() {
    assert_starts_with_the_rest(salvaged(APPLIED + 1, 2).await).await;
}

#[tokio::test]
async fn member_restarts_on_a_log_that_was_salvaged_from_a_membership_after_a_kill() {
    for term in [1, 2] {
        let disk = new_disk(1);
        let mut store = open_sound(&disk, Start::New);
        let members = openraft::Membership::new_with_defaults(vec![[1, 2].into()], []);
        for index in 0..=LAST {
            let mut entry = entry(if index > APPLIED { term } else { 1 }, index);
            if index == APPLIED + 1 {
                entry.payload = openraft::EntryPayload::Membership(members.clone());
            }
            store.blocking_append([entry]).await.unwrap();
        }
        let disk = disk.fork();
        disk.crash();
        salvage(&disk, APPLIED + 1);
        for _ in 0..2 {
            let mut store = open_sound(&disk, Start::Restart);
            store.save_vote(&Vote::new(3, 1)).await.unwrap();
            let before = store.get_log_state().await.unwrap().last_purged_log_id;
            assert_eq!(before, Some(entry(1, APPLIED).log_id));
        }
        assert_starts_with_the_rest(open_sound(&disk, Start::Restart)).await;
    }
}

#[tokio::test]
async fn purge_joins_a_snapshot_to_a_salvaged_log_that_begins_with_a_new_leader() {
    let mut store = salvaged(APPLIED + 1, 2).await;
    store.purge(entry(1, APPLIED).log_id).await.unwrap();
    assert_starts_with_the_rest(store).await;
}

#[tokio::test]
async fn salvage_ends_the_doubt_about_the_old_log_and_no_later_one() {
    let disk = killed_disk().await;
    for old in ["/first", "/second"].map(Path::new) {
        rot_tail(&disk);
        for _ in 0..2 {
            assert!(matches!(open(&disk, Start::Restart), Opened::InDoubt(..)));
        }
        disk.rename(Path::new("/log"), old).unwrap();
        let salvage = Salvage::scan(Arc::new(disk.clone()), old).unwrap();
        salvage.write_to(crate::config(), Position::default(), |_| None).unwrap();
        drop(open_sound(&disk, Start::Restart));
    }
}
