//! The keys that an operation names.

use std::fmt;
use std::ops::Bound;

/// A set of keys, as etcd's `key` and `range_end` describe it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Span<'a> {
    /// One key.
    Key(&'a [u8]),
    /// From the first key up to, but without, the second. The second is never the lower.
    Between(&'a [u8], &'a [u8]),
    /// This key and every higher one.
    From(&'a [u8]),
}

impl<'a> Span<'a> {
    /// Reads etcd's convention: no end means one key, and a zero byte means no upper bound.
    pub fn new(key: &'a [u8], range_end: &'a [u8]) -> Self {
        match range_end {
            [] => Self::Key(key),
            [0] => Self::From(key),
            end => Self::Between(key, end.max(key)),
        }
    }

    /// The lowest key that the set could hold.
    pub fn start(self) -> &'a [u8] {
        let (Self::Key(start) | Self::Between(start, _) | Self::From(start)) = self;
        start
    }

    /// The key before which a range ends, if it is bounded.
    pub fn end(self) -> Option<&'a [u8]> {
        if let Self::Between(_, end) = self { Some(end) } else { None }
    }

    /// The keys that are in both sets, if there are any.
    pub fn overlap(self, other: Self) -> Option<Self> {
        if let (Self::Key(key), span) | (span, Self::Key(key)) = (self, other) {
            return span.contains(key).then_some(Self::Key(key));
        }
        let start = self.start().max(other.start());
        match self.end().into_iter().chain(other.end()).min() {
            Some(end) => (start < end).then_some(Self::Between(start, end)),
            None => Some(Self::From(start)),
        }
    }

    /// Whether `key` is in the set.
    pub fn contains(self, key: &[u8]) -> bool {
        match self {
            Self::Key(only) => key == only,
            Self::Between(start, end) => start <= key && key < end,
            Self::From(start) => start <= key,
        }
    }

    /// The set as the bounds of an ordered map's range.
    pub fn bounds(self) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
        match self {
            Self::Key(key) => (Bound::Included(key), Bound::Included(key)),
            Self::Between(start, end) => (Bound::Included(start), Bound::Excluded(end)),
            Self::From(start) => (Bound::Included(start), Bound::Unbounded),
        }
    }
}

/// This is for a log line, so the keys are escaped and cut short.
impl fmt::Display for Span<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_BYTES_MAX: usize = 128;
        let text = |key: &[u8]| match key.split_at_checked(SHOWN_BYTES_MAX) {
            Some((shown, [_, ..])) => format!("\"{}\"...", shown.escape_ascii()),
            _ => format!("\"{}\"", key.escape_ascii()),
        };
        match *self {
            Self::Key(key) => write!(f, "key {}", text(key)),
            Self::Between(start, end) => write!(f, "from {} before {}", text(start), text(end)),
            Self::From(start) => write!(f, "from {} on", text(start)),
        }
    }
}
