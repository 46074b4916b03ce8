//! A helper for seeded choices.

use fastrand::Rng;

/// One of the choices, each equally likely. A choice is repeated to make it likelier.
pub fn pick<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}
