//! A client's user name and password, and the token that it gets for them.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use http::HeaderValue;
use parking_lot::Mutex;
use prost::Message;

use crate::answers::broken;
use crate::{CallError, Code, grpc, method, pb};

const NOT_ENABLED: &str = "etcdserver: authentication is not enabled";
const NO_USER: &str = "etcdserver: user name is empty";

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
}

impl Session {
    pub fn new(login: Login) -> Self {
        Self { login, state: Mutex::new(State::LoggedOut), turn: tokio::sync::Mutex::default() }
    }

    /// Logs in through `call`, unless that has been done.
    pub async fn token<F: Future<Output = Result<Bytes, CallError>>>(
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
            // The call for which this is has not been sent.
            Err(CallError::NoAnswer(why)) => {
                return Err(CallError::NotSent(format!("cannot log in: {why}")));
            }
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
        let ends = matches!(error, CallError::Status(it) if it.code == Code::Unauthenticated || it.message == NO_USER);
        if ends {
            *self.state.lock() = State::LoggedOut;
        }
        ends
    }
}
