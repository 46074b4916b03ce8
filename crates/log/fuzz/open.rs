//! Coverage-guided mangling of a log's files before it is opened. Run it with `make log-fuzz`.

#![no_main]

#[path = "../tests/promises/hostile.rs"]
mod hostile;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/promises/rig.rs"]
mod rig;

libfuzzer_sys::fuzz_target!(|script: &[u8]| hostile::open_after(script));
