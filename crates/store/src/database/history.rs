//! Decides a database's *floor*: the oldest revision that it can read. It does no I/O and reads no clock.
//!
//! Every view pins the collector's horizon at its floor. That alone keeps old values, in the files where
//! they already are, and [undo records](crate::rows::rocks::undo). The floor rises for four reasons.
//!
//! | Reason | The floor rises to |
//! |---|---|
//! | Time passes | What was applied [`StoreConfig::history`](crate::StoreConfig::history) ago |
//! | `Compact`, or a disk that is short of space | That revision or the present one, after a [grace](GRACE) |
//! | A repair cannot go on until some old value is garbage | The entry that replaced it |
//! | The database is new: fetched, mended, rescued, restored or upgraded | What it has applied |
//!
//! Only the time for which the node runs counts, so neither an outage nor a wrong clock shortens history.
//!
//! The floor is saved with the next rows, and so may fall back in a crash. That is safe, because nothing is
//! dropped before the tables or the list of blob files durably say so, and a database opens no lower than that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::varint::{self, numbers};

/// The applied index is noted this many times in each window. History lasts up to one interval longer.
const MARKS_PER_WINDOW: u32 = 60;
/// A watcher that is up to date has this long to read the previous values of its events.
const GRACE: Duration = Duration::from_secs(1);

/// The floor of one database, and what will raise it.
#[derive(Debug)]
pub(crate) struct Retention {
    /// The [source](crate::files::directory::Generation::source) of the database.
    source: u64,
    window: Duration,
    floor: Index,
    /// The last entry whose undo records were [left out](Self::note_undo_left_out). It may be above the floor.
    pub undo_lacks_through: Index,
    /// The applied index at the end of each recent interval, oldest first.
    marks: VecDeque<Index>,
    marked_at: Instant,
    /// The revision of the last `Compact` that has been applied.
    pub compacted: Index,
    /// The floor will rise to this index at that time.
    after_grace: (Index, Instant),
    /// Whether the database's record is out of date.
    has_changed: bool,
}

/// What a database holds as it opens.
#[derive(Clone, Copy)]
pub(crate) struct Found<'a> {
    pub source: u64,
    /// The last result of [`Retention::take_record`] in its rows. It is empty if there is none.
    pub record: &'a [u8],
    pub applied: Index,
    /// What was replaced up to this entry may be gone.
    pub collected: Index,
}

impl Found<'_> {
    /// A record counts only in the database that wrote it.
    ///
    /// A rescue copies the floor, but not an unreadable block of undo records. A past read would lack those keys.
    fn own_record(mut self) -> Option<(Index, VecDeque<Index>)> {
        let [source, floor] = numbers(&mut self.record)?;
        let marks = std::iter::from_fn(|| numbers(&mut self.record).map(|[mark]| Index(mark)));
        mutant!(InheritFloor => return Some((Index(floor), marks.collect())));
        (source == self.source).then(|| (Index(floor), marks.collect()))
    }

    /// A database opens with its floor at or above all that has been collected.
    ///
    /// The floor rises to 10 on an idle node, a value that entry 8 replaced is collected, and the node restarts.
    /// Its record still says 5, and a read at revision 6 would not find that value.
    fn floor_above_collected(self, recorded: Index) -> Index {
        mutant!(ReopenBelowCollected => return recorded);
        recorded.max(self.collected)
    }
}

/// The floor in a [record](Retention::take_record), if the database with this `source` has written that.
pub(crate) fn floor_in(record: &[u8], source: u64) -> Option<Index> {
    let found = Found { source, record, applied: Index(0), collected: Index(0) };
    found.own_record().map(|(floor, _)| floor)
}

impl Retention {
    pub fn new(found: Found<'_>, window: Duration, now: Instant) -> Self {
        let own = found.own_record().filter(|_| !window.is_zero());
        let (recorded, marks) = own.unwrap_or((found.applied, VecDeque::new()));
        Self {
            source: found.source,
            window,
            floor: found.floor_above_collected(recorded),
            undo_lacks_through: Index(0),
            marks,
            marked_at: now,
            compacted: Index(0),
            after_grace: (Index(0), now),
            has_changed: !window.is_zero() || !found.record.is_empty(),
        }
    }

    /// Whether undo records are written at all.
    pub fn keeps_history(&self) -> bool {
        !self.window.is_zero()
    }

    /// The floor of a view that has `applied` this index.
    pub fn floor(&self, applied: Index) -> Index {
        if self.keeps_history() { self.floor.min(applied) } else { applied }
    }

    /// Where the floor would be if only time had raised it. A new database does not know the age of any revision.
    pub fn retained_from(&self, applied: Index) -> Index {
        match self.marks.front() {
            _ if !self.keeps_history() => applied,
            Some(oldest) if self.marks.len() >= MARKS_PER_WINDOW as usize => *oldest,
            _ => Index(0),
        }
    }

    pub fn raise_floor(&mut self, index: Index) {
        self.has_changed |= index > self.floor && self.keeps_history();
        self.floor = self.floor.max(index);
    }

    /// Notes that entries up to `index` are applied without their undo records. The floor follows after its grace,
    /// since watchers need only the old values. But the record that goes with those entries has the higher one.
    ///
    /// Entry 10 frees a slot on a full disk, and the node restarts with room. If its floor were still 5, a read at
    /// revision 9 would show the slot as free.
    pub fn note_undo_left_out(&mut self, index: Index) {
        self.undo_lacks_through = index;
        self.has_changed = true;
    }

    /// Lets time pass, and raises the floor as far as is due.
    pub fn advance(&mut self, applied: Index, is_short_of_space: bool, now: Instant) {
        if self.keeps_history() && now - self.marked_at >= self.window / MARKS_PER_WINDOW {
            self.marked_at = now;
            self.has_changed = true;
            self.marks.push_back(applied);
            if self.marks.len() > MARKS_PER_WINDOW as usize {
                let oldest = self.marks.pop_front().expect("there are many");
                self.raise_floor(oldest);
            }
        }
        let (unwanted, due) = self.after_grace;
        if due <= now {
            self.raise_floor(unwanted);
            // A watch may start at the compacted revision, and then needs what that replaced.
            let before_compacted = Index(self.compacted.0.saturating_sub(1));
            let unwanted = if is_short_of_space { applied } else { before_compacted };
            self.after_grace = (unwanted, now + GRACE);
        }
    }

    /// The record that must be written with the next rows, if there is one.
    pub fn take_record(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_changed).then(|| {
            let mut record = Vec::new();
            if self.keeps_history() {
                varint::put(&mut record, &[self.source, self.floor.max(self.undo_lacks_through).0]);
                self.marks.iter().for_each(|mark| varint::put(&mut record, &[mark.0]));
            }
            record
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_mins(10);

    fn open(record: &[u8], applied: u64, window: Duration, now: Instant) -> Retention {
        let found = Found { source: 1, record, applied: Index(applied), collected: Index(0) };
        Retention::new(found, window, now)
    }

    #[test]
    fn the_floor_trails_by_the_window_across_restarts_and_outages() {
        let mut now = Instant::now();
        let (mut retention, mut record) = (open(&[], 0, WINDOW, now), Vec::new());
        for second in 1..3000_u64 {
            now += Duration::from_secs(1);
            retention.advance(Index(second), false, now);
            record = retention.take_record().unwrap_or(record);
            if second % 333 == 0 {
                now += 10 * WINDOW;
                retention = open(&record, second, WINDOW, now);
            }
            let kept = second - retention.floor(Index(second)).0;
            assert!((second.min(600)..630).contains(&kept), "{kept} s are kept after {second} s");
            let retained = second - retention.retained_from(Index(second)).0;
            assert!((second.min(590)..=kept).contains(&retained), "{retained} s after {second} s");
        }
    }

    #[test]
    fn a_compaction_and_a_full_disk_raise_the_floor_only_after_the_grace() {
        let now = Instant::now();
        let mut retention = open(&[], 0, WINDOW, now);
        retention.compacted = Index(5);
        for (graces, is_short, floor) in [(0, false, 0), (1, false, 4), (2, true, 4), (3, true, 9)]
        {
            retention.advance(Index(9), is_short, now + graces * GRACE);
            assert_eq!(retention.floor(Index(9)), Index(floor));
        }
    }

    #[test]
    fn a_run_without_history_leaves_no_floor_for_the_next() {
        let now = Instant::now();
        let record = open(&[], 0, WINDOW, now).take_record().unwrap();
        let record = open(&record, 5, Duration::ZERO, now).take_record().unwrap();
        assert_eq!(open(&record, 9, WINDOW, now).floor(Index(12)), Index(9));
    }
}
