//! Copies etcd's roles and users. A repeat also takes away the rights that they have since lost in etcd.

use std::io::Read;

use anyhow::{Context, ensure};
use prost::Message;
use tidemark_etcd::{CallError, Client, method, pb};
use tidemark_task::outln;

use super::writes::{exists_already, write};

/// The user and the role of this name always keep their rights.
const ROOT: &str = "root";

pub async fn copy(etcd: &Client, cluster: &Client) -> anyhow::Result<()> {
    let users: pb::AuthUserListResponse = etcd.call(method::USER_LIST, &()).await?;
    let ours: pb::AuthStatusResponse = cluster.call(method::AUTH_STATUS, &()).await?;
    ensure!(
        ours.enabled || users.users.is_empty() || !has_users_on(etcd).await?,
        "etcd has users on and this cluster does not, so every client could read the keys. Run \
         `etcdctl user add root` and `etcdctl auth enable` on this cluster first"
    );
    let roles: pb::AuthRoleListResponse = etcd.call(method::ROLE_LIST, &()).await?;
    for role in roles.roles {
        copy_role(etcd, cluster, role.clone())
            .await
            .with_context(|| format!("the role {role:?}"))?;
    }
    let earlier: pb::AuthUserListResponse = cluster.call(method::USER_LIST, &()).await?;
    for name in earlier.users.iter().filter(|it| !users.users.contains(it)) {
        outln!("The user {name:?} is not in etcd, and keeps its roles here.");
    }
    for user in users.users {
        copy_user(etcd, cluster, user.clone())
            .await
            .with_context(|| format!("the user {user:?}"))?;
    }
    Ok(())
}

/// etcd 3.4 has no `AuthStatus`, but every version answers a login without a name.
async fn has_users_on(etcd: &Client) -> Result<bool, CallError> {
    match etcd.call::<()>(method::AUTHENTICATE, &()).await {
        Err(CallError::Status(it)) => Ok(!it.message.ends_with("authentication is not enabled")),
        outcome => outcome.map(|()| true),
    }
}

async fn copy_role(etcd: &Client, cluster: &Client, name: String) -> anyhow::Result<()> {
    let question = pb::AuthRoleGetRequest { role: name.clone() };
    let role: pb::AuthRoleGetResponse = etcd.call(method::ROLE_GET, &question).await?;
    add(cluster, method::ROLE_ADD, &pb::AuthRoleAddRequest { name: name.clone() }).await?;
    let earlier: pb::AuthRoleGetResponse = cluster.call(method::ROLE_GET, &question).await?;
    for stale in earlier.perm.into_iter().filter(|it| name != ROOT && !role.perm.contains(it)) {
        let (role, key, range_end) = (name.clone(), stale.key, stale.range_end);
        let revoke = pb::AuthRoleRevokePermissionRequest { role, key, range_end };
        write(cluster, method::ROLE_REVOKE_PERMISSION, &revoke).await?;
    }
    for perm in role.perm {
        let grant = pb::AuthRoleGrantPermissionRequest { name: name.clone(), perm: Some(perm) };
        write(cluster, method::ROLE_GRANT_PERMISSION, &grant).await?;
    }
    Ok(())
}

/// etcd gives no password away, and a user who is added without one can never get one. So a new
/// user gets a password that nobody knows.
async fn copy_user(etcd: &Client, cluster: &Client, name: String) -> anyhow::Result<()> {
    let question = pb::AuthUserGetRequest { name: name.clone() };
    let user: pb::AuthUserGetResponse = etcd.call(method::USER_GET, &question).await?;
    let mut secret = [0; 16];
    std::fs::File::open("/dev/urandom")?.read_exact(&mut secret)?;
    let password = format!("{:032x}", u128::from_le_bytes(secret));
    let new = pb::AuthUserAddRequest { name: name.clone(), password, ..Default::default() };
    if add(cluster, method::USER_ADD, &new).await? {
        outln!("Added the user {name:?}, who needs a certificate or `etcdctl user passwd`.");
    }
    let earlier: pb::AuthUserGetResponse = cluster.call(method::USER_GET, &question).await?;
    for role in earlier.roles.into_iter().filter(|it| name != ROOT && !user.roles.contains(it)) {
        let revoke = pb::AuthUserRevokeRoleRequest { name: name.clone(), role };
        write(cluster, method::USER_REVOKE_ROLE, &revoke).await?;
    }
    for role in user.roles {
        let grant = pb::AuthUserGrantRoleRequest { user: name.clone(), role };
        write(cluster, method::USER_GRANT_ROLE, &grant).await?;
    }
    Ok(())
}

/// Returns whether the user or the role is new.
async fn add(
    cluster: &Client,
    path: &'static str,
    request: &impl Message,
) -> Result<bool, CallError> {
    match write(cluster, path, request).await {
        Err(error) if exists_already(&error) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}
