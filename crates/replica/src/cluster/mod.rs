//! Creates the cluster, changes its members, and keeps them in touch.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `adoption` | When a change of members takes effect |
//! | `bootstrap` | When a cluster may be created |
//! | `promotion` | How a cluster ends, and its successor begins |
//! | `seats` | How the leader changes the membership |
//! | `status_exchange` | Who is sent this node's status, and when |

pub(crate) mod adoption;
pub(crate) mod bootstrap;
pub(crate) mod promotion;
pub(crate) mod seats;
pub(crate) mod status_exchange;
