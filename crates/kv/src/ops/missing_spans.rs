//! The spans of keys in which a rescue could not read all rows. Nothing is answered from them until an operator releases them.
//!
//! A sold slot whose row is lost looks free, so a claim would sell it again. Plain puts are served, since the operator
//! enters the keys again with those. A delete answers whether its key existed, and so does an event of a watch.
//!
//! The spans are one row of [`Table::Auth`]. So they are a part of the [`Policy`](crate::auth::Policy), by which every request is judged.

use bytes::Bytes;
use prost::Message;

use crate::ops::op::Op;
use crate::rows::key_set::KeyRanges;
use crate::{Span, Table};

/// The value of their row.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct MissingSpans {
    /// They are in order, and do not overlap.
    #[prost(message, repeated, tag = "2")]
    spans: Vec<Ends>,
}

/// A span, in etcd's convention.
#[derive(Clone, PartialEq, Eq, Message)]
struct Ends {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    range_end: Bytes,
}

impl Ends {
    fn span(&self) -> Span<'_> {
        Span::new(&self.key, &self.range_end)
    }
}

impl MissingSpans {
    /// The table and the key of their row.
    pub const ROW: (Table, &[u8]) = (Table::Auth, b"missing-spans");

    /// Reads that row. One that cannot be decoded may have covered any key.
    pub fn of_row(value: Option<&[u8]>) -> Self {
        Self::decode(value.unwrap_or_default())
            .unwrap_or_else(|_| Self::from_iter([Span::From(b"")]))
    }

    /// Each of them, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Span<'_>> {
        self.spans.iter().map(Ends::span)
    }

    /// Whether the answer or the effect of `op` may depend on a row in them. Both branches of a transaction count.
    pub(crate) fn are_read_by(&self, op: &Op<'_>) -> bool {
        match op {
            _ if self.spans.is_empty() => false,
            Op::Range(range) => self.overlap(range.span()),
            Op::Put(put) => {
                (put.prev_kv || put.ignore_value || put.ignore_lease)
                    && self.overlap(Span::Key(put.key))
            }
            Op::Delete(delete) => self.overlap(delete.span()),
            Op::Txn(txn) => {
                txn.compare.iter().any(|it| self.overlap(it.span()))
                    || txn.ops().any(|op| self.are_read_by(op))
            }
        }
    }

    /// Whether any key of `span` is in them.
    pub fn overlap(&self, span: Span<'_>) -> bool {
        let before =
            self.spans.partition_point(|it| it.span().end().is_some_and(|end| end <= span.start()));
        self.spans.get(before).is_some_and(|it| it.span().overlap(span).is_some())
    }
}

impl<'a> FromIterator<Span<'a>> for MissingSpans {
    fn from_iter<I: IntoIterator<Item = Span<'a>>>(spans: I) -> Self {
        let ends = |span: Span<'_>| Ends {
            key: Bytes::copy_from_slice(span.start()),
            range_end: match span {
                Span::Key(key) => [key, b"\0"].concat().into(),
                _ => Bytes::copy_from_slice(span.end().unwrap_or(b"\0")),
            },
        };
        Self { spans: KeyRanges::from_iter(spans).spans().map(ends).collect() }
    }
}
