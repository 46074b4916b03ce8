//! Lets in a client that sends a whole URL where HTTP/2 wants `HOST:PORT`.
//!
//! etcd's Go client 3.4 opens a connection for each `Status` call, and sends the endpoint as it was given,
//! such as `http://10.0.0.1:2379`, as the call's `:authority`. etcd accepts that, but h2 resets the stream.
//! No call depends on its authority, so we turn `http://` into `httpB34` before h2 reads it.
//!
//! Both strings have 7 characters and a Huffman code of 41 bits, so the frame and HPACK's table keep
//! their sizes. **Only a connection's first HEADERS frame is ever changed,** and no request's body
//! can come before that.

/// `http://` and `httpB34` in HPACK's Huffman code, without their last bit, which is 0 in both. A string
/// that is changed only up to the fourth byte is still valid, and as long.
const URL: [u8; 5] = [0x9d, 0x29, 0xae, 0xe3, 0x0c];
const HOST: [u8; 5] = [0x9d, 0x29, 0xae, 0xeb, 0x2d];
/// That client's authority begins after about 90 bytes.
const OPENING_BYTES_MAX: usize = 256;
const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS: u8 = 1;
const END_HEADERS: u8 = 4;

/// The first bytes that a client has sent.
#[derive(Default)]
pub(super) struct Opening(Vec<u8>);

impl Opening {
    /// Takes the next bytes from the client, and changes any that make its first authority a URL.
    pub fn rewrite(&mut self, received: &mut [u8]) {
        let start = self.0.len();
        if start == OPENING_BYTES_MAX {
            return;
        }
        self.0.extend(received.iter().take(OPENING_BYTES_MAX - start));
        let Some(authority) = self.authority_offset() else { return };
        let matching = self.0[authority..].iter().zip(URL).take_while(|(a, b)| *a == b).count();
        let replacement = HOST[..matching].iter().skip(start.saturating_sub(authority));
        for (byte, new) in received[authority.saturating_sub(start)..].iter_mut().zip(replacement) {
            *byte = *new;
        }
    }

    /// Where the first call's authority begins, if its headers are laid out exactly as Go's are.
    fn authority_offset(&self) -> Option<usize> {
        let mut frame = PREFACE_BYTES;
        let (flags, end) = loop {
            let &[high, middle, low, kind, flags] = self.0.get(frame..)?.first_chunk()?;
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            let end = frame + FRAME_HEADER_BYTES + length;
            if kind == HEADERS {
                break (flags, end);
            }
            frame = end;
        };
        // `:method POST`, `:scheme http`, and then `:path` and `:authority`, each with the length
        // of its value. The length's high bit says that the value is in Huffman code.
        let fields = frame + FRAME_HEADER_BYTES;
        let &[0x83, 0x86, 0x44 | 0x45, path @ 0x80..=0xfe] = self.0.get(fields..)?.first_chunk()?
        else {
            return None;
        };
        let field = fields + 4 + usize::from(path & 0x7f);
        let &[0x41, 0x86..=0xfe] = self.0.get(field..)?.first_chunk()? else { return None };
        let authority = field + 2;
        (flags == END_HEADERS && authority + URL.len() < end).then_some(authority)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::fixture::PATIENCE;

    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    /// The first four fields of a call by `etcdctl --endpoints http://127.0.0.1:35181 endpoint status`.
    const FIELDS: &[u8] = b"\x83\x86\x45\x97\x60\xa9\x24\x88\x2d\x9d\xcb\x65\x71\xaf\xa0\x66\xa9\x25\xa8\x75\x10\xac\
        \x6e\x48\xd3\x6a\x3f\x41\x90\x9d\x29\xae\xe3\x0c\x04\x4e\xae\x05\xc0\xb8\x6e\x36\xc8\x5e\x0f";

    fn frame(kind: u8, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, END_HEADERS, 0, 0, 0, 1], payload].concat()
    }

    fn rewritten(sent: &[u8], read_bytes: usize) -> Vec<u8> {
        let (mut opening, mut bytes) = (Opening::default(), sent.to_vec());
        bytes.chunks_mut(read_bytes).for_each(|read| opening.rewrite(read));
        bytes
    }

    #[tokio::test]
    async fn h2_accepts_a_url_however_its_bytes_arrive() {
        let sent = [PREFACE, &frame(HEADERS, FIELDS)].concat();
        for read_bytes in 1..=sent.len() {
            let (mut client, socket) = tokio::io::duplex(1 << 10);
            client.write_all(&rewritten(&sent, read_bytes)).await.unwrap();
            let mut server =
                h2::server::Builder::new().handshake::<_, Bytes>(socket).await.unwrap();
            let accepted = tokio::time::timeout(PATIENCE, server.accept()).await;
            let (request, _) = accepted.expect("h2 has refused the call").unwrap().unwrap();
            assert_eq!(request.uri().host(), Some("httpB34127.0.0.1"));
        }
    }

    #[test]
    fn a_body_that_looks_like_such_headers_is_left_alone() {
        // The frame of headers ends at every point up to the URL, so that the rest lies outside it.
        let url = FIELDS.windows(URL.len()).position(|it| it == URL).unwrap();
        for length in 0..=url {
            let (headers, rest) = FIELDS.split_at(length);
            for after in [rest.to_vec(), frame(0, FIELDS), frame(0, &frame(HEADERS, FIELDS))] {
                let sent = [PREFACE, &frame(HEADERS, headers), &after, &[0; 300]].concat();
                assert!((1..=sent.len()).all(|read_bytes| rewritten(&sent, read_bytes) == sent));
            }
        }
    }
}
