//! Reads a donor's lists of live values.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::peers::{Holding, SlotList};
use crate::error::StoreError;
use crate::parallel::{THREADS_MAX, in_order};
use crate::slot::{Slot, id_after, id_before};

/// Takes each fetched value. That is intact, collected, lost, lacking for now, or an unconfirmed copy from this disk.
pub(crate) type TakeValue<'a> = &'a mut dyn FnMut(Slot, Holding<Bytes>) -> Result<(), StoreError>;

/// Where values come from.
pub(crate) trait ValueSource: Sync {
    /// Lists the first values among `ids` that are live.
    fn list(&self, ids: &RangeInclusive<ValueId>) -> Result<SlotList, StoreError>;

    /// About how large the live values of the entries after `index` are, with their slots.
    fn bytes_after(&self, index: Index) -> Result<u64, StoreError>;

    /// Fetches the values of `slots`, and passes them to `take` in order. An intact one matches its slot,
    /// if that has a check.
    fn fetch(&self, slots: &[Slot], take: TakeValue<'_>) -> Result<(), StoreError>;
}

/// Goes through a donor's lists in the order of the ids, and holds a few files' worth of them.
pub(super) struct Lister<'a, S> {
    source: &'a S,
    /// The ids that have yet to be listed.
    unlisted: RangeInclusive<ValueId>,
    /// Runs of entries that are left out, in order.
    left_out: VecDeque<RangeInclusive<Index>>,
    slots: VecDeque<Slot>,
    lists_at_once: usize,
    /// How many entries the next list is likely to cover, once one has been cut short.
    stride: Option<u64>,
}

impl<'a, S: ValueSource> Lister<'a, S> {
    pub fn new(source: &'a S, entries: &RangeInclusive<Index>) -> Self {
        let unlisted =
            first_id(*entries.start())..=ValueId { index: *entries.end(), ordinal: u32::MAX };
        Self {
            source,
            unlisted,
            left_out: VecDeque::new(),
            slots: VecDeque::new(),
            lists_at_once: 1,
            stride: None,
        }
    }

    /// Has it ask for several lists at once, for a caller that does little else than wait for them.
    pub fn list_ahead(&mut self) {
        self.lists_at_once = THREADS_MAX;
    }

    /// Has it act as if these runs of entries, which are in order, had no values.
    pub fn leave_out(&mut self, entries: Vec<RangeInclusive<Index>>) {
        self.left_out = entries.into();
    }

    fn list_from(&mut self, index: Index) {
        self.unlisted = first_id(index).max(*self.unlisted.start())..=*self.unlisted.end();
    }

    /// Gets the next list, unless the entries up to `last` are listed. Returns whether it did.
    fn list_more(&mut self, last: Index) -> Result<bool, StoreError> {
        while let Some(run) =
            self.left_out.pop_front_if(|run| *run.start() <= self.unlisted.start().index)
        {
            self.list_from(*run.end() + 1);
        }
        if self.unlisted.is_empty() || self.unlisted.start().index > last {
            return Ok(false);
        }
        let before_run = self.left_out.front().map(|run| id_before(first_id(*run.start())));
        let ids = *self.unlisted.start()..=before_run.unwrap_or(*self.unlisted.end());
        let (source, parts) = (self.source, self.first_parts(&ids));
        let take = |ids: &RangeInclusive<ValueId>, list: SlotList| {
            if !list.fits(ids) {
                return Err(StoreError::donor("its list of values is malformed"));
            }
            // The lists after one that was cut short would leave a gap.
            if ids.start() == self.unlisted.start() {
                let entries = list.through.index.0 - ids.start().index.0 + 1;
                self.stride = if list.through < *ids.end() {
                    Some(entries / 4 * 3)
                } else {
                    self.stride.map(|stride| stride.saturating_add(stride / 128 + 1))
                };
                let slot = |(id, len, check)| Slot::with_check(id, 0, len, check);
                self.slots.extend(list.slots.into_iter().map(slot));
                self.unlisted = id_after(list.through)..=*self.unlisted.end();
            }
            Ok(())
        };
        in_order((parts.len(), &parts), |ids| source.list(ids), take)?;
        Ok(true)
    }

    /// The consecutive parts of `ids` to ask for now.
    fn first_parts(&self, ids: &RangeInclusive<ValueId>) -> Vec<RangeInclusive<ValueId>> {
        let Some(stride) = self.stride.filter(|_| self.lists_at_once > 1) else {
            return vec![ids.clone()];
        };
        let part_from = |start: ValueId| {
            let end =
                ValueId { index: Index(start.index.0.saturating_add(stride)), ordinal: u32::MAX };
            start..=end.min(*ids.end())
        };
        let next = |part: &RangeInclusive<_>| {
            (part.end() < ids.end()).then(|| part_from(id_after(*part.end())))
        };
        std::iter::successors(Some(part_from(*ids.start())), next)
            .take(self.lists_at_once)
            .collect()
    }

    /// The next values, up to those of the entry `last`.
    pub fn peek_through(&mut self, last: Index) -> Result<&[Slot], StoreError> {
        while self.list_more(last)? {}
        let slots = self.slots.make_contiguous();
        Ok(&slots[..slots.partition_point(|slot| slot.id.index <= last)])
    }

    pub fn skip_through(&mut self, last: Index) {
        self.slots.drain(..self.slots.partition_point(|slot| slot.id.index <= last));
        self.list_from(last + 1);
    }

    /// Takes the values of the next whole entries up to `last`, until they have `bytes_max`.
    pub fn take_file(
        &mut self,
        last: Index,
        bytes_max: u64,
    ) -> Result<Option<Vec<Slot>>, StoreError> {
        let (mut taken, mut bytes, mut last) = (Vec::new(), 0, last);
        loop {
            while let Some(slot) = self.slots.pop_front_if(|slot| slot.id.index <= last) {
                bytes += u64::from(slot.len);
                if bytes >= bytes_max {
                    last = slot.id.index;
                }
                taken.push(slot);
            }
            if !self.list_more(last)? {
                return Ok((!taken.is_empty()).then_some(taken));
            }
        }
    }
}

fn first_id(index: Index) -> ValueId {
    ValueId { index, ordinal: 0 }
}
