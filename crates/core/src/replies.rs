//! The replies to some writes of one batch, in the bytes in which they go back.
//!
//! ```text
//! replies = (id revision length body)*      of 8, 8 and 4 bytes, little-endian
//! ```

use bytes::{Buf, BufMut, Bytes};
use tidemark_kv::ResponseRef;
use tidemark_log::Index;

/// The replies to writes that have each become an entry, or of which none has, in the order of their revisions.
#[derive(Clone, Debug)]
pub struct Replies {
    bytes: Bytes,
    count: usize,
    /// The revisions of the first and the last.
    first: Index,
    last: Index,
}

fn take_reply<'a>(rest: &mut &'a [u8]) -> Option<(u64, ResponseRef<'a>)> {
    let (mut numbers, after) = rest.split_at_checked(2 * size_of::<u64>() + size_of::<u32>())?;
    let (id, revision, len) = (numbers.get_u64_le(), numbers.get_i64_le(), numbers.get_u32_le());
    let body;
    (body, *rest) = after.split_at_checked(len as usize)?;
    Some((id, ResponseRef { revision, body }))
}

/// Gathers replies, in memory that it uses again.
#[derive(Default)]
pub(crate) struct Gathering(Vec<u8>);

impl Gathering {
    pub fn add(&mut self, id: u64, response: ResponseRef<'_>) {
        self.0.put_u64_le(id);
        self.0.put_i64_le(response.revision);
        self.0.put_u32_le(response.body.len() as u32);
        self.0.put_slice(response.body);
    }

    /// Removes the replies so far, if there are any.
    pub fn take(&mut self) -> Option<Replies> {
        let replies = Replies::parse(Bytes::copy_from_slice(&self.0));
        self.0.clear();
        replies
    }
}

impl Replies {
    pub(crate) fn of_one(id: u64, response: ResponseRef<'_>) -> Self {
        let mut one = Gathering::default();
        one.add(id, response);
        one.take().expect("it has one")
    }

    /// Returns `None` if there are no replies, or the last is cut short.
    pub(crate) fn parse(bytes: Bytes) -> Option<Self> {
        let mut rest = &bytes[..];
        let replies = std::iter::from_fn(|| take_reply(&mut rest));
        let mut revisions = replies.map(|(_, it)| Index(it.revision.cast_unsigned()));
        let first = revisions.next()?;
        let (count, last) = revisions.fold((1, first), |(count, _), last| (count + 1, last));
        rest.is_empty().then_some(Self { bytes, count, first, last })
    }

    /// Each reply, with the id of its write.
    pub fn iter(&self) -> impl Iterator<Item = (u64, ResponseRef<'_>)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || take_reply(&mut rest))
    }

    pub(crate) fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub(crate) fn count(&self) -> usize {
        self.count
    }

    pub(crate) fn first(&self) -> Index {
        self.first
    }

    pub(crate) fn last(&self) -> Index {
        self.last
    }
}
