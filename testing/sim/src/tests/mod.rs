//! Random seeds, and stories: scripted runs under the same checks, which must then heal.

mod bugs;
mod decoders;
mod failover;
mod health;
mod last_write;
mod membership;
mod rules;
mod seeds;
mod senders;
mod story;
mod traps;
mod watchers;
