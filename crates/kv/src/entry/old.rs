//! Decodes the effects of versions 2 to 4 of the entry format. Nothing writes these any more.
//!
//! ```text
//! payload  = link? receipt? effect*
//! effect   = 0x03 key replaced create_revision version value     a put
//!          | 0x04 key replaced                                   a delete
//! replaced = 0 | index ordinal length
//! ```
//!
//! Numbers are LEB128, and a key or a value follows its length. Version 3 added the receipt, and
//! version 4 the link. Such an entry has no body, so its hash and the running hash cover all of its
//! payload, as they did in the builds that wrote it.

use tidemark_log::Index;

use super::frame::{take_number, take_sized};
use crate::{Effect, Meta, Previous, Table, ValueId};

const PUT: u8 = 3;
const DELETE: u8 = 4;

/// Takes the effect `id` from the front of `rest`. Each key and value passes through `share`.
pub(super) fn take_effect<'a, B>(
    rest: &mut &'a [u8],
    id: ValueId,
    share: impl Fn(&'a [u8]) -> B,
) -> Option<Effect<B>> {
    let tag = *rest.split_off_first()?;
    let key = share(take_sized(rest)?);
    let previous = match Index(take_number(rest)?) {
        Index(0) => None,
        index => {
            let replaced = ValueId { index, ordinal: take_number(rest)? };
            Some(Previous::Abridged(replaced, take_number(rest)?))
        }
    };
    let content = match tag {
        PUT => {
            let (create_revision, version) = (take_number(rest)?, take_number(rest)?);
            let value = take_sized(rest)?;
            Some((
                Meta { create_revision, version, ..Meta::of_value(id, value.len()) },
                share(value),
            ))
        }
        DELETE => None,
        _ => return None,
    };
    Some(Effect { table: Table::Keys, key, content, previous })
}
