//! What a disk knows about itself and its cluster, and saves beside the term and vote.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `doubt` | What a node does when its log may have lost acknowledged entries |
//! | `hashes` | The hashes by which two logs are compared |
//! | `history` | The term of every committed entry |
//! | `host` | Where the disk was last confirmed |
//! | `identity` | The record that holds the rest |
//! | `known_commit` | A commit that is kept outside the disks |
//! | `loss` | Where acknowledged writes may have been lost |
//! | `lost_time` | Whether this machine was restored with its memory |
//! | `meetings` | Whether the leader has forgotten its last meeting with this disk |
//! | `membership` | Who the members are |
//! | `progress` | How far along a node is |
//! | `record` | What the machine remembers outside the disk |
//! | `round_samples` | The hashes by which a member is compared after its entries are trimmed |
//! | `secret` | What a recovered cluster proves itself by |
//! | `seed` | What a recovery hands to a new cluster |

pub(crate) mod doubt;
pub(crate) mod hashes;
pub(crate) mod history;
pub(crate) mod host;
pub(crate) mod identity;
pub(crate) mod known_commit;
pub(crate) mod loss;
pub(crate) mod lost_time;
pub(crate) mod meetings;
pub(crate) mod membership;
pub(crate) mod progress;
pub(crate) mod record;
pub(crate) mod round_samples;
pub(crate) mod secret;
pub(crate) mod seed;
