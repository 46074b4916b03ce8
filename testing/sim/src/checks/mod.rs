//! The checkers. Each is told what really happens on the disks and on the network, whatever the
//! nodes believe, and returns a [`Violation`](crate::violation::Violation) when a promise is broken.
//!
//! | Module | What it checks |
//! |---|---|
//! | [`history`] | There is one history of entries, and a committed entry is not lost |
//! | [`calls`] | Every answer to a client is linearizable |
//! | [`leases`] | No lease ends early, and a key lives as long as its lease |
//! | [`rights`] | A request succeeds only with the right to it, and is denied only without |
//! | [`votes`] | No disk forgets a term or a vote, or acknowledges what it does not hold |
//! | [`replicas`] | Feeds those four after each poll, and checks old disks and false alarms |
//! | [`past`] | A read at a past revision shows the keys as they were then |
//! | [`watchers`] | A watcher gets exactly the committed events |
//! | [`healing`] | Once the faults are over, the cluster serves again |
//! | `survivors` | A cluster that waits for an operator instead has kept what its sound disks held |

pub mod calls;
mod deletes;
#[cfg(test)]
pub mod fixtures;
pub mod healing;
pub mod history;
pub mod leases;
pub mod past;
pub mod replicas;
pub mod rights;
mod survivors;
pub mod votes;
pub mod watchers;
