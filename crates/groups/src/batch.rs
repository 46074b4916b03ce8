//! Operations on any groups, which take effect together.

use foldhash::HashMap;
use tidemark_log::{Entry, Error, Index, Meta, Position, Result, Terms};

use crate::GroupId;
use crate::change::{Change, States};
use crate::places::{RECORD_OVERHEAD, Sizes};

/// The log's own limit, less the byte that some kinds need.
const PAYLOAD_BYTES_MAX: usize = (1 << 30) - RECORD_OVERHEAD as usize - 1;

/// Operations for [`Groups::submit`](crate::Groups::submit), in order. A crash keeps all of them or none.
///
/// Each does what the [`Op`](tidemark_log::Op) of its name does to a log of its own.
#[derive(Clone, Debug, Default)]
#[must_use = "it does nothing until it is submitted"]
pub struct Batch {
    pub(crate) changes: Vec<(GroupId, Change)>,
    pub(crate) entries: Vec<Entry>,
    /// Those of the last append.
    pub(crate) sizes: Sizes,
}

impl Batch {
    /// Adds entries that follow the group's last one without a gap.
    pub fn append(&mut self, group: GroupId, entries: Vec<Entry>) -> &mut Self {
        for entry in &entries {
            let size = record_bytes(entry);
            let run = match self.changes.last_mut() {
                Some((id, Change::Append { first, count, bytes }))
                    if (*id, first.term) == (group, entry.term)
                        && entry.index.0.checked_sub(first.index.0) == Some((*count).into()) =>
                {
                    Some((count, bytes))
                }
                _ => None,
            };
            if self.sizes.joins(size, run.as_ref().map(|(count, bytes)| (**count, **bytes)))
                && let Some((count, bytes)) = run
            {
                *count += 1;
                *bytes += size as u32;
            } else {
                let (first, bytes) = (entry.position(), size as u32);
                self.changes.push((group, Change::Append { first, count: 1, bytes }));
            }
        }
        if self.entries.is_empty() {
            self.entries = entries;
        } else {
            self.entries.extend(entries);
        }
        self
    }

    /// Removes the group's entries from `from` on.
    pub fn truncate_suffix(&mut self, group: GroupId, from: Index) -> &mut Self {
        self.push(group, Change::TruncateSuffix(from))
    }

    /// Removes exactly the group's entries up to `through`, or all if it has fewer.
    pub fn truncate_prefix(&mut self, group: GroupId, through: Index) -> &mut Self {
        self.push(group, Change::TruncatePrefix(through.min(Index::BASE_MAX + (1 << 59))))
    }

    /// Empties the group's log. Its next entry will follow `base`.
    pub fn reset(&mut self, group: GroupId, base: Position) -> &mut Self {
        self.push(group, Change::Reset(base))
    }

    /// Replaces the group's meta record. Its term must not fall, and a vote must stand until the term rises.
    pub fn save(&mut self, group: GroupId, meta: Meta) -> &mut Self {
        self.push(group, Change::Save(meta))
    }

    /// Makes an empty group, as a split does.
    pub fn create(&mut self, group: GroupId, meta: Meta) -> &mut Self {
        self.push(group, Change::Create(meta))
    }

    /// Drops a group **with its vote.** The same member must never take part in that Raft group again.
    pub fn remove(&mut self, group: GroupId) -> &mut Self {
        self.push(group, Change::Remove)
    }

    pub(crate) fn push(&mut self, group: GroupId, change: Change) -> &mut Self {
        self.changes.push((group, change));
        self
    }

    /// Checks each change against its group as the earlier ones leave it.
    pub(crate) fn check(&self, states: &States, session: u64) -> Result<()> {
        if let Some(entry) = self.entries.iter().find(|it| it.payload.len() > PAYLOAD_BYTES_MAX) {
            let (index, bytes) = (entry.index, entry.payload.len());
            return Err(Error::TooLarge { index, bytes, bytes_max: PAYLOAD_BYTES_MAX });
        }
        let nothing = (Terms::default(), Meta::default());
        // The groups that earlier changes have touched. `None` is one that they have removed.
        let mut drafts = HashMap::<GroupId, Option<(Terms, &Meta)>>::default();
        for (number, (id, change)) in self.changes.iter().enumerate() {
            let refusal = |problem| Err(Error::Group { id: *id, problem });
            let group = match (drafts.get(id), states.get(id)) {
                (Some(draft), _) => draft.as_ref().map(|(terms, meta)| (terms, *meta)),
                (None, Some(state))
                    if state.header.opened_in != session
                        && !matches!(
                            change,
                            Change::Open(_) | Change::Create(_) | Change::Remove
                        ) =>
                {
                    return refusal("has a verdict that the host has not seen: open it first");
                }
                (None, state) => state.map(|it| (&it.terms, &it.header.meta)),
            };
            let (terms, meta) = match (group, change) {
                (None, Change::Create(_)) => (&nothing.0, &nothing.1),
                (Some(_), Change::Create(_)) => return refusal("exists already"),
                (None, _) => return refusal("does not exist"),
                (Some(group), _) => group,
            };
            change.check(terms, meta)?;
            if number + 1 == self.changes.len() {
                break;
            }
            let copy = (!drafts.get(id).is_some_and(Option::is_some)).then(|| terms.clone());
            let draft = drafts.entry(*id).or_default();
            let (terms, meta) = draft.get_or_insert_with(|| (copy.unwrap_or_default(), meta));
            match change {
                &Change::Append { first, count, .. } => {
                    terms.push(Position { index: first.index + (count - 1).into(), ..first });
                }
                Change::TruncateSuffix(from) => terms.truncate_suffix(*from),
                Change::TruncatePrefix(through) => terms.truncate_prefix(*through),
                Change::Reset(base) => *terms = Terms::new(*base),
                Change::Save(new) | Change::Open(new) | Change::Create(new) => *meta = new,
                Change::Remove => *draft = None,
                Change::Close(_) | Change::Commit(_) | Change::Summary(_) => {}
            }
        }
        Ok(())
    }
}

pub(crate) fn record_bytes(entry: &Entry) -> u64 {
    RECORD_OVERHEAD + entry.payload.len() as u64
}
