//! Shares out the last room on a disk, so that neither the log nor the state meets a full one. Does no I/O.
//!
//! | Claim, in order | Why |
//! |---|---|
//! | The last piece of the ballast | A restart needs it. Only an exhausted node releases it |
//! | The *floor* | Votes, lists and the heads of segments are written without asking |
//! | One snapshot | The log can be truncated only after one |
//! | A fetch of the state | A node that is behind the leader's log applies nothing without it |
//! | The log's entries | They get the rest, and wait if that is too little |
//!
//! A claim that cannot be met holds nothing back. A node has 30 MB of rows in memory and 8 MiB free. If that room were
//! kept for their snapshot, the node would take no delete, and no snapshot either.

use std::time::{Duration, Instant};

/// What a node needs free to open its log and its state, and to go on writing small entries.
pub(super) const WORKING_BYTES: u64 = 1 << 20;
/// It includes the slack that the store wants beside a snapshot.
const FLOOR_BYTES: u64 = WORKING_BYTES / 2;
/// The ballast goes in pieces of at least this part, and no faster than one in each pause. Whatever has filled the
/// disk may take each piece too.
const BALLAST_PIECES: u64 = 16;
const RELEASE_PAUSE: Duration = Duration::from_secs(1);
/// A disk with less than this has a writer that ignores the floor. Room that appears soon afterwards may vanish again.
const TAKEN_BYTES: u64 = FLOOR_BYTES / 8;
const DISTRUST_TIME: Duration = Duration::from_millis(500);

/// What is waiting for room, which decides how much of the ballast may go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Need {
    /// Nothing has waited for long. An eighth of the ballast stays.
    #[default]
    None,
    /// An append of this size is overdue.
    Append(u64),
    /// The node is exhausted.
    Restart,
}

/// One measurement of a disk, and the claims on it.
#[derive(Clone, Copy, Debug, Default)]
#[expect(clippy::struct_field_names, reason = "every size names its unit")]
pub(super) struct Account {
    pub free_bytes: u64,
    /// The space in the log's files that it has yet to use. Nobody else can take that.
    pub log_reserved_bytes: u64,
    pub ballast_bytes: u64,
    pub full_ballast_bytes: u64,
    pub snapshot_bytes: u64,
    /// What a fetch needs, if it is known to fit.
    pub fetch_bytes: u64,
    /// What the repair of a file needs, if that holds up the log's truncation. It may await a peer, so it stops no entry.
    pub repair_bytes: u64,
}

impl Account {
    /// How many bytes of entries the log may take now.
    pub fn log_room_bytes(self) -> u64 {
        let kept_bytes = FLOOR_BYTES + self.snapshot_claim_bytes() + self.fetch_bytes;
        self.log_reserved_bytes + self.free_bytes.saturating_sub(kept_bytes)
    }

    /// The most that the log could ever take, unless something is freed.
    pub fn log_room_bytes_max(self) -> u64 {
        self.log_reserved_bytes + self.free_bytes + self.ballast_bytes
    }

    /// Where a segment ends if its space is not reserved. The log frees only whole segments, and needs room for the one
    /// that it fills and two that wait for a snapshot. Smaller ones would leave more followers behind the log.
    pub fn segment_bytes_max(self) -> u64 {
        (self.free_bytes + self.spare_bytes(Need::None)) / 4
    }

    /// Whether the log must end its segment even if that is reserved, because the snapshot has no room to copy the
    /// `unsealed_bytes` of values in it. It only links a sealed segment.
    ///
    /// A full disk has 30 MB of such values, and a client deletes every key. Without a snapshot, that would free nothing.
    pub fn needs_sealed_segment(self, unsealed_bytes: u64) -> bool {
        unsealed_bytes > self.snapshot_bytes / 2
            && self.free_bytes + self.spare_bytes(Need::None) < WORKING_BYTES + self.snapshot_bytes
    }

    /// How much of the ballast is due to be released.
    fn release_bytes(self, need: Need) -> u64 {
        let append_bytes = if let Need::Append(bytes) = need { bytes } else { 0 };
        let wanted_bytes = WORKING_BYTES.max(FLOOR_BYTES + append_bytes)
            + self.snapshot_claim_bytes()
            + self.fetch_bytes
            + self.repair_bytes;
        match wanted_bytes.saturating_sub(self.free_bytes) {
            0 => 0,
            bytes => {
                bytes.max(self.full_ballast_bytes / BALLAST_PIECES).min(self.spare_bytes(need))
            }
        }
    }

    fn snapshot_claim_bytes(self) -> u64 {
        let reach_bytes = self.free_bytes + self.spare_bytes(Need::Append(0));
        if FLOOR_BYTES / 2 + self.snapshot_bytes <= reach_bytes { self.snapshot_bytes } else { 0 }
    }

    /// The part of the ballast that may go for this need.
    fn spare_bytes(self, need: Need) -> u64 {
        let eighth = self.full_ballast_bytes / 8;
        self.ballast_bytes.saturating_sub(match need {
            Need::None => eighth,
            Need::Append(_) => eighth.min(WORKING_BYTES),
            Need::Restart => 0,
        })
    }
}

/// Holds back while another program may still be taking all the room that appears.
#[derive(Debug, Default)]
pub(super) struct Caution {
    released_at: Option<Instant>,
    taken_at: Option<Instant>,
}

impl Caution {
    /// Returns how much of the ballast to release now.
    pub fn release(&mut self, account: Account, need: Need, now: Instant) -> Option<u64> {
        let bytes = account.release_bytes(need);
        if bytes == 0 || self.released_at.is_some_and(|at| now < at + RELEASE_PAUSE) {
            return None;
        }
        self.released_at = Some(now);
        Some(bytes)
    }

    /// Returns how much of the `free_bytes` the state may count on. The log repeats a write that is refused, but the
    /// state has to be reopened after one.
    pub fn trusted_bytes(&mut self, free_bytes: u64, now: Instant) -> u64 {
        if free_bytes < TAKEN_BYTES {
            self.taken_at = Some(now);
        }
        if self.taken_at.is_some_and(|at| now < at + DISTRUST_TIME) { 0 } else { free_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn with(free_mib: u64, ballast_mib: u64, snapshot_mib: u64) -> Account {
        Account {
            free_bytes: free_mib * MIB,
            ballast_bytes: ballast_mib * MIB,
            full_ballast_bytes: 16 * MIB,
            snapshot_bytes: snapshot_mib * MIB,
            ..Account::default()
        }
    }

    #[test]
    fn the_log_leaves_the_floor_and_a_snapshot_but_keeps_what_it_has_reserved() {
        assert_eq!(with(8, 2, 3).log_room_bytes(), 5 * MIB - FLOOR_BYTES);
        assert_eq!(with(2, 16, 3).log_room_bytes(), 0);
        assert_eq!(Account { fetch_bytes: 5 * MIB, ..with(8, 2, 3) }.log_room_bytes(), 0);
        assert_eq!(Account { log_reserved_bytes: 7, ..with(0, 16, 3) }.log_room_bytes(), 7);
    }

    #[test]
    fn a_snapshot_that_cannot_fit_takes_neither_the_room_for_deletes_nor_the_ballast() {
        assert_eq!(with(8, 16, 30).log_room_bytes(), 8 * MIB - FLOOR_BYTES);
        assert_eq!(with(8, 16, 30).release_bytes(Need::None), 0);
    }

    #[test]
    fn the_ballast_gives_what_is_lacking_down_to_a_level_for_each_need() {
        assert_eq!(with(1, 16, 0).release_bytes(Need::None), 0);
        assert_eq!(with(1, 16, 5).release_bytes(Need::None), 5 * MIB);
        assert_eq!(with(1, 16, 0).release_bytes(Need::Append(3 * MIB)), 2 * MIB + FLOOR_BYTES);
        let needs = [Need::None, Need::Append(1), Need::Restart];
        assert_eq!(needs.map(|need| with(0, 2, 0).release_bytes(need)), [0, MIB, MIB]);
        assert_eq!(needs.map(|need| with(0, 1, 0).release_bytes(need)), [0, 0, MIB]);
    }

    #[test]
    fn an_append_waits_for_ever_only_if_the_disk_could_not_hold_it() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            let [free_bytes, ballast_bytes, snapshot_bytes, append_bytes] =
                [(); 4].map(|()| rng.u64(..16 * MIB) >> rng.u32(..6));
            let before = Account { free_bytes, ballast_bytes, snapshot_bytes, ..with(0, 0, 0) };
            let released = before.release_bytes(Need::Append(append_bytes));
            let (free_bytes, ballast_bytes) = (free_bytes + released, ballast_bytes - released);
            let after = Account { free_bytes, ballast_bytes, ..before };
            let takes_snapshot = FLOOR_BYTES / 2 + snapshot_bytes <= free_bytes;
            let is_hopeless = ballast_bytes <= MIB && free_bytes < FLOOR_BYTES + append_bytes;
            assert!(
                after.log_room_bytes() >= append_bytes || takes_snapshot || is_hopeless,
                "{after:?}"
            );
        }
    }

    #[test]
    fn a_program_that_takes_all_room_for_three_seconds_gets_little_ballast_and_fails_no_snapshot() {
        let (mut caution, mut account, start) =
            (Caution::default(), with(0, 16, 0), Instant::now());
        for millis in (0..3000).step_by(20) {
            let now = start + Duration::from_millis(millis);
            if millis % 300 == 0 {
                account.free_bytes = 0;
            }
            assert_eq!(caution.trusted_bytes(account.free_bytes, now), 0);
            let released = caution.release(account, Need::None, now).unwrap_or(0);
            account.ballast_bytes -= released;
            account.free_bytes += released;
        }
        assert_eq!(account.ballast_bytes, 13 * MIB);
        assert_eq!(caution.trusted_bytes(MIB, start + Duration::from_secs(4)), MIB);
    }
}
