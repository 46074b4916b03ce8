//! Names what a [rescue](crate::repair::readable) has lost. A recovery, a backup and a restore all take the names from here.
//!
//! - A [`LostValue`] has its row. A read of that key fails, so nobody is misled.
//! - In a [`KeySpan`], rows could not be read. A key there may be missing, may have an older value, or may
//!   be back although it was deleted. An operator has to accept that, and the new cluster [refuses](Quarantine) to read there.

use std::fmt;

use bytes::Bytes;
use tidemark_kv::{Quarantine, Span, Table};
use tidemark_log::Index;
use xxhash_rust::xxh3::Xxh3;

use crate::blobs::DamageReport;
use crate::error::{At, StoreError};
use crate::rows::rocks::Records;
use crate::rows::rocks::layout;
use crate::rows::rocks::layout::{Gap, ROW, may_hold_rows_of};

/// A key whose row is intact, and whose value cannot be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostValue {
    /// The key.
    pub key: Bytes,
    /// The revision that put the value.
    pub revision: Index,
}

/// Keys among which some rows could not be read. Both ends belong to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySpan {
    /// It is empty if the span has no lower end.
    pub first: Bytes,
    /// It is `None` if the span has no upper end.
    pub last: Option<Bytes>,
    /// Whether all that may be lost is the row of a large delete, whose keys are then back, or the list of earlier spans.
    pub is_for_large_deletes: bool,
}

/// All that a backup is known to lack. Every kind of backup is judged by this.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// It counts the values that were lost when the backup was made.
    pub damage: DamageReport,
    /// Where rows could not be read, then or before.
    pub spans: Vec<KeySpan>,
    /// Whether a rescue has dropped all users and roles.
    pub has_lost_users: bool,
}

impl Losses {
    /// Whether the backup lacks nothing.
    pub fn is_empty(&self) -> bool {
        self.damage.missing_values == 0 && self.spans.is_empty() && !self.has_lost_users
    }

    /// The words for its lost values, if it has any.
    pub fn of_values(&self) -> Option<String> {
        let DamageReport { missing_values: count @ 1.., revisions, .. } = &self.damage else {
            return None;
        };
        let revisions: Vec<_> = revisions.iter().map(ToString::to_string).collect();
        Some(format!(
            "{count} damaged values, such as those put at revision {}",
            revisions.join(", ")
        ))
    }
}

impl KeySpan {
    /// Whether `key` is in it.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.first <= *key && self.last.as_ref().is_none_or(|last| *last >= *key)
    }

    /// A hash that tells one list of spans from another. It is stored.
    pub fn digest(spans: &[Self]) -> u64 {
        let mut hasher = Xxh3::new();
        for Self { first, last, .. } in spans {
            for key in [first, last.as_ref().unwrap_or(&Bytes::new())] {
                hasher.update(&(key.len() as u64).to_le_bytes());
                hasher.update(key);
            }
        }
        hasher.digest()
    }

    /// The spans outside which every key is right, although the records in `gaps` are lost.
    ///
    /// A voyage is deleted, and the one row that hides its keys is lost before they are swept. They are back, far from
    /// that gap, and nothing says which they are. So that gap's span has all keys.
    pub(crate) fn all_of(gaps: &[Gap]) -> Vec<Self> {
        let key = |record: &[u8]| record.strip_prefix(&[ROW]).map(Bytes::copy_from_slice);
        let of_keys =
            gaps.iter().filter(|gap| may_hold_rows_of(Table::Keys, gap)).map(|(first, last)| {
                Self {
                    first: key(first).unwrap_or_default(),
                    last: key(last),
                    is_for_large_deletes: false,
                }
            });
        let may_lack_range_tombstones = gaps.iter().any(layout::may_hold_range_tombstones);
        let all_keys = Self { first: Bytes::new(), last: None, is_for_large_deletes: true };
        of_keys.chain(may_lack_range_tombstones.then_some(all_keys)).collect()
    }
}

/// The gaps of the state that these records were rescued from.
pub(crate) fn recorded_gaps(records: &dyn Records) -> Result<Vec<Gap>, StoreError> {
    let gaps = records.find(layout::GAPS_KEY)?;
    Ok(gaps.as_deref().and_then(layout::decode_gaps).unwrap_or_default())
}

/// The spans that the cluster of these records refuses, since nobody has released them after an earlier rescue.
pub(crate) fn unreleased_spans(records: &dyn Records) -> Result<Vec<KeySpan>, StoreError> {
    let [key, ..] = layout::span_list_keys();
    let found = match records.as_db() {
        Some(db) => db.get(&key).at(records.path())?.map(Box::from),
        None => records.find(&key)?,
    };
    let Some(record) = found.map(|value| (key, value)) else { return Ok(Vec::new()) };
    let with_both_ends = |span: Span<'_>| {
        let last = match span {
            Span::Key(key) => Some(key),
            Span::Between(_, end) => Some(end.strip_suffix(b"\0").unwrap_or(end)),
            Span::From(_) => None,
        };
        let first = Bytes::copy_from_slice(span.start());
        KeySpan { first, last: last.map(Bytes::copy_from_slice), is_for_large_deletes: false }
    };
    Ok(Quarantine::of_row(records.row(&record)?.value).spans().map(with_both_ends).collect())
}

/// What a seed adds to its cluster's quarantine, given the `gaps` of its rescues and its record of `ended_leases`.
///
/// A lease outlasts a gap unless both its row and its deadline may be in one. A gap in the range tombstones may stand for
/// a lost quarantine.
pub(crate) fn quarantine_of(gaps: &[Gap], ended_leases: &Quarantine) -> Quarantine {
    let ends = |span: KeySpan| (span.first, [&span.last.unwrap_or_default()[..], b"\0"].concat());
    let ends: Vec<_> = KeySpan::all_of(gaps).into_iter().map(ends).collect();
    let may_lack = |table| gaps.iter().any(|gap| may_hold_rows_of(table, gap));
    let may_lack_leases = (may_lack(Table::Leases) && may_lack(Table::Deadlines))
        || gaps.iter().any(layout::may_hold_range_tombstones);
    let unread: Quarantine = ends.iter().map(|(key, end)| Span::new(key, end)).collect();
    unread.with_all_leases(may_lack_leases).union(ended_leases)
}

impl fmt::Display for LostValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\", of revision {}", self.key.escape_ascii(), self.revision)
    }
}

impl fmt::Display for KeySpan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_for_large_deletes {
            return write!(
                f,
                "all keys, but only in that those of a large delete which was still being swept may be back, \
                 and that any unreleased spans of an earlier rescue may no longer be listed"
            );
        }
        match &self.first[..] {
            [] => write!(f, "from the first key")?,
            first => write!(f, "from \"{}\"", first.escape_ascii())?,
        }
        match &self.last {
            None => write!(f, " through the last key"),
            Some(last) => write!(f, " through \"{}\"", last.escape_ascii()),
        }
    }
}
