//! Lets in a client whose `:authority` is not the `HOST:PORT` that HTTP/2 asks for.
//!
//! Clients send their endpoints as they were given: `http://a:2379/`, `a:2379,b:2379`, or
//! `#initially=[a:2379;b:2379]`. etcd accepts those, but h2 resets the stream and has no setting against that.
//! No call depends on its authority, so each is overwritten with a filler before h2 reads it.
//!
//! A filler has as many bytes as the original, so every frame keeps its size. It has no more characters, so
//! h2's HPACK table keeps at least the entries that the client's does, and at the same indexes.
//!
//! If a connection's first authority was well formed, nothing after it is looked at.

use std::mem::take;

use bytes::Bytes;
use futures_util::FutureExt;
use tokio::io::AsyncWriteExt;
use tokio::task::coop::unconstrained;

pub(in crate::api) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(in crate::api) const HEADERS: u8 = 1;
pub(in crate::api) const SETTINGS: u8 = 4;
const CONTINUATION: u8 = 9;
pub(in crate::api) const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

const NAME: &[u8] = b":authority";
const NAME_IN_HUFFMAN: &[u8] = b"\xb8\x3b\x53\x39\xec\x32\x7d\x7f";
/// In the first byte of a string's length, this says that the string is in Huffman code.
const HUFFMAN: u8 = 0x80;
/// The longest string whose length takes one byte. No more than this is kept of any.
const SHORT_BYTES_MAX: usize = 126;

/// Follows the frames that a client sends, and changes nothing outside their blocks of headers.
pub(in crate::api) struct AuthorityFilter {
    /// What has arrived of a frame's header, and of the length of its padding.
    header: Vec<u8>,
    /// What is left of the frame comes in this order.
    skipped_bytes: usize,
    block_bytes: usize,
    padding_bytes: usize,
    fields: Fields,
}

impl AuthorityFilter {
    pub fn new() -> Self {
        Self {
            header: Vec::new(),
            skipped_bytes: PREFACE.len(),
            block_bytes: 0,
            padding_bytes: 0,
            fields: Fields::default(),
        }
    }

    /// Takes the next bytes from the client, and overwrites those of any authority.
    pub fn rewrite(&mut self, received: &mut [u8]) {
        let mut at = 0;
        while self.fields.first != First::WellFormed && at < received.len() {
            if self.skipped_bytes > 0 {
                let skipped = self.skipped_bytes.min(received.len() - at);
                self.skipped_bytes -= skipped;
                at += skipped;
            } else if self.block_bytes > 0 {
                self.fields.rewrite(&mut received[at]);
                self.block_bytes -= 1;
                at += 1;
            } else if self.padding_bytes > 0 {
                self.skipped_bytes = take(&mut self.padding_bytes);
            } else {
                self.extend_header(received[at]);
                at += 1;
            }
        }
    }

    fn extend_header(&mut self, byte: u8) {
        self.header.push(byte);
        let [high, middle, low, kind, flags, _, _, _, _, ref more @ ..] = self.header[..] else {
            return;
        };
        let left = u32::from_be_bytes([0, high, middle, low]) as usize - more.len();
        let has = |flag| kind == HEADERS && flags & flag != 0;
        if has(PADDED) && more.is_empty() && left > 0 {
            return;
        }
        self.skipped_bytes = match kind {
            HEADERS if has(PRIORITY) => PRIORITY_BYTES.min(left),
            HEADERS | CONTINUATION => 0,
            _ => left,
        };
        let left = left - self.skipped_bytes;
        self.padding_bytes = more.first().map_or(0, |padding| usize::from(*padding).min(left));
        self.block_bytes = left - self.padding_bytes;
        self.header.clear();
    }
}

/// Follows the fields in blocks of headers (RFC 7541, section 6), without decoding them.
#[derive(Default)]
struct Fields {
    next: Next,
    /// The beginning of the present string, as it was sent.
    string: Vec<u8>,
    is_huffman: bool,
    first: First,
}

/// What the connection's first authority was.
#[derive(Default, PartialEq)]
enum First {
    #[default]
    Awaited,
    WellFormed,
    Other,
}

/// What the next byte belongs to.
#[derive(Clone, Copy, Default)]
enum Next {
    #[default]
    Field,
    /// An index or a table size that takes more than one byte.
    Index {
        has_value: bool,
    },
    Length(Part),
    LongLength {
        of: Part,
        sum: usize,
        shift: u32,
    },
    String {
        of: Part,
        length: usize,
        done: usize,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Name,
    Authority,
    OtherValue,
}

impl Fields {
    fn rewrite(&mut self, byte: &mut u8) {
        let (is_high, low) = (*byte >= 0x80, usize::from(*byte & 0x7f));
        self.next = match self.next {
            Next::Field => match *byte {
                0xff | 0x3f => Next::Index { has_value: false },
                0x80.. | 0x20..0x3f => Next::Field,
                // The three kinds of literal, by the index of their name.
                0x40 | 0x10 | 0x00 => Next::Length(Part::Name),
                0x41 | 0x11 | 0x01 => Next::Length(Part::Authority),
                0x7f | 0x1f | 0x0f => Next::Index { has_value: true },
                _ => Next::Length(Part::OtherValue),
            },
            Next::Index { .. } if is_high => self.next,
            Next::Index { has_value: true } => Next::Length(Part::OtherValue),
            Next::Index { has_value: false } => Next::Field,
            Next::Length(of) => {
                self.is_huffman = is_high;
                self.string.clear();
                match low {
                    ..=SHORT_BYTES_MAX => self.within_string(of, low, 0),
                    _ => Next::LongLength { of, sum: low, shift: 0 },
                }
            }
            Next::LongLength { of, sum, shift } => {
                // h2 ends the connection at a length that is long enough to saturate.
                let sum = sum.saturating_add(low.unbounded_shl(shift));
                if is_high {
                    Next::LongLength { of, sum, shift: shift.saturating_add(7) }
                } else {
                    self.within_string(of, sum, 0)
                }
            }
            Next::String { of, length, done } => {
                if length <= SHORT_BYTES_MAX {
                    self.string.push(*byte);
                }
                if of == Part::Authority {
                    *byte = if self.is_huffman { huffman_filler(length, done) } else { b'x' };
                }
                self.within_string(of, length, done + 1)
            }
        };
    }

    /// What follows once `done` bytes of a string have passed.
    fn within_string(&mut self, of: Part, length: usize, done: usize) -> Next {
        let name = if self.is_huffman { NAME_IN_HUFFMAN } else { NAME };
        match of {
            _ if done < length => Next::String { of, length, done },
            Part::Name if self.string == name => Next::Length(Part::Authority),
            Part::Name => Next::Length(Part::OtherValue),
            Part::Authority if self.first == First::Awaited => {
                let is_well_formed = h2_accepts(&self.string, self.is_huffman);
                self.first = if is_well_formed { First::WellFormed } else { First::Other };
                Next::Field
            }
            Part::Authority | Part::OtherValue => Next::Field,
        }
    }
}

/// One byte of a host name whose Huffman code takes `length` bytes.
///
/// It is a row of `~`, whose code is 1111111111101. No character of an endpoint has a longer one. Fewer than 8
/// bits may be left over, so the row begins with `X`, whose code is one byte, if there would be more.
fn huffman_filler(length: usize, index: usize) -> u8 {
    const X: u8 = 0xfc;
    let Some(index) = index.checked_sub(usize::from(length % 13 * 8 % 13 >= 8)) else { return X };
    (0..8).fold(0, |byte, bit| byte << 1 | u8::from((8 * index + bit) % 13 != 11))
}

/// Tries a call with this authority on a connection in memory, since h2 keeps its decoder to itself.
fn h2_accepts(authority: &[u8], is_huffman: bool) -> bool {
    let length = authority.len() as u8 | if is_huffman { HUFFMAN } else { 0 };
    // `:method POST`, `:scheme http`, `:path /`, and the name `:authority`.
    let block = [&[0x83, 0x86, 0x84, 0x01, length], authority].concat();
    let sent = [PREFACE, &frame(SETTINGS, 0, 0, &[]), &frame(HEADERS, END_HEADERS, 1, &block)];
    let sent = sent.concat();
    let call = async {
        let (mut client, socket) = tokio::io::duplex(1 << 10);
        client.write_all(&sent).await.ok()?;
        let mut server = h2::server::Builder::new().handshake::<_, Bytes>(socket).await.ok()?;
        server.accept().await?.ok().map(drop)
    };
    unconstrained(call).now_or_never().flatten().is_some()
}

pub(in crate::api) fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

#[cfg(test)]
mod tests;
