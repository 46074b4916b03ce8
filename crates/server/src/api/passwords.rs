//! Hashes and checks passwords. Each takes about 50 ms of a core, so few run at once, and at the lowest priority.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tidemark_core::Failure;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::blocking;

/// etcd's default.
const BCRYPT_COST: u32 = 10;
/// bcrypt ignores what comes after these.
const PASSWORD_BYTES_MAX: usize = 72;
/// Logins may take one core in so many, and at least one.
const CORES_PER_LOGIN: usize = 16;
const TURN_WAIT_MAX: Duration = Duration::from_secs(10);
/// A turn rests for this long after a wrong password, so that a flood of those takes a quarter of a core.
const PENALTY: Duration = Duration::from_millis(150);
const REMEMBERED_MAX: usize = 4096;
const LOWEST_PRIORITY: i32 = 19;

pub(super) struct Passwords {
    logins: Arc<Semaphore>,
    /// New passwords have a turn of their own, so that no flood of logins keeps one from being changed.
    changes: Arc<Semaphore>,
    /// A digest of each password that was right, with its hash. So a thousand clients of one service, which all
    /// log in when it starts, cost one run of bcrypt.
    remembered: Mutex<HashSet<[u8; 32]>>,
}

impl Passwords {
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let logins = Semaphore::new((cores / CORES_PER_LOGIN).max(1)).into();
        Self { logins, changes: Semaphore::new(1).into(), remembered: Mutex::default() }
    }

    pub async fn hash(&self, password: String) -> Result<String, Failure> {
        if password.len() > PASSWORD_BYTES_MAX {
            return Err(Failure::Invalid(format!(
                "a password may have at most {PASSWORD_BYTES_MAX} bytes"
            )));
        }
        let hash = run(turn(&self.changes).await?, || bcrypt::hash(password, BCRYPT_COST)).await?;
        hash.map_err(|why| Failure::Unavailable(format!("cannot hash the password: {why}")))
    }

    /// Whether `password` has this hash. If the hash is empty, the answer takes as long, and is no.
    ///
    /// Even a remembered password waits for its turn. Otherwise a quick answer would tell a right guess from
    /// the wrong ones that wait, and guesses could be made at any rate.
    pub async fn verify(&self, password: String, hash: String) -> Result<bool, Failure> {
        let turn = turn(&self.logins).await?;
        let digest: [u8; 32] = Sha256::new()
            .chain_update(Sha256::digest(&hash))
            .chain_update(&password)
            .finalize()
            .into();
        if self.remembered.lock().contains(&digest) {
            return Ok(true);
        }
        let verify = move || {
            let is_right = bcrypt::verify(&password, &hash)
                .inspect_err(|_| drop(bcrypt::hash(&password, BCRYPT_COST)));
            let is_right = is_right.unwrap_or(false) && password.len() <= PASSWORD_BYTES_MAX;
            if !is_right {
                std::thread::sleep(PENALTY);
            }
            is_right
        };
        let is_right = run(turn, verify).await?;
        let mut remembered = self.remembered.lock();
        if remembered.len() >= REMEMBERED_MAX {
            remembered.clear();
        }
        remembered.extend(is_right.then_some(digest));
        Ok(is_right)
    }
}

async fn turn(turns: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, Failure> {
    let turn = timeout(TURN_WAIT_MAX, Arc::clone(turns).acquire_owned()).await;
    turn.ok().and_then(Result::ok).ok_or(Failure::Overloaded)
}

/// The turn lasts until the work has ended, even if nobody waits for it any more.
async fn run<T: Send + 'static>(
    turn: OwnedSemaphorePermit,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Failure> {
    let done = blocking::run(move || {
        // On Linux this concerns only the calling thread, which ends with the work.
        let _ = rustix::process::setpriority_process(None, LOWEST_PRIORITY);
        (work(), turn)
    });
    done.await.map(|(outcome, _)| outcome).map_err(|why| Failure::Unavailable(why.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_very_password_is_right_even_once_it_is_remembered() {
        let (passwords, longest) = (Passwords::new(), "p".repeat(PASSWORD_BYTES_MAX));
        let hash = passwords.hash(longest.clone()).await.unwrap();
        let verify = async |password: &str, hash: &str| {
            passwords.verify(password.into(), hash.into()).await.unwrap()
        };
        assert!(verify(&longest, &hash).await && verify(&longest, &hash).await);
        assert!(
            !verify(&longest[1..], &hash).await && !verify(&format!("{longest}p"), &hash).await
        );
        assert!(!verify("", "").await && !verify(&format!("{hash}{longest}"), "").await);
        assert!(passwords.hash(longest + "p").await.is_err());
    }
}
