//! Takes the expiries that may never have committed out of the entries which a recovery applies.
//!
//! A leader writes a lease's expiry, and fails. The next one acknowledges a renewal. If the cluster were recovered
//! from the first with that expiry, the lease would end while its holder counts on a whole TTL. If the expiry did
//! commit, leaving it out only makes the lease end later, as the restore of an earlier backup would.
//!
//! So such a lease is *reprieved*: it keeps its row, its deadline and its keys. Every later write may have been
//! acknowledged, and comes first. A key that one puts or deletes again stays deleted, and a lease that one grants
//! again is not reprieved. A revocation is a client's write too, and is told from an expiry by coming in time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use prost::Message;
use tidemark_log::{Entry, Index};

use super::clock::{self, Clock};
use super::rows::Lease;
use crate::entry::Encoder;
use crate::{Clear, Effect, Effects, Previous, Table, UnreadableEffects, ValueId};

/// Is shown the rows of a state, and then the entries that follow it.
pub struct Expiries {
    /// The first entry that may never have committed.
    contested: Index,
    clock: Clock,
    leases: BTreeMap<i64, Lease>,
    expired: BTreeMap<i64, Expiry>,
    /// The expired lease of each key that has gone with one, and the effect that deleted it. The next detached it.
    keys: BTreeMap<Bytes, (i64, ValueId)>,
    /// The expired lease whose keys each clear hides, by the key of its row.
    clears: BTreeMap<Bytes, i64>,
    /// The clients' large deletes, each after its entry.
    deletes: Vec<(Index, Clear)>,
}

struct Expiry {
    began_at: Index,
    due_at: u64,
    /// The entry that removed the lease's row.
    ended_at: Option<Index>,
    /// All its effects but those on keys and attachments.
    effects: Vec<ValueId>,
}

/// What to leave out of the entries. The default is nothing.
#[derive(Default)]
pub struct Reprieve {
    effects: BTreeSet<ValueId>,
    earliest_deadline: Option<u64>,
}

impl Expiries {
    /// Looks for the expiries from the entry `contested` on.
    pub fn new(contested: Index) -> Self {
        let (clock, leases, expired, keys, clears, deletes) = Default::default();
        Self { contested, clock, leases, expired, keys, clears, deletes }
    }

    /// Notes that a row has this value, or is gone.
    pub fn note_row(&mut self, table: Table, mut key: &[u8], value: Option<&[u8]>) {
        if (table, key) == (Table::Settings, clock::KEY) {
            self.clock = Clock::decode(value.unwrap_or_default()).unwrap_or_default();
        } else if let (Table::Leases, Ok(id)) = (table, key.try_get_i64()) {
            match value.and_then(|it| Lease::decode(it).ok()) {
                Some(lease) => self.leases.insert(id, lease),
                None => self.leases.remove(&id),
            };
        }
    }

    /// Notes the next entry.
    pub fn note_entry(&mut self, entry: &Entry) -> Result<(), UnreadableEffects> {
        let (index, effects) = (entry.index, Effects::of(entry).collect::<Result<Vec<_>, _>>()?);
        for effect in &effects {
            let value = effect.content.as_ref().map(|(_, value)| &value[..]);
            if let (Table::Leases, Some(id)) = (effect.table, lease_of(effect)) {
                self.note_change(index, id, value);
            }
            self.note_row(effect.table, &effect.key, value);
        }
        if !self.expired.is_empty() {
            self.note_effects(index, &effects);
        }
        Ok(())
    }

    /// An expiry begins where an open lease whose time is up is closed or removed.
    fn note_change(&mut self, index: Index, id: i64, value: Option<&[u8]>) {
        if value.is_some_and(|it| Lease::decode(it).is_ok_and(|lease| !lease.is_closed)) {
            self.expired.remove(&id);
        } else if let Some(lease) = self.leases.get(&id)
            && index >= self.contested
            && !lease.is_closed
            && lease.due_at < self.clock.now
            && lease.ends_at(&self.clock) < self.clock.now + clock::LEAD_MILLIS_MAX
        {
            let (due_at, effects) = (lease.due_at, Vec::new());
            self.expired.insert(id, Expiry { began_at: index, due_at, ended_at: None, effects });
        }
    }

    fn note_effects(&mut self, index: Index, effects: &[Effect]) {
        let changes_leases = effects.iter().any(|it| it.table == Table::Leases);
        let is_ending = changes_leases || is_step(effects);
        for (place, effect) in effects.iter().enumerate() {
            let effect_id = ValueId { index, ordinal: place as u32 };
            let id = match effect.table {
                Table::Keys => {
                    self.note_key(effect_id, &effects[place..], is_ending);
                    None
                }
                Table::Leases | Table::Deadlines => lease_of(effect),
                Table::Clears if changes_leases => {
                    let id = effects.iter().find_map(lease_of);
                    self.clears.extend(id.map(|id| (effect.key.clone(), id)));
                    id
                }
                Table::Clears => {
                    self.deletes.extend(effect.begun_clear().map(|clear| (index, clear)));
                    self.clears.get(&effect.key).copied()
                }
                _ => None,
            };
            if let Some(expiry) = id.and_then(|id| self.expired.get_mut(&id)) {
                expiry.effects.push(effect_id);
                if effect.table == Table::Leases && effect.content.is_none() {
                    expiry.ended_at = Some(index);
                }
            } else if effect.table == Table::Leases {
                self.clears.retain(|_, of| Some(*of) != id);
            }
        }
    }

    /// Notes the first of `effects`, which changes a key. `is_ending` says that its entry only ends leases.
    fn note_key(&mut self, effect_id: ValueId, effects: &[Effect], is_ending: bool) {
        let Effect { key, previous, .. } = &effects[0];
        let hidden_at = match previous {
            Some(Previous::Whole { hidden_at, .. }) => *hidden_at,
            _ => None,
        };
        let is_its_cause = |expiry: &Expiry| {
            if hidden_at.is_some() { hidden_at == expiry.ended_at } else { is_ending }
        };
        match deleted_from(effects).filter(|id| self.expired.get(id).is_some_and(is_its_cause)) {
            Some(id) => self.keys.insert(Bytes::copy_from_slice(key), (id, effect_id)),
            None => self.keys.remove(key),
        };
    }

    /// The `lost` keys have no values, so they stay deleted.
    pub fn reprieve<'a>(mut self, lost: impl IntoIterator<Item = &'a Bytes>) -> Reprieve {
        for key in lost {
            self.keys.remove(key);
        }
        let mut effects: BTreeSet<_> =
            self.expired.values().flat_map(|it| &it.effects).copied().collect();
        for (key, (id, deletion)) in &self.keys {
            let Some(Expiry { began_at, .. }) = self.expired.get(id) else { continue };
            let deletes_it =
                |(at, clear): &(Index, Clear)| at > began_at && clear.span().contains(key);
            if deletion.index >= *began_at && !self.deletes.iter().any(deletes_it) {
                effects.extend([*deletion, ValueId { ordinal: deletion.ordinal + 1, ..*deletion }]);
            }
        }
        Reprieve { effects, earliest_deadline: self.expired.values().map(|it| it.due_at).min() }
    }
}

impl Reprieve {
    /// Rewrites an entry that [`Expiries`] has noted. No entry that puts a key is changed.
    ///
    /// The clock must not count a deadline that is back as swept, or its lease would never end.
    pub fn amend(&self, entry: &mut Entry) {
        let Some(earliest_deadline) = self.earliest_deadline else { return };
        let (mut kept, mut is_changed) = (Vec::new(), false);
        for (ordinal, mut effect) in (0..).zip(Effects::of(entry).flatten()) {
            if let (Table::Settings, clock::KEY, Some((meta, value))) =
                (effect.table, &effect.key[..], &mut effect.content)
                && let Ok(mut clock) = Clock::decode(&value[..])
                && clock.swept > earliest_deadline
            {
                clock.swept = earliest_deadline;
                *value = clock.encode_to_vec().into();
                meta.value_len = value.len();
                is_changed = true;
            }
            if self.effects.contains(&ValueId { index: entry.index, ordinal }) {
                is_changed = true;
            } else {
                kept.push(effect);
            }
        }
        if is_changed {
            let encoder = Encoder::new(&kept, entry.index, usize::MAX).expect("it has no limit");
            entry.payload = encoder.to_bytes();
        }
    }
}

/// The lease whose row, deadline or attachment `effect` changes.
fn lease_of(effect: &Effect) -> Option<i64> {
    let mut id = match effect.table {
        Table::Leases | Table::Attachments => &effect.key[..],
        Table::Deadlines => effect.key.get(size_of::<u64>()..)?,
        _ => return None,
    };
    id.try_get_i64().ok()
}

/// The lease of the key that the first two of `effects` delete and detach, if they do.
fn deleted_from(effects: &[Effect]) -> Option<i64> {
    match effects {
        [
            Effect { table: Table::Keys, content: None, .. },
            next @ Effect { table: Table::Attachments, content: None, .. },
            ..,
        ] => lease_of(next),
        _ => None,
    }
}

/// Whether `effects` only delete keys of one lease, as a step in the end of a closed one does.
fn is_step(effects: &[Effect]) -> bool {
    effects
        .chunks(2)
        .all(|pair| deleted_from(pair).is_some() && deleted_from(pair) == deleted_from(effects))
}
