//! The reasons for which a request is refused. A refused request has certainly written nothing.

/// The longest key that a put may have. Where keys share that many bytes, a lookup reads a block of 512 KiB.
pub(crate) const KEY_BYTES_MAX: usize = 16 << 10;
/// The longest name of a user or a role. Each of a user's requests carries its name.
pub(crate) const NAME_BYTES_MAX: usize = 1 << 10;
/// The memory that all users and roles may take. Every node holds them, whatever its own limit.
pub(crate) const POLICY_MIB_MAX: usize = 32;

/// A request's failure. Its `Display` text is the gRPC message; stock clients recognise errors by
/// that text, so where etcd has the same error the text and the code are etcd's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[repr(u8)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Refusal {
    #[error("etcdserver: key is not provided")]
    EmptyKey,
    #[error("etcdserver: key not found")]
    KeyNotFound,
    #[error("etcdserver: value is provided")]
    ValueProvided,
    #[error("etcdserver: lease is provided")]
    LeaseProvided,
    #[error("etcdserver: too many operations in txn request")]
    TooManyOps,
    #[error("etcdserver: duplicate key given in txn request")]
    DuplicateKey,
    #[error("etcdserver: invalid sort option")]
    InvalidSort,
    #[error("etcdserver: requested lease not found")]
    LeaseNotFound,
    /// No member serves that revision.
    #[error("etcdserver: mvcc: required revision has been compacted")]
    PastRevision,
    #[error("etcdserver: mvcc: required revision is a future revision")]
    FutureRevision,
    #[error("tidemark: the request is malformed; not applied")]
    Malformed,
    #[error(
        "tidemark: the range is too large for one request; not applied. \
         Set a limit or narrow the range"
    )]
    RangeTooLarge,
    #[error(
        "tidemark: the write changes too much for one log entry; not applied. \
         Split it into smaller writes"
    )]
    WriteTooLarge,
    #[error("tidemark: this node cannot read its state; not applied. Try again")]
    StateUnreadable,
    #[error("tidemark: the leader changed during the request; not applied. Try again")]
    Stale,
    /// No majority of the members has space on its disk. Reads and deletes are still served.
    #[error("etcdserver: mvcc: database space exceeded")]
    NoSpace,
    /// The request's [`Meter`](crate::Meter) ran out. The node tries again with a larger one.
    #[error("tidemark: the request costs more than was set aside for it; not applied. Try again")]
    TooCostly,
    #[error("tidemark: the call was cancelled, or its deadline passed; not applied")]
    Cancelled,
    /// A [`Draft`](crate::Draft) was out of date by the time that it was finished.
    #[error(
        "tidemark: other writes kept changing the many keys that this one names; not applied. \
         Try again, or split it into smaller writes"
    )]
    Contended,
    /// Every member has answered that its copy of a value is damaged. Nothing is known of disks that have left the cluster.
    #[error(
        "tidemark: a value that this request reads is damaged on every member's present disk; not \
         applied. A disk that was replaced or is not mounted may still have it: `tidemark status` \
         names its revision, and says what to do"
    )]
    ValueLost,
    #[error("tidemark: a key may have at most {KEY_BYTES_MAX} bytes; not applied")]
    KeyTooLong,
    #[error("tidemark: the cluster's version lacks this request; not applied. Finish the upgrade")]
    UpgradeUnfinished,
    #[error("etcdserver: lease already exists")]
    LeaseExists,
    #[error("etcdserver: too large lease TTL")]
    LeaseTtlTooLarge,
    /// This node's history begins after that revision. Another member's may not.
    #[error("etcdserver: mvcc: required revision has been compacted")]
    BelowFloor,
    #[error("etcdserver: permission denied")]
    PermissionDenied,
    #[error("tidemark: this needs a client certificate for `tidemark-operator`; not applied")]
    NotAnOperator,
    #[error("etcdserver: user name is empty")]
    UserEmpty,
    #[error("etcdserver: invalid auth token")]
    InvalidToken,
    #[error("etcdserver: authentication failed, invalid user ID or password")]
    LoginFailed,
    #[error("etcdserver: authentication is not enabled")]
    AuthNotEnabled,
    #[error("tidemark: users were turned on during the read; not applied. Try again")]
    UsersJustEnabled,
    #[error("etcdserver: root user does not exist")]
    NoRootUser,
    #[error("etcdserver: root user does not have root role")]
    NoRootRole,
    #[error("etcdserver: user name already exists")]
    UserExists,
    #[error("etcdserver: user name not found")]
    UserNotFound,
    #[error("etcdserver: role name is empty")]
    RoleEmpty,
    #[error("etcdserver: role name already exists")]
    RoleExists,
    #[error("etcdserver: role name not found")]
    RoleNotFound,
    #[error("etcdserver: role is not granted to the user")]
    RoleNotGranted,
    #[error("etcdserver: permission not given")]
    PermissionNotGiven,
    #[error("etcdserver: permission is not granted to the role")]
    PermissionNotGranted,
    #[error("etcdserver: invalid auth management")]
    InvalidManagement,
    #[error("tidemark: a name may have at most {NAME_BYTES_MAX} bytes; not applied")]
    NameTooLong,
    #[error("tidemark: too many large deletes are still being swept; not applied. Try again later")]
    TooManyRangeTombstones,
    #[error(
        "tidemark: the members store different rows for a key that this request reads; not applied. \
         An operator must decide which are right: see `tidemark status`"
    )]
    RowsDiffer,
    #[error(
        "tidemark: a rescue could not read all rows among the keys that this request reads, or a recovery \
         cannot know whether their lease has ended; not applied. An operator must check them, and run \
         `tidemark release-spans --confirm`"
    )]
    RowsMissing,
    #[error(
        "tidemark: the users and roles take the {POLICY_MIB_MAX} MiB that they may; not applied. \
         Delete some, or revoke some rights"
    )]
    PolicyFull,
    #[error(
        "tidemark: after a recovery or a restore, the cluster cannot know whether a lease has ended; not \
         applied. An operator must check its holder, and run `tidemark release-spans --confirm`"
    )]
    LeaseInDoubt,
    #[error(
        "tidemark: after a recovery or a restore, only root is admitted, since a revocation may have been lost; \
         not applied. An operator must check the users, and run `tidemark release-spans --confirm`"
    )]
    UsersInDoubt,
    #[error("tidemark: the sum would be out of bounds; not applied")]
    OutOfBounds,
    #[error("tidemark: the key's value is no decimal integer of 64 bits; not applied")]
    NotANumber,
    #[error("tidemark: an Add needs a delta other than 0; not applied")]
    NothingToAdd,
}

impl Refusal {
    /// Every refusal, in the order of its wire byte. New ones go at the end.
    const ALL: &[Self] = &[
        Self::EmptyKey,
        Self::KeyNotFound,
        Self::ValueProvided,
        Self::LeaseProvided,
        Self::TooManyOps,
        Self::DuplicateKey,
        Self::InvalidSort,
        Self::LeaseNotFound,
        Self::PastRevision,
        Self::FutureRevision,
        Self::Malformed,
        Self::RangeTooLarge,
        Self::WriteTooLarge,
        Self::StateUnreadable,
        Self::Stale,
        Self::NoSpace,
        Self::TooCostly,
        Self::Cancelled,
        Self::Contended,
        Self::ValueLost,
        Self::KeyTooLong,
        Self::UpgradeUnfinished,
        Self::LeaseExists,
        Self::LeaseTtlTooLarge,
        Self::BelowFloor,
        Self::PermissionDenied,
        Self::NotAnOperator,
        Self::UserEmpty,
        Self::InvalidToken,
        Self::LoginFailed,
        Self::AuthNotEnabled,
        Self::UsersJustEnabled,
        Self::NoRootUser,
        Self::NoRootRole,
        Self::UserExists,
        Self::UserNotFound,
        Self::RoleEmpty,
        Self::RoleExists,
        Self::RoleNotFound,
        Self::RoleNotGranted,
        Self::PermissionNotGiven,
        Self::PermissionNotGranted,
        Self::InvalidManagement,
        Self::NameTooLong,
        Self::TooManyRangeTombstones,
        Self::RowsDiffer,
        Self::RowsMissing,
        Self::PolicyFull,
        Self::LeaseInDoubt,
        Self::UsersInDoubt,
        Self::OutOfBounds,
        Self::NotANumber,
        Self::NothingToAdd,
    ];

    /// The number of the gRPC status code.
    pub fn grpc_code(self) -> u8 {
        const INVALID_ARGUMENT: u8 = 3;
        const NOT_FOUND: u8 = 5;
        const PERMISSION_DENIED: u8 = 7;
        const RESOURCE_EXHAUSTED: u8 = 8;
        const FAILED_PRECONDITION: u8 = 9;
        const OUT_OF_RANGE: u8 = 11;
        const UNAVAILABLE: u8 = 14;
        const DATA_LOSS: u8 = 15;
        const UNAUTHENTICATED: u8 = 16;
        match self {
            Self::EmptyKey
            | Self::KeyNotFound
            | Self::ValueProvided
            | Self::LeaseProvided
            | Self::TooManyOps
            | Self::DuplicateKey
            | Self::InvalidSort
            | Self::Malformed
            | Self::KeyTooLong
            | Self::UserEmpty
            | Self::LoginFailed
            | Self::RoleEmpty
            | Self::PermissionNotGiven
            | Self::InvalidManagement
            | Self::NameTooLong
            | Self::NothingToAdd
            | Self::WriteTooLarge => INVALID_ARGUMENT,
            Self::LeaseNotFound => NOT_FOUND,
            Self::RangeTooLarge
            | Self::NoSpace
            | Self::TooCostly
            | Self::TooManyRangeTombstones => RESOURCE_EXHAUSTED,
            Self::PastRevision
            | Self::BelowFloor
            | Self::FutureRevision
            | Self::OutOfBounds
            | Self::LeaseTtlTooLarge => OUT_OF_RANGE,
            Self::StateUnreadable
            | Self::Stale
            | Self::Cancelled
            | Self::UsersJustEnabled
            | Self::Contended => UNAVAILABLE,
            Self::AuthNotEnabled
            | Self::NoRootUser
            | Self::NoRootRole
            | Self::UserExists
            | Self::UserNotFound
            | Self::RoleExists
            | Self::RoleNotFound
            | Self::RoleNotGranted
            | Self::PermissionNotGranted
            | Self::UpgradeUnfinished
            | Self::PolicyFull
            | Self::NotANumber
            | Self::LeaseExists => FAILED_PRECONDITION,
            Self::ValueLost | Self::RowsDiffer | Self::RowsMissing | Self::LeaseInDoubt => {
                DATA_LOSS
            }
            Self::PermissionDenied | Self::NotAnOperator | Self::UsersInDoubt => PERMISSION_DENIED,
            Self::InvalidToken => UNAUTHENTICATED,
        }
    }

    /// Whether it says nothing about the keys, so that the same request may succeed later or
    /// elsewhere.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Self::StateUnreadable
                | Self::Stale
                | Self::TooCostly
                | Self::Cancelled
                | Self::Contended
                | Self::UsersJustEnabled
        )
    }

    /// Whether it is for who made the request.
    pub fn is_denial(self) -> bool {
        matches!(
            self,
            Self::PermissionDenied
                | Self::NotAnOperator
                | Self::UserEmpty
                | Self::InvalidToken
                | Self::UsersInDoubt
        )
    }

    /// The refusal as it travels between nodes.
    pub fn to_byte(self) -> u8 {
        self as u8
    }

    /// The inverse of [`Self::to_byte`].
    pub fn from_byte(byte: u8) -> Option<Self> {
        Self::ALL.get(usize::from(byte)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forwarded_refusal_stays_the_same() {
        for &refusal in Refusal::ALL {
            assert_eq!(Refusal::from_byte(refusal.to_byte()), Some(refusal));
        }
        assert_eq!(Refusal::from_byte(Refusal::ALL.len() as u8), None);
    }
}
