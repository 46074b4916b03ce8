//! A *link* begins an entry's payload, and is the hash of the entry before it.
//!
//! ```text
//! link = 0x07 hash      `hash` has 8 bytes
//! ```
//!
//! An entry's hash covers its link, and so every earlier entry too. Two logs that have one hash at
//! an index are therefore the same up to there. Entries from before version 4 of the format have no
//! link, and neither has one whose leader could not read the entry before it.

use bytes::{BufMut, Bytes};
use tidemark_log::Entry;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// No effect, receipt or membership begins with this.
const TAG: u8 = 7;

/// The hash by which the next entry links to this one.
pub fn hash_of(entry: &Entry) -> u64 {
    hash_of_parts(entry.kind, &entry.payload)
}

/// Like [`hash_of`], for an entry in another form.
pub fn hash_of_parts(kind: u8, payload: &[u8]) -> u64 {
    xxh3_64_with_seed(payload, kind.into())
}

/// The payload of an entry that holds `body`, and follows the entry with this hash.
pub fn join(link: Option<u64>, body: Bytes) -> Bytes {
    let Some(link) = link else { return body };
    let mut payload = Vec::with_capacity(1 + size_of::<u64>() + body.len());
    payload.push(TAG);
    payload.put_u64_le(link);
    payload.extend_from_slice(&body);
    payload.into()
}

/// The reverse of [`join`].
pub fn split(payload: &[u8]) -> (Option<u64>, &[u8]) {
    if let [TAG, rest @ ..] = payload
        && let Some((link, body)) = rest.split_first_chunk()
    {
        return (Some(u64::from_le_bytes(*link)), body);
    }
    (None, payload)
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Index, Term};

    use super::*;
    use crate::{Effects, Receipt, kind};

    #[test]
    fn a_link_keeps_its_bytes() {
        let payload = join(Some(2), "ab".into());
        assert_eq!(payload[..], [7, 2, 0, 0, 0, 0, 0, 0, 0, b'a', b'b']);
        assert_eq!(split(&payload), (Some(2), &b"ab"[..]));
        assert_eq!(split(b"ab"), (None, &b"ab"[..]));
        assert_eq!(hash_of_parts(kind::EFFECTS, &payload), 3_827_543_652_315_591_143);
    }

    #[test]
    fn a_link_changes_neither_the_receipt_nor_the_effects() {
        let entry =
            |payload| Entry { index: Index(9), term: Term(1), kind: kind::EFFECTS, payload };
        let deletion = Bytes::from_static(&[4, 1, b'k', 0]);
        let receipt = Receipt { id: 7, reply: Some("ab".into()) };
        for body in [receipt.followed_by(&deletion), deletion] {
            let (plain, linked) = (entry(body.clone()), entry(join(Some(5), body)));
            assert_eq!(Receipt::of(&linked), Receipt::of(&plain));
            assert!(Effects::of(&linked).eq(Effects::of(&plain)));
        }
    }
}
