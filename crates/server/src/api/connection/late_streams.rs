//! Keeps a call that crosses a stopping node's last GOAWAY from ending the whole connection.
//!
//! h2 sends that GOAWAY when the client has answered its ping, and ignores the frames of all later streams, except for
//! their `WINDOW_UPDATE`. It takes that for a breach of the protocol, and drops every open call. gRPC's C core sends one with
//! each call, and its answer to a ping overtakes calls that it has begun. So such frames are given a type that h2 ignores.

use crate::api::connection::authority::{HEADERS, PREFACE};

const HEADER_BYTES: usize = 9;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const UNASSIGNED: u8 = 0xff;
/// The answer to the ping of h2's `graceful_shutdown`.
const LAST_PONG: [u8; 17] =
    [0, 0, 8, PING, 1, 0, 0, 0, 0, 0x0b, 0x7b, 0xa2, 0xf0, 0x8b, 0x9b, 0xfe, 0x54];

/// Follows the frames that a client sends, by their headers.
pub(super) struct LateStreams {
    /// What has arrived of a frame's header, or of a whole answer to a ping.
    head: Vec<u8>,
    skipped_bytes: usize,
    /// The last stream that was opened before that answer.
    last_stream: u32,
    has_seen_pong: bool,
    /// What has come after that answer, and is ready for h2.
    filtered: Vec<u8>,
    /// How many frames have begun since this was last taken.
    pub frames: usize,
}

impl LateStreams {
    pub fn new() -> Self {
        let (head, filtered) = (Vec::new(), Vec::new());
        Self {
            head,
            skipped_bytes: PREFACE.len(),
            last_stream: 0,
            has_seen_pong: false,
            filtered,
            frames: 0,
        }
    }

    /// Takes the next bytes from the client, and returns how many h2 may have as they are. It keeps the rest.
    pub fn follow(&mut self, mut received: &[u8]) -> usize {
        let mut passed = 0;
        while !received.is_empty() {
            let is_payload = self.skipped_bytes > 0;
            let wanted =
                if is_payload { self.skipped_bytes } else { self.head_bytes() - self.head.len() };
            let (piece, rest) = received.split_at(wanted.min(received.len()));
            received = rest;
            passed += if self.has_seen_pong { 0 } else { piece.len() };
            if is_payload {
                self.skipped_bytes -= piece.len();
                self.filtered.extend(if self.has_seen_pong { piece } else { &[] });
                continue;
            }
            self.head.extend_from_slice(piece);
            if self.head.len() == self.head_bytes() {
                self.end_head();
            }
        }
        passed
    }

    /// Removes up to so many of the bytes that it has kept, as far as those are ready.
    pub fn take(&mut self, bytes_max: usize) -> Vec<u8> {
        self.filtered.drain(..bytes_max.min(self.filtered.len())).collect()
    }

    fn head_bytes(&self) -> usize {
        let is_pong = self.head.starts_with(&LAST_PONG[..HEADER_BYTES]);
        if is_pong { LAST_PONG.len() } else { HEADER_BYTES }
    }

    fn end_head(&mut self) {
        let [high, middle, low, kind, _, a, b, c, d, ref more @ ..] = self.head[..] else {
            unreachable!("it has a whole header")
        };
        self.skipped_bytes = u32::from_be_bytes([0, high, middle, low]) as usize - more.len();
        let stream = u32::from_be_bytes([a & 0x7f, b, c, d]);
        if self.has_seen_pong {
            if kind == WINDOW_UPDATE && stream > self.last_stream {
                self.head[3] = UNASSIGNED;
            }
            self.filtered.extend(&self.head);
        } else if kind == HEADERS {
            self.last_stream = self.last_stream.max(stream);
        }
        self.has_seen_pong |= self.head == LAST_PONG;
        self.frames += 1;
        self.head.clear();
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::api::connection::authority::{END_HEADERS, SETTINGS, frame};
    use crate::api::connection::socket::Socket;
    use crate::net::tls::Stream;

    fn call(stream: u32) -> Vec<u8> {
        frame(HEADERS, END_HEADERS | 1, stream, &[0x83, 0x86, 0x84])
    }

    fn update(kind: u8, stream: u32) -> Vec<u8> {
        frame(kind, 0, stream, &[0, 0, 0, 5])
    }

    #[test]
    fn only_the_window_updates_of_late_streams_are_changed_however_the_bytes_arrive() {
        let frames = |late_kind| {
            let other_pong = frame(PING, 1, 0, &[7; 8]);
            let early =
                [PREFACE, &call(1), &other_pong, &call(3), &update(WINDOW_UPDATE, 3), &LAST_PONG];
            let late =
                [call(5), update(late_kind, 5), update(WINDOW_UPDATE, 3), update(WINDOW_UPDATE, 0)];
            [early.concat(), late.concat()].concat()
        };
        for piece_bytes in 1..200 {
            let (mut filter, mut read) = (LateStreams::new(), Vec::new());
            for piece in frames(WINDOW_UPDATE).chunks(piece_bytes) {
                read.extend(&piece[..filter.follow(piece)]);
                read.extend(filter.take(usize::MAX));
            }
            assert_eq!(read, frames(UNASSIGNED), "{piece_bytes}");
        }
    }

    #[tokio::test]
    async fn an_open_call_is_answered_although_a_late_one_brings_a_window_update() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(&[PREFACE, &frame(SETTINGS, 0, 0, &[]), &call(1)].concat()).await.unwrap();
        let socket = Socket::new(Stream::Left(listener.accept().await.unwrap().0));
        let mut server = h2::server::handshake(socket).await.unwrap();
        let (_, mut open) = server.accept().await.unwrap().unwrap();
        server.graceful_shutdown();
        tokio::spawn(async move { while server.accept().await.is_some() {} });

        loop {
            let mut head = [0; HEADER_BYTES];
            client.read_exact(&mut head).await.expect("the connection stays open");
            let mut payload = vec![0; head[2].into()];
            client.read_exact(&mut payload).await.unwrap();
            match head[3..5] {
                [PING, 0] => {
                    let late = [call(3), update(WINDOW_UPDATE, 3), frame(PING, 0, 0, &[7; 8])];
                    client
                        .write_all(&[frame(PING, 1, 0, &payload), late.concat()].concat())
                        .await
                        .unwrap();
                }
                // h2 has read all of that.
                [PING, 1] => drop(open.send_response(http::Response::new(()), true).unwrap()),
                [HEADERS, _] => break,
                _ => {}
            }
        }
    }
}
