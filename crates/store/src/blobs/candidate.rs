//! Decides which of the blob files that a receiver has may serve for a new database.

use std::sync::Arc;

use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::catalog::BlobCatalog;
use super::file::BlobFile;
use super::store::BlobStore;
use crate::slot::Slot;

/// A blob file that may serve for its entries up to `last`.
pub(super) struct Candidate<'a> {
    pub file: Arc<BlobFile>,
    pub last: Index,
    pub catalog: &'a BlobCatalog,
    /// Whether this node has applied its values, or has just fetched them.
    pub is_of_this_history: bool,
}

impl Candidate<'_> {
    /// A node repairs a missing value later, from its peers. A backup has none, so it writes such a file
    /// again.
    ///
    /// A disk gives `EIO` while Monday's backup is taken, so that holds zeroes for one value. If each later
    /// backup linked that file, none would ever have the value, although the cluster serves it.
    pub fn would_keep_a_hole(&self, live: &[Slot]) -> bool {
        let missing = self.catalog.damage().missing_among(self.file.ids());
        self.catalog.context().is_of_backup()
            && missing.iter().any(|(id, _)| live.binary_search_by_key(id, |slot| slot.id).is_ok())
    }

    /// Whether nothing is known to be wrong with it.
    pub fn seems_sound(&self) -> bool {
        let damage = self.catalog.damage();
        self.has_full_size()
            && !damage.is_damaged(self.file.record().number)
            && damage.missing_among(self.file.ids()).is_empty()
    }

    fn has_full_size(&self) -> bool {
        let stat = self.catalog.context().disk().stat(self.file.values_path());
        stat.is_ok_and(|stat| stat.len >= self.file.record().values.size)
    }

    /// The slots of the entries for which it may serve, unless they are damaged or its values are cut short.
    pub fn slots(&self) -> Option<Vec<Slot>> {
        let mut own = self.file.slots().ok().filter(|_| self.has_full_size())?;
        own.retain(|slot| slot.id.index <= self.last);
        Some(own)
    }

    /// The ids among its [`own`](Self::slots) values beyond the `live` ones, unless it lacks one of those.
    pub fn surplus_over(&self, own: Option<Vec<Slot>>, live: &[Slot]) -> Option<Vec<ValueId>> {
        surplus(own?, live, self.is_of_this_history)
    }
}

/// The files that may serve for the entries up to `index`, in order. No two cover the same entry.
pub(super) fn candidates<'a>(
    mirror: &'a BlobCatalog,
    held: Option<&'a BlobStore>,
    index: Index,
) -> Vec<Candidate<'a>> {
    let mirrored = mirror.files();
    let mut candidates = Vec::new();
    for file in mirrored.iter().cloned() {
        candidates.push(Candidate {
            last: file.last().min(index),
            file,
            catalog: mirror,
            is_of_this_history: false,
        });
    }
    if let Some(catalog) = held.map(BlobStore::catalog) {
        let is_of_this_history = !catalog.context().is_of_backup();
        for file in catalog.files().iter().cloned() {
            let next = mirrored.get(mirrored.partition_point(|it| it.last() < file.first()));
            let last = next.map_or(file.last(), |next| file.last().min(next.first() - 1));
            candidates.push(Candidate { file, last: last.min(index), catalog, is_of_this_history });
        }
    }
    candidates.retain(|it| it.file.first() <= it.last && it.file.record().is_converted());
    candidates.sort_by_key(|it| it.file.first());
    candidates
}

/// The ids of those of our `own` slots that are not `live` on the donor. Returns `None` if a live value
/// is not among them, or has another length or checksum.
fn surplus(own: Vec<Slot>, live: &[Slot], is_of_this_history: bool) -> Option<Vec<ValueId>> {
    let (mut live, mut garbage) = (live.iter().peekable(), Vec::new());
    for slot in own {
        match live.next_if(|listed| listed.id == slot.id) {
            Some(listed) if may_stand_for(slot, *listed, is_of_this_history) => {}
            Some(_) => return None,
            None => garbage.push(slot.id),
        }
    }
    live.peek().is_none().then_some(garbage)
}

/// Whether our `own` value is the one that the donor has `listed` under its id.
///
/// If the donor does not know a value's hash, ours is kept only if it `is_of_this_history`. A cluster is rolled
/// back, and sells to Bob at the index at which a base has Alice's record. That base must not supply Bob's.
fn may_stand_for(own: Slot, listed: Slot, is_of_this_history: bool) -> bool {
    mutant!(LinkValueOfOtherHash => if listed.has_check() { return true });
    mutant!(LinkValueOfUnknownHash => if !listed.has_check() { return true });
    let is_believed = is_of_this_history && !listed.has_check();
    own.len == listed.len && (own.check() == listed.check() || is_believed)
}
