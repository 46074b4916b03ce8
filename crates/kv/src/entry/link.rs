//! A *link* begins an entry's payload, and is the hash of the entry before it.
//!
//! ```text
//! link = 0x07 hash      `hash` has 8 bytes
//! ```
//!
//! An entry's hash covers its link, and so every earlier entry too. Two logs that have one hash at
//! an index are therefore the same up to there. Entries from before version 4 of the format have no
//! link, and neither has one whose leader could not read the entry before it.
//!
//! The hash reads only the entry's head, which has the hash of each key and value in its body. Whether the
//! body agrees with those is for [`has_corrupt_effects`](crate::has_corrupt_effects) to say.

use bytes::{BufMut, Bytes};
use tidemark_log::Entry;
use twox_hash::XxHash3_64;

pub use crate::entry::frame::split_link as split;
use crate::entry::frame::{LINK, head_of};

/// The size of a link.
pub(crate) const BYTES: usize = 1 + size_of::<u64>();

/// The hash by which the next entry links to this one.
pub fn hash_of(entry: &Entry) -> u64 {
    hash_of_parts(entry.kind, &entry.payload)
}

/// Like [`hash_of`], for an entry in another form.
pub fn hash_of_parts(kind: u8, payload: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(kind.into(), head_of(kind, payload))
}

/// The payload of an entry that holds `rest`, and follows the entry with this hash. That takes a copy,
/// unless `rest` was made with its link already.
pub fn join(link: Option<u64>, rest: Bytes) -> Bytes {
    let present = split(&rest).0;
    if present == link {
        return rest;
    }
    assert_eq!(present, None, "an entry follows the one that it was made to follow");
    let mut payload = Vec::with_capacity(BYTES + rest.len());
    encode(link, &mut payload);
    payload.extend_from_slice(&rest);
    payload.into()
}

pub(crate) fn encode(link: Option<u64>, out: &mut impl BufMut) {
    if let Some(link) = link {
        out.put_u8(LINK);
        out.put_u64_le(link);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Index, Term};

    use super::*;
    use crate::entry::kind;
    use crate::{Effects, Receipt};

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
