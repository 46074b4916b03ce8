//! Random seeds, and scenarios. A scenario is a scripted run under the same checks, which must heal
//! at the end like any other.

mod batches;
mod compaction;
mod decoders;
mod doubt;
mod failover;
mod fetch;
mod forks;
mod health;
mod known_issues;
mod last_write;
mod leases;
mod membership;
mod moves;
mod mutants;
mod new_disks;
mod old_disks;
mod outcomes;
mod overload;
mod past;
mod raft_rs;
mod readiness;
mod reads;
mod reboots;
mod recovery;
mod regressions;
mod rehearsals;
mod restores;
mod scenario;
mod seeds;
mod senders;
mod slow_leader;
mod staging;
mod undetectable;
mod watchers;
mod witnesses;
