//! Random histories, with a kill and a power loss at every change to the disk.

use openraft::storage::{IOFlushed, RaftLogStorage, RaftLogStorageExt};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{RaftLogReader, Vote};
use tidemark_disk::Fault;
use tidemark_log_openraft::{LogStore, Opened, Start};

use crate::machine::Types;
use crate::{Entry, attend, entry, new_disk, open_sound};

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    vote: Option<VoteOf<Types>>,
    purged: Option<LogIdOf<Types>>,
    entries: Vec<Entry>,
}

impl State {
    async fn of(store: &mut LogStore<Types>) -> Self {
        let mut reader = store.get_log_reader().await;
        let log = store.get_log_state().await.unwrap();
        let entries = reader.try_get_log_entries(..).await.unwrap();
        let vote = reader.read_vote().await.unwrap();
        let state = Self { vote, purged: log.last_purged_log_id, entries };
        assert_eq!(log.last_log_id, state.last());
        state
    }

    fn last(&self) -> Option<LogIdOf<Types>> {
        self.entries.last().map(|entry| entry.log_id).or(self.purged)
    }
}

#[tokio::test]
async fn crash_anywhere_keeps_all_that_was_acknowledged() {
    for seed in 0..6 {
        let (disk, mut rng) = (new_disk(seed), fastrand::Rng::with_seed(seed));
        let mut store = open_sound(&disk, Start::New);
        let (mut model, mut term) = (State::default(), 0);
        // The last state that was acknowledged, and those on the way since.
        let mut allowed = vec![model.clone()];
        disk.record_forks(true);
        for _ in 0..50 {
            let next = model.last().map_or(0, |id| id.index + 1);
            let (kind, at) = (rng.u8(..10), rng.usize(..=model.entries.len()));
            match kind {
                0 | 1 => {
                    let id =
                        model.entries.get(at).map_or(entry(term, next + 3).log_id, |e| e.log_id);
                    model.entries.retain(|entry| entry.log_id.index > id.index);
                    model.purged = Some(id);
                    store.purge(id).await.unwrap();
                }
                2 => {
                    term += 1;
                    store.save_vote(model.vote.insert(Vote::new(term, 1))).await.unwrap();
                }
                3 => {
                    model.entries.truncate(at);
                    store.truncate_after(model.last()).await.unwrap();
                }
                _ => {
                    let entries = (next..next + rng.u64(1..5)).map(|index| entry(term, index));
                    for entry in entries.clone() {
                        model.entries.push(entry);
                        allowed.push(model.clone());
                    }
                    store.blocking_append(entries).await.unwrap();
                }
            }
            assert_eq!(State::of(&mut store).await, model);
            allowed.push(model.clone());

            for killed in disk.take_forks() {
                let unpowered = killed.fork();
                killed.crash();
                unpowered.power_loss();
                for disk in [killed, unpowered] {
                    let found = State::of(&mut open_sound(&disk, Start::Restart)).await;
                    assert!(allowed.contains(&found), "seed {seed}: {found:?}");
                }
            }
            // A purge alone promises nothing. Forks that are still to be taken are all from after
            // the call returned.
            if kind > 1 {
                allowed = vec![model.clone()];
            }
        }
        drop(store);
        assert_eq!(State::of(&mut open_sound(&disk, Start::Restart)).await, model);
    }
}

#[tokio::test]
async fn failed_sync_fails_the_append_and_all_after_it() {
    let disk = new_disk(1);
    let mut store = open_sound(&disk, Start::New);
    store.blocking_append([entry(1, 0)]).await.unwrap();
    disk.set_failing(Fault::Sync, true);
    store.blocking_append([entry(1, 1)]).await.unwrap_err();
    disk.set_failing(Fault::Sync, false);
    store.save_vote(&Vote::new(2, 1)).await.unwrap_err();
}

#[tokio::test]
async fn append_waits_for_room_in_the_queue_instead_of_failing() {
    let mut config = crate::config();
    config.queue_bytes_max = 1;
    let disk = new_disk(1);
    let opened = LogStore::<Types>::open(std::sync::Arc::new(disk.clone()), config, Start::New);
    let Opened::Sound(mut store) = attend(&disk, opened.unwrap()) else {
        panic!("a new store is sound")
    };
    for index in 0..200 {
        store.append([entry(1, index)], IOFlushed::noop()).await.unwrap();
    }
    store.blocking_append([entry(1, 200)]).await.unwrap();
    assert_eq!(State::of(&mut store).await.entries.len(), 201);
}
