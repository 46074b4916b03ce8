//! End-to-end tests, which run real processes and use clients that we did not write.
//!
//! These tests assert what happens, and never how fast. Every wait has the same generous limit, so
//! that they pass on two busy cores. Faults under load are tested in `testing/faults`.

mod cluster;
mod intruder;
mod leader_loss;
mod node;
mod paging;
mod program;
mod sales;

mod addresses;
mod backup;
mod bad_input;
mod by_value;
mod catch_up;
mod compaction;
mod costly;
mod differential;
mod disaster;
mod elections;
mod etcdctl;
mod floods;
mod formats;
mod full_disk;
mod gateway;
mod history;
mod hung_state;
mod identity;
mod import;
mod init;
mod large_deletes;
mod last_copy;
mod last_write;
mod leases;
mod locks;
mod manual;
mod many_files;
mod members;
mod observability;
mod patroni;
mod programs;
mod receiver;
mod recover;
mod repair;
mod rights;
mod rollback;
mod runbook;
mod runtime_dir;
mod serving;
mod slow_leader;
mod slow_links;
mod stale_recovery;
mod stock_tools;
mod stopping;
mod surroundings;
mod threads;
mod tls;
mod tools;
mod trust;
mod unanswered;
mod upgrade;
mod upkeep;
mod users;
mod vouch;
mod watch;
