//! Settings, with their defaults and limits. Any of them may change between opens.

use std::path::PathBuf;
use std::time::Duration;

use crate::format::{BLOCK, SEGMENT_SIZE_MAX, record};
use crate::{Error, Mode, Result};

/// How a log is run. Start from [`Config::new`].
#[derive(Clone, Debug)]
#[non_exhaustive]
#[expect(clippy::struct_excessive_bools, reason = "each is a setting of its own")]
pub struct Config {
    /// The log's own directory. It is created if it is missing.
    pub dir: PathBuf,
    /// A directory that outlasts the process and not the machine, such as one under `/run`. It is
    /// created if it is missing, and logs may share it. It vouches for a log only if it is on tmpfs
    /// or ramfs. Anywhere else, every stop counts as a power cut.
    pub runtime_dir: PathBuf,
    /// Whether an open removes this log's file from every directory beside `runtime_dir`. Those then
    /// no longer vouch for other copies of the log. Set it if the host keeps a runtime directory for
    /// each path, all in one parent. Default: false.
    pub supersedes_copies: bool,
    // Relaxed is off by default, because a power cut then loses acknowledged entries, and the host
    // needs election rules for that. It saves the wait for the fsyncs: at 40,000 writes/s, the
    // median write of an early build of the server took 2.13 ms against 3.84 ms. Turn it on only in
    // a host that has those rules, which the adapters do not. See
    // journal/decisions/018-speed-disk.md.
    /// When the host may acknowledge an entry. Default: strict.
    pub mode: Mode,
    /// The room for entries in a segment, from 4 KiB to 1 GiB. It is reserved before the segment's
    /// first entry, unless the disk is nearly full. Default: 64 MiB.
    pub segment_size: u64,
    // Off by default, because a host of version 0.1 may rely on `TooLarge` to bound its entries. It lets a
    // follower store whatever its leader has committed, so the adapters always turn it on. See
    // journal/bugs/an-entry-outgrew-a-followers-segments.md.
    /// Whether an entry that is larger than a segment gets a longer one, of up to 1 GiB, instead of
    /// [`Error::TooLarge`]. The additional space is not reserved in advance. Default: false.
    pub stretches_segments: bool,
    /// A batch takes no further operation once it is this large. Default: 4 MiB.
    pub batch_bytes_max: u64,
    /// Appends are refused with [`Error::Busy`] while this much is queued. Default: 1 GiB.
    pub queue_bytes_max: u64,
    // Off by default, because it delays `Durable`. It saves the fsyncs that carry only the ack
    // mark, a gain that was not measured by itself. Turn it on only in a host that acknowledges on
    // `Synced`. The server did so until journal/decisions/068-one-way-to-commit.md, and no entry
    // covers the delay itself.
    /// How long the ack mark on disk may wait to share the next fsync of entries before it gets one
    /// of its own. [`Notice::Durable`](crate::Notice::Durable) waits for the ack mark, so only a
    /// host that acts on [`Notice::Synced`](crate::Notice::Synced) gains by this. Default: zero.
    pub mark_delay: Duration,
    // Acknowledging after one fsync is off by default, because a damaged last write can then be
    // lost in silence. It took the raft-rs adapter's p99 to between 640 and 887 µs, from between
    // 1,113 and 1,284 µs. Choose it if latency matters more, and you accept the risk that most
    // write-ahead logs take. See journal/decisions/042-log-fsyncs-and-large-entries.md.
    /// Whether an entry counts as durable only once the ack mark on disk covers it. Default: true.
    ///
    /// With `true`, an append waits for two fsyncs, and the next open notices damage to any entry
    /// that was reported durable. With `false`, it waits for one fsync, as in most write-ahead
    /// logs, and the ack mark follows with the next fsync or about 5 ms later. A power loss alone
    /// still loses nothing. But if the power fails before the ack mark has followed, and the
    /// entries of that last fsync are damaged too, the next open takes them for a torn write and
    /// drops them without reporting a loss.
    pub wait_for_ack_mark: bool,
    /// Whether a strict log that waits for the ack mark also syncs a copy of it, in a file of its own.
    /// The next open then notices if the last segment has gone back to an earlier state. A host that
    /// trusts no rebooted disk until it has asked its peers can save that fsync. Default: true.
    pub copies_ack_mark: bool,
    /// In relaxed mode, how long an entry may stay unsynced. An fsync begins at half of this limit,
    /// or of either of the next two, so that a healthy disk finishes before any is reached.
    /// Default: 100 ms.
    pub unsynced_time_max: Duration,
    /// Relaxed: how many entries may be unsynced. Default: 4,096.
    pub unsynced_entries_max: u64,
    /// Relaxed: how many bytes may be unsynced. Default: 8 MiB.
    pub unsynced_bytes_max: u64,
    /// The highest rate at which a new segment is filled with zeroes before use, which makes its
    /// fsyncs cheaper. The filling follows the entries' pace, and rests while it cannot keep up with
    /// them. 0 turns it off. Default: 1 GiB.
    pub prepare_bytes_per_second: u64,
    /// How many truncated segments wait to be used again. The rest are deleted. Default: 8.
    pub recycled_segments_max: usize,
    /// How many sealed segments are left in the page cache for readers. One that the host has
    /// [linked](crate::Reader::link_segment) is never evicted by the log. Default: 2.
    pub cached_segments_max: usize,
    /// How long a write waits for room on a full disk before the log stops with [`Error::Full`].
    /// Prefix truncations that were submitted before it take effect meanwhile. Default: 10 s.
    pub full_disk_wait: Duration,
    // Off by default, because a crash can then keep the truncation and lose the append. It lets a
    // log go on that would otherwise stop, and make its room only after the next open. Turn it on in
    // a host that truncates nothing but what a durable snapshot covers. See
    // journal/bugs/a-trim-overtook-an-append-on-a-full-disk.md.
    /// Whether an append that meets a full disk may take its room from a prefix truncation that was
    /// submitted after it. Default: false.
    pub truncations_may_overtake: bool,
    /// How long operations may wait without any becoming durable, before the log gives a
    /// [`Notice::Stalled`](crate::Notice::Stalled). Default: 1 s.
    pub stall_threshold: Duration,
    // Off by default, because only a host that shares segments has such files. A reused file needs
    // no new blocks, but the gain of this setting was not measured by itself. Turn it on in such a
    // host if the directory is on the log's disk, since another disk that hung would hang the log.
    // See journal/decisions/019-ledger-write-once.md and journal/decisions/032-stepping-aside.md.
    /// A directory where the host leaves files that it no longer needs, such as [shared
    /// segments](crate::Reader::link_segment). The log reuses one instead of creating a file.
    /// Default: none.
    pub spent_dir: Option<PathBuf>,
}

impl Config {
    /// The defaults, in these directories.
    pub fn new(dir: impl Into<PathBuf>, runtime_dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            runtime_dir: runtime_dir.into(),
            supersedes_copies: false,
            mode: Mode::Strict,
            segment_size: 64 << 20,
            stretches_segments: false,
            batch_bytes_max: 4 << 20,
            queue_bytes_max: 1 << 30,
            mark_delay: Duration::ZERO,
            wait_for_ack_mark: true,
            copies_ack_mark: true,
            unsynced_time_max: Duration::from_millis(100),
            unsynced_entries_max: 4096,
            unsynced_bytes_max: 8 << 20,
            prepare_bytes_per_second: 1 << 30,
            recycled_segments_max: 8,
            cached_segments_max: 2,
            full_disk_wait: Duration::from_secs(10),
            truncations_may_overtake: false,
            stall_threshold: Duration::from_secs(1),
            spent_dir: None,
        }
    }

    /// The largest payload that an entry may have: it must fit one segment.
    pub fn payload_bytes_max(&self) -> usize {
        let room = if self.stretches_segments { SEGMENT_SIZE_MAX } else { self.segment_size };
        (room as usize).saturating_sub(record::HEADER)
    }

    /// Whether the host acknowledges only once the ack mark is on the disk.
    pub(crate) fn waits_for_two_syncs(&self) -> bool {
        self.mode == Mode::Strict && self.wait_for_ack_mark
    }

    /// The length of a whole segment file.
    pub fn file_len(&self) -> u64 {
        crate::format::head::LEN + self.segment_size.next_multiple_of(BLOCK)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let problem = if !(BLOCK..=SEGMENT_SIZE_MAX).contains(&self.segment_size) {
            "the segment size must be from 4 KiB to 1 GiB"
        } else if self.batch_bytes_max == 0 || self.queue_bytes_max == 0 {
            "the limits of a batch and of the queue must be above 0"
        } else if self.unsynced_time_max.max(self.mark_delay) > Duration::from_secs(3600) {
            "entries must be synced within an hour"
        } else if self.runtime_dir.starts_with(&self.dir) {
            "the runtime directory must be outside the log's directory"
        } else {
            return Ok(());
        };
        Err(Error::Config(problem))
    }
}
