//! Coverage-guided requests, from a client's bytes through a follower to the leader and back. Run
//! it with `make request-fuzz`.
//!
//! The first byte picks the method and the second adds nesting. The rest is the client's message.
//! Nothing may panic, every message between the nodes must be readable, the client must get the
//! bytes that the leader made, and a draft must give the same result as the sequencer.

#![no_main]

/// The server's decoder, in the module to which it is visible.
#[path = "../src/api"]
mod api {
    use super::{Bytes, Request, nested};

    #[expect(dead_code, reason = "other methods use the rest")]
    #[path = "call/decode.rs"]
    mod decode;

    /// The decoder derives only its limit on a watch from this, and no watch is fuzzed.
    const REQUEST_BYTES_MAX: usize = 0;

    pub fn receive(input: &[u8]) -> Option<Request> {
        let [method, nesting, message @ ..] = input else { return None };
        let message = Bytes::copy_from_slice(message);
        match method % 5 {
            0 => decode::flat(message).map(Request::Range),
            1 => decode::flat(message).map(Request::Put),
            2 => decode::flat(message).map(Request::DeleteRange),
            3 => decode::flat(message).map(Request::Add),
            _ => decode::txn((0..nesting % 64).fold(message, |inner, _| nested(&inner)))
                .map(Request::Txn),
        }
        .ok()
    }
}

use std::sync::LazyLock;

use bytes::{Bytes, BytesMut};
use prost::encoding::bytes::encode as encode_field;
use tidemark_core::{Allowance, Operation, PeerMessage, Reply};
use tidemark_etcd::pb::PutRequest;
use tidemark_kv::{
    Cost, Draft, EncodedResponse, MemoryState, Meter, Outcome, Refusal, Request, Response,
    Sequencer, View, kind, prefetch, read,
};
use tidemark_log::{Entry, Term};
use tidemark_replica::DiskId;

const ENTRY_BYTES_MAX: usize = 2 << 20;

static STATE: LazyLock<MemoryState> = LazyLock::new(|| {
    let mut state = MemoryState::default();
    for (key, value) in [("a", "3"), ("b", ""), ("c", "1"), ("aa", "2"), ("a", "4"), ("z", "1")] {
        let put = PutRequest { key: key.into(), value: value.into(), ..PutRequest::default() };
        let (effects, _) = sequence(&state, &Request::Put(put)).unwrap();
        state = after(&state, kind::EFFECTS, effects);
    }
    state
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(request) = api::receive(input).filter(|request| request.validate().is_ok()) else { return };
    let (operation, allowance) = (Operation::of(request.clone()), Allowance::default());
    let operation = match operation {
        Operation::Record(record) => Operation::Records(tidemark_kv::Records::join(&[record])),
        operation => operation,
    };
    let PeerMessage::Forward { operation, .. } =
        over_a_link(&PeerMessage::Forward { id: 1, to: DiskId(1), term: tidemark_log::Term(1), operation, allowance })
    else {
        panic!("the leader cannot read what the follower accepted");
    };
    let forwarded = match operation {
        Operation::Records(records) => records.from(0).next().unwrap().decode().expect("the leader can read what the follower accepted"),
        Operation::Kv(request) => (*request).clone(),
        other => panic!("{other:?} was not sent"),
    };
    assert_eq!(forwarded, request);

    let answer = evaluate(&forwarded);
    let sent = answer.clone().map(|it| Reply::from(EncodedResponse::new(&it))).map_err(Into::into);
    match (over_a_link(&PeerMessage::Answer { id: 1, answer: sent, hash: None }), answer) {
        (PeerMessage::Answer { answer: Ok(Reply::Encoded(reply, _)), .. }, Ok(response)) => {
            assert_eq!(reply, EncodedResponse::new(&response));
            // A client may find it too deep to read. If it can read it, it must be the same.
            assert!(reply.decode(&request).is_none_or(|decoded| decoded == response));
        }
        (PeerMessage::Answer { answer: Err(failure), .. }, Err(refusal)) => {
            assert_eq!(failure, refusal.into());
        }
        (message, answer) => panic!("{answer:?} arrived as {message:?}"),
    }
});

/// A transaction whose only operation is this one. Coverage alone rarely finds deep nesting.
fn nested(txn: &Bytes) -> Bytes {
    const SUCCESS: u32 = 2;
    const REQUEST_TXN: u32 = 4;
    let (mut op, mut outer) = (Vec::new(), Vec::new());
    encode_field(REQUEST_TXN, txn, &mut op);
    encode_field(SUCCESS, &op, &mut outer);
    outer.into()
}

fn over_a_link(message: &PeerMessage) -> PeerMessage {
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes);
    PeerMessage::decode(bytes.freeze())
        .expect("a link is dropped for a message that it cannot read")
}

/// Evaluates a write both ways. The draft is made one entry earlier than it is adopted.
fn evaluate(request: &Request) -> Result<Response, Refusal> {
    let state = after(&STATE, kind::EMPTY, Bytes::new());
    if request.is_read_only() {
        return read(&state, request);
    }
    let mut sequencer = Sequencer::new(STATE.applied().index, ENTRY_BYTES_MAX);
    let ticket = sequencer.begin_draft(request);
    let mut draft = Draft::new(&*STATE, request, ticket.context(), ENTRY_BYTES_MAX, &Meter::new(Cost::UNLIMITED));
    let index = state.applied().index + 1;
    let adopted = sequencer.adopt(ticket, request, &mut draft, index, usize::MAX);
    let drafted = result(adopted).map(|(effects, reply)| (effects, reply.finish()));

    let sequenced = sequence(&state, request);
    assert!(sequenced == drafted || sequenced == Err(Refusal::TooCostly));
    let (effects, response) = drafted?;
    after(&state, kind::EFFECTS, effects);
    Ok(response)
}

fn sequence(state: &MemoryState, request: &Request) -> Result<(Bytes, Response), Refusal> {
    let applied = state.applied().index;
    let mut sequencer = Sequencer::new(applied, ENTRY_BYTES_MAX);
    let ticket = sequencer.begin();
    result(sequencer.evaluate(ticket, request, prefetch(state, request), applied + 1))
}

fn result<R>(outcome: Outcome<R>) -> Result<(Bytes, R), Refusal> {
    match outcome {
        Outcome::Write { effects, response } => Ok((effects, response)),
        Outcome::Read { response, .. } => Ok((Bytes::new(), response)),
        Outcome::Refused { refusal, .. } => Err(refusal),
        Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
    }
}

fn after(state: &MemoryState, kind: u8, payload: Bytes) -> MemoryState {
    let mut next = state.clone();
    let entry = Entry { index: state.applied().index + 1, term: Term(1), kind, payload };
    next.apply(&[entry]).expect("every node can apply what the leader made");
    next
}
