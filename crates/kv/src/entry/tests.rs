//! The bytes of an entry, in each version, and what its hashes cover.

use bytes::Bytes;
use tidemark_formats::ClusterVersion;
use tidemark_log::{Entry, Index, Position, Term};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::frame::written_at;
use super::{Effects, Encoder, Integrity, has_corrupt_effects, placed_effects};
use crate::entry::{kind, link};
use crate::{Effect, Meta, Previous, Progress, Receipt, Table, ValueId, writes_of};

const INDEX: Index = Index(300);
const LONG: &[u8] = &[b'v'; 129];
/// The XXH3 of [`LONG`].
const LONG_HASH: [u8; 8] = 15_824_624_865_117_495_435_u64.to_le_bytes();

fn entry(payload: impl Into<Bytes>) -> Entry {
    Entry { index: INDEX, term: Term(2), kind: kind::EFFECTS, payload: payload.into() }
}

fn id(index: u64, ordinal: u32) -> ValueId {
    ValueId { index: Index(index), ordinal }
}

fn encode(effects: &[Effect]) -> Bytes {
    Encoder::new(effects, INDEX, usize::MAX).unwrap().to_bytes()
}

fn decode(payload: impl Into<Bytes>) -> Option<Vec<Effect>> {
    Effects::of(&entry(payload)).map(Result::ok).collect()
}

fn framed(list: &[u8], body: &[u8]) -> Vec<u8> {
    [&[8], &(list.len() as u32).to_le_bytes()[..], list, body].concat()
}

fn running_hash(entry: &Entry) -> u64 {
    let mut progress = Progress { position: Position { term: Term(2), index: INDEX - 1 }, hash: 7 };
    progress.advance(writes_of(entry));
    progress.hash
}

/// Puts a key that did not exist.
fn create(key: &[u8], value: &[u8], ordinal: u32) -> Effect {
    let meta =
        Meta { create_revision: 300, version: 1, ..Meta::of_value(id(300, ordinal), value.len()) };
    let (key, content) = (key.to_vec().into(), Some((meta, value.to_vec().into())));
    Effect { table: Table::Keys, key, content, previous: None }
}

fn delete(key: &[u8], previous: Previous) -> Effect {
    Effect { table: Table::Keys, key: key.to_vec().into(), content: None, previous: Some(previous) }
}

/// Effects that use every part of the format, each with its bytes in the list.
fn samples() -> Vec<(Effect, Vec<u8>)> {
    let old = Meta { create_revision: 4, version: 6, ..Meta::of_value(id(9, 1), 3) };
    let whole = |meta, value, hidden_at| Previous::Whole {
        meta,
        short_value: Bytes::from_static(value),
        hidden_at,
    };
    let new = Meta { create_revision: 4, version: 7, lease: 5, ..Meta::of_value(id(300, 1), 3) };
    let overwrite =
        Effect { content: Some((new, "new".into())), ..delete(b"b", whole(old, b"old", None)) };
    let rare = Meta { mod_revision: 29, renumbered_by: 20, lease: -1, value_len: 200, ..old };
    vec![
        (create(b"a", LONG, 0), [&[0x09, 1, b'a', 129, 1, 0], &LONG_HASH[..], &[0, 1]].concat()),
        (
            overwrite,
            [&[0x71, 1, b'b', 9, 1, 3, 0, 4, 6][..], b"old\x03new", &[4, 7, 5], &[0; 7]].concat(),
        ),
        (
            delete(b"c", whole(rare, b"", Some(Index(40)))),
            [&[0x30, 1, b'c', 9, 1, 200, 1, 7, 4, 6][..], &[255; 8], &[40, 20]].concat(),
        ),
        (
            delete(LONG, Previous::Abridged(id(300, 2), 3)),
            [&[0x14, 129, 1, 129, 1], &LONG_HASH[..], &[0, 2, 3]].concat(),
        ),
        (
            Effect::set(Table::Settings, "d".into(), "e".into(), id(300, 4)),
            vec![0x03, 5, 1, b'd', 1, b'e'],
        ),
        (Effect::remove(Table::Leases, "f".into()), vec![0x02, 1, 1, b'f']),
    ]
}

fn sample_payload() -> Bytes {
    let effects: Vec<_> = samples().into_iter().map(|(effect, _)| effect).collect();
    link::join(Some(5), Receipt { id: 6, reply: Some("ok".into()) }.followed_by(&encode(&effects)))
}

#[test]
fn version_5_keeps_its_bytes_and_its_hashes() {
    let (effects, lists): (Vec<_>, Vec<_>) = samples().into_iter().unzip();
    let payload = framed(&lists.concat(), &LONG.repeat(2));
    let entry = entry(written_at(ClusterVersion::SECOND, sample_payload()));
    assert_eq!(Integrity::of(entry.kind, &entry.payload), Integrity::Unproved);
    assert_eq!(link::hash_of(&entry), 15_632_778_576_285_489_530);
    assert_eq!(running_hash(&entry), 11_071_915_838_243_866_271);
    assert_eq!(written_at(ClusterVersion::SECOND, encode(&effects)), payload);
    assert_eq!(decode(payload), Some(effects));
    assert_eq!(Table::ALL.map(|table| table as u8), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn version_6_keeps_its_bytes() {
    let (effects, lists): (Vec<_>, Vec<_>) = samples().into_iter().unzip();
    let list = lists.concat();
    let (len, hash) = ((list.len() as u32).to_le_bytes(), xxh3_64(&list).to_le_bytes());
    let payload = [&[0x30], &len[..], &hash, &list, &LONG.repeat(2)].concat();
    assert_eq!(written_at(ClusterVersion::THIRD, encode(&effects)), payload);
    assert_eq!(Integrity::of(kind::EFFECTS, &sample_payload()), Integrity::Proved);
    assert_eq!(decode(payload), Some(effects));
}

/// Whatever passes for intact must have the effects that were encoded. `SEEDS` runs of damage each change a few bytes.
#[test]
fn no_damage_makes_other_effects_of_version_6() {
    const SEEDS: u64 = 20_000;
    let (good, effects) = (sample_payload(), decode(sample_payload()).unwrap());
    let flipped = (0..8 * good.len()).map(|bit| vec![(bit / 8, 1 << (bit % 8))]);
    let random = (0..SEEDS).map(fastrand::Rng::with_seed).map(|mut rng| {
        (0..rng.usize(2..6)).map(|_| (rng.usize(..good.len()), rng.u8(1..))).collect()
    });
    for damage in flipped.chain(random) {
        let mut payload = good.to_vec();
        for (at, bits) in &damage {
            payload[*at] ^= bits;
        }
        let (bad, is_one_bit) = (entry(payload.clone()), damage.len() == 1);
        let is_believed = match Integrity::of(bad.kind, &payload) {
            Integrity::Proved => true,
            Integrity::Unproved => is_one_bit && decode(payload.clone()).is_some(),
            Integrity::Corrupt | Integrity::Undecodable => false,
        };
        assert!(!is_believed || decode(payload.clone()).as_ref() == Some(&effects), "{damage:?}");
        if is_one_bit {
            let placed = placed_effects(&payload).flatten().zip(&effects);
            placed.for_each(|((_, found), it)| assert_eq!(found.key, it.key, "{damage:?}"));
            let value = Effects::of(&bad).intact_value(0);
            assert!(value.is_none_or(|it| it == LONG), "{damage:?}");
        }
    }
}

#[test]
fn versions_2_to_4_are_decoded_and_hashed_whole() {
    let list = [&[3, 1, b'a', 0, 172, 2, 1, 129, 1], LONG, &[4, 1, b'b', 9, 1, 3]].concat();
    let effects = vec![create(b"a", LONG, 0), delete(b"b", Previous::Abridged(id(9, 1), 3))];
    let (receipt, link) = (b"\x05\x06\0\0\0\0\0\0\0\x02ok", b"\x07\x05\0\0\0\0\0\0\0");
    for heading in [vec![], receipt.to_vec(), [&link[..], receipt].concat()] {
        let entry = entry([&heading[..], &list].concat());
        assert_eq!(decode(entry.payload.clone()).as_ref(), Some(&effects));
        assert_eq!(link::hash_of(&entry), xxh3_64_with_seed(&entry.payload, 1));
        let seed = xxh3_64([7, 300, 2, 1].map(u64::to_le_bytes).as_flattened());
        assert_eq!(running_hash(&entry), xxh3_64_with_seed(&entry.payload, seed));
        assert!(!has_corrupt_effects(entry.kind, &entry.payload));
    }
}

#[test]
fn a_flipped_bit_changes_the_running_hash_and_either_the_link_or_the_verdict_on_the_body() {
    let good = entry(sample_payload());
    assert!(!has_corrupt_effects(good.kind, &good.payload));
    let head_len = good.payload.len() - 2 * LONG.len();
    for bit in 0..8 * good.payload.len() {
        let mut payload = good.payload.to_vec();
        payload[bit / 8] ^= 1 << (bit % 8);
        let (bad, is_in_body) = (entry(payload), bit / 8 >= head_len);
        assert_ne!(running_hash(&bad), running_hash(&good), "bit {bit}");
        assert_eq!(link::hash_of(&bad) == link::hash_of(&good), is_in_body, "bit {bit}");
        assert!(has_corrupt_effects(bad.kind, &bad.payload) || !is_in_body, "bit {bit}");
    }
}

#[test]
fn no_part_of_a_payload_passes_for_an_entry() {
    let payload = Receipt::strip(sample_payload());
    for len in 1..payload.len() {
        assert_eq!(decode(payload.slice(..len)), None, "{len} bytes");
    }
    assert!(has_corrupt_effects(kind::EFFECTS, &payload[..payload.len() - 1]));
}

#[test]
fn a_flag_or_a_table_of_a_later_version_is_refused() {
    let lists: [&[u8]; 5] = [
        &[0x80, 1, b'k'],
        &[0x02, Table::ALL.len() as u8, 1, b'k'],
        &[0x40, 1, b'k'],
        &[0x12, 1, 1, b'k', 9, 0, 0],
        &[0x30, 1, b'k', 9, 0, 0, 8, 4, 6],
    ];
    for list in lists {
        assert_eq!(decode(framed(list, &[])), None, "{list:?}");
    }
}

/// The row is of the entry itself, whose index plus that number has no room in a revision.
#[test]
fn a_row_that_is_renumbered_beyond_any_revision_gives_no_value_and_causes_no_panic() {
    let row = Meta { renumbered_by: 1, mod_revision: 301, ..Meta::of_value(id(300, 0), 0) };
    let previous = Previous::Whole { meta: row, short_value: Bytes::new(), hidden_at: None };
    let payload = encode(&[delete(b"k", previous)]);
    let [list @ .., 1] = &payload[13..] else { panic!("{payload:?} ends otherwise") };
    let payload = framed(&[list, &[0xff; 8], &[0x7f]].concat(), &[]);
    assert_eq!(Effects::of(&entry(payload.clone())).intact_value(0), None);
    assert_eq!(Integrity::of(kind::EFFECTS, &payload), Integrity::Undecodable);
}

/// A leader may append a forwarded call as it came, and write only the head.
#[test]
fn a_body_may_be_a_whole_call_in_any_layout() {
    let call = [b"compare ", LONG, b" then put slot/7 else get"].concat();
    let key_hash = xxh3_64(b"slot/7").to_le_bytes();
    let list = [&[0x0d, 6, 147, 1][..], &key_hash, &[129, 1, 8], &LONG_HASH, &[0, 1]].concat();
    let payload = framed(&list, &call);
    assert!(!has_corrupt_effects(kind::EFFECTS, &payload));
    assert_eq!(decode(payload), Some(vec![create(b"slot/7", LONG, 0)]));
}

#[test]
fn keys_and_values_of_any_length_are_read_back_and_long_ones_leave_the_head_small() {
    let lengths = [0, 1, 127, 128, 129, 16 << 10, (64 << 10) + 1, 1 << 20];
    for (key_len, value_len) in lengths.into_iter().flat_map(|it| lengths.map(|len| (it, len))) {
        let (key, value) = (vec![1; key_len], vec![2; value_len]);
        let row = Effect::set(Table::Auth, key.clone().into(), value.clone().into(), id(300, 1));
        let effects = vec![create(&key, &value, 0), row];
        let payload = encode(&effects);
        assert_eq!(payload.len(), Encoder::new(&effects, INDEX, usize::MAX).unwrap().encoded_len());
        assert!(super::frame::head_of(kind::EFFECTS, &payload).len() < 558);
        assert!(decode(payload) == Some(effects), "{key_len} and {value_len} bytes");
    }
}
