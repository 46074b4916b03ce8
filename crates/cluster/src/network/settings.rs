//! The command-line flags that describe a network in which all links are alike.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Serialize, Serializer};

use super::LinkConditions;

/// The network between the members of a cluster. Clients are never delayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, clap::Args)]
#[command(next_help_heading = "Network between the members")]
pub struct NetworkSettings {
    /// The time that is added to a round trip between two members, such as 250us or 2ms.
    #[arg(long, default_value = "0s", value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(rename = "round_trip_ms", serialize_with = "as_milliseconds")]
    pub round_trip: Duration,
    /// A random time of up to this much is added to each round trip.
    #[arg(long, default_value = "0s", value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(rename = "jitter_ms", serialize_with = "as_milliseconds")]
    pub jitter: Duration,
    /// The most that one member can send to all others together, such as 300Mbit or 1.5Gbit.
    #[arg(long, value_name = "RATE")]
    pub link_rate: Option<BitRate>,
    /// The most that one member can send to any one other.
    #[arg(long, value_name = "RATE")]
    pub pair_rate: Option<BitRate>,
    /// The percentage of packets that are lost. Each stalls its connection for a round trip.
    #[arg(long, default_value_t = 0.0, value_name = "PERCENT")]
    pub loss_percent: f64,
}

impl NetworkSettings {
    /// Whether these settings ask for nothing, so that members can connect directly.
    pub fn is_plain_loopback(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn one_direction(&self) -> LinkConditions {
        LinkConditions {
            delay: self.round_trip / 2,
            jitter: self.jitter / 2,
            rate: self.pair_rate,
            loss_probability: self.loss_percent / 100.0,
            // TCP's fast retransmit repairs a lost packet in one round trip.
            stall_after_loss: self.round_trip,
            drops_large_packets: false,
        }
    }
}

impl fmt::Display for NetworkSettings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "round trip {:?}", self.round_trip)?;
        if !self.jitter.is_zero() {
            write!(f, ", jitter {:?}", self.jitter)?;
        }
        if let Some(rate) = self.link_rate {
            write!(f, ", {rate} out of each node")?;
        }
        if let Some(rate) = self.pair_rate {
            write!(f, ", {rate} between two nodes")?;
        }
        if self.loss_percent > 0.0 {
            write!(f, ", {}% loss", self.loss_percent)?;
        }
        Ok(())
    }
}

fn as_milliseconds<S: Serializer>(time: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(time.as_secs_f64() * 1000.0)
}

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
