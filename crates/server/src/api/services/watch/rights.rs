//! A watcher needs the right to read its keys, for as long as it lasts. Nobody may read a missing span.

use futures_util::FutureExt;
use tidemark_core::Failure;
use tidemark_core::watch::{Hub, StreamId, watched_by};
use tidemark_etcd::pb::WatchCreateRequest;
use tidemark_kv::auth::{Policy, Use};
use tidemark_kv::{Refusal, Span};

use super::library::Library;
use super::proxy::{self, ProxySigns};
use crate::api::call::audit;
use crate::api::call::requester::{Requester, login_ended};

/// What a refusal in the form of "compacted" names.
pub(super) const FIRST_REVISION: i64 = 1;

/// The rights of one stream.
pub(super) struct Rights {
    requester: Requester,
    /// The [changes](Policy::changes) of the last policy that allowed all its watchers.
    checked: u64,
    pub signs: ProxySigns,
}

impl Rights {
    pub fn new(requester: Requester, signs: ProxySigns) -> Self {
        Self { requester, checked: 0, signs }
    }

    /// Ends the stream at a new watcher, if its token has expired. Stock clients then log in again.
    ///
    /// Until then its watchers go on, as in etcd.
    pub fn check_login(&self) -> Result<(), Failure> {
        self.requester.expired().now_or_never().map_or(Ok(()), Err)
    }

    /// Why a new watcher is refused.
    pub fn objection(&self, policy: &Policy, request: &WatchCreateRequest) -> Option<Failure> {
        let why = if proxy::is_probe(request) && proxy::is_barred_by(policy) {
            Failure::ProxyDismissed
        } else {
            self.check(policy, watched_by(request)).err()?.into()
        };
        audit::note_failure(&self.requester, format_args!("Watch {}", watched_by(request)), &why);
        Some(why)
    }

    /// Whether a refusal takes the form of "compacted", which alone the proxy passes on. It does so only if that is true.
    ///
    /// A watcher that the proxy resumes in a missing span began before the rescue, so its history is indeed gone.
    pub fn refuses_as_compacted(&self, why: &Failure, is_history_gone: bool) -> bool {
        self.signs.may_be_proxy() && is_history_gone && *why == Refusal::RowsMissing.into()
    }

    /// A refusal that etcd lacks must end the stream, unless its client notices a refused watcher: see `Hub::create`.
    /// Go's does, and would not resume the stream's other watchers.
    pub fn refusal_ends_stream(&self, why: &Failure) -> bool {
        match why {
            Failure::Refused(Refusal::RowsMissing | Refusal::UsersInDoubt) => {
                !matches!(self.signs.library, Library::Go | Library::BareGo)
            }
            why => *why == Failure::ProxyDismissed,
        }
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
            Some(refusal) if self.signs.may_be_proxy() => {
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
        if policy.quarantine().overlaps(span) { Err(Refusal::RowsMissing) } else { Ok(()) }
    }
}
