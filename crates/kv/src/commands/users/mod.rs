//! The commands of etcd's `Auth` service. [`crate::auth`] says what their rows mean.

mod change;
mod named;
mod queries;

pub use self::change::{Action, Change};
pub use self::queries::{CheckRoot, GetLogin, GetRole, GetStatus, GetUser, ListNames, Login};
