//! Keeps the state level with the log, and decides whether this node is fit to serve from it.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `catch_up` | What to apply, and what to drop from the log |
//! | `fetch` | Where to get a checkpoint |
//! | `fitness` | What a node does about a stalled state or a full disk |
//! | `headway` | Whether a node has stopped making progress |
//! | `lag` | Whether a node is level with its leader, and whether commits wait for one that is not |
//! | `log_room` | Whether the log of a nearly full disk can take more entries |
//! | `waiting` | Why a node cannot serve, in words for the operator |
//! | `watch_limit` | How far watchers may read the log |

pub(crate) mod catch_up;
pub(crate) mod fetch;
pub(crate) mod fitness;
pub(crate) mod headway;
pub(crate) mod lag;
pub(crate) mod log_room;
pub(crate) mod waiting;
pub(crate) mod watch_limit;
