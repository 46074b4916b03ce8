//! A *command* is any request but a range, a put, a delete or a transaction. One that writes is
//! forwarded, fenced, sequenced and receipted like a put.
//!
//! To add a kind, implement [`Kind`] for its message in a file of its own, and give it a line in the
//! list at the end of this file. Nothing else in this crate or in the core needs to know of it.

pub(crate) mod compact;
mod kind;
pub mod lease;
mod release;
mod standbys;
pub mod sweep;
mod time_mark;
pub mod users;

use bytes::{BufMut, Bytes};
use prost::Message;
use tidemark_etcd::pb::{
    CompactionRequest, LeaseGrantRequest, LeaseLeasesRequest, LeaseTimeToLiveRequest,
};

pub use self::compact::{Compacted, GetCompacted};
pub(crate) use self::kind::{Access, Kind, Right, Rows};
pub use self::release::ReleaseSpans;
pub use self::standbys::ChangeStandbys;
pub use self::time_mark::MarkTime;
use crate::refusal::Refusal;
use crate::rows::attachments::Named;
use crate::rows::keys::Keys;
use crate::rows::span::Span;
use crate::rows::table::Table;

/// A command is refused until the cluster's version has it.
///
/// Otherwise an upgraded leader would write a row whose meaning its successor, of the release before,
/// does not know.
fn evaluate<C: Kind>(command: &C, rows: &mut Rows<'_, impl Keys>) -> Result<Bytes, Refusal> {
    if rows.context.version < C::SINCE {
        return Err(Refusal::UpgradeUnfinished);
    }
    Ok(command.evaluate(rows)?.encode_to_vec().into())
}

macro_rules! commands {
    ($($(#[$doc:meta])* $name:ident($kind:ty) = $tag:literal,)*) => {
        /// A request of one of the kinds that are defined in this module.
        #[derive(Clone, Debug, PartialEq)]
        pub enum Command {
            $($(#[$doc])* $name($kind),)*
        }

        impl Command {
            pub(crate) fn access(&self) -> Access {
                match self { $(Self::$name(_) => <$kind>::ACCESS,)* }
            }

            pub(crate) fn right(&self) -> Right<'_> {
                match self { $(Self::$name(it) => it.right(),)* }
            }

            pub(crate) fn needs(&self) -> Vec<(Table, Span<'_>)> {
                match self { $(Self::$name(it) => it.needs(),)* }
            }

            pub(crate) fn leases(&self) -> Vec<Named> {
                match self { $(Self::$name(it) => it.leases(),)* }
            }

            pub(crate) fn validate(&self) -> Result<(), Refusal> {
                match self { $(Self::$name(it) => it.validate(),)* }
            }

            pub(crate) fn named_revision(&self) -> Option<i64> {
                match self { $(Self::$name(it) => it.named_revision(),)* }
            }

            /// Returns the encoded fields of its answer, without the header.
            pub(crate) fn evaluate(
                &self,
                rows: &mut Rows<'_, impl Keys>,
            ) -> Result<Bytes, Refusal> {
                match self { $(Self::$name(it) => evaluate(it, rows),)* }
            }

            /// The size of its message, without the tag.
            pub(crate) fn encoded_len(&self) -> usize {
                match self { $(Self::$name(it) => it.encoded_len(),)* }
            }

            pub(crate) fn encode(&self, out: &mut impl BufMut) {
                match self {
                    $(Self::$name(it) => {
                        out.put_u8($tag);
                        it.encode(out).expect("the buffer grows");
                    })*
                }
            }

            pub(crate) fn decode(tag: u8, message: Bytes) -> Option<Self> {
                match tag {
                    $($tag => Message::decode(message).map(Self::$name).ok(),)*
                    _ => None,
                }
            }
        }
    };
}

// The numbers are the tags that are sent between members. Those below 16 are for the other requests.
commands! {
    /// etcd's `KV.Compact`.
    Compact(CompactionRequest) = 16,
    /// A read of the revision that the last of those named.
    GetCompacted(GetCompacted) = 17,
    /// A time mark for the archive.
    MarkTime(MarkTime) = 18,
    /// `tidemark release-spans`.
    ReleaseSpans(ReleaseSpans) = 20,
    /// `tidemark standby`.
    ChangeStandbys(ChangeStandbys) = 21,
    /// A read of the next rows that a large delete has hidden.
    FindHidden(sweep::FindHidden) = 24,
    /// The removal of some of those.
    Sweep(sweep::Sweep) = 25,
    /// The record of how far they have been removed.
    NoteSwept(sweep::NoteSwept) = 26,
    /// etcd's `Lease.LeaseGrant`.
    Grant(LeaseGrantRequest) = 32,
    /// The renewals of many calls of `Lease.LeaseKeepAlive`.
    Renew(lease::Renew) = 33,
    /// etcd's `Lease.LeaseTimeToLive`.
    TimeToLive(LeaseTimeToLiveRequest) = 34,
    /// etcd's `Lease.LeaseLeases`.
    ListLeases(LeaseLeasesRequest) = 35,
    /// etcd's `Lease.LeaseRevoke`.
    Revoke(lease::Revoke) = 36,
    /// The first step in ending a lease that has many keys.
    Close(lease::Close) = 37,
    /// The end of leases whose time is up.
    Expire(lease::Expire) = 38,
    /// A read of the leases whose time may be up.
    FindDue(lease::FindDue) = 39,
    /// A step of the clock by which leases end.
    AdvanceClock(lease::AdvanceClock) = 40,
    /// A read of whether a lease has not ended.
    CheckOpen(lease::CheckOpen) = 44,
    /// Any call of etcd's `Auth` service that writes.
    ChangeUsers(users::Change) = 64,
    /// etcd's `Auth.AuthStatus`.
    GetAuthStatus(users::GetStatus) = 65,
    /// etcd's `Auth.UserGet`.
    GetUser(users::GetUser) = 66,
    /// etcd's `Auth.RoleGet`.
    GetRole(users::GetRole) = 67,
    /// etcd's `Auth.UserList` and `Auth.RoleList`.
    ListNames(users::ListNames) = 68,
    /// A read of what a login is checked against.
    GetLogin(users::GetLogin) = 69,
    /// A read that only root may make.
    CheckRoot(users::CheckRoot) = 70,
}

impl Command {
    /// Whether it needs keys that it does not name, because they are those of a lease.
    pub(crate) fn follows_attachments(&self) -> bool {
        self.leases().iter().any(|it| it.with_keys)
    }
}
