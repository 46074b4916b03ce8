//! Lets the MANIFEST say which kinds of rows a flush has written, in case none of its table can be read.
//!
//! The MANIFEST has each table's first and last key. An idle node's table has records on both sides of the rows,
//! so by those alone its loss would make all keys a missing span. A flush that changes no client's key therefore
//! ends with a *mark*: the deletion of a key that sorts after all records, and names what the table has.
//!
//! A compaction carries a mark into a table with other rows. But all records of one flush share a sequence number,
//! and the MANIFEST has each table's lowest and highest. A mark counts only if those are equal, and not reset to 0.

use tidemark_kv::{Quarantine, Table};

use super::layout::{ENDED_LEASES_KEY, GAPS_KEY, Gap, OTHER_ROW, ROW, split_row_key};

const MARK: u8 = b'~';

/// What a table may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Contents {
    NoRows,
    /// Rows that decide about no client's key, such as those of leases and users.
    OtherRows,
    Anything,
}

impl Contents {
    /// Those of a table that has only the record with this key.
    pub fn of_record(key: &[u8]) -> Self {
        match split_row_key(key) {
            Some((Table::Keys | Table::RangeTombstones, _) | Quarantine::ROW) => Self::Anything,
            Some(_) => Self::OtherRows,
            None if key == GAPS_KEY || key == ENDED_LEASES_KEY => Self::Anything,
            None => Self::NoRows,
        }
    }

    /// Those of a table with this last key, and this lowest and highest sequence number.
    pub fn of_table(last_key: &[u8], [lowest, highest]: [u64; 2]) -> Self {
        let is_one_flush = lowest == highest && lowest > 0;
        let is_marked = |it: &Self| is_one_flush && it.mark() == Some(last_key);
        [Self::NoRows, Self::OtherRows].into_iter().find(is_marked).unwrap_or(Self::Anything)
    }

    /// The key whose deletion ends a flush with these contents.
    pub fn mark(self) -> Option<&'static [u8]> {
        match self {
            Self::NoRows => Some(&[MARK, 0]),
            Self::OtherRows => Some(&[MARK, 1]),
            Self::Anything => None,
        }
    }

    /// The parts of `gap` in which a table with these contents may have records.
    pub fn parts_of(self, (first, last): &Gap) -> Vec<Gap> {
        let prefixes: &[_] = match self {
            Self::NoRows => &[(0, ROW - 1), (ROW + 1, OTHER_ROW - 1), (GAPS_KEY[0] + 1, MARK)],
            Self::OtherRows => &[(0, ROW - 1), (ROW + 1, MARK)],
            Self::Anything => return vec![(first.clone(), last.clone())],
        };
        let clip = |&(from, through): &(u8, u8)| {
            (first.clone().max([from].into()), last.clone().min([through, u8::MAX].into()))
        };
        prefixes.iter().map(clip).filter(|(first, last)| first <= last).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_says_nothing_of_a_table_that_has_records_of_another_flush() {
        let mark = Contents::NoRows.mark().unwrap();
        assert_eq!(Contents::of_table(mark, [7, 7]), Contents::NoRows);
        for sequences in [[6, 7], [0, 7], [0, 0]] {
            assert_eq!(Contents::of_table(mark, sequences), Contents::Anything);
        }
    }
}
