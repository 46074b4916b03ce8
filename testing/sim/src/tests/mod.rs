//! Random seeds, and stories: scripted runs under the same checks, which must then heal.

mod decoders;
mod failover;
mod health;
mod last_write;
mod membership;
mod mutants;
mod raft_rs;
mod regressions;
mod scenario;
mod seeds;
mod senders;
mod watchers;
