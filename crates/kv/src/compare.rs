//! Evaluates one condition of a transaction.

use tidemark_etcd::pb::Compare;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};

use crate::{Keys, Meta, Refusal, Row, Span, Table};

/// Whether `compare` holds for every key of its span.
pub(crate) fn holds(keys: &impl Keys, compare: &Compare) -> Result<bool, Refusal> {
    let (mut any, mut all) = (false, true);
    keys.scan(Table::Keys, Span::new(&compare.key, &compare.range_end), &mut |row| {
        any = true;
        all = all && accepts_row(keys, compare, row)?;
        Ok(())
    })?;
    Ok(if any { all } else { holds_without_keys(compare) })
}

/// An empty span counts as one key whose numbers are all zero and for whose value nothing holds.
pub(crate) fn holds_without_keys(compare: &Compare) -> bool {
    compare.target() != CompareTarget::Value && accepts(compare, Meta::default(), &[])
}

pub(crate) fn accepts_row(
    keys: &impl Keys,
    compare: &Compare,
    row: Row<'_>,
) -> Result<bool, Refusal> {
    let on_value = compare.target() == CompareTarget::Value;
    let value = if on_value { row.load(keys)? } else { bytes::Bytes::new() };
    Ok(accepts(compare, row.meta, &value))
}

pub(crate) fn accepts(compare: &Compare, meta: Meta, value: &[u8]) -> bool {
    use {CompareTarget as Target, TargetUnion as Operand};
    // An operand that is missing, or meant for another target, counts as zero.
    let ordering = match (compare.target(), &compare.target_union) {
        (Target::Version, Some(Operand::Version(operand))) => meta.version.cmp(operand),
        (Target::Version, _) => meta.version.cmp(&0),
        (Target::Create, Some(Operand::CreateRevision(operand))) => {
            meta.create_revision.cmp(operand)
        }
        (Target::Create, _) => meta.create_revision.cmp(&0),
        (Target::Mod, Some(Operand::ModRevision(operand))) => meta.mod_revision.cmp(operand),
        (Target::Mod, _) => meta.mod_revision.cmp(&0),
        (Target::Value, Some(Operand::Value(operand))) => value.cmp(operand),
        (Target::Value, _) => value.cmp(&[]),
        (Target::Lease, Some(Operand::Lease(operand))) => meta.lease.cmp(operand),
        (Target::Lease, _) => meta.lease.cmp(&0),
    };
    match compare.result() {
        CompareResult::Equal => ordering.is_eq(),
        CompareResult::NotEqual => ordering.is_ne(),
        CompareResult::Greater => ordering.is_gt(),
        CompareResult::Less => ordering.is_lt(),
    }
}
