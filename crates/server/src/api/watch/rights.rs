//! A watcher needs the right to read its keys, for as long as it lasts. Nobody may read a missing span.

use futures_util::FutureExt;
use tidemark_core::Failure;
use tidemark_core::watch::{Hub, StreamId, watched_by};
use tidemark_etcd::pb::WatchCreateRequest;
use tidemark_kv::auth::{Policy, Use};
use tidemark_kv::{Refusal, Span};

use crate::api::audit;
use crate::api::requester::{Requester, login_ended};

/// What a refusal in the form of "compacted" names.
pub(super) const FIRST_REVISION: i64 = 1;

/// The rights of one stream.
pub(super) struct Rights {
    requester: Requester,
    /// The [changes](Policy::changes) of the last policy that allowed all its watchers.
    checked: u64,
}

impl Rights {
    pub fn new(requester: Requester) -> Self {
        Self { requester, checked: 0 }
    }

    /// Ends the stream at a new watcher, if its token has expired. Stock clients then log in again.
    ///
    /// Until then its watchers go on, as in etcd. The gRPC proxy cannot log in, and would not tell its clients of the end.
    pub fn check_login(&self) -> Result<(), Failure> {
        self.requester.expired().now_or_never().map_or(Ok(()), Err)
    }

    /// Why a new watcher is refused.
    pub fn objection(&self, policy: &Policy, request: &WatchCreateRequest) -> Option<Failure> {
        let why = Failure::from(self.check(policy, watched_by(request)).err()?);
        audit::note_failure(&self.requester, format_args!("Watch {}", watched_by(request)), &why);
        Some(why)
    }

    /// Whether a watcher that is refused may be one that etcd's gRPC proxy resumes. The proxy always sets two options.
    ///
    /// It passes on no cancellation but "compacted". After any other, its clients would wait for events for ever.
    /// A client that then asks again from [`FIRST_REVISION`], or from now, is told that it lacks the right.
    pub fn may_be_stranded_proxy(&self, policy: &Policy, request: &WatchCreateRequest) -> bool {
        let has_ended_token = self.check(policy, watched_by(request)) == Err(Refusal::InvalidToken);
        request.prev_kv
            && request.progress_notify
            && (request.start_revision > FIRST_REVISION || has_ended_token)
    }

    /// Ends the stream if any watcher has lost its right. If others have not, or its client may be the proxy, it ends as
    /// `UNAVAILABLE`. Stock clients then resume each watcher, and only those without the right are refused.
    pub fn confirm(&mut self, policy: &Policy, hub: &Hub, stream: StreamId) -> Result<(), Failure> {
        if std::mem::replace(&mut self.checked, policy.changes()) == policy.changes() {
            return Ok(());
        }
        let verdicts = || hub.watched(stream).map(|span| self.check(policy, span));
        match verdicts().find_map(Result::err) {
            None => Ok(()),
            Some(_) if verdicts().any(|it| it.is_ok()) => {
                Err(Failure::Unavailable("a watch of this stream has lost its right".to_owned()))
            }
            Some(Refusal::InvalidToken) => Err(login_ended()),
            Some(refusal) if hub.may_be_proxy(stream) => {
                Err(Failure::Unavailable(refusal.to_string()))
            }
            Some(refusal) => Err(refusal.into()),
        }
    }

    fn check(&self, policy: &Policy, span: Span<'_>) -> Result<(), Refusal> {
        let holder = policy.identify(self.requester.principal())?;
        if !holder.may(Use::Read, span) {
            return Err(Refusal::PermissionDenied);
        }
        if policy.missing_spans().overlap(span) { Err(Refusal::RowsMissing) } else { Ok(()) }
    }
}
