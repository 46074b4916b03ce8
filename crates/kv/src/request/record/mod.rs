//! A *record* is a [plain write](Request::is_plain_write) as flat bytes.
//!
//! ```text
//! records = record*
//! record  = length may_put request      `length` is that of the request, in 4 bytes
//! ```
//!
//! The thread that receives a call validates it and lays it out. A follower's driver joins the records of one
//! round, and the leader's queues them as they arrive. A record is evaluated where it lies, and its keys and values
//! are copied from there into its entry.

mod parse;

use std::borrow::Cow;

use bumpalo::Bump;
use bytes::{BufMut, Bytes};
use tidemark_formats::ClusterVersion;

use crate::auth::Principal;
use crate::request::request_ref::{Body, RequestRef};
use crate::request::{TAG_ADD, TAG_BY, TAG_DELETE_RANGE, TAG_PUT, TAG_TXN};
use crate::{Refusal, Request};

const PREFIX_BYTES: usize = size_of::<u32>() + 1;

/// One plain write.
#[derive(Clone, Debug)]
pub struct Record {
    bytes: Bytes,
    may_put: bool,
}

/// The methods whose calls can be plain writes.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
#[expect(missing_docs, reason = "the variants are etcd's methods")]
pub enum WriteMethod {
    Put = TAG_PUT,
    DeleteRange = TAG_DELETE_RANGE,
    Txn = TAG_TXN,
    Add = TAG_ADD,
}

impl Record {
    /// Lays out a client's message without decoding it, and returns the first key in it too.
    ///
    /// It takes only what is surely a valid plain write. Any other message must be decoded and validated, which
    /// also finds the error that etcd would give. `version` is as in [`Request::check_version`].
    pub fn of_message<'a>(
        principal: &Principal,
        method: WriteMethod,
        message: &'a [u8],
        version: impl Fn() -> ClusterVersion,
    ) -> Option<(Self, &'a [u8])> {
        let (first_key, may_put) = parse::check(method as u8, message, version)?;
        let principal = Some(principal).filter(|it| **it != Principal::anonymous());
        let len = principal.map_or(0, |it| 1 + it.encoded_len()) + 1 + message.len();
        let encode = |out: &mut Vec<u8>| {
            if let Some(principal) = principal {
                out.put_u8(TAG_BY);
                principal.encode(out);
            }
            out.put_u8(method as u8);
            out.put_slice(message);
        };
        Some((Self::new(len, may_put, encode), first_key))
    }

    /// Lays out a validated request, if it is a plain write.
    pub fn of(request: &Request) -> Option<Self> {
        request
            .is_plain_write()
            .then(|| Self::new(request.encoded_len(), request.may_put(), |out| request.encode(out)))
    }

    /// A record whose request is the `len` bytes that `encode` appends, whatever they mean.
    pub fn new(len: usize, may_put: bool, encode: impl FnOnce(&mut Vec<u8>)) -> Self {
        // With a byte to spare, `Bytes` allocates its count here, and not at its first clone, on the driver.
        let mut bytes = Vec::with_capacity(PREFIX_BYTES + len + 1);
        bytes.put_u32_le(len as u32);
        bytes.put_u8(may_put.into());
        encode(&mut bytes);
        assert_eq!(bytes.len(), PREFIX_BYTES + len, "a record has the length that it says");
        Self { bytes: bytes.into(), may_put }
    }

    /// What its sender says of [`Request::may_put`].
    pub fn may_put(&self) -> bool {
        self.may_put
    }

    /// The size of its request.
    pub fn request_len(&self) -> usize {
        self.bytes.len() - PREFIX_BYTES
    }

    /// The request, unless it is invalid or is not what its sender said.
    pub fn decode(&self) -> Result<Request, Refusal> {
        self.in_place().read(&Bump::new())?;
        Request::decode(self.bytes.slice(PREFIX_BYTES..))
    }

    /// Lends it.
    pub fn in_place(&self) -> RecordRef<'_> {
        RecordRef { buffer: &self.bytes, start: RecordStart::default() }
    }
}

/// Where a record begins among its [`Records`].
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordStart(usize);

/// A record in a buffer that is only borrowed.
#[derive(Clone, Copy, Debug)]
pub struct RecordRef<'a> {
    buffer: &'a Bytes,
    pub(crate) start: RecordStart,
}

impl<'a> RecordRef<'a> {
    /// The request, unless it is invalid or is not what its sender said.
    pub(crate) fn read(self, arena: &'a Bump) -> Result<RequestRef<'a>, Refusal> {
        self.try_read(arena).ok_or(Refusal::Malformed)
    }

    fn try_read(self, arena: &'a Bump) -> Option<RequestRef<'a>> {
        let (record, said_may_put) = take_record(&mut &self.buffer[self.start.0..])?;
        let (principal, tagged) = match &record[PREFIX_BYTES..] {
            [TAG_BY, rest @ ..] => {
                let mut left = self.buffer.slice_ref(rest);
                (Cow::Owned(Principal::decode(&mut left)?), &rest[rest.len() - left.len()..])
            }
            tagged => (Cow::Owned(Principal::anonymous()), tagged),
        };
        let (op, _) = parse::plain_write(tagged, arena).filter(|it| it.1 == said_may_put)?;
        Some(RequestRef {
            arena,
            principal,
            body: Body::Op(op),
            is_plain_write: true,
            is_serializable: false,
        })
    }
}

/// Some records, one after another in one buffer.
#[derive(Clone, Debug, Default)]
pub struct Records {
    bytes: Bytes,
    count: usize,
}

/// Takes the first record from `rest`, and returns it with what it says of `may_put`.
fn take_record<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], bool)> {
    let &[a, b, c, d, may_put] = rest.first_chunk()?;
    let record = rest.split_off(..PREFIX_BYTES + u32::from_le_bytes([a, b, c, d]) as usize)?;
    Some((record, may_put != 0))
}

impl Records {
    /// Copies the records into one buffer, unless there is only one.
    pub fn join(records: &[Record]) -> Self {
        if let [only] = records {
            return Self { bytes: only.bytes.clone(), count: 1 };
        }
        let mut bytes = Vec::with_capacity(records.iter().map(|it| it.bytes.len()).sum());
        for record in records {
            bytes.extend_from_slice(&record.bytes);
        }
        Self { bytes: bytes.into(), count: records.len() }
    }

    /// Counts the records in `bytes`, unless there are none or the last is cut short.
    pub fn parse(bytes: Bytes) -> Option<Self> {
        let mut rest = &bytes[..];
        let count = std::iter::from_fn(|| take_record(&mut rest)).count();
        (rest.is_empty() && count > 0).then_some(Self { bytes, count })
    }

    /// What [`Self::parse`] reads.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The records from the one at `first` on. They share this buffer.
    pub fn from(&self, first: usize) -> impl Iterator<Item = Record> {
        let shared = |(bytes, may_put)| Record { bytes: self.bytes.slice_ref(bytes), may_put };
        self.slices().skip(first).map(shared)
    }

    /// Lends each record in turn.
    pub fn in_place(&self) -> impl Iterator<Item = RecordRef<'_>> {
        self.slices().scan(0, |start, (bytes, _)| {
            Some(self.at(RecordStart(std::mem::replace(start, *start + bytes.len()))))
        })
    }

    /// Lends one of those again, without a look at the ones before it.
    pub fn at(&self, start: RecordStart) -> RecordRef<'_> {
        RecordRef { buffer: &self.bytes, start }
    }

    /// Removes the first `count` records, and returns them.
    #[must_use]
    pub fn split_front(&mut self, count: usize) -> Self {
        assert!(count <= self.count, "only records that are here can be removed");
        let len = self.slices().take(count).map(|(bytes, _)| bytes.len()).sum();
        self.count -= count;
        Self { bytes: self.bytes.split_to(len), count }
    }

    fn slices(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || take_record(&mut rest))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb::RangeRequest;

    use super::*;
    use crate::testing::put;

    #[test]
    fn a_record_must_be_what_its_sender_said() {
        let decoded = |request: Request, may_put| {
            Record::new(request.encoded_len(), may_put, |out| request.encode(out)).decode()
        };
        assert_eq!(decoded(put("slot", "sold"), true), Ok(put("slot", "sold")));
        let read = Request::Range(RangeRequest { key: "slot".into(), ..RangeRequest::default() });
        for (request, may_put) in
            [(put("slot", "sold"), false), (put("", "sold"), true), (read, false)]
        {
            assert_eq!(decoded(request, may_put), Err(Refusal::Malformed));
        }
    }

    /// Every other request has one of its bytes changed.
    #[test]
    fn a_record_that_is_read_in_place_means_what_prost_decodes() {
        let (mut requests, mut accepted) = (crate::testing::Requests::new(1).with_adds(), [0; 2]);
        for round in 0..200_000 {
            let (mut bytes, arena) = (Vec::new(), Bump::new());
            requests.next(20).encode(&mut bytes);
            let (at, is_changed) = (requests.rng.usize(..bytes.len()), round % 2 == 1);
            bytes[at] ^= u8::from(is_changed) << requests.rng.u8(..8);
            let request = Request::decode(bytes.clone().into()).ok();
            let request = request.filter(|it| it.validate_parts().is_ok() && it.is_plain_write());
            for may_put in [false, true] {
                let record = Record::new(bytes.len(), may_put, |out| out.extend(&bytes));
                let read = record.in_place().read(&arena).ok().map(|it| it.body);
                let expected = request.as_ref().filter(|it| it.may_put() == may_put);
                if read.is_some() || !is_changed {
                    assert_eq!(read, expected.map(|it| RequestRef::of(it, &arena).body));
                }
                accepted[round % 2] += usize::from(read.is_some());
            }
        }
        assert!(accepted.iter().all(|&count| count > 5000), "{accepted:?}");
    }

    /// Every other message has one of its bytes changed.
    #[test]
    fn a_message_becomes_a_record_undecoded_only_if_it_is_a_valid_plain_write() {
        let (mut requests, mut accepted) = (crate::testing::Requests::new(2).with_adds(), 0);
        let principals =
            [Principal::anonymous(), Principal::operator(), Principal::named("app".into())];
        for (round, principal) in principals.iter().cycle().enumerate().take(200_000) {
            let mut bytes = Vec::new();
            requests.next(20).encode(&mut bytes);
            let at = requests.rng.usize(..bytes.len());
            bytes[at] ^= u8::from(round % 2 == 1) << requests.rng.u8(..8);
            let version = [ClusterVersion::SECOND, ClusterVersion::THIRD][round / 2 % 2];
            let methods =
                [WriteMethod::Put, WriteMethod::DeleteRange, WriteMethod::Txn, WriteMethod::Add];
            if let Some(method) = methods.into_iter().find(|&it| it as u8 == bytes[0])
                && let Some((record, _)) =
                    Record::of_message(principal, method, &bytes[1..], || version)
            {
                let request = Request::decode(bytes.into()).unwrap().by(principal.clone());
                assert!(request.validate().is_ok() && request.is_plain_write(), "{request:?}");
                assert_eq!(request.check_version(|| version), Ok(()));
                assert_eq!(record.may_put(), request.may_put());
                assert_eq!(record.decode(), Ok(request));
                accepted += 1;
            }
        }
        assert!(accepted > 10_000, "{accepted}");
    }

    #[test]
    fn records_are_joined_parsed_and_split_without_losing_any() {
        let requests = [put("a", "1"), put("b", vec![2; 300]), put("c", "")];
        let joined = Records::join(&requests.each_ref().map(|it| Record::of(it).unwrap()));
        let decoded = |it: &Records| it.from(0).map(|it| it.decode().unwrap()).collect::<Vec<_>>();
        let mut parsed = Records::parse(joined.as_bytes().clone()).unwrap();
        let front = parsed.split_front(2);
        assert_eq!((front.count(), parsed.count()), (2, 1));
        assert_eq!([decoded(&front), decoded(&parsed)].concat(), requests);

        let bytes = joined.as_bytes();
        let whole = (0..=bytes.len()).filter_map(|len| Records::parse(bytes.slice(..len)));
        assert!(whole.map(|it| it.count()).eq([1, 2, 3]));
    }
}
