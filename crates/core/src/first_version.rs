//! Keeps a cluster from serving at its first version, at which the members may have different rows.
//!
//! Version 0.1 could leave a member without some sales. So a cluster that it has written takes no write, shows no key and
//! ends no lease. Its members compare their rows meanwhile, and the host of its leader then raises the version.

use tidemark_kv::users::Action;
use tidemark_kv::{Command, Request};
use tidemark_replica::{ClusterVersion, Membership};

use crate::call::Operation;

/// What clients and operators are told meanwhile.
pub const NOTHING_IS_SERVED: &str = "the cluster is at version 10, at which nothing is served. It \
    leaves that version by itself, once every member runs this program and all have the same rows";

/// Whether that is the membership of a cluster which serves nothing.
pub fn serves_nothing(membership: &Membership) -> bool {
    membership.version < ClusterVersion::OLDEST_SERVED && membership.cluster.is_some()
}

/// Whether such a cluster takes this all the same. An operator must be able to log in, list the members and remove one.
pub(crate) fn is_for_operators(operation: &Operation) -> bool {
    let Operation::Kv(request) = operation else {
        return !operation.is_kv() && !operation.is_read();
    };
    match request.body() {
        // The last step before the raise, and what a login needs after it. No client can send either.
        Request::Command(Command::ChangeUsers(change)) => {
            matches!(change.action(), Action::BarExposed | Action::ReplaceSalt)
        }
        Request::Command(command) => matches!(
            command,
            Command::CheckRoot(_) | Command::GetLogin(_) | Command::GetAuthStatus(_)
        ),
        // An empty range shows only the revision.
        Request::Range(range) => range.key == range.range_end && range.key != "\0",
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb::{LeaseGrantRequest, RangeRequest};
    use tidemark_kv::users::{self, CheckRoot};
    use tidemark_replica::Change;

    use super::*;
    use crate::testing::write;

    #[test]
    fn only_what_shows_no_key_and_writes_none_is_for_operators() {
        let range = |key: &'static str, end: &'static str| {
            let range =
                RangeRequest { key: key.into(), range_end: end.into(), ..Default::default() };
            Operation::of(Request::Range(range))
        };
        let command = |command| Operation::of(Request::Command(command));
        let change_users =
            |action| command(Command::ChangeUsers(users::Change::new(action, "", "")));
        for operation in [
            range("\x01", "\x01"),
            command(Command::CheckRoot(CheckRoot::default())),
            change_users(Action::BarExposed),
            change_users(Action::ReplaceSalt),
            Operation::Change(Change::FinishUpgrade),
        ] {
            assert!(is_for_operators(&operation), "{operation:?}");
        }
        for operation in [
            range("a", ""),
            range("\0", "\0"),
            change_users(Action::UserAdd),
            command(Command::Grant(LeaseGrantRequest::default())),
            Operation::of(write(1).request().clone()),
        ] {
            assert!(!is_for_operators(&operation), "{operation:?}");
        }
    }
}
