//! Who has made a call. Nothing here reads the state: a token is checked where the request is evaluated.

use std::fmt;
use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderName};
use parking_lot::Mutex;
use tidemark_core::Failure;
use tidemark_etcd::grpc::TOKEN_KEY;
use tidemark_etcd::method;
use tidemark_kv::auth::{Principal, Token};
use tokio::time::sleep;

use crate::api::call::patience::Patience;

const HOUR_SECONDS: u64 = 3600;
/// A token is accepted for at least this long after the login, and for at most an hour more.
const TOKEN_HOURS: u64 = 24;
/// On the connection that logged in, it lasts until it has not been used for this long.
const UNUSED_SECONDS_MAX: u64 = 7 * 24 * HOUR_SECONDS;
/// A token with the longest name is shorter than this.
const TOKEN_BYTES_MAX: usize = 2 << 10;

/// A principal on one connection. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct Requester(Arc<(Principal, Arc<Connection>, Option<Patience>)>);

struct Connection {
    number: u64,
    /// It is `None` if the node acts for itself.
    from: Option<SocketAddr>,
    /// How many logins it has tried. The one that is under way holds the lock.
    logins: tokio::sync::Mutex<u64>,
    /// Who has lately made calls of a backup on it.
    backing_up: Mutex<Vec<Principal>>,
    /// Whether its socket has long had more requests than its turns could take.
    is_behind: AtomicBool,
    /// The principal of its last login, and about when that was last used.
    own_login: Mutex<Option<(Principal, u64)>>,
}

impl Requester {
    /// No other connection of this process has the same `number`.
    pub fn new(principal: Principal, number: u64, from: Option<SocketAddr>) -> Self {
        let connection = Connection {
            number,
            from,
            logins: tokio::sync::Mutex::default(),
            backing_up: Mutex::default(),
            is_behind: false.into(),
            own_login: Mutex::default(),
        };
        Self(Arc::new((principal, Arc::new(connection), None)))
    }

    /// The same connection with another principal.
    pub fn as_principal(&self, principal: Principal) -> Self {
        Self(Arc::new((principal, Arc::clone(&self.0.1), self.0.2.clone())))
    }

    /// The same for one call, whose writes end with this patience.
    pub(in crate::api) fn with_patience(&self, patience: Patience) -> Self {
        Self(Arc::new((self.principal().clone(), Arc::clone(&self.0.1), Some(patience))))
    }

    pub(in crate::api) fn patience(&self) -> Option<&Patience> {
        self.0.2.as_ref()
    }

    pub fn principal(&self) -> &Principal {
        &self.0.0
    }

    pub fn connection(&self) -> u64 {
        self.0.1.number
    }

    pub fn is_behind(&self) -> bool {
        self.0.1.is_behind.load(Relaxed)
    }

    pub fn address(&self) -> Option<IpAddr> {
        self.0.1.from.map(|it| it.ip())
    }

    /// Notes that its connection has been given this token for a password.
    pub fn note_login(&self, token: &str) {
        let principal = self.principal().with_token(decode_token(token.as_bytes()));
        *self.0.1.own_login.lock() = Some((principal, now()));
    }

    /// The user that it names, if its own connection has shown that user's password.
    pub fn own_login(&self) -> Option<&[u8]> {
        self.principal().name().filter(|_| self.renews_own_login(now()))
    }

    /// Whether its token is that of its connection's own login, which lasts while it is in use.
    ///
    /// Python's etcd3 never logs in again. A client that has shown the password could, so it gains no right by this.
    fn renews_own_login(&self, now: u64) -> bool {
        let mut own = self.0.1.own_login.lock();
        let Some((principal, used)) = &mut *own else { return false };
        let is_live = principal == self.principal() && now < *used + UNUSED_SECONDS_MAX;
        if is_live {
            *used = now;
        }
        is_live
    }

    /// Completes when its token expires, with the failure that ends its streams.
    pub async fn expired(&self) -> Failure {
        let expiry = self.principal().token_expiry().filter(|_| !self.renews_own_login(now()));
        let Some(expiry) = expiry else { return pending().await };
        while let Some(left @ 1..) = expiry.checked_sub(now()) {
            // The time of day can jump.
            Box::pin(sleep(Duration::from_secs(left.min(60)))).await;
        }
        login_ended()
    }

    /// Notes a call of a backup, and returns whether it is this principal's first on its connection.
    pub fn joins_backups(&self) -> bool {
        const REMEMBERED_MAX: usize = 4;
        let mut known = self.0.1.backing_up.lock();
        let is_new = !known.contains(self.principal());
        if is_new {
            known.insert(0, self.principal().clone());
            known.truncate(REMEMBERED_MAX);
        }
        is_new
    }

    /// Waits until its connection has no other login under way. Also returns how many it has had.
    pub async fn turn_to_log_in(&self) -> (impl Sized, u64) {
        let mut logins = self.0.1.logins.lock().await;
        let earlier = *logins;
        *logins += 1;
        (logins, earlier)
    }
}

/// This is safe in a log line.
impl fmt::Display for Requester {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.1.from {
            Some(from) => write!(f, "{:?} at {from}", self.principal()),
            None => write!(f, "this node"),
        }
    }
}

/// What one connection has shown.
pub(in crate::api) struct Credentials {
    without_token: Requester,
    last: Mutex<Option<ShownToken>>,
    on_new_token: Box<dyn Fn(&Principal) + Send + Sync>,
}

/// A token as it was sent, and what was made of that.
struct ShownToken {
    text: Box<[u8]>,
    requester: Requester,
    /// When it must be read again, in seconds since 1970.
    expiry: u64,
}

impl Credentials {
    pub fn new(
        without_token: Requester,
        on_new_token: impl Fn(&Principal) + Send + Sync + 'static,
    ) -> Self {
        Self { without_token, last: Mutex::default(), on_new_token: Box::new(on_new_token) }
    }

    pub fn set_behind(&self, is_behind: bool) {
        self.without_token.0.1.is_behind.store(is_behind, Relaxed);
    }

    /// Who has called the method at `path` with this metadata.
    pub fn requester(&self, path: &str, headers: &HeaderMap) -> Requester {
        self.requester_at(path, headers, now)
    }

    fn requester_at(
        &self,
        path: &str,
        headers: &HeaderMap,
        clock: impl FnOnce() -> u64,
    ) -> Requester {
        let Some(shown) = shown_token(headers) else { return self.without_token.clone() };
        let (mut last, now) = (self.last.lock(), clock());
        if let Some(last) = last.as_ref().filter(|it| *it.text == *shown && now < it.expiry) {
            return last.requester.clone();
        }
        let with = |token| {
            self.without_token.as_principal(self.without_token.principal().with_token(token))
        };
        let mut requester = with(decode_token(shown));
        let mut expiry = requester.principal().token_expiry().unwrap_or(0);
        if requester.renews_own_login(now) {
            expiry = now + HOUR_SECONDS;
        } else if expiry <= now && !accepts_expired_token(path) {
            requester = with(Bytes::new());
        }
        (self.on_new_token)(requester.principal());
        last.insert(ShownToken { text: shown.into(), requester, expiry }).requester.clone()
    }
}

fn shown_token(headers: &HeaderMap) -> Option<&[u8]> {
    let shown = headers.get(const { HeaderName::from_static(TOKEN_KEY) });
    let shown = shown.or_else(|| headers.get(AUTHORIZATION))?.as_bytes();
    Some(&shown[..shown.len().min(TOKEN_BYTES_MAX)])
}

/// Metadata that shows the same token, and that holds no part of h2's read buffer.
pub(in crate::api) fn token_alone(headers: &HeaderMap) -> HeaderMap {
    let copy = |token| http::HeaderValue::from_bytes(token).expect("it begins a valid value");
    shown_token(headers).map(|it| (AUTHORIZATION, copy(it))).into_iter().collect()
}

/// A token renews leases after its expiry, for as long as its user, its password and its rights last.
///
/// etcd 3.4 asks no token for a renewal. So Patroni and Node's client do not log in again when one is refused, and
/// would lose their locks after a day.
fn accepts_expired_token(path: &str) -> bool {
    path == method::LEASE_KEEP_ALIVE
}

/// Ends a stream whose token has ended. Stock clients give a stream up at `UNAUTHENTICATED`, but after
/// `UNAVAILABLE` they open another, and log in again for that.
pub(in crate::api) fn login_ended() -> Failure {
    Failure::Unavailable("the token of this stream has ended: log in again".to_owned())
}

/// The text of a new token. All of one user's in one hour are equal, so that their renewals of leases can share entries.
pub(in crate::api) fn issue_token(
    name: &str,
    stored: &str,
    hash: &str,
    epoch: u64,
) -> Option<String> {
    let expiry = (now() / HOUR_SECONDS + 1 + TOKEN_HOURS) * HOUR_SECONDS;
    Token::issue_for(name, stored, hash, epoch, expiry)
        .map(|token| BASE64_URL_SAFE_NO_PAD.encode(token))
}

/// Every expiry that a valid token can have, on a node whose clock is within an hour of ours.
pub(in crate::api) fn live_expiries() -> Vec<u64> {
    let hour = now() / HOUR_SECONDS;
    (hour..=hour + 2 + TOKEN_HOURS).map(|it| it * HOUR_SECONDS).collect()
}

/// It is empty if the text is malformed.
fn decode_token(text: &[u8]) -> Bytes {
    let text = text.strip_prefix(b"Bearer ").unwrap_or(text);
    BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default().into()
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connections_own_login_lasts_while_it_is_in_use() {
        let connection = Requester::new(Principal::anonymous(), 0, None);
        let token = issue_token("app", "hash", "hash", 1).unwrap();
        connection.note_login(&token);
        let credentials = Credentials::new(connection, |_| ());
        let headers = HeaderMap::from_iter([(AUTHORIZATION, token.parse().unwrap())]);
        let counts_after = |days: u64| {
            let clock = || now() + days * 24 * HOUR_SECONDS;
            let who = credentials.requester_at(method::LEASE_REVOKE, &headers, clock);
            who.principal().name().is_some()
        };
        assert_eq!([2, 8, 14, 22].map(counts_after), [true, true, true, false]);
    }

    #[test]
    fn each_user_of_a_shared_connection_is_new_to_its_backups_once() {
        let ada = Requester::new(Principal::named("ada".into()), 0, None);
        let eve = ada.as_principal(Principal::named("eve".into()));
        assert_eq!(
            [&ada, &eve, &ada, &eve].map(Requester::joins_backups),
            [true, true, false, false]
        );
    }

    #[test]
    fn a_token_expires_on_a_connection_that_keeps_showing_it() {
        let credentials = Credentials::new(Requester::new(Principal::anonymous(), 0, None), |_| ());
        let (before, token) = (now(), issue_token("app", "hash", "hash", 1).unwrap());
        let headers = HeaderMap::from_iter([(AUTHORIZATION, token.parse().unwrap())]);
        let after = |start: u64, hours| {
            credentials
                .requester_at(method::LEASE_REVOKE, &headers, || start + hours * HOUR_SECONDS)
        };
        assert_eq!(after(before, 24).principal().name(), Some(&b"app"[..]));
        assert_eq!(after(now(), 25).principal().name(), None);
    }

    #[test]
    fn an_expired_token_counts_for_renewals_and_for_no_call_beside_them() {
        let credentials = Credentials::new(Requester::new(Principal::anonymous(), 0, None), |_| ());
        let token = issue_token("app", "hash", "hash", 1).unwrap();
        let headers = HeaderMap::from_iter([(AUTHORIZATION, token.parse().unwrap())]);
        let counts = |path| {
            let who = credentials.requester_at(path, &headers, || now() + 720 * HOUR_SECONDS);
            who.principal().name().is_some()
        };
        let (renew, revoke) = (method::LEASE_KEEP_ALIVE, method::LEASE_REVOKE);
        assert_eq!([renew, revoke, renew].map(counts), [true, false, true]);
    }

    #[tokio::test]
    async fn a_stream_ends_only_once_its_token_has_expired() {
        use futures_util::FutureExt;
        let ending = |expiry| {
            let token = Token::issue("app", "hash", 1, expiry).unwrap();
            Requester::new(Principal::anonymous().with_token(token), 0, None)
                .expired()
                .now_or_never()
        };
        assert_eq!([ending(now()), ending(now() + HOUR_SECONDS)], [Some(login_ended()), None]);
    }

    #[test]
    fn each_call_of_a_connection_counts_as_whoever_its_own_token_names() {
        let from = "127.0.0.1:9".parse().ok();
        let credentials = Credentials::new(Requester::new(Principal::operator(), 0, from), |_| ());
        let who = |key, value: &str| {
            let headers =
                HeaderMap::from_iter([(HeaderName::from_static(key), value.parse().unwrap())]);
            credentials.requester(method::LEASE_REVOKE, &headers).to_string()
        };
        let [one, other] = ["a", "b\n"].map(|name| issue_token(name, "hash", "hash", 1).unwrap());
        assert_eq!(who("token", &one), r#""a" by token at 127.0.0.1:9"#);
        assert_eq!(
            who("authorization", &format!("Bearer {other}")),
            r#""b\n" by token at 127.0.0.1:9"#
        );
        assert_eq!(who("token", "secret"), "an expired or malformed token at 127.0.0.1:9");
        assert_eq!(who("other", &one), "the operator at 127.0.0.1:9");
    }
}
