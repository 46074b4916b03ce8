//! Keeps the logs of one cluster from doing the same slow work at the same moment.

/// Where a log stands among the logs that get the same entries. It only advises.
///
/// The default suits a log that is alone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Turn {
    /// The log ends one segment early, by this share of its size, from 0 to 1.
    ///
    /// Logs that begin together would otherwise seal each segment at the same entry, and all of their
    /// hosts would be busy with it at once. Give each of five logs another fifth.
    pub offset: f64,
    /// Whether the others are quick now. A log whose disk was too slow for filling segments with
    /// zeroes tries that again only then.
    pub is_now: bool,
}

impl Default for Turn {
    fn default() -> Self {
        Self { offset: 0.0, is_now: true }
    }
}
