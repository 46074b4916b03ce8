//! etcd's leases. All that is known of them is in rows, so no node holds anything in memory for a lease,
//! and a new leader has nothing to load.
//!
//! | Table | Key | Value |
//! |---|---|---|
//! | `Leases` | id | The TTL, the last renewal, the time of its row in `Deadlines`, and whether it is closed |
//! | `Attachments` | id, key | None. Every entry that changes a key with a lease also sets or removes this row |
//! | `Deadlines` | time, id | None. The leader looks at the lease then. A renewal does not move this row |
//! | `Settings` | `lease-clock` | The cluster's clock, by which all those times are told: see `clock` |
//!
//! A lease normally ends in one entry, which also deletes its keys. One that has too many for that is
//! first *closed*. It can then be neither renewed nor given a key, none of its keys can be updated,
//! and its row goes with its last key.

mod calls;
mod clock;
mod ending;
mod repair;
mod rows;

pub use self::calls::{RENEWALS_MAX, Renew, Renewed};
pub use self::clock::{AdvanceClock, GRACE_MILLIS};
pub use self::ending::{Close, Closed, Deadline, Due, Expire, FindDue, Revoke, Revoked};
pub use self::repair::{Age, Repair};
pub(crate) use self::rows::{check_not_closed, check_open, is_closing};
