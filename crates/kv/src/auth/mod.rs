//! etcd's users and roles. **A request takes effect only under the policy that authorised it.**
//!
//! Users and roles are rows of [`Table::Auth`](crate::Table::Auth), and every view of the state has them in
//! memory as its [`Policy`]. The node that receives a call only says who made it, as a [`Principal`]. Rights
//! are checked where the request is evaluated, against the policy at that very revision. A request without
//! a principal is anonymous.
//!
//! | Where | Why its policy is that of the revision |
//! |---|---|
//! | A read | An entry that changes the policy never enters the recent rows, so a read after it waits for the store |
//! | A serializable read | While users are on, it is made linearizable |
//! | A write | It is checked against its view. The sequencer checks it again if an entry since could matter |

pub(crate) mod policy;
pub(crate) mod principal;
pub(crate) mod rights;
pub(crate) mod rows;
mod standbys;
pub(crate) mod token;
pub mod verifier;

pub use self::policy::{Holder, Policy};
pub use self::principal::Principal;
pub use self::rights::Use;
pub use self::rows::{ROOT, locked_row};
pub use self::standbys::{Admitted, ReservedKey, Standbys};
pub use self::token::Token;
