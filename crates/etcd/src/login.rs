//! A client's user name and password, and the token that it gets for them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderValue;
use parking_lot::Mutex;
use prost::Message;
use tokio::time::Instant;

use crate::answers::broken;
use crate::{CallError, Code, Status, grpc, method, pb};

const NOT_ENABLED: &str = "etcdserver: authentication is not enabled";
const NO_USER: &str = "etcdserver: user name is empty";
/// Why a node that has no state refuses a login. The calls that need no user can still be made there.
pub const USERS_UNKNOWN: &str = "this node has no state, and cannot tell whether users are on";
/// No node has issued this token. It is ignored while users are off, and refused once they are on.
const PLACEHOLDER: HeaderValue = HeaderValue::from_static("-");
/// The pause after a stream's login has failed doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// A user name and a password. It is read from `NAME:PASSWORD`, as etcdctl's `--user` is.
#[derive(Clone)]
pub struct Login(pb::AuthenticateRequest);

impl FromStr for Login {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, password) = text.split_once(':').ok_or("write it as NAME:PASSWORD")?;
        Ok(Self(pb::AuthenticateRequest { name: name.to_owned(), password: password.to_owned() }))
    }
}

/// It never shows the password.
impl fmt::Debug for Login {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.name.fmt(f)
    }
}

#[derive(Clone, Debug)]
enum State {
    LoggedOut,
    /// There is no token if the cluster has no users.
    LoggedIn(Option<HeaderValue>),
}

#[derive(Debug)]
pub(crate) struct Session {
    login: Login,
    state: Mutex<State>,
    /// It is held during a login, so that only one call makes that.
    turn: tokio::sync::Mutex<()>,
    /// It is held likewise while a stream logs in.
    setback: tokio::sync::Mutex<Option<Setback>>,
}

/// The last login of a stream, if that has failed.
#[derive(Debug)]
struct Setback {
    error: CallError,
    at: Instant,
    pause: Duration,
}

impl Session {
    pub fn new(login: Login) -> Self {
        Self {
            login,
            state: Mutex::new(State::LoggedOut),
            turn: tokio::sync::Mutex::default(),
            setback: tokio::sync::Mutex::default(),
        }
    }

    /// The token of a stream, which may last for longer than users stay off. It then shows a placeholder, or it would go on as the
    /// user of its certificate.
    ///
    /// A login that the node has not granted is repeated ever more rarely. A node checks about one wrong password a second, so
    /// a few programs with an old one would otherwise keep everybody out.
    pub async fn stream_token<F: Future<Output = Result<Bytes, CallError>>>(
        &self,
        call: impl Fn(&'static str, Bytes) -> F,
    ) -> Result<HeaderValue, CallError> {
        let mut setback = self.setback.lock().await;
        if let Some(last) = setback.as_ref().filter(|it| it.at.elapsed() < it.pause) {
            return Err(last.error.clone());
        }
        let pause = setback.as_ref().map_or(PAUSE_MIN, |it| (2 * it.pause).min(PAUSE_MAX));
        match self.log_in(call).await {
            Ok(token) => {
                *setback = None;
                Ok(token.unwrap_or(PLACEHOLDER))
            }
            Err(
                error @ (CallError::NotSent(_)
                | CallError::Status(Status { code: Code::Unavailable, .. })),
            ) => Err(error),
            Err(error) => {
                let error = not_sent(error);
                *setback = Some(Setback { error: error.clone(), at: Instant::now(), pause });
                Err(error)
            }
        }
    }

    /// Logs in through `call`, unless that has been done.
    pub async fn token<F: Future<Output = Result<Bytes, CallError>>>(
        &self,
        call: impl Fn(&'static str, Bytes) -> F,
    ) -> Result<Option<HeaderValue>, CallError> {
        self.log_in(call).await.map_err(not_sent)
    }

    async fn log_in<F: Future<Output = Result<Bytes, CallError>>>(
        &self,
        call: impl Fn(&'static str, Bytes) -> F,
    ) -> Result<Option<HeaderValue>, CallError> {
        let _turn = self.turn.lock().await;
        if let State::LoggedIn(token) = self.state.lock().clone() {
            return Ok(token);
        }
        let request = grpc::encode(&self.login.0);
        let answer = match call(method::LOGIN, request.clone()).await {
            Err(CallError::Status(it)) if it.code == Code::Unimplemented => {
                call(method::AUTHENTICATE, request).await
            }
            answer => answer,
        };
        let token = match answer {
            Err(CallError::Status(it)) if it.message == NOT_ENABLED => None,
            Err(CallError::Status(it)) if it.message.contains(USERS_UNKNOWN) => return Ok(None),
            answer => {
                let token = pb::AuthenticateResponse::decode(answer?).map_err(broken)?.token;
                let mut token = HeaderValue::try_from(token).map_err(broken)?;
                token.set_sensitive(true);
                Some(token)
            }
        };
        *self.state.lock() = State::LoggedIn(token.clone());
        Ok(token)
    }

    /// Whether this error calls for another login. If so, the token is forgotten.
    pub fn ends_at(&self, error: &CallError) -> bool {
        let CallError::Status(Status { code, message }) = error else { return false };
        let mut state = self.state.lock();
        // Users have been turned on, and the call has counted as the user of its certificate.
        let is_unnamed = matches!(*state, State::LoggedIn(None)) && *code == Code::PermissionDenied;
        let ends = *code == Code::Unauthenticated || message == NO_USER || is_unnamed;
        if ends {
            *state = State::LoggedOut;
        }
        ends
    }
}

/// The call for which a login is made has not been sent, whatever has become of that login.
fn not_sent(error: CallError) -> CallError {
    match error {
        CallError::NoAnswer(why) => CallError::NotSent(format!("cannot log in: {why}")),
        error => error,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_repeats_a_login_that_was_refused_or_ignored_ever_more_rarely() {
        let refusal = Status::new(Code::InvalidArgument, "authentication failed").into();
        for answer in [refusal, CallError::NoAnswer("timed out".to_owned())] {
            let (session, logins) = (Session::new("ada:old".parse().unwrap()), Cell::new(0));
            let call = |_, _| {
                logins.update(|count| count + 1);
                std::future::ready(Err(answer.clone()))
            };
            for _ in 0..3000 {
                assert_eq!(session.stream_token(call).await, Err(not_sent(answer.clone())));
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            assert_eq!(logins.get(), 15);
        }
    }
}
