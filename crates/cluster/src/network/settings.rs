//! The command-line flags that describe a network in which all links are alike.

use std::fmt;
use std::time::Duration;

use serde::{Serialize, Serializer};

use super::{BitRate, LinkConditions};

// All five are off by default, because any of them puts proxies between the members, which share
// the nodes' cores. They gain no speed, but show on one machine what a network costs. The delay was
// accurate to 26 µs at the median. Turn them on to judge a change to replication. See
// journal/decisions/036-emulated-links.md.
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
            is_cut: false,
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
