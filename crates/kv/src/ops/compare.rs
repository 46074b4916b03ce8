//! Evaluates one condition of a transaction.

use tidemark_etcd::pb::compare::{CompareResult, CompareTarget};

use crate::ops::op::Compare;
use crate::{Keys, Meta, Refusal, Row, Table};

/// Whether `compare` holds for every key of its span.
pub(crate) fn holds(keys: &impl Keys, compare: &Compare<&[u8]>) -> Result<bool, Refusal> {
    let (mut any, mut all) = (false, true);
    keys.scan(Table::Keys, compare.span(), &mut |row| {
        any = true;
        all = all && accepts_row(keys, compare, row)?;
        Ok(())
    })?;
    Ok(if any { all } else { holds_without_keys(compare) })
}

/// An empty span counts as one key whose numbers are all zero and for whose value nothing holds.
pub(crate) fn holds_without_keys(compare: &Compare<&[u8]>) -> bool {
    compare.target != CompareTarget::Value && accepts(compare, Meta::default(), &[])
}

pub(crate) fn accepts_row(
    keys: &impl Keys,
    compare: &Compare<&[u8]>,
    row: Row<'_>,
) -> Result<bool, Refusal> {
    let on_value = compare.target == CompareTarget::Value;
    let value = if on_value { row.load(keys)? } else { bytes::Bytes::new() };
    Ok(accepts(compare, row.meta, &value))
}

pub(crate) fn accepts(compare: &Compare<&[u8]>, meta: Meta, value: &[u8]) -> bool {
    // An operand that is missing, or meant for another target, counts as zero.
    let number = if compare.meant_for == compare.target { compare.number } else { 0 };
    let ordering = match compare.target {
        CompareTarget::Version => meta.version.cmp(&number),
        CompareTarget::Create => meta.create_revision.cmp(&number),
        CompareTarget::Mod => meta.mod_revision.cmp(&number),
        CompareTarget::Value => value.cmp(compare.value),
        CompareTarget::Lease => meta.lease.cmp(&number),
    };
    match compare.result {
        CompareResult::Equal => ordering.is_eq(),
        CompareResult::NotEqual => ordering.is_ne(),
        CompareResult::Greater => ordering.is_gt(),
        CompareResult::Less => ordering.is_lt(),
    }
}
