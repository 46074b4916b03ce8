//! Copies etcd's roles and users. A repeat also takes away the rights that they have since lost in etcd.

use std::collections::BTreeSet;
use std::io::Read;

use anyhow::{Context, bail, ensure};
use prost::Message;
use tidemark_etcd::{CallError, Client, method, pb};
use tidemark_task::outln;

use super::rights::{Permissions, ROOT, Rights};
use super::writes::{exists_already, write};

/// Returns what it has copied.
pub async fn copy(etcd: &Client, cluster: &Client) -> anyhow::Result<Rights> {
    let theirs = Rights::of(etcd).await?;
    ensure_protected(etcd, cluster, &theirs).await?;
    let mut earlier = Rights::of(cluster).await?;
    for name in &theirs.roles_with_void_permissions {
        outln!("The role {name:?} has a permission that covers no key, which is left out.");
    }
    for (name, permissions) in &theirs.roles {
        let earlier = earlier.roles.remove(name).unwrap_or_default();
        let copied = copy_role(cluster, name, permissions, earlier).await;
        copied.with_context(|| format!("the role {name:?}"))?;
    }
    for (name, roles) in &theirs.users {
        let earlier = earlier.users.remove(name).unwrap_or_default();
        let copied = copy_user(cluster, name, roles, earlier).await;
        copied.with_context(|| format!("the user {name:?}"))?;
    }
    for name in earlier.users.keys() {
        outln!("The user {name:?} is not in etcd, and keeps its roles here.");
    }
    Ok(theirs)
}

/// Fails unless both sides still have the rights that were `copied`.
pub async fn compare(etcd: &Client, cluster: &Client, copied: &Rights) -> anyhow::Result<()> {
    let (ours, theirs) = (Rights::of(cluster).await?, Rights::of(etcd).await?);
    for (one, other) in [(copied, &ours), (copied, &theirs), (&theirs, copied)] {
        if let Some(who) = one.first_that_differs_in(other) {
            bail!("{who} has changed during the import: stop the clients of both sides");
        }
    }
    ensure_protected(etcd, cluster, &theirs).await
}

async fn ensure_protected(etcd: &Client, cluster: &Client, theirs: &Rights) -> anyhow::Result<()> {
    let ours: pb::AuthStatusResponse = cluster.call(method::AUTH_STATUS, &()).await?;
    ensure!(
        ours.enabled || theirs.users.is_empty() || !has_users_on(etcd).await?,
        "etcd has users on and this cluster does not, so every client could read the keys. Run \
         `etcdctl user add root` and `etcdctl auth enable` on this cluster first"
    );
    Ok(())
}

/// etcd 3.4 has no `AuthStatus`, but every version answers a login without a name.
async fn has_users_on(etcd: &Client) -> Result<bool, CallError> {
    match etcd.call::<()>(method::AUTHENTICATE, &()).await {
        Err(CallError::Status(it)) => Ok(!it.message.ends_with("authentication is not enabled")),
        outcome => outcome.map(|()| true),
    }
}

async fn copy_role(
    cluster: &Client,
    name: &str,
    permissions: &Permissions,
    earlier: Permissions,
) -> anyhow::Result<()> {
    add(cluster, method::ROLE_ADD, &pb::AuthRoleAddRequest { name: name.into() }).await?;
    for (key, range_end) in earlier.into_keys().filter(|it| !permissions.contains_key(it)) {
        let revoke = pb::AuthRoleRevokePermissionRequest { role: name.into(), key, range_end };
        write(cluster, method::ROLE_REVOKE_PERMISSION, &revoke).await?;
    }
    for ((key, range_end), granted) in permissions.clone() {
        let perm = Some(pb::Permission { perm_type: granted.into(), key, range_end });
        let grant = pb::AuthRoleGrantPermissionRequest { name: name.into(), perm };
        write(cluster, method::ROLE_GRANT_PERMISSION, &grant).await?;
    }
    Ok(())
}

/// etcd gives no password away, and a user who is added without one can never get one. So a new
/// user gets a password that nobody knows.
async fn copy_user(
    cluster: &Client,
    name: &str,
    roles: &BTreeSet<String>,
    earlier: BTreeSet<String>,
) -> anyhow::Result<()> {
    let mut secret = [0; 16];
    std::fs::File::open("/dev/urandom")?.read_exact(&mut secret)?;
    let password = format!("{:032x}", u128::from_le_bytes(secret));
    let new = pb::AuthUserAddRequest { name: name.into(), password, ..Default::default() };
    if add(cluster, method::USER_ADD, &new).await? {
        outln!("Added the user {name:?}, who needs a certificate or `etcdctl user passwd`.");
    }
    for role in earlier.into_iter().filter(|it| name != ROOT && !roles.contains(it)) {
        let revoke = pb::AuthUserRevokeRoleRequest { name: name.into(), role };
        write(cluster, method::USER_REVOKE_ROLE, &revoke).await?;
    }
    for role in roles.iter().cloned() {
        let grant = pb::AuthUserGrantRoleRequest { user: name.into(), role };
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
