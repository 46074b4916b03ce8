//! Decides which entries of a damaged log a recovery believes, by their hashes.

use tidemark_kv::{Integrity, has_corrupt_effects, link};
use tidemark_log::{Entry, Error, Index, Inspection, Reader, Salvage};

/// Whether a hash proves the entry that `salvage` has made of the bad record at `index`, and has written to `log`.
pub(super) fn is_vouched_for(
    salvage: &Salvage,
    log: &Inspection,
    index: Index,
) -> Result<bool, Error> {
    let last = log.terms.last().index;
    if index > last {
        return Ok(false);
    }
    let entries = log.reader.entries(index, last.min(index + 1), usize::MAX)?;
    Ok(is_proved(&entries[0], entries.get(1), salvage.corrected_bit(entries[0].position())))
}

/// Whether a hash proves an entry in which one bit was `corrected`. That is `bit`, if it lies in the payload.
///
/// A sector of a 256 KiB entry turns to noise. Once in 2,000 times its checksum is then that of one flipped
/// bit. If that correction were believed, the noise would be served as a part of the value. The entry's own hashes tell
/// the two apart. Before version 6 of its format, only the `next` entry's link does, or the hash of the long key or
/// value that has the bit.
fn is_proved(corrected: &Entry, next: Option<&Entry>, bit: Option<usize>) -> bool {
    let is_linked = |next: &Entry| link::split(&next.payload).0 == Some(link::hash_of(corrected));
    let mends_body = |bit: usize| {
        let mut found = corrected.payload.to_vec();
        found.get_mut(bit / 8).into_iter().for_each(|byte| *byte ^= 1 << (bit % 8));
        has_corrupt_effects(corrected.kind, &found)
            && link::hash_of_parts(corrected.kind, &found) == link::hash_of(corrected)
    };
    match Integrity::of(corrected.kind, &corrected.payload) {
        Integrity::Proved => true,
        Integrity::Unproved => next.is_some_and(is_linked) || bit.is_some_and(mends_body),
        Integrity::Corrupt | Integrity::Undecodable => false,
    }
}

/// Reads entries, up to any that the memory had corrupted before the log took its checksum. That one counts as
/// damaged. A seed would otherwise hash its bytes afresh, and serve them for good.
pub(super) fn intact_entries(
    log: &Reader,
    from: Index,
    through: Index,
    bytes_max: usize,
) -> Result<Vec<Entry>, Error> {
    let mut entries = log.entries(from, through, bytes_max)?;
    let is_corrupt = |it: &Entry| Integrity::of(it.kind, &it.payload) == Integrity::Corrupt;
    entries.truncate(entries.iter().position(is_corrupt).unwrap_or(entries.len()));
    if entries.is_empty() {
        let (path, cause) = ("log".into(), "its effects fail their hash".to_owned());
        return Err(Error::Damaged { from, through: from, path, offset: 0, cause });
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use tidemark_formats::ClusterVersion;
    use tidemark_kv::written_at;

    use super::*;
    use crate::fixture::history;

    #[test]
    fn a_corrected_bit_needs_a_later_entry_only_in_the_head_of_version_5() {
        let long = history(9, 1).into_iter().find(|it| it.payload.len() > 500).unwrap();
        let (in_head, in_body) = (Some(8 * 6), Some(8 * 400));
        assert!(is_proved(&long, None, in_head) && is_proved(&long, None, None));

        let old = Entry { payload: written_at(ClusterVersion::SECOND, long.payload), ..long };
        let next = |hash| Entry { payload: link::join(Some(hash), "".into()), ..old.clone() };
        assert!(is_proved(&old, None, in_body));
        assert!(is_proved(&old, Some(&next(link::hash_of(&old))), in_head));
        assert!(!is_proved(&old, None, in_head) && !is_proved(&old, Some(&next(1)), in_head));
    }
}
