//! Decides how much log a node keeps behind its snapshot, when `--log-retain` is not set.
//!
//! A follower that returns within the retained log is sent only what it missed. One that returns
//! later must fetch the whole state, which takes hours at 2 TB. So a node with a large state spends
//! part of its free disk on log, and gives that back gradually as the disk fills.

/// The list of segments takes 28 bytes for each, and is saved whenever one is sealed. With one
/// segment retained for this many bytes of a segment's size, the list is 0.34% of a segment.
const SEGMENT_BYTES_PER_RETAINED_SEGMENT: u64 = 8 << 10;
/// The log walks its segments at each truncation and when it opens, so their number is bounded too.
const SEGMENTS_MAX: u64 = 8192;
/// A transfer takes a few seconds to start and to finish, in which about this many segments can be sent.
const TRANSFER_OVERHEAD_SEGMENTS: u64 = 8;

/// Returns how many bytes of log are worth keeping, and affordable.
///
/// `spare_bytes` is the free space beyond the point where the disk counts as tight. It shrinks as
/// the log grows, so the log settles at a third of the space that would be spare without it, or
/// more where its segments are shared with the state. However many nodes share a disk, they stop
/// growing before it is tight.
///
/// `state_bytes` is 0 until the state has been measured, and must not cost a restarted node its
/// log. A log that is larger than the state would take longer to send than the state itself.
pub(super) fn affordable_bytes(spare_bytes: u64, state_bytes: u64, segment_bytes: u64) -> u64 {
    let segments = (segment_bytes / SEGMENT_BYTES_PER_RETAINED_SEGMENT).min(SEGMENTS_MAX);
    let useful_bytes = if state_bytes == 0 { u64::MAX } else { state_bytes };
    (spare_bytes / 2).min(useful_bytes).min(segments * segment_bytes)
}

/// Whether an empty disk should fetch a copy of the state, although the log still has every entry.
///
/// The log wins a close call, because it also gives the node the history that watchers resume from.
pub(super) fn log_outweighs_state(log_bytes: u64, copy_bytes: u64, segment_bytes: u64) -> bool {
    log_bytes > 2 * copy_bytes + TRANSFER_OVERHEAD_SEGMENTS * segment_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const GIB: u64 = 1 << 30;

    #[test]
    fn the_free_disk_the_state_and_the_number_of_segments_each_bound_the_log() {
        assert_eq!(affordable_bytes(600 * GIB, 2000 * GIB, 64 * MIB), 300 * GIB);
        assert_eq!(affordable_bytes(600 * GIB, 10 * GIB, 64 * MIB), 10 * GIB);
        assert_eq!(affordable_bytes(6000 * GIB, 2000 * GIB, 64 * MIB), 512 * GIB);
        assert_eq!(affordable_bytes(6000 * GIB, 2000 * GIB, 4 * MIB), 2 * GIB);
    }

    #[test]
    fn a_state_that_is_not_measured_yet_does_not_shorten_the_log() {
        assert_eq!(affordable_bytes(600 * GIB, 0, 64 * MIB), 300 * GIB);
    }

    #[test]
    fn nodes_that_share_a_disk_leave_some_of_it_spare() {
        for nodes in [1, 5, 50] {
            let mut logs = vec![0; nodes];
            for _ in 0..2000 {
                let spare_bytes = (100 * GIB).checked_sub(logs.iter().sum()).expect("a full disk");
                let retained = affordable_bytes(spare_bytes, u64::MAX, 64 * MIB);
                for log in &mut logs {
                    *log = (*log + 64 * MIB).min(retained);
                }
            }
            let share = 100 * GIB / (nodes as u64 + 2);
            assert!(logs[0] <= share + 64 * MIB, "{nodes} nodes keep {} each", logs[0]);
        }
    }
}
