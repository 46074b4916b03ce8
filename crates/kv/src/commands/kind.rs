//! What each kind of command must say about itself, and the rows that it is evaluated against.

use bytes::Bytes;
use prost::Message;
use tidemark_formats::ClusterVersion;
use tidemark_log::Index;

use crate::auth::Use;
use crate::context::Context;
use crate::refusal::Refusal;
use crate::rows::attachments::Named;
use crate::rows::effect::Effect;
use crate::rows::keys::{Keys, ValueId};
use crate::rows::span::Span;
use crate::rows::table::Table;

/// Where a command is evaluated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// On the node that receives it, like a serializable range.
    LocalRead,
    /// On any node, like a linearizable range.
    Read,
    /// On the leader, in the order of the log. Like a delete, it is served on a full disk too.
    Write,
    /// Likewise, but like a put it is refused on a full disk.
    Put,
    /// Like `Write`, but it passes the writes that wait, and is not refused for overload. A node makes
    /// these itself, and must bound their number.
    UrgentWrite,
}

/// Who may send a command while users are on. Root always may.
#[derive(Clone, Copy)]
pub(crate) enum Right<'a> {
    /// Even a client that has not logged in.
    Anyone,
    /// Every user.
    User,
    /// A user who may so use every key of the leases that it names.
    KeysOfLeases(Use),
    /// The user of this name.
    OwnUser(&'a str),
    /// A user who has this role.
    OwnRole(&'a str),
    Root,
    /// Root. While users are off, it needs the operator's certificate if clients have any.
    Operator,
    /// Likewise, or a user who has this role.
    OperatorOr(&'a str),
}

/// One kind of command. The type is its protobuf message.
pub(crate) trait Kind: Message + Default {
    /// The first cluster version at which every member knows this kind, and the rows that it writes.
    const SINCE: ClusterVersion;
    const ACCESS: Access;
    /// Its answer. Field 1 must be left out, because the header is put there.
    type Reply: Message;

    /// Who may send it.
    fn right(&self) -> Right<'_> {
        Right::Root
    }

    /// Every row that it may read or write. The sequencer shows it no others.
    fn needs(&self) -> Vec<(Table, Span<'_>)>;

    /// The leases whose rows it needs besides those.
    fn leases(&self) -> Vec<Named> {
        Vec::new()
    }

    /// Makes the checks that need no state.
    fn validate(&self) -> Result<(), Refusal> {
        Ok(())
    }

    /// A revision that it compares with the present one. A draft is not moved past that.
    fn named_revision(&self) -> Option<i64> {
        None
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Self::Reply, Refusal>;
}

/// The state before a command, and the changes that the command has made so far.
pub(crate) struct Rows<'a, K> {
    pub before: &'a K,
    /// The last entry in that state.
    pub at: Index,
    pub context: Context,
    pub effects: &'a mut Vec<Effect>,
}

impl<K> Rows<'_, K> {
    pub fn remove(&mut self, table: Table, key: Bytes) {
        self.effects.push(Effect::remove(table, key));
    }

    pub fn set(&mut self, table: Table, key: Bytes, value: Bytes) {
        let id = ValueId { index: self.at + 1, ordinal: self.effects.len() as u32 };
        self.effects.push(Effect::set(table, key, value, id));
    }
}
