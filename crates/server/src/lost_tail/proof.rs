//! Fills the gaps in a damaged tail with other members' entries, if they are provably the ones that were there.
//!
//! The proof runs backwards, from the node's own intact entry at its ack mark. The [link](tidemark_kv::link) of
//! each entry is the hash of the one before, so it does not matter whose history the giver has.
//!
//! A link does not cover the term. But a term begins exactly at an *opening*, an entry of the kind `EMPTY`:
//!
//! | The next entry | The term is believed if |
//! |---|---|
//! | Is no opening | It is that entry's |
//! | Is an opening | It is that of our entry before the gap, or the giver's log has our next entry too |

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidemark_kv::{has_corrupt_effects, kind, link};
use tidemark_log::{Entry, Index, Position};

/// A tail with gaps.
pub(crate) struct Proof {
    /// The end of the log.
    after: Position,
    /// The entries that are known to be the node's own.
    own: BTreeMap<Index, Entry>,
    /// There is no gap from this entry to the last.
    first: Index,
}

impl Proof {
    /// Begins with the intact entries that were cut off. Returns `None` unless the one at the ack `mark` is among
    /// them. As on a sound disk, entries beyond the mark stay as far as they have no gap.
    pub fn new(after: Position, mark: Position, mut own: BTreeMap<Index, Entry>) -> Option<Self> {
        own.get(&mark.index).filter(|it| it.position() == mark && after.index < mark.index)?;
        let end = (mark.index.0..u64::MAX).map(Index).find(|index| !own.contains_key(index))?;
        own.retain(|index, _| (after.index..end).contains(index));
        let mut proof = Self { after, own, first: mark.index };
        proof.descend();
        Some(proof)
    }

    fn descend(&mut self) {
        while self.own.contains_key(&(self.first - 1)) {
            self.first = self.first - 1;
        }
    }

    /// What to ask for next: the last gap, and the entry behind it. Returns `None` once there is no gap.
    ///
    /// If the tail begins a new term, the entry at the log's end is needed too. The log may have been reset to
    /// another leader's entry there.
    pub fn wanted(&self) -> Option<RangeInclusive<Index>> {
        let is_joined = self.first == self.after.index
            || (self.first == self.after.index + 1
                && self.own[&self.first].term == self.after.term);
        let before = self.own.range(..self.first).next_back();
        (!is_joined).then(|| before.map_or(self.after.index, |(index, _)| *index + 1)..=self.first)
    }

    /// Takes what can be proved of `offered`, which are entries of one member's log.
    pub fn take(&mut self, offered: &BTreeMap<Index, Entry>) {
        while self.wanted().is_some()
            && let Some(entry) = offered.get(&(self.first - 1))
            && self.is_proved(entry, offered.get(&self.first))
        {
            self.own.insert(entry.index, entry.clone());
            self.descend();
        }
    }

    fn is_proved(&self, entry: &Entry, givers_next: Option<&Entry>) -> bool {
        let next = &self.own[&self.first];
        let before = self.own.range(..self.first).next_back();
        let term_before = before.map_or(self.after.term, |(_, it)| it.term);
        let has_right_term = if next.kind == kind::EMPTY {
            entry.term < next.term && (entry.term == term_before || givers_next == Some(next))
        } else {
            entry.term == next.term
        };
        has_right_term
            && link::split(&next.payload).0 == Some(link::hash_of(entry))
            && !has_corrupt_effects(entry.kind, &entry.payload)
    }

    /// The whole tail, unless it has a gap or does not continue the log.
    pub fn finish(self) -> Option<Vec<Entry>> {
        let follows = |(entry, next): (&Entry, &Entry)| {
            let is_linked =
                link::split(&next.payload).0.is_none_or(|it| it == link::hash_of(entry));
            let opens_term = next.kind == kind::EMPTY;
            is_linked && if opens_term { entry.term < next.term } else { entry.term == next.term }
        };
        let is_whole = self.wanted().is_none()
            && self.own.get(&self.after.index).is_none_or(|it| it.position() == self.after)
            && self.own.values().zip(self.own.values().skip(1)).all(follows);
        is_whole.then(|| self.own.into_values().filter(|it| it.index > self.after.index).collect())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Term;

    use super::*;
    use crate::fixture::history;

    /// A linked log from index 1 on, with one entry for each of these terms. Its openings have this `nonce`.
    fn log(terms: &[u64], nonce: u8) -> Vec<Entry> {
        let mut entries = Vec::<Entry>::new();
        for (&term, put) in terms.iter().zip(history(20, 5)) {
            let (term, before) = (Term(term), entries.last());
            let (kind, rest) = match before {
                Some(before) if before.term == term => (kind::EFFECTS, link::split(&put.payload).1),
                _ => (kind::EMPTY, &[nonce][..]),
            };
            let payload = link::join(before.map(link::hash_of), rest.to_vec().into());
            entries.push(Entry { index: put.index, term, kind, payload });
        }
        entries
    }

    fn without(entries: &[Entry], bad: impl Fn(u64) -> bool) -> BTreeMap<Index, Entry> {
        entries.iter().filter(|it| !bad(it.index.0)).map(|it| (it.index, it.clone())).collect()
    }

    /// What becomes of `own` if it has these `bad` entries, and the others offer these.
    fn heal(own: &[Entry], bad: &[u64], offers: &[BTreeMap<Index, Entry>]) -> Option<Vec<Entry>> {
        let (after, mark) = (own[bad[0] as usize - 2].position(), own.last()?.position());
        let mut proof = Proof::new(after, mark, without(own, |it| bad.contains(&it)))?;
        for offer in offers.iter().cycle().take(offers.len() * bad.len()) {
            proof.take(offer);
        }
        proof.finish()
    }

    #[test]
    fn any_bad_entries_before_the_mark_come_back_and_no_other_history_supplies_a_wrong_one() {
        let own = log(&[1, 1, 1, 3, 5, 5, 5, 7, 7], 1);
        let others = [
            log(&[1, 1, 1, 1, 1, 1, 1, 1, 1], 1),
            log(&[1, 1, 1, 3, 5, 5, 5, 7, 7], 2),
            // These have the very same bytes, under other terms.
            log(&[1, 1, 1, 2, 4, 4, 4, 6, 6], 1),
            log(&[1, 1, 1, 3, 4, 4, 4], 1),
        ];
        let others: Vec<_> = others.iter().map(|it| without(it, |_| false)).collect();
        let all = [others.clone(), vec![without(&own, |_| false)]].concat();
        for set in 1..128 {
            let bad: Vec<u64> = (2..=8).filter(|index| set >> (index - 2) & 1 == 1).collect();
            let tail = &own[bad[0] as usize - 1..];
            assert!(heal(&own, &bad, &others).is_none_or(|it| it == tail), "{bad:?}");
            assert!(heal(&own, &bad, &all).is_some_and(|it| it == tail), "{bad:?}");
        }
    }

    #[test]
    fn a_gap_is_filled_from_givers_that_each_lack_a_part() {
        let own = log(&[1, 1, 1, 1, 2, 2], 1);
        let offers = [0, 1].map(|odd| without(&own, |index| index % 2 == odd));
        assert_eq!(heal(&own, &[2, 3, 4], &offers).unwrap(), own[1..]);
        assert_eq!(heal(&own, &[2, 3, 4], &offers[..1]), None);
    }

    #[test]
    fn nothing_proves_the_entry_at_the_mark_or_one_with_another_body() {
        let own = log(&[1, 1, 1], 1);
        assert_eq!(heal(&own, &[3], &[without(&own, |_| false)]), None);
        let (mut other, mut payload) = (own.clone(), own[1].payload.to_vec());
        *payload.last_mut().unwrap() ^= 1;
        other[1].payload = payload.into();
        assert_eq!(link::hash_of(&other[1]), link::hash_of(&own[1]));
        assert_eq!(heal(&own, &[2], &[without(&other, |_| false)]), None);
    }

    #[test]
    fn a_tail_does_not_continue_another_leaders_snapshot() {
        let own = log(&[1, 1, 1, 3, 3], 1);
        let after = |term, bad| {
            let after = Position { term: Term(term), index: Index(3) };
            let mut proof = Proof::new(after, own[4].position(), without(&own, |it| it == bad))?;
            proof.take(&without(&own, |_| false));
            proof.finish()
        };
        for bad in [3, 4] {
            assert_eq!(after(1, bad).unwrap(), own[3..]);
            assert_eq!(after(2, bad), None);
        }
    }
}
