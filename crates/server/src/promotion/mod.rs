//! The server's host for [promotions](tidemark_core::promotion).
//!
//! | Module | Its job |
//! |---|---|
//! | `desk` | Carries out the command's orders |
//! | `record` | The file `PROMOTION` |
//! | `role` | Decides at each start whether the directory is a member's or a standby's, and turns one into the other |
//! | `herald` | A new member's calls to the old ones, and an old member's return to being a standby |

pub(crate) mod desk;
pub(crate) mod herald;
pub(crate) mod record;
pub(crate) mod role;
