//! No bytes from a peer make a decoder panic. The corpus is what simulated clusters really send.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::{BufMut, Bytes, BytesMut};
use fastrand::Rng;
use tidemark_core::PeerMessage;

use crate::faults::nemesis::Nemesis;
use crate::plan::Plan;
use crate::random::pick;
use crate::world::World;

/// Messages with the same first bytes are of the same kind. A few of each will do.
const PER_KIND_MAX: usize = 200;

fn encoded(message: &PeerMessage) -> Bytes {
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes);
    bytes.freeze()
}

/// Decodes the bytes behind the tag that marks a message from replica to replica.
fn decode_as_replica_message(bytes: &[u8]) {
    drop(PeerMessage::decode([&[0], bytes].concat().into()));
}

fn corpus() -> Vec<Vec<Bytes>> {
    let kinds = Rc::new(RefCell::new(std::collections::BTreeMap::<_, Vec<Bytes>>::new()));
    for seed in 0..100 {
        let mut world = World::new(Plan::draw(seed, None));
        let mut nemesis = Nemesis::new(&world.plan);
        let kinds = kinds.clone();
        world.network.drop_if(move |_, _, message| {
            let bytes = encoded(message);
            let pledge = std::mem::discriminant(&super::scenario::pledge(message));
            let mut kinds = kinds.borrow_mut();
            let kind =
                kinds.entry((bytes[0], message.is_bulk(), format!("{pledge:?}"))).or_default();
            if kind.len() < PER_KIND_MAX * (seed as usize + 1) / 100 {
                kind.push(bytes);
            }
            false
        });
        while world.now() < nemesis.ends_at() {
            world.step().unwrap();
            nemesis.act(&mut world);
        }
    }
    kinds.take().into_values().collect()
}

fn mutate(bytes: &mut Vec<u8>, other: &[u8], rng: &mut Rng) {
    // Headers are at the front, and payloads are not parsed.
    let reach = if rng.bool() { bytes.len().min(64) } else { bytes.len() };
    let at = rng.usize(..=reach);
    let end = rng.usize(at..=bytes.len().min(at + 12));
    match rng.u8(..7) {
        0 => bytes.truncate(at),
        1 => bytes[at..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << rng.u8(..8)),
        2 => bytes[at..end].fill(pick(rng, [0, 1, 0x7f, 0x80, 0xff])),
        3 => rng.fill(&mut bytes[at..end]),
        4 => drop(bytes.drain(at..end)),
        // The largest number that a varint holds.
        5 => drop(bytes.splice(at..end.min(at + 1), [0xff; 9].into_iter().chain([1]))),
        _ => drop(bytes.splice(at.., other[rng.usize(..other.len())..].iter().copied())),
    }
}

#[test]
fn mutated_messages_are_refused_or_understood_and_never_panic() {
    let (corpus, rng) = (corpus(), &mut Rng::with_seed(1));
    assert!(corpus.len() >= 15, "only {} kinds of message were seen", corpus.len());
    let draw = |rng: &mut Rng| {
        let kind = &corpus[rng.usize(..corpus.len())];
        kind[rng.usize(..kind.len())].clone()
    };
    let (mut understood, rounds) = (0, 1_000_000);
    for _ in 0..rounds {
        let mut bytes = draw(rng).to_vec();
        for _ in 0..rng.u8(1..4) {
            mutate(&mut bytes, &draw(rng), rng);
        }
        let bytes = Bytes::from(bytes);
        decode_as_replica_message(&bytes[bytes.len().min(1)..]);
        if let Ok(message) = PeerMessage::decode(bytes) {
            let again = encoded(&message);
            assert_eq!(encoded(&PeerMessage::decode(again.clone()).unwrap()), again);
            understood += 1;
        }
    }
    assert!((rounds / 20..rounds * 19 / 20).contains(&understood), "{understood} were understood");
}

/// The protobuf parser under raft-rs recurses once for each nested group, without a bound.
#[test]
fn deeply_nested_groups_overflow_no_stack() {
    const START_GROUP: u8 = 15 << 3 | 3;
    for first in 0..16 {
        for second in 0..4 {
            let mut bytes = vec![first, second];
            bytes.put_bytes(START_GROUP, 1 << 20);
            drop(PeerMessage::decode(bytes.clone().into()));
            decode_as_replica_message(&bytes);
        }
    }
}
