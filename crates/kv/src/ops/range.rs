//! Answers one `Range` request, using little more memory than its response may take.

use std::cmp::Ordering;

use bytes::Bytes;
use tidemark_etcd::pb::RangeResponse;
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};

use crate::ops::op::{Range, RangeOptions};
use crate::rows::budget::{ByteBudget, ROW_OVERHEAD_BYTES};
use crate::{Keys, Meta, Refusal, Row, Table, scan_while};

/// The `count` of a response whose scan ended before its span did. No true count is negative, so a
/// caller cannot take it for one.
pub const NOT_COUNTED: i64 = -1;

/// A scan counts this many rows beyond its page one by one, and then [asks for the count](Keys::count). That costs
/// about as much again.
pub(crate) const ROWS_COUNTED_MAX: usize = 2048;

/// Whether a scan goes on after its page is full, only to count the keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Count {
    /// As in etcd, `count` is the number of keys in the span, whatever the limit and the filters.
    Exact,
    /// The scan ends as soon as `kvs` and `more` are known.
    Skip,
}

/// The response to `range`, without its header. Large values are read only for the keys returned.
pub(crate) fn answer(
    keys: &impl Keys,
    range: &Range<&[u8]>,
    wanted: Count,
    budget: &mut ByteBudget,
) -> Result<RangeResponse, Refusal> {
    let (request, span) = (&range.options, range.span());
    let mut selection = Selection::new(request, budget.remaining());
    let (mut visited, mut beyond_page, mut count) = (0, 0, None);
    scan_while(keys, (Table::Keys, span), |row| {
        visited += 1;
        if !request.count_only {
            selection.offer(keys, row)?;
        }
        beyond_page += usize::from(request.count_only || selection.is_final());
        if wanted == Count::Skip && selection.is_final() {
            count = Some(NOT_COUNTED);
        } else if beyond_page == ROWS_COUNTED_MAX {
            count = keys.count(span)?.map(u64::cast_signed);
        }
        Ok(count.is_none())
    })?;
    let count = count.unwrap_or(visited);
    selection.keep_best();

    let mut unread = Vec::new();
    for Hit { key, meta, value } in &selection.hits {
        let value_len = if request.keys_only { 0 } else { meta.value_len };
        budget.take(ROW_OVERHEAD_BYTES + key.len() + value_len)?;
        if value.is_none() && !request.keys_only {
            unread.push((&key[..], *meta));
        }
    }
    let mut read = keys.values(&unread)?.into_iter();
    let key_value = |Hit { key, meta, value }| {
        let value = if request.keys_only { None } else { value.or_else(|| read.next()) };
        meta.key_value(key, value.unwrap_or_default())
    };
    let kvs = selection.hits.into_iter().map(key_value).collect();
    Ok(RangeResponse { header: None, kvs, more: selection.matched > selection.limit, count })
}

/// Whether answering `request` looks at values.
pub(crate) fn reads_values(request: &RangeOptions) -> bool {
    !request.count_only && (!request.keys_only || request.sort_target == SortTarget::Value)
}

/// A row that matches the request, and may be returned.
struct Hit {
    key: Bytes,
    meta: Meta,
    value: Option<Bytes>,
}

impl Hit {
    fn bytes(&self) -> usize {
        ROW_OVERHEAD_BYTES + self.key.len() + self.value.as_ref().map_or(0, Bytes::len)
    }
}

/// The best `limit` rows so far, and some that have not been compared with them yet.
struct Selection<'a> {
    request: &'a RangeOptions,
    limit: usize,
    /// Rows that match after this many cannot be among the best.
    candidates_max: usize,
    /// Whether rows arrive in the order asked for.
    in_order: bool,
    matched: usize,
    hits: Vec<Hit>,
    bytes: usize,
    bytes_max: usize,
}

impl<'a> Selection<'a> {
    fn new(request: &'a RangeOptions, bytes_max: usize) -> Self {
        let limit = if request.limit > 0 { request.limit as usize } else { usize::MAX };
        let order = request.sort_order;
        let in_order = request.sort_target == SortTarget::Key && order != SortOrder::Descend;
        let candidates_max = if in_order {
            limit
        } else if order == SortOrder::None && request.filters() == [0; 4] {
            // Given a sort target but no order, etcd sorts only one key more than the limit.
            limit.saturating_add(1)
        } else {
            usize::MAX
        };
        let hits = Vec::new();
        Self { request, limit, candidates_max, in_order, matched: 0, hits, bytes: 0, bytes_max }
    }

    /// Whether no further row can change the hits, or whether there are more than the limit.
    fn is_final(&self) -> bool {
        self.matched > self.candidates_max
    }

    fn offer(&mut self, keys: &impl Keys, row: Row<'_>) -> Result<(), Refusal> {
        let request = self.request;
        let within = |value, min, max| (min == 0 || value >= min) && (max == 0 || value <= max);
        let Meta { create_revision, mod_revision, .. } = row.meta;
        if !within(mod_revision, request.min_mod_revision, request.max_mod_revision)
            || !within(create_revision, request.min_create_revision, request.max_create_revision)
        {
            return Ok(());
        }
        self.matched += 1;
        if self.is_final() {
            return Ok(());
        }

        let will_return = !request.keys_only && (self.in_order || request.limit <= 0);
        let value = if request.sort_target == SortTarget::Value {
            Some(row.load(keys)?)
        } else {
            row.value.filter(|_| will_return).map(Bytes::copy_from_slice)
        };
        let hit = Hit { key: Bytes::copy_from_slice(row.key), meta: row.meta, value };
        self.bytes += hit.bytes();
        self.hits.push(hit);

        // The slack keeps a selection that only just fits from being sorted again at every row.
        if self.hits.len() / 2 > self.limit || self.bytes > self.bytes_max + self.bytes_max / 4 {
            self.keep_best();
            ByteBudget::new(self.bytes_max).take(self.bytes)?;
        }
        Ok(())
    }

    /// The sort is stable, so ties stay in key order. etcd does the same for up to twelve keys,
    /// and leaves their order open beyond that.
    fn keep_best(&mut self) {
        if self.in_order {
            return;
        }
        let (target, order) = (self.request.sort_target, self.request.sort_order);
        self.hits.sort_by(|a, b| {
            if order == SortOrder::Descend {
                ascending(target, b, a)
            } else {
                ascending(target, a, b)
            }
        });
        self.hits.truncate(self.limit);
        self.bytes = self.hits.iter().map(Hit::bytes).sum();
    }
}

fn ascending(target: SortTarget, a: &Hit, b: &Hit) -> Ordering {
    match target {
        SortTarget::Key => a.key.cmp(&b.key),
        SortTarget::Version => a.meta.version.cmp(&b.meta.version),
        SortTarget::Create => a.meta.create_revision.cmp(&b.meta.create_revision),
        SortTarget::Mod => a.meta.mod_revision.cmp(&b.meta.mod_revision),
        SortTarget::Value => a.value.cmp(&b.value),
    }
}
