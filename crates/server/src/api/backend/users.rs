//! Says whether users are off, on or unknown. **An empty policy alone never means that they are off.**
//!
//! A node that has discarded its state, has yet to fetch one, or replays its log has an empty or old policy. Its files
//! may still hold the ledger. So the *mark*, the empty file `USERS` in the data directory, remembers outside the state
//! that the cluster has users on.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidemark_kv::auth::Policy;

use crate::blocking;

const FILE_NAME: &str = "USERS";
const INTERVAL: Duration = Duration::from_millis(250);

/// What a node can tell about users without asking another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Users {
    /// It has not heard that they are on.
    Off,
    On,
    /// Its own policy must not admit anybody. It has to ask the leader, or refuse.
    Unknown,
}

impl Users {
    /// `trails_leader` says that the node has a leader to ask, and has yet to replay that leader's log.
    pub fn judge(policy: &Policy, mark: &UsersMark, trails_leader: bool) -> Self {
        if !policy.is_readable() {
            Self::Unknown
        } else if policy.is_on() {
            Self::On
        } else if mark.is_set() || trails_leader {
            Self::Unknown
        } else {
            Self::Off
        }
    }
}

pub(crate) struct UsersMark(AtomicBool);

impl UsersMark {
    pub fn read(data_dir: &Path) -> io::Result<Self> {
        Ok(Self(data_dir.join(FILE_NAME).try_exists()?.into()))
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Keeps the mark equal to what `are_users_on` says, whenever that can tell.
    pub async fn maintain<F: Future<Output = Option<bool>>>(
        &self,
        data_dir: PathBuf,
        are_users_on: impl Fn() -> F,
    ) {
        let mut saved = self.is_set();
        loop {
            tokio::time::sleep(INTERVAL).await;
            let Some(are_on) = are_users_on().await else { continue };
            self.0.store(are_on, Relaxed);
            if are_on != saved {
                let data_dir = data_dir.clone();
                if let Ok(Ok(())) = blocking::run(move || save(&data_dir, are_on)).await {
                    saved = are_on;
                }
            }
        }
    }
}

fn save(data_dir: &Path, is_set: bool) -> io::Result<()> {
    let path = data_dir.join(FILE_NAME);
    if is_set {
        File::create(path)?;
    } else if path.try_exists()? {
        fs::remove_file(path)?;
    }
    File::open(data_dir)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_policy_means_off_only_without_a_mark_or_a_leader_that_is_ahead() {
        let (empty, unreadable, mut on) =
            (Policy::default(), Policy::unreadable(), Policy::default());
        let (key, value) = tidemark_kv::auth::locked_row();
        on.apply(key, Some(&value));
        for (policy, is_marked, trails_leader, users) in [
            (&empty, false, false, Users::Off),
            (&empty, true, false, Users::Unknown),
            (&empty, false, true, Users::Unknown),
            (&unreadable, false, false, Users::Unknown),
            (&on, false, false, Users::On),
        ] {
            assert_eq!(Users::judge(policy, &UsersMark(is_marked.into()), trails_leader), users);
        }
    }
}
