//! Each way of breaking the history is noticed, and what the mode allows is not.

use bytes::Bytes;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_log::{Index, Mode};
use tidemark_replica::{DiskId, Kind, Loss};

use super::History;
use crate::checks::fixtures::{append_empty, at, broken, entry, history_of_three};
use crate::violation::Promise;

const LOSS: Loss = Loss { from: Index(1), through: Index(1) };

/// Entry 1/1 is committed once disks 0 and 1 have acknowledged it, and 2/1 is about to displace it.
fn about_to_lose_an_entry(mode: Mode) -> History {
    let mut history = history_of_three(mode);
    append_empty(&mut history, at(0, 0), at(1, 1), &[]);
    for disk in [0, 1].map(DiskId) {
        match mode {
            Strict => history.note_durable(disk, at(1, 1)),
            Relaxed => history.note_written(disk, at(1, 1)),
        }
    }
    history.note_commit(at(1, 1), at(0, 0)).unwrap();
    append_empty(&mut history, at(0, 0), at(2, 1), &[0, 1, 2]);
    history
}

/// The same, after both holders lost power and a node reported the loss.
fn with_every_excuse(mode: Mode) -> History {
    let mut history = about_to_lose_an_entry(mode);
    history.note_possible_loss(0, 1);
    history.note_possible_loss(1, 1);
    history.note_report(&LOSS.into());
    history
}

fn lose_it(history: &mut History) -> Option<Promise> {
    broken(history.note_commit(at(2, 1), at(0, 0)))
}

#[test]
fn two_entries_cannot_share_a_position() {
    let mut history = history_of_three(Strict);
    append_empty(&mut history, at(0, 0), at(1, 1), &[]);
    let other = entry(at(1, 1), Kind::Void, Bytes::new());
    assert_eq!(broken(history.note_entry(at(0, 0), &other, 0)), Some(Promise::OneHistory));
}

#[test]
fn a_commit_needs_a_majority_of_the_voters() {
    let mut history = history_of_three(Strict);
    append_empty(&mut history, at(0, 0), at(1, 1), &[0, 7]);
    assert_eq!(broken(history.note_commit(at(1, 1), at(0, 0))), Some(Promise::Majority));
}

#[test]
fn only_relaxed_mode_has_an_excuse_for_a_loss() {
    assert_eq!(lose_it(&mut with_every_excuse(Strict)), Some(Promise::Durability));
    let mut history = with_every_excuse(Relaxed);
    assert_eq!(lose_it(&mut history), None);
    assert!(history.has_lost_entries());
}

#[test]
fn a_relaxed_loss_needs_every_holder_to_have_lost_the_entry_and_a_report() {
    let mut history = about_to_lose_an_entry(Relaxed);
    history.note_report(&LOSS.into());
    history.note_possible_loss(0, 1);
    assert_eq!(lose_it(&mut history), Some(Promise::Durability));

    let mut history = about_to_lose_an_entry(Relaxed);
    history.note_possible_loss(0, 1);
    history.note_possible_loss(1, 1);
    assert_eq!(lose_it(&mut history), Some(Promise::Voids));
}

#[test]
fn an_entry_below_the_tidemark_or_durable_on_a_majority_is_never_lost() {
    let mut history = with_every_excuse(Relaxed);
    history.note_tidemark(Index(1));
    assert_eq!(lose_it(&mut history), Some(Promise::Durability));

    let mut history = with_every_excuse(Relaxed);
    history.note_durable(DiskId(0), at(1, 1));
    history.note_durable(DiskId(1), at(1, 1));
    assert_eq!(lose_it(&mut history), Some(Promise::Durability));
}

#[test]
fn a_synced_copy_is_owed_unless_its_cut_preceded_its_write() {
    let mut history = history_of_three(Relaxed);
    append_empty(&mut history, at(0, 0), at(1, 1), &[]);
    let disks @ [written_first, _, appended_again] = [0, 1, 2].map(DiskId);
    history.note_written(written_first, at(1, 1));
    for disk in disks {
        history.note_withdrawn(disk, at(1, 1), Index(1));
        history.note_durable(disk, at(1, 1));
    }
    history.note_appended(appended_again, at(1, 1));
    let record = history.record(at(1, 1)).unwrap();
    assert_eq!(disks.map(|it| record.was_synced_on(it)), [true, false, true]);
}
