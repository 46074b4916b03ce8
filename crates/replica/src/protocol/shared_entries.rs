//! New entries that the appends to all followers share.
//!
//! raft-rs would make a copy of each entry for each follower, and count a reference to its payload.
//! Instead it is shown only the first and the last entry of an append. The first stays in its message, and
//! the others travel beside that, in one list for all followers.

use std::sync::Arc;

use raft::eraftpb::Message as RaftMessage;
use tidemark_log::{Entry, Index};

use crate::protocol::entry::raft_entry;

/// The entries of an append that follow those in its Raft message.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedEntries {
    list: Option<Arc<[Entry]>>,
    /// How many at the front of the list are not in this append.
    skipped: u32,
    /// The size of the others' payloads.
    bytes: u32,
}

fn payload_bytes(entries: &[Entry]) -> u32 {
    entries.iter().map(|entry| entry.payload.len() as u32).sum()
}

impl SharedEntries {
    /// If `append` has only the ends of a run of entries, leaves it the first and returns the others. They
    /// come from this list if it has them, and otherwise from `recent`, and then replace it.
    pub fn split_from<'a, I: Iterator<Item = &'a Entry>>(
        &mut self,
        append: &mut RaftMessage,
        recent: impl FnOnce(Index, Index) -> I,
    ) -> Self {
        let (from, through) = match append.entries.as_slice() {
            [first, last] if last.index > first.index + 1 => {
                (Index(first.index + 1), Index(last.index))
            }
            _ => return Self::default(),
        };
        append.entries.pop();
        let count = (through.0 + 1 - from.0) as usize;
        if self.entries().len() < count
            || self.entries().last().is_none_or(|it| it.index != through)
        {
            self.list = Some(recent(from, through).cloned().collect());
            self.bytes = payload_bytes(self.entries());
        }
        let skipped = self.entries().len().checked_sub(count);
        let skipped = skipped.expect("raft-rs has just been shown their ends");
        let bytes = self.bytes - payload_bytes(&self.entries()[..skipped]);
        Self { list: self.list.clone(), skipped: skipped as u32, bytes }
    }

    pub fn payload_bytes(&self) -> usize {
        self.bytes as usize
    }

    pub fn entries(&self) -> &[Entry] {
        self.list.as_ref().map_or(&[], |list| &list[self.skipped as usize..])
    }

    /// Undoes [`Self::split_from`], for a host that delivers a message without encoding it.
    pub fn join_to(&self, append: &mut RaftMessage) {
        for entry in self.entries() {
            append.entries.push(raft_entry(entry.position(), entry.kind, entry.payload.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Term, Terms};

    use super::*;
    use crate::node::log_view::LogView;
    use crate::testing::at;

    #[test]
    fn appends_that_end_together_share_one_list() {
        let mut log = LogView::new(Terms::new(at(0, 0)));
        for index in 1..=9 {
            log.append(
                Entry { index: Index(index), term: Term(1), kind: 0, payload: "".into() },
                0,
            );
        }
        let mut latest = SharedEntries::default();
        let [a, b, c, _] = [[1, 9], [4, 9], [4, 8], [4, 5]].map(|ends| {
            let entries = ends.map(|index| raft_entry(at(1, index), 0, "".into())).to_vec().into();
            let mut append = RaftMessage { entries, ..RaftMessage::default() };
            let shared = latest.split_from(&mut append, |from, through| log.recent(from, through));
            shared.join_to(&mut append);
            assert!(append.entries.iter().map(|it| it.index).eq(ends[0]..=ends[1]));
            shared.list
        });
        let [a, b, c] = [a, b, c].map(Option::unwrap);
        assert!(Arc::ptr_eq(&a, &b) && !Arc::ptr_eq(&a, &c));
    }
}
