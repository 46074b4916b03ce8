//! Coverage-guided bytes from a stranger, as a challenge, a response and an announcement. Run it with `make challenge-fuzz`.
//!
//! Nothing may panic, and nothing is answered or believed. The same bytes as an address must make a whole exchange.

#![no_main]

#[path = "../src/peer/challenge.rs"]
mod challenge;

use challenge::{BYTES_MAX, Challenge, announcement, check_announcement, respond};
use tidemark_replica::{Lineage, Secret};

const LINEAGE: &str = r#"{"root":1,"first_index":2,"seed_last":{"term":1,"index":1}}"#;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let successor @ (secret, lineage): (_, Lineage) =
        (Secret([7; 16]), serde_json::from_str(LINEAGE).unwrap());
    let address = String::from_utf8_lossy(input);
    let challenge = Challenge::new(secret, [1; 32], &address);
    assert_eq!(respond(successor, |_| true, input), None);
    assert_eq!(challenge.check(input), None);
    assert_eq!(check_announcement(secret, input), None);
    assert_eq!(check_announcement(secret, &announcement(secret, input)), Some(input));

    let response = respond(successor, |it| it == address, challenge.bytes()).unwrap();
    assert!(response.len() <= BYTES_MAX);
    assert_eq!(challenge.check(&response), Some(lineage));
});
