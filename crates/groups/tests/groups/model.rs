//! What each group should hold, and random batches that change it.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidemark_log_groups::{Batch, Entry, GroupId, Index, Meta, Position, Term};

pub type Model = BTreeMap<GroupId, Expected>;

#[derive(Clone, Debug, Default)]
pub struct Expected {
    pub meta: Meta,
    pub base: Position,
    /// Those since the last reset, also below the base. A loss can undo a trim.
    pub entries: BTreeMap<Index, Entry>,
}

impl Expected {
    pub fn last(&self) -> Position {
        self.entries.last_key_value().map_or(self.base, |(_, entry)| entry.position())
    }
}

/// Adds a valid operation to `batch`, and applies it to the model. Group 0 is the busiest, and 4 and 5 are nearly idle.
pub fn add_operation(rng: &mut Rng, model: &mut Model, batch: &mut Batch) -> GroupId {
    let id = if rng.u8(..12) == 0 { rng.u64(4..6) } else { rng.u64(..4).min(rng.u64(..4)) };
    let Some(group) = model.get_mut(&id) else {
        batch.create(id, Meta::default());
        model.insert(id, Expected::default());
        return id;
    };
    let (base, last) = (group.base.index, group.last());
    let within = Index(rng.u64(base.0..=last.index.0));
    match rng.u8(..100) {
        0 => {
            batch.remove(id);
            model.remove(&id);
        }
        1..3 => {
            let base = Position { term: last.term, index: Index(rng.u64(..last.index.0 + 9)) };
            batch.reset(id, base);
            (group.base, group.entries) = (base, BTreeMap::new());
        }
        3..9 => {
            batch.truncate_suffix(id, within + 1);
            group.entries.split_off(&(within + 1));
        }
        9..19 if id < 3 => {
            batch.truncate_prefix(id, within);
            group.base = group.entries.get(&within).map_or(group.base, Entry::position);
        }
        19..29 => {
            let (term, host) = (Term(group.meta.term.0 + 1), bytes(rng, 40).into());
            group.meta = Meta { term, vote: Some(rng.u64(..)), host };
            batch.save(id, group.meta.clone());
        }
        _ => {
            // An entry often replaces another of the same term, as all do under openraft.
            let (mut term, mut entries) = (last.term, Vec::new());
            for number in 1..=rng.u64(1..4) {
                term.0 += u64::from(rng.u8(..10) == 0);
                let (kind, payload) = (rng.u8(250..), bytes(rng, 600).into());
                entries.push(Entry { index: last.index + number, term, kind, payload });
            }
            group.entries.extend(entries.iter().map(|entry| (entry.index, entry.clone())));
            batch.append(id, entries);
        }
    }
    id
}

fn bytes(rng: &mut Rng, len_max: usize) -> Vec<u8> {
    let mut bytes = vec![0; rng.usize(..len_max)];
    rng.fill(&mut bytes);
    bytes
}
