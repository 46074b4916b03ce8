//! Fits the size of a run to the link.
//!
//! A link carries 1 MB/s, and the writer sends six runs of 8 MiB at once. None arrives for 48 s, so the other members take it
//! for dead, and send the same entries over the same link.

const BYTES_MIN: u64 = 64 << 10;
const FIRST_BYTES: u64 = 256 << 10;
/// Runs grow while one takes less than this, beside two of the fastest upload. They shrink if one takes twice as long.
const UPLOAD_MILLIS: u64 = 700;

pub(super) struct RunSize {
    bytes_max: u64,
    /// About what a request takes without its bytes.
    least_millis: u64,
}

impl RunSize {
    pub fn new() -> Self {
        Self { bytes_max: FIRST_BYTES, least_millis: u64::MAX }
    }

    pub fn bytes_max(&self) -> u64 {
        self.bytes_max
    }

    pub fn note_upload(&mut self, bytes: u64, millis: u64) {
        self.least_millis = self.least_millis.min(millis);
        let aim_millis = UPLOAD_MILLIS + 2 * self.least_millis.min(UPLOAD_MILLIS);
        if millis < aim_millis {
            self.bytes_max = self.bytes_max.max(2 * bytes);
        } else if millis > 2 * aim_millis {
            self.bytes_max = self.bytes_max.min(bytes / 2).max(self.bytes_max / 2).max(BYTES_MIN);
        }
    }

    /// The link may be another after an outage, and all members would try it at once.
    pub fn note_failure(&mut self) {
        self.bytes_max = self.bytes_max.min(FIRST_BYTES);
    }
}
