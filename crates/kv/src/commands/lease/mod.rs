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
//! A lease ends in one entry, which lists its keys, or hides them if they are too many. One whose end is costly may first
//! be *closed*. It can then be neither renewed nor given a key, and none of its keys can be updated.

mod calls;
mod clock;
mod ending;
mod hiding;
mod repair;
mod rows;
mod uncertain;

pub use self::calls::{CheckOpen, RENEWALS_MAX, Renew, Renewed};
pub use self::clock::{AdvanceClock, GRACE_MILLIS, LEAD_MILLIS_MAX};
pub(crate) use self::clock::{ROW as CLOCK_ROW, renew_all};
pub use self::ending::{Close, Closed, Deadline, Due, Expire, Expired, FindDue, Revoke, Revoked};
pub use self::repair::{Age, Repair};
pub(crate) use self::rows::{check_not_closed, check_open, is_closing};
pub use self::uncertain::quarantine_ends_in;
