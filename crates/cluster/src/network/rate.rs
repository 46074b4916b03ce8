//! A bandwidth, and how it is written on the command line.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::Serialize;

/// A bandwidth, in bits a second. It counts TCP's payload, and no headers.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize)]
pub struct BitRate(f64);

impl BitRate {
    /// A rate of this many million bits a second.
    pub const fn megabits(megabits: f64) -> Self {
        Self(megabits * 1e6)
    }

    /// The same rate in bytes a second.
    pub fn bytes_per_second(self) -> f64 {
        self.0 / 8.0
    }

    pub(super) fn time_to_send(self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second())
    }
}

impl FromStr for BitRate {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.to_lowercase();
        let text = text.trim_end_matches("/s");
        let in_unit = |(unit, scale): (&str, f64)| {
            Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * scale)
        };
        let bits = [("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9)].into_iter().find_map(in_unit);
        bits.filter(|bits| *bits >= 1e3).map(Self).ok_or("write a rate such as 300Mbit or 1.5Gbit")
    }
}

impl fmt::Display for BitRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} Mbit/s", self.0 / 1e6)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_needs_a_unit() {
        assert_eq!("1.5Gbit".parse(), Ok(BitRate::megabits(1500.0)));
        assert_eq!("300mbit/s".parse(), Ok(BitRate::megabits(300.0)));
        assert!("300".parse::<BitRate>().is_err() && "0Mbit".parse::<BitRate>().is_err());
    }
}
