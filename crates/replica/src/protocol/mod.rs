//! What replicas say to each other. [`crate::wire`] has the form in which it travels.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `health` | Whether a node's state answers, and whether its disk has room |
//! | `message` | Every message |
//! | `starts` | What they say of the starts of each other's disks |
//! | `status` | What each node tells every other, whoever leads |
//! | `trail` | What they and their hosts say of the bytes that outlast the log |

pub(crate) mod entry;
pub(crate) mod health;
pub(crate) mod message;
pub(crate) mod shared_entries;
pub(crate) mod starts;
pub(crate) mod status;
pub(crate) mod trail;
