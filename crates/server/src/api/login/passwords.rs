//! Hashes and checks passwords. Each takes about 50 ms of a core, at a low priority.
//!
//! Logins are checked one at a time, with a rest after each, so that no flood of them slows the writes. The least
//! suspect goes first, so that a flood waits behind everybody else. See journal/decisions/177-a-queue-for-logins.md.
//!
//! In a flood that order depends on whether a name is a user's. So a wrong password that has waited beside others there
//! is answered just like a login whose turn never came.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use base64::{Engine, alphabet};
use sha2::{Digest, Sha256};
use tidemark_core::Failure;
use tidemark_kv::auth::verifier;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until, timeout, timeout_at};

use crate::blocking;

/// etcd's default.
const BCRYPT_COST: u32 = 10;
/// bcrypt ignores what comes after these.
const PASSWORD_BYTES_MAX: usize = 72;
const WAIT_MAX: Duration = Duration::from_secs(10);
/// The least time from one login to the next.
const LOGIN_GAP: Duration = Duration::from_millis(1);
/// The rest after a wrong password grows by this much with each. So a typing error holds nobody up.
const REST_STEP: Duration = Duration::from_millis(50);
/// A flood of wrong passwords then takes a twentieth of a core.
const REST_MAX: Duration = Duration::from_secs(1);
/// Wrong passwords are forgotten once none has followed a rest for this long.
const CALM: Duration = Duration::from_secs(2);
/// So many recent wrong passwords are a flood. Checking them takes about 2 s.
const FLOOD: u32 = 8;
/// How many right passwords are remembered, and how many wrong ones are counted.
const REMEMBERED_MAX: usize = 4096;
/// This gets a quarter of a core that another thread keeps busy. At 19 a login would take over 3 s there,
/// which is longer than many clients wait.
const NICE: i32 = 5;

/// A password that a client has shown.
#[derive(Clone)]
pub(in crate::api) struct Attempt {
    pub name_digest: [u8; 32],
    pub password: String,
    /// The hash or the verifier that the user's row stores. If it is empty, the answer takes as long, and is no.
    pub hash: String,
    pub from: Option<IpAddr>,
    /// How many logins its connection has tried before.
    pub earlier: u64,
}

/// The hash of a password, if that is right.
type Verdict = Result<Option<String>, Failure>;

/// What the time of a login's turn tells.
#[derive(Clone, Copy, PartialEq)]
enum Turn {
    TellsNothing,
    MayShowUser,
}

struct Login {
    attempt: Attempt,
    verdict: oneshot::Sender<(Verdict, Turn)>,
    turn: Turn,
    /// It is refused unless its turn has come by then.
    deadline: Instant,
}

pub(in crate::api) struct Passwords {
    /// Each connection has one login under way at most.
    logins: mpsc::UnboundedSender<Login>,
    /// New passwords have a turn of their own, so that no flood of logins keeps one from being changed.
    changes: Arc<Semaphore>,
    /// A login holds this while it gives its password a new salt. A thousand clients of one user then cost one hash.
    pub salting: Mutex<()>,
}

impl Passwords {
    pub fn start(runtime: &Handle) -> Self {
        let (logins, arrivals) = mpsc::unbounded_channel();
        runtime.spawn(serve(arrivals));
        Self { logins, changes: Semaphore::new(1).into(), salting: Mutex::default() }
    }

    pub async fn hash(&self, password: String) -> Result<String, Failure> {
        if password.is_empty() {
            return Err(Failure::Invalid(
                "a password cannot be empty: give one, or add the user with --no-password"
                    .to_owned(),
            ));
        }
        if password.len() > PASSWORD_BYTES_MAX {
            return Err(Failure::Invalid(format!(
                "a password may have at most {PASSWORD_BYTES_MAX} bytes"
            )));
        }
        let turn = timeout(WAIT_MAX, Arc::clone(&self.changes).acquire_owned()).await;
        let turn = turn.map_err(|_| Failure::Overloaded)?;
        // The turn lasts until the work has ended, even if nobody waits for it any more.
        let (hash, _) = run(|| (bcrypt::hash(password, BCRYPT_COST), turn)).await?;
        hash.map_err(|why| Failure::Unavailable(format!("cannot hash the password: {why}")))
    }

    /// Checks a password.
    ///
    /// Even a remembered password waits for its turn. Otherwise a quick answer would tell a right guess from
    /// the wrong ones that wait, and guesses could be made at any rate.
    pub async fn verify(&self, attempt: Attempt, note_wrong: impl FnOnce()) -> Verdict {
        let ((verdict, given), deadline) = (oneshot::channel(), Instant::now() + WAIT_MAX);
        let _ = self.logins.send(Login { attempt, verdict, turn: Turn::TellsNothing, deadline });
        let Ok(Ok((verdict, turn))) = timeout_at(deadline.into(), given).await else {
            return Err(Failure::Overloaded);
        };
        if verdict == Ok(None) {
            note_wrong();
            if turn == Turn::MayShowUser {
                sleep_until(deadline.into()).await;
                return Err(Failure::Overloaded);
            }
        }
        verdict
    }
}

async fn serve(mut arrivals: mpsc::UnboundedReceiver<Login>) {
    let (mut waiting, mut wrong, mut right) = (Vec::new(), Wrong::default(), Right::default());
    let (mut turns, mut rested) = (interval(LOGIN_GAP), Instant::now());
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !waiting.is_empty() || arrivals.recv_many(&mut waiting, 1).await > 0 {
        turns.tick().await;
        let now = Instant::now();
        if now > rested + CALM || wrong.count as usize >= REMEMBERED_MAX {
            wrong = Wrong::default();
        }
        waiting.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
        waiting.retain(|login| now < login.deadline);
        if wrong.is_flood() && waiting.len() > 1 {
            for login in &mut waiting {
                login.turn = Turn::MayShowUser;
            }
        }
        let Some(next) = wrong.least_suspect(waiting.iter().map(|it| &it.attempt)) else {
            continue;
        };
        let Login { attempt, verdict, turn, .. } = waiting.remove(next);
        let outcome = right.check(attempt.clone()).await;
        let is_wrong = outcome == Ok(None);
        let _ = verdict.send((outcome, turn));
        if is_wrong {
            sleep(wrong.add(attempt)).await;
            rested = Instant::now();
        }
    }
}

/// The recent wrong passwords.
#[derive(Default)]
struct Wrong {
    count: u32,
    by_address: BTreeMap<Option<IpAddr>, u32>,
    /// The digests of the names that have failed, until there is a flood.
    by_name: BTreeMap<[u8; 32], u32>,
    /// In a flood, all names that are not users count as one, so that making names up gains nothing.
    by_hash: BTreeMap<String, u32>,
}

impl Wrong {
    fn is_flood(&self) -> bool {
        self.count >= FLOOD
    }

    fn of_user(&self, attempt: &Attempt) -> Option<&u32> {
        if self.is_flood() {
            self.by_hash.get(&attempt.hash)
        } else {
            self.by_name.get(&attempt.name_digest)
        }
    }

    /// Counts one, and returns how long to rest after it.
    fn add(&mut self, attempt: Attempt) -> Duration {
        *self.by_address.entry(attempt.from).or_default() += 1;
        if !self.is_flood() {
            *self.by_name.entry(attempt.name_digest).or_default() += 1;
        }
        *self.by_hash.entry(attempt.hash).or_default() += 1;
        self.count += 1;
        (REST_STEP * self.count).min(REST_MAX)
    }

    /// Which of these goes next, given in the order of their arrival. Among equals it is the newest, because
    /// the first attempts of a flood's connections look like anybody's.
    fn least_suspect<'a>(&self, waiting: impl Iterator<Item = &'a Attempt>) -> Option<usize> {
        let suspicion = |&(at, it): &(usize, &Attempt)| {
            (self.by_address.get(&it.from), self.of_user(it), it.earlier, Reverse(at))
        };
        waiting.enumerate().min_by_key(suspicion).map(|(at, _)| at)
    }
}

/// A digest of each password that was right, with its hash. So a thousand clients of one service, which all
/// log in when it starts, cost one run of bcrypt.
#[derive(Default)]
struct Right(HashMap<[u8; 32], String>);

impl Right {
    async fn check(&mut self, Attempt { password, hash: stored, .. }: Attempt) -> Verdict {
        let digest = Sha256::new().chain_update(Sha256::digest(&stored)).chain_update(&password);
        let digest: [u8; 32] = digest.finalize().into();
        if let Some(hash) = self.0.get(&digest) {
            return Ok(Some(hash.clone()));
        }
        let hash = run(move || hash_if_right(&password, &stored)).await?;
        if self.0.len() >= REMEMBERED_MAX {
            self.0.clear();
        }
        self.0.extend(hash.clone().map(|hash| (digest, hash)));
        Ok(hash)
    }
}

/// It takes as long if nothing is stored.
fn hash_if_right(password: &str, stored: &str) -> Option<String> {
    let (cost, salt) = cost_and_salt(stored).unwrap_or((BCRYPT_COST, [0; 16]));
    let hash = bcrypt::hash_with_salt(password, cost, salt)
        .ok()?
        .format_for_version(bcrypt::Version::TwoB);
    let is_fit = (1..=PASSWORD_BYTES_MAX).contains(&password.len());
    (is_fit && verifier::of(&hash) == verifier::of(stored)).then_some(hash)
}

fn cost_and_salt(stored: &str) -> Option<(u32, [u8; 16])> {
    let (cost, salt) = verifier::settings_in(stored).strip_prefix("$2b$")?.split_once('$')?;
    let salt = GeneralPurpose::new(&alphabet::BCRYPT, NO_PAD).decode(salt).ok()?;
    Some((cost.parse().ok()?, salt.try_into().ok()?))
}

async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
    let done = blocking::run(move || {
        // On Linux this concerns only the calling thread, which ends with the work.
        let _ = rustix::process::setpriority_process(None, NICE);
        work()
    });
    done.await.map_err(|why| Failure::Unavailable(why.to_string()))
}

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;
    use futures_util::stream::FuturesUnordered;

    use super::*;

    fn attempt(password: &str, hash: &str, host: u8, earlier: u64) -> Attempt {
        let from = Some([127, 0, 0, host].into());
        let name_digest = Sha256::digest(hash).into();
        Attempt { name_digest, password: password.into(), hash: hash.into(), from, earlier }
    }

    #[tokio::test]
    async fn only_the_very_password_is_right_even_once_it_is_remembered() {
        let (passwords, longest) =
            (Passwords::start(&Handle::current()), "p".repeat(PASSWORD_BYTES_MAX));
        let hash = passwords.hash(longest.clone()).await.unwrap();
        let verify = async |password: &str, hash: &str| {
            passwords.verify(attempt(password, hash, 1, 0), || ()).await.unwrap().is_some()
        };
        assert!(verify(&longest, &hash).await && verify(&longest, &hash).await);
        assert!(
            !verify(&longest[1..], &hash).await && !verify(&format!("{longest}p"), &hash).await
        );
        assert!(!verify("", "").await && !verify(&format!("{hash}{longest}"), "").await);
        let stored = verifier::of(&hash);
        assert!(verify(&longest, &stored).await && !verify(&longest[1..], &stored).await);
        assert!(passwords.hash(longest + "p").await.is_err());
    }

    #[tokio::test]
    async fn an_empty_password_cannot_be_set() {
        let passwords = Passwords::start(&Handle::current());
        assert!(matches!(passwords.hash(String::new()).await, Err(Failure::Invalid(_))));
        let set_earlier = bcrypt::hash("", 4).unwrap();
        assert_eq!(passwords.verify(attempt("", &set_earlier, 1, 0), || ()).await, Ok(None));
    }

    #[test]
    fn a_login_goes_before_a_flood_that_differs_in_its_address_its_user_or_its_connection() {
        let mut wrong = Wrong::default();
        let rests: Vec<_> = (0..100).map(|_| wrong.add(attempt("", "app", 1, 0))).collect();
        assert_eq!([rests[0], rests[99]], [REST_STEP, REST_MAX]);
        let flood = attempt("", "app", 1, 1);
        for other in [attempt("", "app", 2, 9), attempt("", "root", 1, 9), attempt("", "app", 1, 0)]
        {
            assert_eq!(wrong.least_suspect([&flood, &other, &flood].into_iter()), Some(1));
        }
    }

    #[test]
    fn until_there_is_a_flood_a_made_up_name_has_the_same_turn_as_a_users() {
        let mut wrong = Wrong::default();
        wrong.add(attempt("", "", 1, 0));
        for hash in ["", "app"] {
            let probe = Attempt { name_digest: [7; 32], ..attempt("", hash, 1, 0) };
            assert_eq!(wrong.least_suspect([&probe, &attempt("", "", 1, 0)].into_iter()), Some(0));
        }
    }

    #[tokio::test]
    async fn in_a_flood_a_users_wrong_password_is_refused_like_a_made_up_name() {
        let (passwords, app) =
            (Passwords::start(&Handle::current()), bcrypt::hash("a", 4).unwrap());
        let checked = Semaphore::new(0);
        let guess = async |_| loop {
            _ = passwords.verify(attempt("x", "", 1, 0), || checked.add_permits(1)).await;
        };
        let probe = async |hash| {
            let start = Instant::now();
            (passwords.verify(attempt("x", hash, 1, 1), || ()).await, start.elapsed() >= WAIT_MAX)
        };
        let probes = async {
            drop(checked.acquire_many(FLOOD).await);
            tokio::join!(probe(""), probe(&app))
        };
        tokio::select! {
            _ = futures_util::future::join_all((0..50).map(guess)) => unreachable!(),
            (made_up, users) = probes => assert_eq!(made_up, users),
        }
    }

    #[tokio::test]
    async fn a_login_amid_a_thousand_wrong_ones_waits_for_one_of_them() {
        let (logins, arrivals) = mpsc::unbounded_channel();
        let [app, root] = ["a", "r"].map(|it| bcrypt::hash(it, 4).unwrap());
        let log_in = |number| {
            let attempt = attempt("r", if number == 500 { &root } else { &app }, 1, 0);
            let (verdict, given) = oneshot::channel();
            let deadline = Instant::now() + Duration::from_hours(1);
            let turn = Turn::TellsNothing;
            assert!(logins.send(Login { attempt, verdict, turn, deadline }).is_ok());
            given
        };
        let verdicts: FuturesUnordered<_> = (0..=1000).map(log_in).collect();
        tokio::spawn(serve(arrivals));
        let first: Vec<_> =
            verdicts.map(|it| it.unwrap().0.unwrap().is_some()).take(2).collect().await;
        assert!(first.contains(&true));
    }
}
