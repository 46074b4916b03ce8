//! etcd's `Auth` service. A password goes no further than this node, which passes on only its hash.

use std::sync::Arc;

use prost::Message;
use sha2::{Digest, Sha256};
use tidemark_core::Failure;
use tidemark_core::status::Role;
use tidemark_etcd::{USERS_UNKNOWN, method, pb};
use tidemark_kv::auth::{Principal, verifier};
use tidemark_kv::users::{Action, Change, GetLogin, GetRole, GetStatus, GetUser, ListNames, Login};
use tidemark_kv::{Command, Refusal, Request};

use crate::api::backend::Backend;
use crate::api::call::requester::{Requester, issue_token};
use crate::api::call::{audit, decode};
use crate::api::login::audience::{Audience, by_majority};
use crate::api::login::passwords::Attempt;
use crate::api::login::verifiers;
use crate::api::service::Service;
use crate::api::services::handler::Handler;

/// A role that is deleted in steps is revoked from so many users between two tries.
const REVOCATIONS_PER_TRY: usize = 64;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    let handler = match path {
        method::AUTHENTICATE => {
            Handler::unary_for(|service, who, it| log_in(service, who, it, false))
        }
        method::LOGIN => Handler::unary_for(|service, who, it| log_in(service, who, it, true)),
        method::AUTH_STATUS => query(|()| Command::GetAuthStatus(GetStatus {})),
        method::USER_LIST => query(|()| Command::ListNames(ListNames { of_roles: false })),
        method::ROLE_LIST => query(|()| Command::ListNames(ListNames { of_roles: true })),
        method::USER_GET => {
            query(|it: pb::AuthUserGetRequest| Command::GetUser(GetUser::new(&it.name)))
        }
        method::ROLE_GET => {
            query(|it: pb::AuthRoleGetRequest| Command::GetRole(GetRole::new(&it.role)))
        }
        method::AUTH_ENABLE => Handler::unary_for(async |service, who, ()| {
            let salt = getrandom::u64().map_err(|why| Failure::Unavailable(why.to_string()))?;
            apply(service, who, Change::new(Action::AuthEnable, "", "").with_salt(salt)).await
        })
        .taking_effect(),
        method::AUTH_DISABLE => change(|()| Change::new(Action::AuthDisable, "", "")),
        method::USER_ADD => Handler::unary_for(add_user).taking_effect(),
        method::USER_CHANGE_PASSWORD => Handler::unary_for(change_password).taking_effect(),
        method::USER_DELETE => {
            change(|it: pb::AuthUserDeleteRequest| Change::new(Action::UserDelete, &it.name, ""))
        }
        method::USER_GRANT_ROLE => change(|it: pb::AuthUserGrantRoleRequest| {
            Change::new(Action::UserGrantRole, &it.user, &it.role)
        }),
        method::USER_REVOKE_ROLE => change(|it: pb::AuthUserRevokeRoleRequest| {
            Change::new(Action::UserRevokeRole, &it.name, &it.role)
        }),
        method::ROLE_ADD => {
            change(|it: pb::AuthRoleAddRequest| Change::new(Action::RoleAdd, "", &it.name))
        }
        method::ROLE_DELETE => Handler::unary_for(delete_role).taking_effect(),
        method::ROLE_GRANT_PERMISSION => change(|it: pb::AuthRoleGrantPermissionRequest| {
            Change::new(Action::RoleGrantPermission, "", &it.name).with_permission(it.perm)
        }),
        method::ROLE_REVOKE_PERMISSION => change(|it: pb::AuthRoleRevokePermissionRequest| {
            let permission = pb::Permission { perm_type: 0, key: it.key, range_end: it.range_end };
            Change::new(Action::RoleRevokePermission, "", &it.role)
                .with_permission(Some(permission))
        }),
        _ => return None,
    };
    Some(handler.for_anyone())
}

/// A method that is one linearizable read.
fn query<Q: Message + Default + 'static>(command: fn(Q) -> Command) -> Handler {
    Handler::new(async move |service, mut call| {
        match call.request().await.and_then(decode::small) {
            Ok(request) => {
                let principal = call.requester().principal().clone().confirmed();
                service.submit_as(
                    call.into_responder(),
                    principal,
                    Request::Command(command(request)),
                    None,
                );
            }
            Err(why) => call.fail(&why, &service.metrics),
        }
    })
}

fn change<Q: Message + Default + 'static>(change: fn(Q) -> Change) -> Handler {
    Handler::unary_for(move |service, who, request| apply(service, who, change(request)))
        .taking_effect()
}

/// The answer to every change has only a header.
type Changed = Result<pb::AuthEnableResponse, Failure>;

async fn apply(service: Arc<Service>, who: Requester, change: Change) -> Changed {
    let what = format!("{change:?}");
    let outcome = service.backend.command(&who, Command::ChangeUsers(change)).await;
    conclude(&service, &who, &what, outcome)
}

fn conclude(
    service: &Service,
    who: &Requester,
    what: &str,
    outcome: Result<((), i64), Failure>,
) -> Changed {
    audit::note_change(who, what, &outcome);
    outcome.map(|((), revision)| pb::AuthEnableResponse {
        header: Some(service.backend.status.header(revision)),
    })
}

/// The role's users lose it in the same entry. If their rows do not fit in one, it is first revoked from some of them.
async fn delete_role(
    service: Arc<Service>,
    who: Requester,
    pb::AuthRoleDeleteRequest { role }: pb::AuthRoleDeleteRequest,
) -> Changed {
    let send = |change| service.backend.command::<()>(&who, Command::ChangeUsers(change));
    let deletion = Change::new(Action::RoleDelete, "", &role);
    let mut outcome = send(deletion.clone()).await;
    if outcome == Err(Refusal::WriteTooLarge.into()) {
        let policy = service.backend.store.policy();
        let users: Vec<_> = policy.users_with(&role).collect();
        let is_abandoned = || who.patience().is_some_and(|it| it.ticks_left().is_none());
        outcome = delete_in_steps(&role, &users, send, is_abandoned).await.map_err(|why| {
            let code = why.code();
            Failure::OutcomeUnknown(format!(
                "some users may have lost the role ({code:?}): delete it again"
            ))
        });
    }
    conclude(&service, &who, &format!("{deletion:?}"), outcome)
}

/// Revokes a role from its `users` until its deletion fits in one entry. No step begins once the client has gone, or its time is up.
///
/// A client times out, deletes the role with a second call, and creates it again. If the first call went on, it would
/// revoke and delete the new role.
async fn delete_in_steps<T, F: Future<Output = Result<T, Failure>>>(
    role: &str,
    users: &[&str],
    mut send: impl FnMut(Change) -> F,
    mut is_abandoned: impl FnMut() -> bool,
) -> Result<T, Failure> {
    let mut step = |action, user| {
        let sent = (!is_abandoned()).then(|| send(Change::new(action, user, role)));
        sent.ok_or(Failure::Abandoned)
    };
    for some in users.chunks(REVOCATIONS_PER_TRY) {
        for user in some {
            match step(Action::UserRevokeRole, user)?.await {
                Ok(_) | Err(Failure::Refused(Refusal::RoleNotGranted | Refusal::UserNotFound)) => {}
                Err(why) => return Err(why),
            }
        }
        match step(Action::RoleDelete, "")?.await {
            Err(Failure::Refused(Refusal::WriteTooLarge)) => {}
            outcome => return outcome,
        }
    }
    Err(Refusal::WriteTooLarge.into())
}

async fn add_user(
    service: Arc<Service>,
    who: Requester,
    request: pb::AuthUserAddRequest,
) -> Changed {
    let mut change = Change::new(Action::UserAdd, &request.name, "");
    if !request.options.is_some_and(|it| it.no_password) {
        change = change
            .with_hash(hash(&service, &who, request.password, &request.hashed_password).await?);
    }
    apply(service, who, change).await
}

async fn change_password(
    service: Arc<Service>,
    who: Requester,
    request: pb::AuthUserChangePasswordRequest,
) -> Changed {
    let hash = hash(&service, &who, request.password, &request.hashed_password).await?;
    apply(service, who, Change::new(Action::UserChangePassword, &request.name, "").with_hash(hash))
        .await
}

/// Only who may make the change can have the node spend time on its password.
async fn hash(
    service: &Service,
    who: &Requester,
    password: String,
    hashed: &str,
) -> Result<String, Failure> {
    // That field is for etcd's own use. Ignoring it would give the user an empty password.
    if !hashed.is_empty() {
        return Err(Failure::Invalid("give `password`, and not `hashedPassword`".to_owned()));
    }
    Audience::CurrentOperators.admit(&service.backend, who).await?;
    let hash = service.passwords.hash(password).await?;
    Ok(if verifiers::are_allowed(&service.backend) { verifier::of(&hash) } else { hash })
}

async fn log_in(
    service: Arc<Service>,
    who: Requester,
    pb::AuthenticateRequest { name, password }: pb::AuthenticateRequest,
    may_lack_majority: bool,
) -> Result<pb::AuthenticateResponse, Failure> {
    let (_turn, earlier) = who.turn_to_log_in().await;
    let (backend, node) = (&service.backend, who.as_principal(Principal::operator()));
    loop {
        let read = read_login(backend, &node, &name);
        let current =
            if may_lack_majority { by_majority(backend, read).await } else { Some(read.await) };
        let has_majority = current.is_some();
        let Login { hash, epoch, needs_new_salt } = match current {
            Some(outcome) => outcome?,
            None => login_without_majority(backend, &name).await?,
        };
        let attempt = Attempt {
            name_digest: Sha256::digest(&name).into(),
            password: password.clone(),
            hash: hash.clone(),
            from: who.address(),
            earlier,
        };
        let note_wrong =
            || audit::note_failed_login(&who, Some(&name[..]).filter(|_| !hash.is_empty()));
        let shown = service.passwords.verify(attempt, note_wrong).await?;
        let token = shown.and_then(|shown| issue_token(&name, &hash, &shown, epoch));
        let token = token.ok_or(Refusal::LoginFailed)?;
        if !(needs_new_salt && has_majority) {
            who.note_login(&token);
            return Ok(pb::AuthenticateResponse { header: Some(service.header()), token });
        }
        replace_salt(&service, &node, &name, &password, verifier::of(&hash)).await?;
    }
}

/// A node that has no state of its cluster cannot tell that users are off.
async fn login_without_majority(backend: &Backend, name: &str) -> Result<Login, Failure> {
    let policy = backend.last_known_policy().await?;
    let has_no_state = backend.status.membership().cluster.is_none()
        || backend.status.latest().role == Role::Joining
        || backend.users_mark.is_set();
    if has_no_state && !policy.is_on() {
        return Err(Failure::Unavailable(USERS_UNKNOWN.to_owned()));
    }
    Ok(Login::under(&policy, name)?)
}

async fn read_login(backend: &Backend, node: &Requester, name: &str) -> Result<Login, Failure> {
    Ok(backend.command(node, Command::GetLogin(GetLogin::new(name))).await?.0)
}

/// Stores a user's right password with a new salt, unless its row no longer has the verifier `replaced`.
async fn replace_salt(
    service: &Service,
    node: &Requester,
    name: &str,
    password: &str,
    replaced: String,
) -> Result<(), Failure> {
    let _turn = service.passwords.salting.lock().await;
    if verifier::of(&read_login(&service.backend, node, name).await?.hash) != replaced {
        return Ok(());
    }
    let new = verifier::of(&service.passwords.hash(password.to_owned()).await?);
    let change = Change::new(Action::ReplaceSalt, name, "").with_hash(new).replacing(replaced);
    let what = format!("{change:?}");
    let outcome = service.backend.command::<()>(node, Command::ChangeUsers(change)).await;
    audit::note_change(node, &what, &outcome);
    // A login is safe to repeat, whatever has become of the write.
    outcome.map(drop).map_err(|why| Failure::Unavailable(format!("log in again: {why}")))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_role_is_neither_revoked_nor_deleted_once_the_client_has_gone() {
        // The third step is the deletion.
        for steps_while_wanted in 0..3 {
            let sent = Cell::new(0);
            let send = |_| std::future::ready(Ok(sent.replace(sent.get() + 1)));
            let is_abandoned = || sent.get() >= steps_while_wanted;
            let outcome = delete_in_steps("agent", &["ada", "ben"], send, is_abandoned).await;
            assert_eq!((outcome, sent.get()), (Err(Failure::Abandoned), steps_while_wanted));
        }
    }
}
