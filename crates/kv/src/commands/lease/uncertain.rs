//! Finds the leases that end in entries which a recovery keeps without knowing that they have committed.
//!
//! A leader is lost just after it has written the expiry of Alice's lock. The others may have committed that, and
//! given the lock to Bob. Or they never got it, and have acknowledged Alice's next renewal. The leader's disk is
//! the same in both cases, so neither "Alice holds it" nor "it is free" may be answered.

use bytes::Buf;
use tidemark_log::Entry;

use super::rows::is_closing;
use crate::rows::key_set::KeyRanges;
use crate::{Effects, Quarantine, Span, Table};

/// Puts the leases that these entries end in `quarantine`, with their keys.
pub fn quarantine_ends_in(entries: &[Entry], quarantine: &mut Quarantine) {
    let (mut keys, mut leases) = (KeyRanges::default(), Vec::new());
    for entry in entries {
        let leases_before = leases.len();
        for effect in Effects::of(entry).flatten().filter(|it| it.table == Table::Leases) {
            // The keys of a closed lease go later, so its entry does not name them.
            if is_closing(&effect) {
                keys.insert(Span::From(b""));
            } else if effect.content.is_some() {
                continue;
            }
            leases.extend(effect.key.as_ref().try_get_i64().ok());
        }
        if leases.len() == leases_before {
            continue;
        }
        for effect in Effects::of(entry).flatten() {
            if let Some(range_tombstone) = effect.begun_range_tombstone() {
                keys.insert(range_tombstone.span());
            } else if effect.table == Table::Keys {
                keys.insert(Span::Key(&effect.key));
            }
        }
    }
    quarantine.add_ended(leases, &keys);
}
