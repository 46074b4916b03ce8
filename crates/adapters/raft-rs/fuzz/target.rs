//! Coverage-guided bytes of the record beside the vote. Run it with `make adapter-fuzz`.
//!
//! Nothing may panic, and a record that has been saved once must read back as the same bytes.

#![no_main]
#![expect(dead_code, reason = "the adapter uses the rest")]

#[path = "../src/announcement.rs"]
mod announcement;
#[path = "../src/record.rs"]
mod record;

use record::Record;
use tidemark_log::Meta;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let meta = Meta { host: [b"raft-rs", bytes].concat().into(), ..Meta::default() };
    let Some(mut record) = Record::decode(&meta, 1) else { return };
    // protobuf writes unknown fields in no fixed order.
    record.snapshot = Default::default();
    let saved = record.encode();
    assert_eq!(Record::decode(&saved, 1).expect("a saved record decodes").encode(), saved);
});
