//! Entries for the tests.

use tidemark_kv::testing::{Serial, put};
use tidemark_log::Entry;

/// `count` puts of incompressible values of 2 KB, on `keys` keys.
pub fn history(count: u64, keys: u64) -> Vec<Entry> {
    let (mut model, mut rng) = (Serial::upgraded(), fastrand::Rng::with_seed(count));
    for _ in 0..count {
        let mut value = vec![0; 2000];
        rng.fill(&mut value);
        model.run(&put(rng.u64(..keys).to_string(), value)).unwrap();
    }
    model.log
}
