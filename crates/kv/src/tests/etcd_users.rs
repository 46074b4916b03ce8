//! Users, roles and rights against a real etcd.
//!
//! etcd 3.4 checks neither nested transactions, nor `prev_kv` in a transaction's put, and it lets a range without
//! an end reach beyond a permission. There we may refuse what it allows.
//! Its verdict on an empty range depends on the shape of its tree, and is not compared.

use fastrand::Rng;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::{CallError, Client, method, pb};

use super::etcd::{Etcd, could_crash_etcd};
use crate::auth::{Principal, ROOT};
use crate::ops::txn::ops;
use crate::prefetch::Needs;
use crate::request::request_ref::RequestRef;
use crate::testing::{Requests, Serial};
use crate::users::{Action, Change, GetRole, GetUser, ListNames};
use crate::{Command, Refusal, Request, Response, Span};

type Answer<T> = Result<T, (u8, String)>;

fn theirs<T>(answer: Result<T, CallError>) -> Answer<T> {
    answer.map_err(|error| match error {
        CallError::Status(status) => (status.code as u8, status.message),
        other => panic!("{other}"),
    })
}

fn ours<T>(answer: Result<T, Refusal>) -> Answer<T> {
    answer.map_err(|refusal| (refusal.grpc_code(), refusal.to_string()))
}

/// The first two fields of most requests. A user's password is the name in the second.
#[derive(Clone, PartialEq, prost::Message)]
struct Names(#[prost(string, tag = "1")] String, #[prost(string, tag = "2")] String);

/// The list that follows the header of an answer.
#[derive(Clone, PartialEq, prost::Message)]
struct Listed(#[prost(bytes = "vec", repeated, tag = "2")] Vec<Vec<u8>>);

/// One user, as each side knows it.
struct Both(Client, Principal);

impl Both {
    fn of(etcd: &Etcd, name: &'static str) -> Self {
        let login = format!("{name}:secret").parse().ok();
        Self(etcd.client.with_login(login), Principal::named(name.into()).confirmed())
    }

    fn compare(&self, model: &mut Serial, command: Command, answer: Result<Listed, CallError>) {
        let request = Request::Command(command).by(self.1.clone());
        let got = model.run(&request).map(|response| match response {
            Response::Command(reply) => reply.decode_body().unwrap(),
            other => panic!("{other:?}"),
        });
        // etcd leaves the order of permissions with one first key open.
        let sorted = |Listed(mut items)| {
            items.sort();
            items
        };
        assert_eq!(ours(got).map(sorted), theirs(answer).map(sorted), "{request:?}");
    }

    async fn change(
        &self,
        model: &mut Serial,
        action: Action,
        [user, role]: [&str; 2],
        perm: pb::Permission,
    ) {
        let by_names = async |path, first: &str, second: &str| {
            self.0.call(path, &Names(first.into(), second.into())).await
        };
        let answer = match action {
            Action::ReplaceHashes | Action::BarExposed | Action::ReplaceSalt => {
                unreachable!("etcd has no such call")
            }
            Action::AuthEnable => self.0.call(method::AUTH_ENABLE, &()).await,
            Action::AuthDisable => self.0.call(method::AUTH_DISABLE, &()).await,
            Action::UserAdd => by_names(method::USER_ADD, user, "secret").await,
            Action::UserDelete => by_names(method::USER_DELETE, user, "").await,
            Action::UserChangePassword => {
                by_names(method::USER_CHANGE_PASSWORD, user, "secret").await
            }
            Action::UserGrantRole => by_names(method::USER_GRANT_ROLE, user, role).await,
            Action::UserRevokeRole => by_names(method::USER_REVOKE_ROLE, user, role).await,
            Action::RoleAdd => by_names(method::ROLE_ADD, role, "").await,
            Action::RoleDelete => by_names(method::ROLE_DELETE, role, "").await,
            Action::RoleGrantPermission => {
                let request = pb::AuthRoleGrantPermissionRequest {
                    name: role.into(),
                    perm: Some(perm.clone()),
                };
                self.0.call(method::ROLE_GRANT_PERMISSION, &request).await
            }
            Action::RoleRevokePermission => {
                let pb::Permission { key, range_end, .. } = perm.clone();
                let request =
                    pb::AuthRoleRevokePermissionRequest { role: role.into(), key, range_end };
                self.0.call(method::ROLE_REVOKE_PERMISSION, &request).await
            }
        };
        let change =
            Change::new(action, user, role).with_hash("hash".into()).with_permission(Some(perm));
        self.compare(model, Command::ChangeUsers(change), answer);
    }

    async fn query(&self, model: &mut Serial, [user, role]: [&str; 2], rng: &mut Rng) {
        let (path, name, command) = match rng.u8(..6) {
            0 => (method::USER_LIST, "", Command::ListNames(ListNames { of_roles: false })),
            1 => (method::ROLE_LIST, "", Command::ListNames(ListNames { of_roles: true })),
            // Only from 3.5 on does etcd show root's permission.
            2 | 3 if role != ROOT => (method::ROLE_GET, role, Command::GetRole(GetRole::new(role))),
            // etcd takes an anonymous client for the user without a name.
            _ if user.is_empty() => return,
            _ => (method::USER_GET, user, Command::GetUser(GetUser::new(user))),
        };
        let answer = self.0.call(path, &Names(name.into(), String::new())).await;
        self.compare(model, command, answer);
    }
}

/// No two ranges have one first key. If they do, etcd may add a second copy of one instead of changing its type.
fn draw_permission(rng: &mut Rng) -> pb::Permission {
    let ranges = [("\0", "aa"), ("a", ""), ("a\0", "d"), ("aa", "b"), ("b", "\0"), ("c", "")];
    let (key, end) = rng.choice(ranges).unwrap();
    pb::Permission { perm_type: rng.i32(0..3), key: key.into(), range_end: end.into() }
}

fn is_checked_by_etcd(request: &Request) -> bool {
    let is_unchecked = |op: &Op| {
        matches!(op, Op::RequestTxn(_) | Op::RequestPut(pb::PutRequest { prev_kv: true, .. }))
    };
    !Needs::of(&RequestRef::of(request, &bumpalo::Bump::new()))
        .spans()
        .any(|(_, span)| matches!(span, Span::From(_)))
        && !matches!(request, Request::Txn(txn) if ops(&txn.success).chain(ops(&txn.failure)).any(is_unchecked))
}

#[tokio::test]
async fn users_are_managed_and_refused_as_in_etcd() {
    use Action::{
        AuthEnable, RoleAdd, RoleDelete, RoleGrantPermission, RoleRevokePermission, UserAdd,
        UserChangePassword, UserDelete, UserGrantRole, UserRevokeRole,
    };
    let (etcd, model, mut requests) =
        (Etcd::start().await, &mut Serial::default(), Requests::new(3));
    let nobody = Both(etcd.client.clone(), Principal::anonymous());
    for (action, user) in [
        (AuthEnable, ""),
        (UserAdd, ROOT),
        (AuthEnable, ""),
        (UserGrantRole, ROOT),
        (UserAdd, "app"),
        (AuthEnable, ""),
    ] {
        nobody.change(model, action, [user, ROOT], pb::Permission::default()).await;
    }
    let (root, app, rng) = (Both::of(&etcd, ROOT), Both::of(&etcd, "app"), &mut Rng::with_seed(3));
    let mut verdicts = [0; 2];
    for _ in 0..1500 {
        let who = [&nobody, &app].get(rng.usize(..12)).copied().unwrap_or(&root);
        let rare =
            [AuthEnable, UserAdd, UserDelete, UserChangePassword, UserRevokeRole, RoleDelete];
        let usual = [
            RoleAdd,
            UserGrantRole,
            RoleGrantPermission,
            RoleGrantPermission,
            RoleRevokePermission,
        ];
        let action = if rng.u8(..4) == 0 { rng.choice(rare) } else { rng.choice(usual) }.unwrap();
        let user = rng.choice(["app", "app", "other", ROOT, ""]).unwrap();
        let roles = if user == "app" { &["x", "y"][..] } else { &["x", "y", "x", "y", ROOT, ""] };
        let names = [user, rng.choice(roles).unwrap()];
        if (action, user) != (UserDelete, "app") {
            who.change(model, action, names, draw_permission(rng)).await;
        }
        rng.choice([&nobody, &app, &root]).unwrap().query(model, names, rng).await;

        for request in [(); 4].map(|()| requests.next(1)) {
            let is_empty = |(_, span)| matches!(span, Span::Between(start, end) if start == end);
            if request.validate().is_err()
                || could_crash_etcd(&request)
                || Needs::of(&RequestRef::of(&request, &bumpalo::Bump::new())).spans().any(is_empty)
            {
                continue;
            }
            let Both(client, principal) = if rng.u8(..20) == 0 { &nobody } else { &app };
            let denial = |answer: Answer<Response>| {
                answer.err().filter(|it| it.0 == 7 || it.1.contains("user name"))
            };
            let expected = denial(theirs(Etcd::call_on(client, &request).await));
            let got = denial(ours(model.run(&request.clone().by(principal.clone()))));
            let names_nothing = Needs::of(&RequestRef::of(&request, &bumpalo::Bump::new()))
                .spans()
                .next()
                .is_none();
            if expected.is_some() || (is_checked_by_etcd(&request) && !names_nothing) {
                assert_eq!(got, expected, "{principal:?}: {request:?}");
                verdicts[usize::from(got.is_some())] += 1;
            }
        }
    }
    assert!(verdicts.iter().all(|count| *count > 500), "{verdicts:?}");
}
