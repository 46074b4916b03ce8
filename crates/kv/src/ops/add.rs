//! `Add` changes the number that a key holds, unless that would pass a bound.
//!
//! The number is decimal text, so that any client can put and read it. The entry holds an ordinary put of the sum.

use tidemark_etcd::pb::AddRequest;
use tidemark_formats::ClusterVersion;
use tidemark_mutant::mutant;

use crate::Refusal;

/// The first cluster version at which every member can read the request, and its refusals.
pub(crate) const SINCE: ClusterVersion = ClusterVersion::THIRD;
/// A longer value is no number, and is not read.
pub(crate) const NUMBER_BYTES_MAX: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Add<'a> {
    pub key: &'a [u8],
    pub delta: i64,
    pub min: i64,
    pub max: Option<i64>,
    pub initial: Option<i64>,
}

impl<'a> Add<'a> {
    pub fn of(add: &'a AddRequest) -> Self {
        let AddRequest { ref key, delta, min, max, initial } = *add;
        Self { key, delta, min, max, initial }
    }

    /// The key's next number, given its value if it exists.
    ///
    /// Only the bound towards which the number moves counts. A capacity is cut to -5 after a change of vessel. A
    /// cancellation that gives back 2 must be taken, although -3 is below the `min` of 0.
    pub fn sum(&self, value: Option<&[u8]>) -> Result<i64, Refusal> {
        let number = value.map_or(self.initial.ok_or(Refusal::KeyNotFound), number_in)?;
        let sum = number.checked_add(self.delta).ok_or(Refusal::OutOfBounds)?;
        mutant!(AddIgnoresBounds => return Ok(sum));
        let is_within =
            if self.delta < 0 { sum >= self.min } else { self.max.is_none_or(|max| sum <= max) };
        if is_within { Ok(sum) } else { Err(Refusal::OutOfBounds) }
    }
}

/// White space around it is ignored, since `echo 100 | etcdctl put` stores a line break.
fn number_in(value: &[u8]) -> Result<i64, Refusal> {
    str::from_utf8(value.trim_ascii())
        .ok()
        .and_then(|it| it.parse().ok())
        .ok_or(Refusal::NotANumber)
}
