//! Small histories for the checkers' own tests. The disk of machine `n` has the id `n`.

use bytes::Bytes;
use tidemark_log::{Entry, Index, Mode, Position, Term};
use tidemark_replica::{DiskId, Kind, Member, Membership, Role};

use super::history::History;
use crate::machine::{address_of, name_of};
use crate::violation::{Checked, Promise};

pub fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

pub fn voters(machines: impl IntoIterator<Item = usize>) -> Membership {
    let voter = |machine| Member {
        disk: DiskId(machine as u64),
        alias: None,
        name: name_of(machine),
        peer_address: address_of(machine),
        client_address: String::new(),
        role: Role::Voter,
        promote: false,
    };
    Membership { members: machines.into_iter().map(voter).collect(), ..Membership::default() }
}

/// An empty history of three voters.
pub fn history_of_three(mode: Mode) -> History {
    let mut history = History::new(mode);
    history.note_cluster(&voters(0..3), Position::default()).unwrap();
    history
}

pub fn entry(position: Position, kind: Kind, payload: Bytes) -> Entry {
    Entry { index: position.index, term: position.term, kind: kind as u8, payload }
}

/// Adds an entry that is durable on those disks.
pub fn append(history: &mut History, parent: Position, entry: &Entry, disks: &[u64]) {
    history.note_entry(parent, entry, 0).unwrap();
    for &disk in disks {
        history.note_durable(DiskId(disk), entry.position());
    }
}

pub fn append_empty(history: &mut History, parent: Position, position: Position, disks: &[u64]) {
    append(history, parent, &entry(position, Kind::Empty, Bytes::new()), disks);
}

/// The promise that was broken, if any.
pub fn broken<T>(outcome: Checked<T>) -> Option<Promise> {
    outcome.err().map(|violation| violation.promise)
}
