//! Checks that an `Add` counts exactly when the claim beside it does.
//!
//! A *sale* claims a slot and adds one to a counter, in one transaction. Slots are never deleted, and the last read shows
//! them all, even those whose buyers got no answer. So the sum that a sale was told must be its rank, by revision, among
//! the counter's slots.

use std::collections::{BTreeMap, HashMap};

use super::{Promise, Violations};
use crate::history::{Key, Operation, counter_of};

/// `sums` are the replies of the `Add`s, by the id of their operation. `operations` must end with a read of every key.
pub(super) fn check(operations: &[Operation], sums: &HashMap<u32, i64>, out: &mut Violations) {
    if sums.is_empty() {
        return;
    }
    let mut sold: BTreeMap<Key, Vec<i64>> = BTreeMap::new();
    for operation in operations {
        let shown = operation.answer().into_iter().flat_map(|answer| &answer.found);
        let written = operation.written_at().map(|at| (operation.request.keys().start, at));
        for (slot, revision) in shown.map(|found| (found.key, found.revision)).chain(written) {
            if let Some(counter) = counter_of(slot) {
                sold.entry(counter).or_default().push(revision);
            }
        }
    }
    for revisions in sold.values_mut() {
        revisions.sort_unstable();
        revisions.dedup();
    }
    for sale in operations {
        let slot = sale.request.keys().start;
        let Some((revision, counter)) = sale.written_at().zip(counter_of(slot)) else { continue };
        let rank = sold[&counter].partition_point(|&it| it <= revision).cast_signed() as i64;
        let sum = sums.get(&sale.id);
        if sum != Some(&rank) {
            let what = format!("sale {rank} of counter {counter} was told the sum {sum:?}");
            out.add_with_evidence(Promise::OneOrder, slot, &what, &[sale]);
        }
    }
}
