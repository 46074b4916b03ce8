//! The *quarantine* is what a cluster's seed could not know. The cluster answers nothing from it until an operator releases it.
//!
//! | It has | Because | So these are refused |
//! |---|---|---|
//! | *Missing spans* of keys | A rescue could not read their rows, or their lease's end may never have committed | Reads, compares, deletes and watches. Plain puts are served, since the operator enters the keys again with those |
//! | Leases | Their rows could not be read, or their ends may never have committed | Whatever would say that such a lease has expired |
//! | The users | A right may have been revoked by a write that is lost | All requests of users other than root. Their leases do not expire meanwhile |
//! | The admitted standbys | One may have been removed by a write that is lost | Every standby that needs an admission |
//!
//! It is one row of [`Table::Auth`]. So it is a part of the [`Policy`](crate::auth::Policy), by which every request is judged.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use prost::Message;

use crate::ops::op::Op;
use crate::rows::key_set::KeyRanges;
use crate::{Span, Table};

/// Every node keeps the row in memory. So the keys of ended leases are covered by fewer and wider spans beyond these bounds.
const ENDED_SPANS_MAX: usize = 1024;
const ENDED_SPAN_BYTES_MAX: usize = 128 << 10;
/// Beyond this many, every lease is in doubt.
const LISTED_LEASES_MAX: usize = 8192;

/// The value of its row.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Quarantine {
    /// They are in order, and do not overlap.
    #[prost(message, repeated, tag = "2")]
    spans: Vec<Ends>,
    /// In order. This field and the next two exist since cluster version 12.
    #[prost(sfixed64, repeated, tag = "3")]
    leases: Vec<i64>,
    #[prost(bool, tag = "4")]
    has_all_leases: bool,
    #[prost(bool, tag = "5")]
    has_users: bool,
    /// It exists since cluster version 13.
    #[prost(bool, tag = "6")]
    has_standbys: bool,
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

impl Quarantine {
    /// The table and the key of its row.
    pub const ROW: (Table, &[u8]) = (Table::Auth, b"missing-spans");

    /// Reads that row. One that cannot be decoded may have held anything.
    pub fn of_row(value: Option<&[u8]>) -> Self {
        Self::decode(value.unwrap_or_default()).unwrap_or_else(|_| {
            Self::from_iter([Span::From(b"")]).with_all_leases(true).with_users(true)
        })
    }

    /// Says whether any lease may have been lost, and not only those that it lists.
    #[must_use]
    pub fn with_all_leases(self, has_all_leases: bool) -> Self {
        Self { has_all_leases, ..self }
    }

    /// Says whether the users are in it.
    #[must_use]
    pub fn with_users(self, has_users: bool) -> Self {
        Self { has_users, ..self }
    }

    /// Says whether the admitted standbys are in it.
    #[must_use]
    pub fn with_standbys(self, has_standbys: bool) -> Self {
        Self { has_standbys, ..self }
    }

    /// All that is in either.
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        let leases: BTreeSet<_> = self.leases.iter().chain(&other.leases).copied().collect();
        let has_all_leases =
            self.has_all_leases || other.has_all_leases || leases.len() > LISTED_LEASES_MAX;
        Self {
            leases: if has_all_leases { Vec::new() } else { leases.into_iter().collect() },
            has_all_leases,
            has_users: self.has_users || other.has_users,
            has_standbys: self.has_standbys || other.has_standbys,
            ..self.spans().chain(other.spans()).collect()
        }
    }

    /// Adds leases whose ends are in doubt, and their keys.
    pub(crate) fn add_ended(&mut self, leases: Vec<i64>, keys: &KeyRanges) {
        *self = self.union(&Self { leases, ..keys.spans().collect() });
        let bytes = |spans: &[Ends]| spans.iter().map(Message::encoded_len).sum::<usize>();
        while self.spans.len() > ENDED_SPANS_MAX
            || (self.spans.len() > 1 && bytes(&self.spans) > ENDED_SPAN_BYTES_MAX)
        {
            let join = |pair: &[Ends]| Ends {
                key: pair[0].key.clone(),
                range_end: pair[pair.len() - 1].range_end.clone(),
            };
            self.spans = self.spans.chunks(2).map(join).collect();
        }
    }

    /// Whether nothing is refused.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty() && !self.has_leases() && !self.has_users && !self.has_standbys
    }

    /// Each missing span, in order.
    pub fn spans(&self) -> impl ExactSizeIterator<Item = Span<'_>> {
        self.spans.iter().map(Ends::span)
    }

    /// The leases that it names. [Others](Self::has_lease) may be in it too.
    pub fn listed_leases(&self) -> &[i64] {
        &self.leases
    }

    /// Whether a lease of this id may be alive for its holder, although the cluster lacks it.
    pub fn has_lease(&self, id: i64) -> bool {
        self.has_all_leases || self.leases.binary_search(&id).is_ok()
    }

    /// Whether that holds for any id.
    pub(crate) fn has_leases(&self) -> bool {
        self.has_all_leases || !self.leases.is_empty()
    }

    /// Whether only root and the operator are admitted.
    pub fn has_users(&self) -> bool {
        self.has_users
    }

    /// Whether no admission of a standby counts.
    pub fn has_standbys(&self) -> bool {
        self.has_standbys
    }

    /// Whether the answer or the effect of `op` may depend on a row in a missing span. Both branches of a transaction count.
    pub(crate) fn is_read_by(&self, op: &Op<'_>) -> bool {
        match op {
            _ if self.spans.is_empty() => false,
            Op::Range(range) => self.overlaps(range.span()),
            Op::Put(put) => {
                (put.prev_kv || put.ignore_value || put.ignore_lease)
                    && self.overlaps(Span::Key(put.key))
            }
            Op::Add(add) => self.overlaps(Span::Key(add.key)),
            Op::Delete(delete) => self.overlaps(delete.span()),
            Op::Txn(txn) => {
                txn.compare.iter().any(|it| self.overlaps(it.span()))
                    || txn.ops().any(|op| self.is_read_by(op))
            }
        }
    }

    /// Whether any key of `span` is in a missing span.
    pub fn overlaps(&self, span: Span<'_>) -> bool {
        let before =
            self.spans.partition_point(|it| it.span().end().is_some_and(|end| end <= span.start()));
        self.spans.get(before).is_some_and(|it| it.span().overlap(span).is_some())
    }
}

/// One with only these missing spans.
impl<'a> FromIterator<Span<'a>> for Quarantine {
    fn from_iter<I: IntoIterator<Item = Span<'a>>>(spans: I) -> Self {
        let ends = |span: Span<'_>| Ends {
            key: Bytes::copy_from_slice(span.start()),
            range_end: match span {
                Span::Key(key) => [key, b"\0"].concat().into(),
                _ => Bytes::copy_from_slice(span.end().unwrap_or(b"\0")),
            },
        };
        Self { spans: KeyRanges::from_iter(spans).spans().map(ends).collect(), ..Self::default() }
    }
}

/// What is refused and why, for an operator. It completes the words "the cluster refuses".
impl fmt::Display for Quarantine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (spans, leases) = (self.spans.len(), self.leases.len());
        let parts = [
            (spans > 0).then(|| {
                format!("to read {spans} missing spans of keys, where a slot that was sold may look free")
            }),
            (leases > 0).then(|| format!("to renew {leases} leases, whose ends may never have committed")),
            self.has_all_leases.then(|| "to call any lease expired, since it may have lost some".into()),
            self.has_users.then(|| "every user but root, since it may have lost a revocation".into()),
            self.has_standbys.then(|| "the admitted standbys, since it may have lost a `standby remove`".into()),
        ];
        f.write_str(&parts.into_iter().flatten().collect::<Vec<_>>().join("; and "))
    }
}
