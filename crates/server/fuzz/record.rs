//! Coverage-guided bytes as a machine's record, with and without a right checksum. Run it with `make record-fuzz`.
//!
//! Nothing may panic, and whatever is read must be written so that it reads back the same.

#![no_main]

#[path = "../src/record_file.rs"]
mod record_file;

use record_file::{Record, seal};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for record in [input, &seal(input)].into_iter().filter_map(Record::decode) {
        assert_eq!(Record::decode(&record.encode()), Some(record));
    }
});
