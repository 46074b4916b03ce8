//! The one form in which requests are judged, prefetched and evaluated.
//!
//! It owns nothing. Keys and values stay where they are, in a [record](crate::Record) or in a [`Request`]. Its lists, and all
//! that its evaluation makes, are in an *arena*: memory that is used again for the next request.

use std::borrow::Cow;

use bumpalo::Bump;

use crate::auth::Principal;
use crate::ops::add::Add;
use crate::ops::contender::join;
use crate::ops::op::{Delete, Op, Put, Range, Txn};
use crate::{Command, Request};

/// An arena that a wide request has made larger than this is freed.
const ARENA_BYTES_MAX: usize = 16 << 10;

/// Empties an arena for the next request.
pub(crate) fn recycled(mut arena: Bump) -> Bump {
    arena.reset();
    if arena.allocated_bytes() <= ARENA_BYTES_MAX { arena } else { Bump::new() }
}

/// A valid request.
pub(crate) struct RequestRef<'a> {
    pub arena: &'a Bump,
    pub principal: Cow<'a, Principal>,
    pub body: Body<'a>,
    /// These two are as in [`Request`].
    pub is_plain_write: bool,
    pub is_serializable: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Body<'a> {
    Op(Op<'a>),
    Page(Range<&'a [u8]>),
    Command(&'a Command),
}

impl<'a> RequestRef<'a> {
    pub fn of(request: &'a Request, arena: &'a Bump) -> Self {
        Self {
            arena,
            principal: Cow::Borrowed(request.principal()),
            body: Body::of(request, arena),
            is_plain_write: request.is_plain_write(),
            is_serializable: request.is_serializable(),
        }
    }

    /// Its key and its revision, if it is a contender's [join](crate::unused_since).
    pub fn as_join(&self) -> Option<(&'a [u8], i64)> {
        if let Body::Op(Op::Txn(txn)) = &self.body { join(txn) } else { None }
    }

    pub fn follows_attachments(&self) -> bool {
        matches!(self.body, Body::Command(command) if command.follows_attachments())
    }

    /// The number of its operations and compares, in either branch.
    pub fn parts(&self) -> usize {
        fn parts_of(op: &Op<'_>) -> usize {
            let Op::Txn(txn) = op else { return 1 };
            1 + txn.compare.len() + txn.ops().map(parts_of).sum::<usize>()
        }
        if let Body::Op(op) = &self.body { parts_of(op) } else { 1 }
    }

    /// Shows `visit` each of its ranges, in either branch.
    pub fn each_range(&self, visit: &mut impl FnMut(&Range<&'a [u8]>)) {
        match &self.body {
            Body::Op(op) => op.each_range(visit),
            Body::Page(range) => visit(range),
            Body::Command(_) => {}
        }
    }

    /// The lowest revision from `from` on that it names in a range or a command.
    pub fn lowest_named_revision(&self, from: i64) -> Option<i64> {
        if let Body::Command(command) = self.body {
            return command.named_revision().filter(|&named| named >= from);
        }
        let mut lowest = None;
        self.each_range(&mut |Range { options, .. }| {
            let named = options.filters().into_iter().chain([options.revision]);
            lowest = named.filter(|&it| it != 0 && it >= from).chain(lowest).min();
        });
        lowest
    }
}

impl<'a> Body<'a> {
    fn of(request: &'a Request, arena: &'a Bump) -> Self {
        match request {
            Request::By(_, request) => Self::of(request, arena),
            Request::Range(range) => Self::Op(Op::Range(Range::of(range))),
            Request::Page(range) => Self::Page(Range::of(range)),
            Request::Put(put) => Self::Op(Op::Put(Put::of(put))),
            Request::DeleteRange(delete) => Self::Op(Op::Delete(Delete::of(delete))),
            Request::Add(add) => Self::Op(Op::Add(Add::of(add))),
            Request::Txn(txn) => Self::Op(Op::Txn(Txn::of(txn, arena))),
            Request::Command(command) => Self::Command(command),
        }
    }
}

impl Request {
    /// The highest revision at which it reads, or 0 if it reads only the present.
    pub fn highest_revision(&self) -> i64 {
        let mut highest = 0;
        RequestRef::of(self, &Bump::new())
            .each_range(&mut |range| highest = range.options.revision.max(highest));
        highest
    }
}
