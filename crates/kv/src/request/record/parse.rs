//! Reads etcd's protobuf of a plain write where it lies.
//!
//! It knows only the fields that a plain write can have, and fails at any other. So whatever it accepts is plain, and passes
//! [`Request::validate_parts`](crate::Request::validate_parts). The numbers of the fields are those in etcd's API.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_formats::ClusterVersion;

use self::Field::{Bytes, Number};
use crate::entry::frame::{take_number, take_sized};
use crate::ops::add::{self, Add};
use crate::ops::op::{Compare, Delete, Op, Put, Range, Txn};
use crate::ops::validate;
use crate::request::{NARROW_KEYS_MAX, TAG_ADD, TAG_DELETE_RANGE, TAG_PUT, TAG_RANGE, TAG_TXN};

/// The write in a tag and its message, and whether it may put.
pub(super) fn plain_write<'a>(tagged: &'a [u8], arena: &'a Bump) -> Option<(Op<'a>, bool)> {
    let (&tag, message) = tagged.split_first()?;
    let op = if tag == TAG_TXN { Op::Txn(txn(message, arena)?) } else { leaf(tag, message)? };
    let has = |is_wanted: fn(&Op<'_>) -> bool| match &op {
        Op::Txn(txn) => txn.ops().any(is_wanted),
        op => is_wanted(op),
    };
    let may_put = has(|op| matches!(op, Op::Put(_) | Op::Add(_)));
    (may_put || has(|op| matches!(op, Op::Delete(_)))).then_some((op, may_put))
}

/// The first key of a plain write in which no branch writes a key twice, and whether it may put.
pub(super) fn check(
    tag: u8,
    message: &[u8],
    version: impl Fn() -> ClusterVersion,
) -> Option<(&[u8], bool)> {
    let (mut first_key, mut may_put) = (None, false);
    let (mut written, mut count) = ([(&message[..0], false); NARROW_KEYS_MAX], 0);
    let mut visit = |part| {
        if matches!(part, Part::Op(Op::Add(_), _)) && version() < add::SINCE {
            return None;
        }
        may_put |= matches!(part, Part::Op(Op::Put(_) | Op::Add(_), _));
        first_key.get_or_insert(match part {
            Part::Op(
                Op::Put(Put { key, .. })
                | Op::Delete(Delete { key, .. })
                | Op::Add(Add { key, .. }),
                branch,
            ) if !written[..count].contains(&(key, branch)) => {
                written[count] = (key, branch);
                count += 1;
                key
            }
            Part::Compare(Compare { key, .. }) | Part::Op(Op::Range(Range { key, .. }), _) => key,
            Part::Op(..) => return None,
        });
        Some(())
    };
    if tag == TAG_TXN {
        each_part(message, visit)
    } else {
        visit(Part::Op(leaf(tag, message)?, true))
    }?;
    first_key.filter(|_| count > 0).map(|key| (key, may_put))
}

#[derive(Clone, Copy)]
enum Field<'a> {
    Number(i64),
    Bytes(&'a [u8]),
}

#[inline]
fn take_field<'a>(rest: &mut &'a [u8]) -> Option<(u8, Field<'a>)> {
    let key = rest.split_off_first().filter(|key| **key < 0x80)?;
    let field = match key & 7 {
        0 => Number(take_number::<u64>(rest)?.cast_signed()),
        2 => Bytes(take_sized(rest)?),
        _ => return None,
    };
    Some((key >> 3, field))
}

fn variant<T: TryFrom<i32>>(number: i64) -> Option<T> {
    i32::try_from(number).ok()?.try_into().ok()
}

/// Our tags are also the numbers of the fields of a `RequestOp`.
fn leaf(tag: u8, message: &[u8]) -> Option<Op<'_>> {
    match tag {
        TAG_RANGE => range(message).map(Op::Range),
        TAG_PUT => put(message).map(Op::Put),
        TAG_DELETE_RANGE => delete(message).map(Op::Delete),
        TAG_ADD => add(message).map(Op::Add),
        _ => None,
    }
}

enum Part<'a> {
    Compare(Compare<&'a [u8]>),
    /// An operation, and whether it is in the branch for success.
    Op(Op<'a>, bool),
}

/// Shows `visit` each part of a transaction, until that fails.
fn each_part<'a>(mut rest: &'a [u8], mut visit: impl FnMut(Part<'a>) -> Option<()>) -> Option<()> {
    let op = |mut op| match take_field(&mut op)? {
        (tag, Bytes(message)) if op.is_empty() => leaf(tag, message),
        _ => None,
    };
    for _ in 0..NARROW_KEYS_MAX {
        visit(match take_field(&mut rest)? {
            (1, Bytes(part)) => Part::Compare(compare(part)?),
            (branch @ (2 | 3), Bytes(part)) => Part::Op(op(part)?, branch == 2),
            _ => return None,
        })?;
        if rest.is_empty() {
            return Some(());
        }
    }
    None
}

fn txn<'a>(message: &'a [u8], arena: &'a Bump) -> Option<Txn<'a>> {
    let mut compares = ArenaVec::new_in(arena);
    let mut branches = [(); 2].map(|()| ArenaVec::new_in(arena));
    each_part(message, |part| {
        match part {
            Part::Compare(compare) => compares.push(compare),
            Part::Op(op, is_success) => branches[usize::from(is_success)].push(op),
        }
        Some(())
    })?;
    let [failure, success] = branches.map(ArenaVec::into_bump_slice);
    Some(Txn { compare: compares.into_bump_slice(), success, failure })
}

fn compare(mut rest: &[u8]) -> Option<Compare<&[u8]>> {
    let mut it = Compare::<&[u8]>::default();
    while !rest.is_empty() {
        let with = |meant_for, number, value| Compare { number, value, meant_for, ..it };
        match take_field(&mut rest)? {
            (1, Number(number)) => it.result = variant(number)?,
            (2, Number(number)) => it.target = variant(number)?,
            (3, Bytes(key)) => it.key = key,
            (4, Number(number)) => it = with(CompareTarget::Version, number, &[][..]),
            (5, Number(number)) => it = with(CompareTarget::Create, number, &[]),
            (6, Number(number)) => it = with(CompareTarget::Mod, number, &[]),
            (7, Bytes(value)) => it = with(CompareTarget::Value, 0, value),
            (8, Number(number)) => it = with(CompareTarget::Lease, number, &[]),
            _ => return None,
        }
    }
    validate::key(it.key).is_ok().then_some(it)
}

fn put(mut rest: &[u8]) -> Option<Put<'_>> {
    let mut put = Put::default();
    while !rest.is_empty() {
        match take_field(&mut rest)? {
            (1, Bytes(key)) => put.key = key,
            (2, Bytes(value)) => put.value = value,
            (3, Number(lease)) => put.lease = lease,
            (4, Number(flag)) => put.prev_kv = flag != 0,
            (5, Number(flag)) => put.ignore_value = flag != 0,
            (6, Number(flag)) => put.ignore_lease = flag != 0,
            _ => return None,
        }
    }
    validate::put(&put).is_ok().then_some(put)
}

fn add(mut rest: &[u8]) -> Option<Add<'_>> {
    let mut add = Add::default();
    while !rest.is_empty() {
        match take_field(&mut rest)? {
            (1, Bytes(key)) => add.key = key,
            (2, Number(delta)) => add.delta = delta,
            (3, Number(min)) => add.min = min,
            (4, Number(max)) => add.max = Some(max),
            (5, Number(initial)) => add.initial = Some(initial),
            _ => return None,
        }
    }
    validate::add(&add).is_ok().then_some(add)
}

fn delete(mut rest: &[u8]) -> Option<Delete<'_>> {
    let mut delete = Delete::default();
    while !rest.is_empty() {
        match take_field(&mut rest)? {
            (1, Bytes(key)) => delete.key = key,
            (3, Number(flag)) => delete.prev_kv = flag != 0,
            _ => return None,
        }
    }
    validate::key(delete.key).is_ok().then_some(delete)
}

fn range(mut rest: &[u8]) -> Option<Range<&[u8]>> {
    let mut range = Range::<&[u8]>::default();
    let options = &mut range.options;
    while !rest.is_empty() {
        match take_field(&mut rest)? {
            (1, Bytes(key)) => range.key = key,
            (3, Number(limit)) => options.limit = limit,
            (4, Number(present @ ..=0)) => options.revision = present,
            (5, Number(number)) => options.sort_order = variant(number)?,
            (6, Number(number)) => options.sort_target = variant(number)?,
            // No range in a write is serializable.
            (7, Number(_)) => {}
            (8, Number(flag)) => options.keys_only = flag != 0,
            (9, Number(flag)) => options.count_only = flag != 0,
            (10, Number(revision)) => options.min_mod_revision = revision,
            (11, Number(revision)) => options.max_mod_revision = revision,
            (12, Number(revision)) => options.min_create_revision = revision,
            (13, Number(revision)) => options.max_create_revision = revision,
            _ => return None,
        }
    }
    validate::key(range.key).is_ok().then_some(range)
}
