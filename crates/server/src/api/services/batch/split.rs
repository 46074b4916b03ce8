//! Cuts the bytes of a batched stream into requests, without decoding those. It does no I/O.
//!
//! A request is given out as soon as its own bytes have arrived, and not when its message has. So a message may have any
//! size, and a request that is too large, or that finds no memory, is skipped without harm to the others.

use prost::encoding::{WireType, decode_key, decode_varint};

/// gRPC's flag and length.
const PREFIX_BYTES: usize = 5;
/// The key of a `BatchRequest`'s only field.
const REQUESTS_KEY: u8 = 0x0a;
const LENGTH_BYTES_MAX: usize = 10;
/// The fields of a `Request` that are no operation.
const TIMEOUT_FIELD: u32 = 12;
const SKIP_COUNT_FIELD: u32 = 13;

/// The next request of a stream.
#[derive(Debug, PartialEq)]
pub enum Next<'a> {
    Request(&'a [u8]),
    /// It is skipped as it arrives.
    TooLarge,
    /// More must arrive first.
    Incomplete,
}

/// Why no further request can be found in a stream.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    Compressed,
    Malformed,
}

pub struct Splitter {
    request_bytes_max: usize,
    buffer: Vec<u8>,
    /// How much of the buffer has been taken.
    taken: usize,
    /// What is left of the present message, without what is to be skipped.
    message_left: usize,
    skipping: usize,
}

impl Splitter {
    pub fn new(request_bytes_max: usize) -> Self {
        Self { request_bytes_max, buffer: Vec::new(), taken: 0, message_left: 0, skipping: 0 }
    }

    pub fn push(&mut self, chunk: &[u8]) {
        let skipped = self.skipping.min(chunk.len());
        self.skipping -= skipped;
        self.buffer.extend_from_slice(&chunk[skipped..]);
    }

    pub fn next(&mut self) -> Result<Next<'_>, Broken> {
        let Some((head_len, len)) = self.next_lengths()? else { return Ok(Next::Incomplete) };
        if len > self.request_bytes_max {
            self.skip(head_len + len);
            return Ok(Next::TooLarge);
        }
        let start = self.taken + head_len;
        let Some(request) = self.buffer.get(start..start + len) else {
            return Ok(Next::Incomplete);
        };
        self.taken = start + len;
        self.message_left -= head_len + len;
        Ok(Next::Request(request))
    }

    /// Skips the next request, unless not even its length has arrived. Returns whether it did.
    pub fn skip_next(&mut self) -> bool {
        let Ok(Some((head_len, len))) = self.next_lengths() else { return false };
        self.skip(head_len + len);
        true
    }

    /// Frees what has been taken, and returns the memory that it still holds.
    pub fn compact(&mut self) -> usize {
        if self.taken > self.buffer.len() / 2 {
            self.buffer = self.buffer[std::mem::take(&mut self.taken)..].to_vec();
        }
        self.buffer.capacity()
    }

    /// Whether it is between two messages.
    pub fn is_at_boundary(&self) -> bool {
        self.taken == self.buffer.len() && self.message_left == 0 && self.skipping == 0
    }

    fn skip(&mut self, len: usize) {
        let here = len.min(self.buffer.len() - self.taken);
        self.taken += here;
        self.skipping = len - here;
        self.message_left -= len;
    }

    /// The size of the next request's key and length, and of the request.
    fn next_lengths(&mut self) -> Result<Option<(usize, usize)>, Broken> {
        while self.message_left == 0 {
            let Some(&[flag, length @ ..]) =
                self.buffer[self.taken..].first_chunk::<PREFIX_BYTES>()
            else {
                return Ok(None);
            };
            if flag != 0 {
                return Err(Broken::Compressed);
            }
            self.taken += PREFIX_BYTES;
            self.message_left = u32::from_be_bytes(length) as usize;
        }
        let head_len_max = self.message_left.min(1 + LENGTH_BYTES_MAX);
        let arrived = &self.buffer[self.taken..];
        let head = &arrived[..arrived.len().min(head_len_max)];
        let mut rest = match head {
            [] => return Ok(None),
            [REQUESTS_KEY, rest @ ..] => rest,
            _ => return Err(Broken::Malformed),
        };
        let Ok(len) = decode_varint(&mut rest) else {
            return if head.len() < head_len_max { Ok(None) } else { Err(Broken::Malformed) };
        };
        let head_len = head.len() - rest.len();
        let fits = len <= (self.message_left - head_len) as u64;
        if fits { Ok(Some((head_len, len as usize))) } else { Err(Broken::Malformed) }
    }
}

/// A `Request`, with its operation still encoded.
#[derive(Debug, Default, PartialEq)]
pub struct Envelope<'a> {
    /// The field that holds the operation.
    pub field: u32,
    pub message: &'a [u8],
    pub timeout_ms: u32,
    pub skips_count: bool,
}

impl<'a> Envelope<'a> {
    /// Fails unless it has exactly one operation, and no unknown option.
    pub fn parse(mut rest: &'a [u8]) -> Option<Self> {
        let mut it = Self::default();
        while !rest.is_empty() {
            let ((field, kind), number) =
                (decode_key(&mut rest).ok()?, decode_varint(&mut rest).ok()?);
            match (field, kind) {
                (TIMEOUT_FIELD, WireType::Varint) => it.timeout_ms = number as u32,
                (SKIP_COUNT_FIELD, WireType::Varint) => it.skips_count = number != 0,
                (_, WireType::LengthDelimited) if it.field == 0 => {
                    it.field = field;
                    it.message = rest.split_off(..number as usize)?;
                }
                _ => return None,
            }
        }
        (it.field != 0).then_some(it)
    }
}

/// Checks that `stream` gives the same requests in chunks of any size, and those that prost decodes. Returns how many.
#[cfg(any(test, fuzzing))]
pub fn check(stream: &[u8], chunk_len: usize, request_bytes_max: usize) -> usize {
    use prost::Message;

    #[derive(Message)]
    struct Batch {
        #[prost(bytes = "vec", repeated, tag = "1")]
        requests: Vec<Vec<u8>>,
    }
    let split = |chunk_len: usize| {
        let (mut splitter, mut found) = (Splitter::new(request_bytes_max), Vec::new());
        for chunk in stream.chunks(chunk_len) {
            splitter.push(chunk);
            loop {
                match splitter.next() {
                    Ok(Next::Request(request)) => found.push(Some(request.to_vec())),
                    Ok(Next::TooLarge) => found.push(None),
                    Ok(Next::Incomplete) => break,
                    Err(why) => return (found, Err(why)),
                }
            }
            assert!(splitter.compact() <= 8 * (request_bytes_max + chunk_len + 16));
        }
        (found, Ok(splitter.is_at_boundary()))
    };
    let (found, end) = split(chunk_len);
    assert_eq!((found.clone(), end), split(stream.len().max(1)));

    let (mut deframer, mut expected) = (tidemark_etcd::grpc::Deframer::new(usize::MAX), Vec::new());
    deframer.push(stream.to_vec().into());
    while let Ok(Some(Ok(batch))) = deframer.pop().map(|it| it.map(Batch::decode)) {
        expected.extend(
            batch.requests.into_iter().map(|it| (it.len() <= request_bytes_max).then_some(it)),
        );
    }
    assert!(found.iter().zip(&expected).all(|(found, expected)| found == expected));
    assert!(end != Ok(true) || found == expected);

    for request in found.iter().flatten() {
        if let (Some(ours), Ok(theirs)) =
            (Envelope::parse(request), tidemark_etcd::batch::Request::decode(&request[..]))
        {
            assert_eq!((ours.timeout_ms, ours.skips_count), (theirs.timeout_ms, theirs.skip_count));
            let mut alone = Vec::new();
            prost::encoding::bytes::encode(ours.field, &ours.message.to_vec(), &mut alone);
            assert_eq!(
                tidemark_etcd::batch::Request::decode(&alone[..]).unwrap().request,
                theirs.request
            );
        }
    }
    found.len()
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::batch::request::Request as Op;
    use tidemark_etcd::batch::{BatchRequest, Request};
    use tidemark_etcd::{grpc, pb};

    use super::*;

    fn put(value_len: usize) -> Request {
        let put = pb::PutRequest {
            key: "k".into(),
            value: vec![7; value_len].into(),
            ..Default::default()
        };
        Request {
            request: Some(Op::Put(put)),
            timeout_ms: value_len as u32 % 3,
            skip_count: value_len % 5 == 1,
        }
    }

    /// Every other stream has one of its bits changed.
    #[test]
    fn a_stream_gives_the_requests_that_prost_decodes_however_it_is_cut() {
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..30_000 {
            let (mut stream, mut count) = (Vec::new(), 0);
            for _ in 0..rng.usize(1..4) {
                let requests: Vec<_> = (0..rng.usize(..5)).map(|_| put(rng.usize(..300))).collect();
                count += requests.len();
                grpc::encode_into(&mut stream, &BatchRequest { requests }, &[]);
            }
            let (at, is_changed) = (rng.usize(..stream.len()).min(rng.usize(..40)), round % 2 == 1);
            stream[at] ^= u8::from(is_changed) << rng.u8(..8);
            let found = check(&stream, rng.usize(1..200), 250);
            assert!(is_changed || found == count, "round {round}");
        }
    }

    #[test]
    fn a_request_that_is_skipped_midway_takes_no_memory_and_spoils_no_other() {
        let stream = grpc::encode(&BatchRequest { requests: vec![put(5000), put(4)] });
        let mut splitter = Splitter::new(10_000);
        splitter.push(&stream[..6]);
        assert!(!splitter.skip_next());
        splitter.push(&stream[6..2000]);
        assert!(splitter.next() == Ok(Next::Incomplete) && splitter.skip_next());
        splitter.push(&stream[2000..4000]);
        assert_eq!(splitter.compact(), 0);
        splitter.push(&stream[4000..]);
        assert_eq!(splitter.next(), Ok(Next::Request(&prost::Message::encode_to_vec(&put(4)))));
        assert!(splitter.is_at_boundary());
    }
}
