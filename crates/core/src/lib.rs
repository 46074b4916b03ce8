//! Everything that a Tidemark node decides, with no I/O, no threads and no clock.
//!
//! A [`Core`] holds one Raft replica and the client calls that are on their way through it. Its
//! *host* owns the sockets, the disk and the threads. There are two hosts, the server and the
//! simulator, and both make the same calls, so the code that is simulated is the code that ships.
//!
//! # The order of calls
//!
//! 1. [`Core::boot`] recovers the node from its disk, through the host's [`Storage`].
//! 2. The host passes each [`Input`] that is waiting to [`Core::handle`]. Among them is one
//!    [`Input::Health`] and then one [`Input::Tick`] in every tick interval.
//! 3. The host calls [`Core::poll`] once. The more inputs it has handled since the last poll, the
//!    larger are the batches of entries and messages, so batching needs no timer.
//! 4. The host carries out every [`Output`] in order, without blocking. Work that takes time goes
//!    to another thread, and its result comes back as an input. The host passes on the answers of
//!    [`Core::drain_answers`], and returns to step 2. If [`Core::has_work`], it waits for no input there.
//!
//! After [`Output::Restart`] the host drops the core, closes its files and returns to step 1. At
//! any time it may look at [`Core::replica`], but it can change the replica only through an input.
//!
//! # What a client can rely on
//!
//! Every call gets exactly one answer, and each attempt at it waits for at most [`CALL_TICKS_MAX`], besides its costly work. A call
//! is routed a second time only if it certainly has not been written. For that to hold, the host
//! must never deliver a [`PeerMessage`] twice.
//!
//! # The parts
//!
//! | Module | What it does |
//! |---|---|
//! | `boot` | Takes a disk in any condition to a running replica |
//! | `node` | Defines [`Core`], which gives each input to the replica or to the router |
//! | `admission` | Lets a call in, makes it wait, refuses it, or tries it again |
//! | `router` | Moves each call between the components below, and holds early answers |
//! | `writes` | On the leader: queues writes in batches, evaluates them, and waits for their commit |
//! | `round` | Bounds the work for clients between two polls, so that heartbeats never wait long |
//! | `reads` | Makes reads linearizable with ReadIndex, on the leader and on a follower |
//! | `shared_reads`, `barrier` | Serve small reads on the host's threads, with one wait in the core for many |
//! | `applying` | Shows committed entries to reads at once, and passes them to the store in batches |
//! | `forwarding` | Tracks the calls that a follower has passed to the leader, and finds out what became of them |
//! | `background_tasks` | On the leader: background work, which makes requests as a client would |
//! | `leases` | On the leader: measures time, and ends the leases whose time is up |
//! | `admin` | Creates the cluster, and changes its members and its leader |
//! | `pace`, `slow_leader` | Measure how well a node keeps up, and advise a slow leader to give way |
//! | `leader_priority` | Advises a leader to hand over to the voter that the operator prefers |
//! | `outbox`, `reply_memory` | Send answers, and keep large ones from filling a link or the memory |
//! | `message`, `ping_message`, `replies`, `codec` | Define what nodes send each other, and its bytes |
//! | [`standby`] | What runs in the place of a core on a standby, from several of these parts |
//! | [`archive`], [`locks`], [`promotion`], [`status`], [`watch`], [`watchdog`] | Pure logic that the host runs beside the core |

mod admin;
mod admission;
mod applying;
pub mod archive;
mod background_tasks;
mod barrier;
mod boot;
mod call;
mod codec;
mod departure;
mod failure;
pub mod first_version;
mod forwarding;
mod input;
mod leader_priority;
mod leases;
pub mod locks;
mod message;
mod node;
mod outbox;
mod output;
mod pace;
mod ping_message;
pub mod promotion;
mod reads;
mod replies;
mod reply_memory;
mod round;
mod router;
mod shared_reads;
mod slow_leader;
pub mod standby;
pub mod status;
#[cfg(test)]
mod testing;
pub mod watch;
pub mod watchdog;
mod writes;

pub use self::admission::{Client, NewCall, Room};
pub use self::background_tasks::{
    AutoCompaction, BackgroundTask, Leading, Moment, Sweeping, TimeMarks,
};
pub use self::barrier::{Barrier, Pass};
pub use self::boot::{LogDirectory, Storage, examine_log};
pub use self::call::{
    Allowance, Answer, BackgroundTaskId, CALL_TICKS_MAX, CallHandle, Operation, Origin, Reply,
};
pub use self::failure::{Failure, LockError, MemberError};
pub use self::input::{Health, Input};
pub use self::leases::CLOCK_INTERVAL_MAX;
pub use self::message::PeerMessage;
pub use self::node::Core;
pub use self::output::Output;
pub use self::pace::{CpuShares, CpuTime};
pub use self::ping_message::PingMessage;
pub use self::reads::Read;
pub use self::replies::Replies;
pub use self::reply_memory::{PART_BYTES_MAX, ReplyMemory, Reservation, SMALL_REPLY_BYTES_MAX};
pub use self::round::ROUND_COST_MAX;
pub use self::shared_reads::{BarrierId, Outcome, SharedReads};
pub use self::writes::{Drafting, Encoding, Evaluation, Limits};
