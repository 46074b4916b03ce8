//! Gives a generated state to a stopped member, in place of its own.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tidemark_kv::HASH_INTERVAL;
use tidemark_log::{Index, Position, Term};
use tidemark_store::{Store, StoreConfig};

use super::files::database_in;
use super::shape::Shape;
use super::{BLOCKS, STATE};

/// Replaces the `state` of a member in this `term` by the one that was `generated`, whose old files are at `mount`.
///
/// The state then counts as compared with those `members`. Otherwise the nodes would begin by comparing all rows at full speed.
pub fn graft(
    shape: &Shape,
    generated: &Path,
    mount: &Path,
    state: &Path,
    term: Term,
    members: &[u64],
) -> Result<()> {
    let open = || Store::open(state, StoreConfig::default(), Arc::new(|_| true));
    let membership = open()?.membership()?.context("the state has no membership")?;
    fs::remove_dir_all(state)?;
    copy_stored_files(&generated.join(STATE), state, generated)?;
    let database = state.join(database_in(generated)?.strip_prefix(generated.join(STATE))?);
    let tables = fs::read_dir(generated.join(BLOCKS))?.flatten().map(|entry| entry.file_name());
    let blobs = (0..shape.files())
        .flat_map(|file| ["values", "slots"].map(|it| format!("{file:06}.{it}").into()));
    for name in tables.chain(blobs) {
        symlink(std::path::absolute(mount.join(&name))?, database.join(&name))?;
    }

    let store = open()?;
    // A real state has passed many milestones, and a return needs one.
    let index = Index((shape.end().0 + 1).next_multiple_of(HASH_INTERVAL));
    store.skip_to(Position { term, index }, membership.payload)?;
    let pass = serde_json::json!({ "next": null, "ended_at": 1 });
    let passes: serde_json::Map<_, _> =
        members.iter().map(|id| (id.to_string(), pass.clone())).collect();
    let compared = serde_json::json!({ "state": store.source(), "members": passes });
    Ok(fs::write(state.join("COMPARED"), compared.to_string())?)
}

fn copy_stored_files(from: &Path, to: &Path, generated: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let name = entry.file_name();
        if entry.file_type()?.is_dir() {
            copy_stored_files(&entry.path(), &to.join(name), generated)?;
        } else if !generated.join(BLOCKS).join(&name).exists() {
            fs::copy(entry.path(), to.join(name))?;
        }
    }
    Ok(())
}
