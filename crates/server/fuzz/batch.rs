//! Coverage-guided bytes as a batched stream. Run it with `make batch-fuzz`.
//!
//! The first two bytes pick the size of its chunks and the limit on a request.

#![no_main]

#[expect(dead_code, reason = "the server uses the rest")]
#[path = "../src/api/services/batch/split.rs"]
mod split;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let [chunk_len, limit, stream @ ..] = input {
        split::check(stream, usize::from(*chunk_len) + 1, usize::from(*limit));
    }
});
