//! The Tidemark server: the threads, sockets and files around the core.
//!
//! Every decision about consensus and about clients' requests is made in `tidemark-core`, which
//! does no I/O. One thread, the *driver*, feeds events to the core and hands its outputs to the
//! parts below. Those parts send their results back through a `Mailbox`, and none of them imports
//! the driver. The *state* is the key-value data that results from applying the log.
//!
//! - [`config`] holds the flags, and `sizing` derives the bounds of every queue from them.
//! - [`run()`], `node`, `storage` and `open` start a node and stop it.
//! - `polling` decides whether the driver looks for work for a moment before it sleeps.
//! - [`api`] serves clients, and `gate` tells it how many calls an overloaded node has room for.
//! - [`peer`] connects the members to each other, and transfers the state between them.
//! - [`net`] has what those two share: listening sockets, TLS and limits on connections. `moving` moves
//!   their connections between threads.
//! - [`workers`] does whatever may wait for the disk: applying, reading and scrubbing.
//! - `archiving` uploads the log and the state to the archive.
//! - `standby` runs a standby in the place of `node` and `driver`, and `feed` serves the standbys of any node.
//! - `promotion` turns a standby into a member, and back.
//! - [`observe`] produces the status and the metrics.
//! - [`seed`] and [`formats`] check a directory before it is opened, here and in `tidemark-offline`.
//!
//! # Threads
//!
//! Writes pass through the first six kinds. The numbers are for the default `--memory-limit`. The threads that read
//! start when they are needed, and end after 5 s without a job.
//!
//! | Name | How many | What it does |
//! |---|---|---|
//! | `driver` | 1 | Runs the core, reads the peers' sockets, and writes to them after a small round. On a lightly loaded follower it serves the clients' connections too. |
//! | `clients-0` to `clients-7` | One for two cores, from 1 to 8 | Serve the clients' connections of a leader or a busy follower. They sleep otherwise. All but the first start when they are first needed. |
//! | `receiver` | 0 or 1 | Reads, checks and decodes the members' messages in the driver's place, while the node leads 80,000 writes a second or more and has six cores. |
//! | `sender` | 1 | Dials the peers, and writes to them after a large round, when a socket has room again, or while `receiver` is in use. |
//! | `prefetch`, `prefetch-disk`, `prefetch-wide` | up to 72 | Read the rows on which a write depends, on the leader: from memory, from the disk, and those of ranges. |
//! | `log-writer` | 1 | Writes entries. In strict mode it also syncs them and the ack mark. |
//! | `log-syncer` | 1 | Syncs the log while the writer goes on writing, which is in relaxed mode and under a backlog. A strict write then waits for it. |
//! | `peer-acceptor` | 0 or 1 | Once a node has led others, holds its peer port and the followers' lifelines. |
//! | `peer-listener` | 1 | Accepts peers and does their handshakes, so that a flood of connections does not reach the driver. |
//! | `api` | 1 | Accepts clients and does their TLS handshakes. Serves the methods outside `KV`, validates large transactions that name ranges or many keys, and keeps the connections' timers. |
//! | `api-readers` | 1 | Serves every watch, backup and range of over 32 MiB. Other threads read the files for it. |
//! | `gateway` | 0 or 1 | Serves HTTP/1.1 on the client port, and translates JSON to gRPC calls. It starts with the first such request. |
//! | `watch-reads` | Up to 3 | Read for watchers: one the log's end, one its older entries, and one previous values. |
//! | `probes` | 1 | Serves `/metrics`, `/livez`, `/readyz` and `/status`. |
//! | `read`, `read-short` | up to 32 each | Serve reads of single keys that the recent rows lack, and short ranges. |
//! | `read-long` | up to 4 | Serve costly reads. |
//! | `draft`, `finish-draft` | up to 4 each | Evaluate costly writes, and encode their replies. |
//! | `read-standby` | 1 | Does the jobs of a pool that the system refuses its first thread. |
//! | `apply` | 1 | Applies batches of committed entries, starts snapshots, and installs a peer's checkpoint. |
//! | `state-tables` | 0 or 1 | Takes each snapshot: waits for the log and the values, and has RocksDB write the memtable as a table. |
//! | `state-warmer` | 0 or 1 | Reads the tables' filters and indexes into memory, with five helpers the first time. |
//! | `state-counter` | 0 or 1 | Splits the buckets by which keys are counted. |
//! | `log-allocator`, `log-watchdog` | 1 each | Prepare and delete segments, and report a stalled disk. |
//! | `state-blobs` | 1 | Writes blob files. |
//! | `state-collector` | 1 to 4 | Collect the garbage of blob files, and repair them. |
//! | `state-compactor` | 0 or 1 | Compacts expired undo records, and tombstones while space is short. RocksDB has threads of its own as well. |
//! | `state-deleter` | 1 | Deletes files slowly. |
//! | `archive`, `archive-io` | 1 and 2, with `--archive` | Decide what to upload, and carry it to S3. |
//! | `archive-job` | one for each request | Read, hash and encrypt a run, read a manifest, take a base, or delete old objects. |
//! | `feeds` | 0 or 1 | Serves the standbys that follow this node. It starts with the first. |
//! | `scrub` | 0 or 1 | Rereads the log and the state to find corruption. |
//! | `disk-space` | 1 | Measures free space, and raises the `NOSPACE` alarm. |
//! | `tidemark` (main) | 1 | Handles start-up, shutdown, signals, state transfers and the reloading of certificates. Returns freed memory to the system when the node is idle or near its limit. |
//! | `background` | one for each piece of work | Does the main thread's blocking work, such as reading old entries for a follower. Checks passwords, at the lowest priority. Writes the machine's record. |
//! | `transfer` | up to 41, during a transfer | Each waits for one request to a donor, or checks rows. |
//! | `messages` | 1 | Writes log lines, and drops them if it falls behind. An exit waits for it for at most 5 s. |
//! | `close` | 1, at exit | Closes the log and the state, so that a hung disk cannot prevent the exit. |

pub mod api;
mod archiving;
mod blocking;
mod clock;
pub mod config;
mod cpu_time;
mod directory_lock;
mod driver;
mod error;
mod event;
mod feed;
#[cfg(test)]
mod fixture;
pub mod formats;
mod gate;
mod host;
mod lost_tail;
mod machine_record;
mod mailbox;
mod mounts;
mod moving;
pub mod net;
mod node;
mod node_dirs;
pub mod observe;
mod open;
mod outside_commits;
pub mod peer;
mod pending;
mod polling;
mod promotion;
mod record_file;
mod run;
mod runtime_thread;
pub mod seed;
mod sizing;
mod standby;
mod state_volume;
mod storage;
mod trail;
mod volume;
pub mod workers;

pub use api::probes::Probes;
pub use directory_lock::DirectoryLock;
pub use error::{Exit, NodeError};
pub use node_dirs::NodeDirs;
pub use run::run;
