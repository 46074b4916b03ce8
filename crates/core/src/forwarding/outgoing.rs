//! Gathers the plain writes that a follower forwards in one round, so that they travel as one message.

use tidemark_kv::{Record, Records};
use tidemark_log::Term;
use tidemark_replica::{DiskId, Name};

use crate::call::{Allowance, Operation};
use crate::message::PeerMessage;
use crate::writes::fit_one_batch;

/// What the writes of one message have in common.
#[derive(PartialEq, Eq)]
pub(crate) struct Envelope {
    pub leader: Name,
    pub to: DiskId,
    pub term: Term,
    pub allowance: Allowance,
}

#[derive(Default)]
pub(crate) struct Outgoing {
    /// With the id of the first record. The others' follow it without a gap.
    envelope: Option<(Envelope, u64)>,
    records: Vec<Record>,
    bytes: usize,
}

impl Outgoing {
    /// Adds a write. If it cannot join the earlier ones, returns the message for those.
    #[must_use]
    pub fn add(
        &mut self,
        envelope: Envelope,
        id: u64,
        write: Record,
    ) -> Option<(Name, PeerMessage)> {
        let count = self.records.len();
        let is_next = |(it, first): &(Envelope, u64)| *it == envelope && first + count as u64 == id;
        let joins = self.envelope.as_ref().is_some_and(is_next)
            && fit_one_batch(count + 1, self.bytes + write.request_len());
        let earlier = if joins { None } else { self.take() };
        self.envelope.get_or_insert((envelope, id));
        self.bytes += write.request_len();
        self.records.push(write);
        earlier
    }

    /// The message for the writes so far, if there are any.
    pub fn take(&mut self) -> Option<(Name, PeerMessage)> {
        let (Envelope { leader, to, term, allowance }, id) = self.envelope.take()?;
        let operation = Operation::Records(Records::join(&self.records));
        self.records.clear();
        self.bytes = 0;
        Some((leader, PeerMessage::Forward { id, to, term, operation, allowance }))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_kv::testing::put;

    use super::*;

    #[test]
    fn a_message_has_consecutive_ids_of_one_term_and_a_bounded_size() {
        let (mut outgoing, mut sent) = (Outgoing::default(), Vec::new());
        for (id, term, bytes) in
            [(1, 1, 9), (2, 1, 9), (4, 1, 9), (5, 2, 9), (6, 2, 1 << 20), (7, 2, 9)]
        {
            let (to, term, allowance) = (DiskId(1), Term(term), Allowance::default());
            let envelope = Envelope { leader: "n1".into(), to, term, allowance };
            sent.extend(outgoing.add(envelope, id, Record::of(&put("a", vec![0; bytes])).unwrap()));
        }
        let ids = sent.into_iter().chain(outgoing.take()).map(|(_, message)| match message {
            PeerMessage::Forward { id, operation: Operation::Records(it), .. } => (id, it.count()),
            other => panic!("{other:?}"),
        });
        assert_eq!(ids.collect::<Vec<_>>(), [(1, 2), (4, 1), (5, 1), (6, 1), (7, 1)]);
        assert!(outgoing.take().is_none());
    }
}
