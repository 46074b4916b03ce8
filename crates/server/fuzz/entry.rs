//! Coverage-guided payloads of an entry. Run it with `make entry-fuzz`.
//!
//! Nothing may panic, whatever is proved must decode, and every cluster version must get the same effects.

#![no_main]

use bytes::Bytes;
use tidemark_kv::{Effects, Integrity, kind, written_at};
use tidemark_log::{Entry, Index, Term};
use tidemark_replica::ClusterVersion;
use xxhash_rust::xxh3::xxh3_64;

fn check(payload: Bytes) {
    let entry = |payload| Entry { index: Index(300), term: Term(2), kind: kind::EFFECTS, payload };
    let effects = Effects::of(&entry(payload.clone()));
    if Integrity::of(kind::EFFECTS, &payload) == Integrity::Proved {
        assert!(effects.clone().all(|it| it.is_ok()));
    }
    let _ = effects.clone().intact_value(0);
    assert!(effects.eq(Effects::of(&entry(written_at(ClusterVersion::SECOND, payload)))));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check(Bytes::copy_from_slice(bytes));
    // No fuzzer finds a hash, so the bytes are also given one, as a list with a body.
    if let [len, rest @ ..] = bytes
        && let Some(list) = rest.get(..usize::from(*len))
    {
        check([&[0x30, *len, 0, 0, 0][..], &xxh3_64(list).to_le_bytes(), rest].concat().into());
    }
});
