//! The client's side of one HTTP/2 connection that carries only unary gRPC calls. It does no I/O.

use std::collections::VecDeque;

use bytes::{BufMut, Bytes};
use loona_hpack::Decoder;
use loona_hpack::encoder::encode_integer;
use tidemark_etcd::{CallError, Code, Status, grpc};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
/// Every server accepts frames of this size, and sends none that are larger unless it is asked to.
const FRAME_BYTES_MAX: usize = 16 << 10;
const DEFAULT_WINDOW_BYTES: i64 = 65_535;
/// The window that the server gets, which is so wide that flow control never delays an answer.
const WINDOW_BYTES: u32 = 64 << 20;
/// No further request is framed while this much is unwritten, so that one which times out can be dropped.
const OUTPUT_BYTES_MAX: usize = 256 << 10;
const STREAM_ID_MAX: u32 = (1 << 31) - 1;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

const ENABLE_PUSH: u16 = 2;
const MAX_CONCURRENT_STREAMS: u16 = 3;
const INITIAL_WINDOW_SIZE: u16 = 4;
const CANCEL: u32 = 8;

/// The message of an answer, or why there is none.
pub(super) type Outcome = Result<Bytes, CallError>;
/// What the server did that ends the connection.
pub(super) type Violation = &'static str;

struct Call<T> {
    token: T,
    path: &'static str,
    /// What has yet to be sent of its request.
    request: Bytes,
    /// By how much its window differs from the initial one.
    credit: i64,
    answer: Vec<u8>,
}

/// Each call has a token of type `T`, which comes back with its outcome.
pub(super) struct Streams<T> {
    /// The bytes to write next. The caller removes those that it has written.
    pub output: Vec<u8>,
    /// The calls that have ended. The caller removes them.
    pub ended: Vec<(T, Outcome)>,
    /// The calls in the order of their streams, from the oldest that has not ended.
    calls: VecDeque<Option<Call<T>>>,
    first_id: u32,
    /// The first stream whose headers have not been sent.
    unopened_id: u32,
    /// The streams that are open, and have more of their request to send.
    sending: VecDeque<u32>,
    open: u32,
    open_max: u32,
    window: i64,
    initial_window: i64,
    unacknowledged_bytes: u32,
    heads: Heads,
    decoder: Decoder<'static>,
    /// A block of headers that is to be continued, and whether it ends its stream.
    block: (Vec<u8>, bool),
    has_answered_ping: bool,
    takes_calls: bool,
}

impl<T> Streams<T> {
    /// Begins the handshake, and sends a ping.
    pub fn new(scheme: &'static str, authority: &str, token: Option<&str>) -> Self {
        let mut output = PREFACE.to_vec();
        let mut settings = Vec::new();
        for (setting, value) in [(ENABLE_PUSH, 0), (INITIAL_WINDOW_SIZE, WINDOW_BYTES)] {
            settings.put_u16(setting);
            settings.put_u32(value);
        }
        put_frame(&mut output, SETTINGS, 0, 0, &settings);
        put_frame(&mut output, WINDOW_UPDATE, 0, 0, &WINDOW_BYTES.to_be_bytes());
        put_frame(&mut output, PING, 0, 0, &[0; 8]);
        Self {
            output,
            ended: Vec::new(),
            calls: VecDeque::new(),
            first_id: 1,
            unopened_id: 1,
            sending: VecDeque::new(),
            open: 0,
            open_max: u32::MAX,
            window: DEFAULT_WINDOW_BYTES,
            initial_window: DEFAULT_WINDOW_BYTES,
            unacknowledged_bytes: 0,
            heads: Heads::new(scheme, authority, token),
            decoder: Decoder::new(),
            block: (Vec::new(), false),
            has_answered_ping: false,
            takes_calls: true,
        }
    }

    pub fn has_answered_ping(&self) -> bool {
        self.has_answered_ping
    }

    pub fn takes_calls(&self) -> bool {
        self.takes_calls
    }

    /// Stops taking calls. Those under way may still finish.
    pub fn retire(&mut self) {
        self.takes_calls = false;
    }

    /// Queues a call whose request is one framed message.
    pub fn start(&mut self, token: T, path: &'static str, request: Bytes) {
        assert!(self.takes_calls, "a retired connection gets no calls");
        self.calls.push_back(Some(Call { token, path, request, credit: 0, answer: Vec::new() }));
        self.takes_calls = self.next_id() <= STREAM_ID_MAX;
    }

    /// The token of the oldest call that has not ended.
    pub fn oldest(&self) -> Option<&T> {
        Some(&self.calls.front()?.as_ref()?.token)
    }

    /// Gives up the oldest call, and tells the server.
    pub fn cancel_oldest(&mut self, why: CallError) {
        if self.first_id < self.unopened_id {
            put_frame(&mut self.output, RST_STREAM, 0, self.first_id, &CANCEL.to_be_bytes());
        }
        self.end(self.first_id, |_| Err(why));
    }

    /// Fails every call, because the connection has ended.
    pub fn close(&mut self, why: &str) {
        self.discard_from(self.unopened_id, why);
        while !self.calls.is_empty() {
            self.end(self.first_id, |_| Err(CallError::NoAnswer(why.to_owned())));
        }
    }

    /// Adds as much of the requests to [`Self::output`] as the server allows.
    pub fn frame_requests(&mut self) {
        for _ in 0..self.sending.len() {
            let id = self.sending.pop_front().expect("it was counted");
            self.frame_body(id);
        }
        self.unopened_id = self.unopened_id.max(self.first_id);
        while self.unopened_id < self.next_id()
            && self.open < self.open_max
            && self.window > 0
            && self.output.len() < OUTPUT_BYTES_MAX
        {
            let id = self.unopened_id;
            self.unopened_id += 2;
            let Some(path) = self.call(id).map(|call| call.path) else { continue };
            self.open += 1;
            self.heads.put(&mut self.output, id, path);
            self.frame_body(id);
        }
    }

    fn frame_body(&mut self, id: u32) {
        let Some(Some(call)) = place(self.first_id, id).and_then(|at| self.calls.get_mut(at))
        else {
            return;
        };
        while !call.request.is_empty() {
            let allowed = self.window.min(self.initial_window + call.credit);
            if allowed <= 0 {
                return self.sending.push_back(id);
            }
            let bytes = call.request.len().min(FRAME_BYTES_MAX).min(allowed as usize);
            let flags = if bytes == call.request.len() { END_STREAM } else { 0 };
            put_frame(&mut self.output, DATA, flags, id, &call.request.split_to(bytes));
            self.window -= i64::from(bytes as u32);
            call.credit -= i64::from(bytes as u32);
        }
    }

    /// Takes the whole frames at the start of `input`, and returns how many bytes those have.
    pub fn receive(&mut self, input: &[u8]) -> Result<usize, Violation> {
        let mut rest = input;
        while let Some((header, after)) = rest.split_first_chunk::<FRAME_HEADER_BYTES>() {
            let bytes = word(header)? as usize >> 8;
            if bytes > FRAME_BYTES_MAX {
                return Err("the server does not speak HTTP/2");
            }
            let Some((payload, after)) = after.split_at_checked(bytes) else { break };
            self.receive_frame(header[3], header[4], word(&header[5..])? & STREAM_ID_MAX, payload)?;
            rest = after;
        }
        if self.unacknowledged_bytes > WINDOW_BYTES / 2 {
            let bytes = std::mem::take(&mut self.unacknowledged_bytes);
            put_frame(&mut self.output, WINDOW_UPDATE, 0, 0, &bytes.to_be_bytes());
        }
        Ok(input.len() - rest.len())
    }

    fn receive_frame(
        &mut self,
        kind: u8,
        flags: u8,
        id: u32,
        payload: &[u8],
    ) -> Result<(), Violation> {
        match kind {
            DATA => {
                self.unacknowledged_bytes += payload.len() as u32;
                let data = unpadded(flags & PADDED, payload)?;
                if let Some(call) = self.call(id) {
                    call.answer.extend_from_slice(data);
                }
                if flags & END_STREAM != 0 {
                    self.end(id, |answer| conclude(None, answer));
                }
            }
            HEADERS => {
                self.block.1 = flags & END_STREAM != 0;
                self.receive_headers(flags, id, unpadded(flags, payload)?)?;
            }
            CONTINUATION => self.receive_headers(flags, id, payload)?,
            RST_STREAM => {
                let why = format!("the server reset the stream with code {}", word(payload)?);
                self.end(id, |_| Err(CallError::NoAnswer(why)));
            }
            SETTINGS if flags & ACK == 0 => {
                for setting in payload.chunks_exact(6) {
                    match u16::from_be_bytes([setting[0], setting[1]]) {
                        MAX_CONCURRENT_STREAMS => self.open_max = word(&setting[2..])?,
                        INITIAL_WINDOW_SIZE => self.initial_window = word(&setting[2..])?.into(),
                        _ => {}
                    }
                }
                put_frame(&mut self.output, SETTINGS, ACK, 0, &[]);
            }
            PING if flags & ACK == 0 => put_frame(&mut self.output, PING, ACK, 0, payload),
            PING => self.has_answered_ping = true,
            GOAWAY => {
                let untaken = ((word(payload)? & STREAM_ID_MAX) + 1) | 1;
                self.discard_from(untaken.min(self.unopened_id), "the server takes no more calls");
            }
            WINDOW_UPDATE => {
                let bytes = i64::from(word(payload)? & STREAM_ID_MAX);
                if id == 0 {
                    self.window += bytes;
                } else if let Some(call) = self.call(id) {
                    call.credit += bytes;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn receive_headers(&mut self, flags: u8, id: u32, fragment: &[u8]) -> Result<(), Violation> {
        let (block, ends_stream) = &mut self.block;
        block.extend_from_slice(fragment);
        if flags & END_HEADERS == 0 {
            return Ok(());
        }
        let (mut code, mut message) = (None, String::new());
        let decoded = self.decoder.decode_with_cb(block, |name, value| match &*name {
            b"grpc-status" => code = Code::parse(&value),
            b"grpc-message" => message = Status::unescape(&value),
            _ => {}
        });
        decoded.map_err(|_| "the server's headers cannot be decoded")?;
        block.clear();
        if *ends_stream {
            if self.call(id).is_some_and(|call| !call.request.is_empty()) {
                put_frame(&mut self.output, RST_STREAM, 0, id, &CANCEL.to_be_bytes());
            }
            self.end(id, |answer| conclude(code.map(|code| Status { code, message }), answer));
        }
        Ok(())
    }

    /// Takes no more calls, and fails those from this stream on, which the server has certainly not taken.
    fn discard_from(&mut self, first: u32, why: &str) {
        self.retire();
        for id in (first.max(self.first_id)..self.next_id()).step_by(2) {
            self.end(id, |_| Err(CallError::NotSent(why.to_owned())));
        }
    }

    /// Ends a call, unless it has ended. `outcome` gets the bytes of its answer.
    fn end(&mut self, id: u32, outcome: impl FnOnce(Vec<u8>) -> Outcome) {
        let Some(call) = place(self.first_id, id).and_then(|at| self.calls.get_mut(at)?.take())
        else {
            return;
        };
        self.open -= u32::from(id < self.unopened_id);
        self.ended.push((call.token, outcome(call.answer)));
        while self.calls.pop_front_if(|call| call.is_none()).is_some() {
            self.first_id += 2;
        }
    }

    fn call(&mut self, id: u32) -> Option<&mut Call<T>> {
        self.calls.get_mut(place(self.first_id, id)?)?.as_mut()
    }

    fn next_id(&self) -> u32 {
        self.first_id + 2 * self.calls.len() as u32
    }
}

/// The headers of requests. As in gRPC's own clients, a header is sent once, and from then on by its index.
struct Heads {
    /// The headers that every request has.
    common: Vec<(&'static str, String)>,
    /// The headers that have been sent, oldest first. They are too few to push any out of the server's table.
    table: Vec<(&'static str, String)>,
    /// The block for each path that has been called since the table last grew.
    blocks: Vec<(&'static str, Vec<u8>)>,
}

impl Heads {
    const STATIC_TABLE_ENTRIES: usize = 61;

    fn new(scheme: &str, authority: &str, token: Option<&str>) -> Self {
        let common = [
            (":method", "POST"),
            (":scheme", scheme),
            (":authority", authority),
            ("content-type", grpc::CONTENT_TYPE),
            ("te", "trailers"),
        ];
        let common = common.into_iter().chain(token.map(|token| (grpc::TOKEN_KEY, token)));
        let common = common.map(|(name, value)| (name, value.to_owned())).collect();
        Self { common, table: Vec::new(), blocks: Vec::new() }
    }

    fn put(&mut self, output: &mut Vec<u8>, id: u32, path: &'static str) {
        if let Some((_, block)) = self.blocks.iter().find(|(known, _)| *known == path) {
            return put_frame(output, HEADERS, END_HEADERS, id, block);
        }
        let (mut block, entries) = (Vec::new(), self.table.len());
        for header in [(":path", path.to_owned())].into_iter().chain(self.common.clone()) {
            if let Some(age) = self.table.iter().rev().position(|known| *known == header) {
                block.push(0x80 | (Self::STATIC_TABLE_ENTRIES + 1 + age) as u8);
                continue;
            }
            block.push(0x40);
            for text in [header.0, &header.1] {
                block.extend(encode_integer(text.len(), 7));
                block.extend_from_slice(text.as_bytes());
            }
            self.table.push(header);
        }
        put_frame(output, HEADERS, END_HEADERS, id, &block);
        if self.table.len() == entries {
            self.blocks.push((path, block));
        } else {
            self.blocks.clear();
        }
    }
}

fn place(first_id: u32, id: u32) -> Option<usize> {
    Some(id.checked_sub(first_id)? as usize / 2)
}

fn conclude(status: Option<Status>, answer: Vec<u8>) -> Outcome {
    let mut deframer = grpc::Deframer::new(WINDOW_BYTES as usize);
    deframer.push(answer.into());
    let concluded = deframer.conclude(status);
    Ok(concluded.ok_or_else(|| CallError::NoAnswer("the response is not gRPC".to_owned()))??)
}

fn put_frame(output: &mut Vec<u8>, kind: u8, flags: u8, id: u32, payload: &[u8]) {
    output.put_u32((payload.len() as u32) << 8 | u32::from(kind));
    output.put_u8(flags);
    output.put_u32(id);
    output.extend_from_slice(payload);
}

fn word(bytes: &[u8]) -> Result<u32, Violation> {
    bytes.first_chunk().copied().map(u32::from_be_bytes).ok_or(TOO_SHORT)
}

const TOO_SHORT: Violation = "a frame is too short";

/// A payload without its padding, and without the priority that may come before headers.
fn unpadded(flags: u8, mut payload: &[u8]) -> Result<&[u8], Violation> {
    let padding =
        if flags & PADDED == 0 { &0 } else { payload.split_off_first().ok_or(TOO_SHORT)? };
    let start = if flags & PRIORITY == 0 { 0 } else { 5 };
    let end = payload.len().checked_sub(usize::from(*padding)).ok_or(TOO_SHORT)?;
    payload.get(start..end).ok_or(TOO_SHORT)
}
