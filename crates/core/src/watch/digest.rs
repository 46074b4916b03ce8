//! Remembers roughly which keys each stretch of the log has changed, so that watchers of other keys can skip it.
//!
//! A key's *stems* are the empty string, and its first few prefixes that end in a separator, such as `voyage/` and
//! `voyage/7/`. A *digest* has a fingerprint of each changed key and of each of its stems. A watcher has one
//! fingerprint: that of its key, or of the longest stem that all keys in its range have. So a digest without that
//! fingerprint proves that the stretch has nothing for the watcher. One with it proves nothing.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use tidemark_kv::Span;

pub(super) type Fingerprint = u32;

const SEPARATORS_MAX: usize = 8;
/// A digest takes in the next read until it has so many fingerprints, or fewer if there is little room.
const FINGERPRINTS_ENOUGH: usize = 512;
const DIGEST_BYTES: usize = 96;

fn fingerprint(bytes: &[u8]) -> Fingerprint {
    FixedState::default().hash_one(bytes) as Fingerprint
}

fn stems(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = (1..=key.len()).filter(|end| !key[end - 1].is_ascii_alphanumeric());
    std::iter::once(0).chain(ends.take(SEPARATORS_MAX)).map(|end| &key[..end])
}

/// The fingerprints of these keys and their stems, in order.
pub(super) fn fingerprints_of<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Vec<Fingerprint> {
    let mut all: Vec<_> = keys.flat_map(|key| stems(key).chain([key])).map(fingerprint).collect();
    tidy(&mut all);
    all
}

fn tidy(fingerprints: &mut Vec<Fingerprint>) {
    fingerprints.sort_unstable();
    fingerprints.dedup();
    fingerprints.shrink_to_fit();
}

/// A fingerprint that every key in `span` has.
pub(super) fn fingerprint_of(span: Span<'_>) -> Fingerprint {
    let prefix = match span {
        Span::Key(key) => return fingerprint(key),
        Span::Between(start, end) => {
            let shared = start.iter().zip(end).take_while(|(a, b)| a == b).count();
            // From `a/` to `a0`, every key also has the byte in which the two differ.
            let is_prefix = matches!((&start[shared..], &end[shared..]),
                ([last, ..], [after]) if last.checked_add(1) == Some(*after));
            &start[..shared + usize::from(is_prefix)]
        }
        Span::From(_) => &[],
    };
    fingerprint(stems(prefix).last().expect("the empty string is a stem"))
}

/// The fingerprints of a stretch of the log.
pub(super) struct Digest {
    pub last: u64,
    /// They are in order.
    pub fingerprints: Vec<Fingerprint>,
}

impl Digest {
    fn bytes(&self) -> usize {
        DIGEST_BYTES + size_of_val(&self.fingerprints[..])
    }
}

/// The digests of the newest stretches that have been read.
pub(super) struct Digests {
    by_first: BTreeMap<u64, Digest>,
    bytes: usize,
    bytes_max: usize,
}

impl Digests {
    pub fn new(bytes_max: usize) -> Self {
        Self { by_first: BTreeMap::new(), bytes: 0, bytes_max }
    }

    /// A digest whose stretch includes the entry `index`.
    pub fn find(&self, index: u64) -> Option<&Digest> {
        let (_, digest) = self.by_first.range(..=index).next_back()?;
        (index <= digest.last).then_some(digest)
    }

    /// Takes the fingerprints of the entries from `first` to `last`.
    pub fn add(&mut self, first: u64, last: u64, fingerprints: &[Fingerprint]) {
        if self.find(first).is_some() && self.find(last).is_some() {
            return;
        }
        // What an earlier digest has of these entries stays with it.
        let first = self.find(first).map_or(first, |earlier| earlier.last + 1);
        let enough = FINGERPRINTS_ENOUGH.min(self.bytes_max / FINGERPRINTS_ENOUGH);
        let (first, mut all) = match self.by_first.range(..first).next_back() {
            Some((&start, it)) if it.last + 1 == first && it.fingerprints.len() < enough => {
                (start, it.fingerprints.clone())
            }
            _ => (first, Vec::new()),
        };
        all.extend_from_slice(fingerprints);
        tidy(&mut all);
        let digest = Digest { last, fingerprints: all };
        self.bytes += digest.bytes();
        self.bytes -= self.by_first.insert(first, digest).map_or(0, |replaced| replaced.bytes());
        while self.bytes > self.bytes_max {
            self.bytes -= self.by_first.pop_first().map_or(0, |(_, oldest)| oldest.bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_in_a_span_has_its_fingerprint() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut random = || -> Vec<u8> {
            (0..rng.usize(..5)).map(|_| *rng.choice(b"\0./0a\xff").unwrap()).collect()
        };
        for _ in 0..200_000 {
            let (start, end, key) = (random(), random(), random());
            let span = Span::new(&start, &end);
            let fingerprints = fingerprints_of([&key[..]].into_iter());
            let is_found = fingerprints.contains(&fingerprint_of(span));
            assert!(is_found || !span.contains(&key), "{span:?} would skip {key:?}");
        }
    }

    #[test]
    fn other_keys_and_other_prefixes_do_not_match() {
        let fingerprints = fingerprints_of([&b"voyage/7/slot-1"[..]].into_iter());
        let matches = |key: &str, end: &str| {
            fingerprints.contains(&fingerprint_of(Span::new(key.as_bytes(), end.as_bytes())))
        };
        assert!(matches("voyage/7/", "voyage/70") && matches("voyage/7/slot-1", ""));
        assert!(!matches("voyage/8/", "voyage/80") && !matches("voyage/7/slot-2", ""));
    }

    #[test]
    fn the_oldest_digests_make_room() {
        let mut digests = Digests::new(10_000);
        for index in 0..100 {
            digests.add(index, index, &(0..600).collect::<Vec<_>>());
        }
        assert!(
            digests.bytes <= 10_000 && digests.find(90).is_none() && digests.find(99).is_some()
        );
    }
}
