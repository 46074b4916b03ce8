//! Reads all roles and users of etcd or of a cluster, in a form in which the two can be compared.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_etcd::pb::permission::Type;
use tidemark_etcd::{CallError, Client, method, pb};
use tidemark_kv::Span;

/// The user and the role of this name always keep their rights.
pub const ROOT: &str = "root";

/// What a role may do with each range, by its `key` and its `range_end`.
pub type Permissions = BTreeMap<(Bytes, Bytes), Type>;

#[derive(Default)]
pub struct Rights {
    pub roles: BTreeMap<String, Permissions>,
    /// The roles of each user.
    pub users: BTreeMap<String, BTreeSet<String>>,
    /// The roles with a permission that is left out because it covers no key.
    pub roles_with_void_permissions: BTreeSet<String>,
}

impl Rights {
    pub async fn of(client: &Client) -> Result<Self, CallError> {
        let mut rights = Self::default();
        let roles: pb::AuthRoleListResponse = client.call(method::ROLE_LIST, &()).await?;
        for name in roles.roles {
            let question = pb::AuthRoleGetRequest { role: name.clone() };
            let role: pb::AuthRoleGetResponse = client.call(method::ROLE_GET, &question).await?;
            rights.add_role(&name, role.perm);
        }
        let users: pb::AuthUserListResponse = client.call(method::USER_LIST, &()).await?;
        for name in users.users {
            let question = pb::AuthUserGetRequest { name: name.clone() };
            let user: pb::AuthUserGetResponse = client.call(method::USER_GET, &question).await?;
            rights.users.insert(name, user.roles.into_iter().collect());
        }
        Ok(rights)
    }

    /// etcd may list one range twice, and then allows what either grant does. The role root needs no permission, and
    /// each version of etcd describes it differently.
    fn add_role(&mut self, name: &str, listed: Vec<pb::Permission>) {
        let permissions = self.roles.entry(name.to_owned()).or_default();
        for permission in listed.into_iter().filter(|_| name != ROOT) {
            let (granted, pb::Permission { key, range_end, .. }) =
                (permission.perm_type(), permission);
            if key.is_empty() || !Span::new(&key, &range_end).contains(&key) {
                self.roles_with_void_permissions.insert(name.to_owned());
                continue;
            }
            let joined = permissions.entry((key, range_end)).or_insert(granted);
            if *joined != granted {
                *joined = Type::Readwrite;
            }
        }
    }

    /// Names the first of these roles and users that `other` lacks, or gives other rights.
    pub fn first_that_differs_in(&self, other: &Self) -> Option<String> {
        let role = self.roles.iter().find(|(name, it)| other.roles.get(*name) != Some(it));
        let is_kept = |name: &String, roles: &BTreeSet<_>| {
            other
                .users
                .get(name)
                .is_some_and(|it| it == roles || (name == ROOT && it.is_superset(roles)))
        };
        let user = self.users.iter().find(|(name, roles)| !is_kept(name, roles));
        let role = role.map(|(name, _)| format!("the role {name:?}"));
        role.or_else(|| user.map(|(name, _)| format!("the user {name:?}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_role(name: &str, listed: &[(Type, &'static str, &'static str)]) -> Rights {
        let permission = |&(granted, key, end): &(Type, &'static str, &'static str)| {
            pb::Permission { perm_type: granted.into(), key: key.into(), range_end: end.into() }
        };
        let mut rights = Rights::default();
        rights.add_role(name, listed.iter().map(permission).collect());
        rights
    }

    #[test]
    fn two_grants_of_one_range_add_up_and_a_lost_one_is_noticed() {
        let twice = with_role("seller", &[(Type::Read, "a", "b"), (Type::Write, "a", "b")]);
        let differs =
            |granted| twice.first_that_differs_in(&with_role("seller", &[(granted, "a", "b")]));
        assert_eq!(differs(Type::Readwrite), None);
        assert_eq!(differs(Type::Write).unwrap(), "the role \"seller\"");
    }

    #[test]
    fn permissions_that_give_nothing_are_left_out() {
        for name in [ROOT, "seller"] {
            let rights = with_role(name, &[(Type::Readwrite, "", "\0"), (Type::Read, "a", "a")]);
            assert_eq!(rights.roles[name], Permissions::new());
            assert_eq!(rights.roles_with_void_permissions.is_empty(), name == ROOT);
        }
    }
}
