//! Makes the rows of leases agree again, after a rescue that could not read all rows.
//!
//! Any row may then be gone, or be an older one. A lease without its deadline would never end, and nor would a
//! key without its lease. A deadline too many does no harm.
//!
//! Only a row that is known to be the latest may limit a lease's life. A client revokes a lease of a minute, and
//! grants one of a week with the same id. An older row or deadline would end that one after a minute.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use prost::Message;

use super::calls::TTL_SECONDS_MAX;
use super::clock::{self, Clock};
use super::rows::{Lease, deadline_key, lease_key};
use crate::rows::keys::Row;
use crate::rows::table::Table;

/// A row to set: its table, its key and its value.
type NewRow = (Table, Bytes, Bytes);

/// Whether a block that cannot be read may hold a later version of some rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Age {
    /// None does.
    Latest,
    /// One may.
    Unknown,
}

/// Is shown every row that a rescue keeps, in any order, and says which to add.
#[derive(Default)]
pub struct Repair {
    /// The leases that keys name, those whose rows may be older ones, and those that have their latest rows.
    named: BTreeSet<i64>,
    doubted: BTreeSet<i64>,
    found: BTreeSet<i64>,
    /// The latest deadline of each lease.
    deadlines: BTreeMap<i64, u64>,
    last_renewal: u64,
    clock: Clock,
}

impl Repair {
    /// Notes that clients can see a key with this lease.
    pub fn note_key_of(&mut self, lease: i64) {
        self.named.insert(lease);
    }

    /// Returns the row that must exist because this one does.
    pub fn note(
        &mut self,
        table: Table,
        Row { mut key, value, .. }: Row<'_>,
        age: Age,
    ) -> Option<NewRow> {
        match table {
            Table::Leases => {
                let (id, lease) = (key.try_get_i64().ok()?, Lease::decode(value?).ok()?);
                match age {
                    Age::Latest => self.found.insert(id),
                    Age::Unknown => self.doubted.insert(id),
                };
                self.last_renewal = self.last_renewal.max(lease.renewed_at);
                Some((Table::Deadlines, deadline_key(lease.due_at, id), Bytes::new()))
            }
            Table::Deadlines => {
                let (at, id) = (key.try_get_u64().ok()?, key.try_get_i64().ok()?);
                let latest = self.deadlines.entry(id).or_default();
                *latest = at.max(*latest);
                None
            }
            Table::Settings if key == clock::KEY => {
                self.clock = Clock::decode(value?).ok()?;
                None
            }
            _ => None,
        }
    }

    /// Returns the clock, and the leases whose rows are gone or in doubt. They must be written after all other rows.
    ///
    /// Such a lease's TTL is not known, and its holder may still count on it. So it gets the longest that it can have
    /// had. Its own deadline bounds that, since it is one TTL after some time on a clock that began at 0.
    pub fn finish(mut self, deadlines: Age) -> Vec<NewRow> {
        match deadlines {
            // They then say which leases there are. Any other had ended, and its older row may end it again.
            Age::Latest => self.doubted = self.deadlines.keys().copied().collect(),
            Age::Unknown => self.deadlines.clear(),
        }
        if self.named.is_empty() && self.doubted.is_empty() && self.found.is_empty() {
            return Vec::new();
        }
        let mut clock = self.clock;
        clock.now = clock.now.max(self.last_renewal);
        // An older row of a lease lacks its last renewal, and may name a deadline that has long been swept.
        clock.all_renewed_at = clock.now;
        clock.swept = 0;
        let mut rows = vec![(Table::Settings, clock::KEY.into(), clock.encode_to_vec().into())];

        for &id in (&self.named | &self.doubted).difference(&self.found) {
            let millis_max = self.deadlines.get(&id).unwrap_or(&u64::MAX);
            let ttl = (millis_max / 1000).cast_signed().min(TTL_SECONDS_MAX);
            let mut lease = Lease { ttl, renewed_at: clock.now, ..Lease::default() };
            lease.due_at = lease.ends_at(&clock);
            rows.push((Table::Leases, lease_key(id), lease.encode_to_vec().into()));
            rows.push((Table::Deadlines, deadline_key(lease.due_at, id), Bytes::new()));
        }
        rows
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Meta;

    /// The TTL that a lease without keys is granted again with, given its row of a minute and its deadline.
    fn ttl_after(row: Option<Age>, deadline: Option<u64>, deadlines: Age) -> Option<i64> {
        let mut repair = Repair::default();
        let mut note = |table, key: Bytes, value: &[u8], age| {
            repair.note(table, Row::new(table, &key, Meta::default(), value), age);
        };
        if let Some(age) = row {
            note(
                Table::Leases,
                lease_key(1),
                &Lease { ttl: 60, ..Lease::default() }.encode_to_vec(),
                age,
            );
        }
        if let Some(at) = deadline {
            note(Table::Deadlines, deadline_key(at, 1), &[], deadlines);
        }
        let (.., value) = repair.finish(deadlines).into_iter().find(|it| it.0 == Table::Leases)?;
        Some(Lease::decode(value).unwrap().ttl)
    }

    #[test]
    fn only_rows_that_are_known_to_be_the_latest_limit_a_lease() {
        use Age::{Latest, Unknown};
        assert_eq!(ttl_after(Some(Latest), Some(900_000), Unknown), None);
        assert_eq!(ttl_after(Some(Unknown), None, Latest), None);
        assert_eq!(ttl_after(Some(Unknown), Some(900_000), Latest), Some(900));
        assert_eq!(ttl_after(None, Some(900_000), Latest), Some(900));
        assert_eq!(ttl_after(Some(Unknown), Some(900_000), Unknown), Some(TTL_SECONDS_MAX));
    }
}
