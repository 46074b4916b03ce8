//! Coverage-guided changes to the records of a shared log before it is opened. Run it with `make log-fuzz`.

#![no_main]

#[path = "../tests/groups/hostile.rs"]
mod hostile;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/groups/rig.rs"]
mod rig;

libfuzzer_sys::fuzz_target!(|script: &[u8]| hostile::open_after(script));
