//! Spares the leader's link by having some followers pass its entries on to the others.
//!
//! A *relay* is a follower that does so for one other follower, its *recipient*. raft-rs knows
//! nothing of this, and makes the recipient's appends as usual. The leader takes the entries out of
//! each one and sends the rest to the relay, which puts the same entries back in from its own log.
//! To Raft, the result is an append that took a slow route. Heartbeats, votes and acknowledgements
//! are never relayed.
//!
//! Relaying adds a hop to most commits, so it is used only while the link is the limit.
//!
//! | Module | What it decides |
//! |---|---|
//! | `saturation` | On the leader: whether to relay at all |
//! | `routes` | On the leader: who relays for whom, and when a route has failed |
//! | `requests` | On a relay: when an append can be rebuilt and passed on |

mod requests;
mod routes;
mod saturation;

pub(crate) use requests::RelayQueue;
pub(crate) use routes::Routes;
