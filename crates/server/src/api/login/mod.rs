//! Passwords, and who may call the methods that are not evaluated as requests.

pub(in crate::api) mod audience;
pub(in crate::api) mod passwords;
pub(in crate::api) mod verifiers;
