//! Figures for the host's metrics.

/// Counts of values, by powers of two.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Histogram {
    /// `buckets[n]` counts the values above 2^(n-1), up to 2^n. The last has all larger ones too.
    pub buckets: [u64; 32],
    /// How many values there were.
    pub count: u64,
    /// Their sum.
    pub sum: u64,
}

impl Histogram {
    pub(crate) fn record(&mut self, value: u64) {
        self.buckets[value.min(1 << 31).next_power_of_two().ilog2() as usize] += 1;
        self.count += 1;
        self.sum += value;
    }
}

/// A log's state now, and its work since it was opened.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// Bytes that are submitted and not yet written.
    pub queued_bytes: u64,
    /// The size of the segments that hold entries, with their padding.
    pub log_bytes: u64,
    /// About how much the log takes on disk, with the segments that wait to be used.
    pub disk_bytes: u64,
    /// The part of that in recycled segments, which the log deletes when space is short.
    pub recycled_bytes: u64,
    /// The space that the log has reserved for its next entries. They need no free space.
    pub reserved_bytes: u64,
    /// How many segments hold entries.
    pub segments: u64,
    /// How long each sync of entries took, in microseconds. A stepped log has no clock, and
    /// leaves this empty.
    pub sync_micros: Histogram,
    /// How many entries each sync made durable.
    pub sync_entries: Histogram,
    /// How many bytes each sync made durable.
    pub sync_bytes: Histogram,
    /// Syncs for the ack mark alone, which follow the last entries before a pause.
    pub mark_syncs: u64,
    /// Ack marks that were sent ahead of the next batch, which happens on a disk without a volatile cache.
    pub marks_ahead: u64,
    /// Pieces that were sent to the disk during a sync, because its bandwidth is short.
    pub writes_ahead: u64,
    /// Segments that were taken into use before they had been written to their full length.
    pub unprepared_segments: u64,
    /// Times that an append had to wait until a segment was listed.
    pub segment_waits: u64,
    /// Times that the writer was refused for lack of space.
    pub refused_writes: u64,
}
