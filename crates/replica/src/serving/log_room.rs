//! Keeps a node with a nearly full disk from accepting entries that its log could not write.
//!
//! The log works in order, so a vote cannot be saved while an append waits for room. C is full and takes a backlog, and
//! the leader reboots. If C's log were stuck in that backlog, an election that needed C's vote would never end.
//! So entries wait outside the log: a follower drops them and asks again, and a leader leaves its writes queued.

use crate::config::ELECTION_TICKS;

/// What an append may take beyond its entries, because each fsync pads the log to a block.
const PADDING_BYTES: u64 = 4096;
/// No append begins once this part of the room is spent, until the disk has been measured again. So a backlog cannot
/// outrun the measurements, or the state, which needs room for the same entries.
const PARTS_PER_MEASUREMENT: u64 = 8;
/// A snapshot and a truncation make room within this time, if they can: 2.4 s by default.
const WAIT_TICKS_MAX: u64 = 8 * ELECTION_TICKS;

/// How much more the log may take. There is no limit unless the node has raised the alarm.
#[derive(Default)]
pub(crate) struct LogRoom {
    limit_bytes: Option<u64>,
    spent_bytes: u64,
    wait: Option<Wait>,
}

/// An append that does not fit.
#[derive(Clone, Copy)]
struct Wait {
    bytes: u64,
    ticks: u64,
}

impl LogRoom {
    /// The disk has just been measured. The `unwritten_bytes` were accepted, and are not on it yet.
    pub fn set(&mut self, room_bytes: Option<u64>, unwritten_bytes: u64) {
        self.limit_bytes = room_bytes.map(|bytes| bytes.saturating_sub(unwritten_bytes));
        self.spent_bytes = 0;
        self.wait = self.wait.filter(|wait| !self.fits(wait.bytes));
    }

    pub fn tick(&mut self) {
        self.wait = self.wait.map(|wait| Wait { ticks: wait.ticks + 1, ..wait });
    }

    /// Whether another append may begin now.
    pub fn is_open(&self) -> bool {
        self.limit_bytes.is_none_or(|limit| self.spent_bytes <= limit / PARTS_PER_MEASUREMENT)
            && self.fits(self.spent_bytes)
    }

    /// Returns whether a follower takes an append, and charges it if so.
    pub fn admit(&mut self, bytes: impl FnOnce() -> u64) -> bool {
        if self.limit_bytes.is_none() {
            return true;
        }
        let bytes = bytes();
        let is_admitted = self.is_open() && self.fits(self.spent_bytes + bytes);
        self.note_wanted(bytes);
        if is_admitted {
            self.charge(bytes);
        }
        is_admitted
    }

    /// Charges a leader's entry. It learns the size only when it can no longer refuse.
    pub fn charge(&mut self, bytes: u64) {
        self.spent_bytes += bytes + PADDING_BYTES;
    }

    /// The next append has at least this size. It begins a wait if all the room would not hold it.
    pub fn note_wanted(&mut self, bytes: u64) {
        let ticks = self.wait.map_or(0, |wait| wait.ticks);
        self.wait = (!self.fits(bytes)).then_some(Wait { bytes, ticks });
    }

    /// Whether the wait is half over, so that the node must give up what it keeps for others.
    pub fn is_pressed(&self) -> bool {
        self.wait.is_some_and(|wait| wait.ticks >= WAIT_TICKS_MAX / 2)
    }

    /// The room that an append has awaited for too long, if one has.
    pub fn overdue_bytes(&self) -> Option<u64> {
        self.wait.filter(|wait| wait.ticks >= WAIT_TICKS_MAX).map(|wait| wait.bytes + PADDING_BYTES)
    }

    fn fits(&self, bytes: u64) -> bool {
        self.limit_bytes.is_none_or(|limit| bytes + PADDING_BYTES <= limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_room(bytes: u64) -> LogRoom {
        let mut room = LogRoom::default();
        room.set(Some(bytes), 0);
        room
    }

    #[test]
    fn without_a_limit_nothing_is_even_measured() {
        let mut room = LogRoom::default();
        room.charge(1 << 40);
        assert!(room.is_open() && room.admit(|| unreachable!()));
    }

    #[test]
    fn appends_of_any_sizes_never_take_more_than_the_room() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let mut free_bytes = rng.u64(..4 << 20);
            let mut room = with_room(free_bytes);
            for _ in 0..2000 {
                let bytes = rng.u64(..300 << 10) >> rng.u32(..12);
                if room.admit(|| bytes) {
                    free_bytes = free_bytes.checked_sub(bytes.next_multiple_of(4096)).unwrap();
                } else if rng.bool() {
                    room.set(Some(free_bytes), 0);
                }
            }
            assert!(free_bytes < 64 << 10, "{free_bytes} bytes were never used");
        }
    }

    #[test]
    fn one_append_may_take_all_the_room_but_many_take_only_a_part() {
        assert!(with_room(1 << 20).admit(|| (1 << 20) - PADDING_BYTES));
        let mut room = with_room(1 << 20);
        assert_eq!((0..100).filter(|_| room.admit(|| 60 << 10)).count(), 3);
        (0..WAIT_TICKS_MAX).for_each(|_| room.tick());
        assert_eq!(room.overdue_bytes(), None, "they wait only for a measurement");
    }

    #[test]
    fn what_the_log_has_yet_to_write_has_taken_its_room() {
        let mut room = LogRoom::default();
        room.set(Some(1 << 20), 1 << 20);
        assert!(!room.is_open());
    }

    #[test]
    fn a_wait_outlasts_measurements_and_repeats_until_there_is_room() {
        let mut room = with_room(10_000);
        for _ in 0..WAIT_TICKS_MAX {
            assert!(!room.admit(|| 20_000) && room.overdue_bytes().is_none());
            room.set(Some(20_000), 0);
            room.tick();
        }
        assert_eq!(room.overdue_bytes(), Some(20_000 + PADDING_BYTES));
        room.set(room.overdue_bytes(), 0);
        assert!(!room.is_pressed() && room.admit(|| 20_000));
    }
}
