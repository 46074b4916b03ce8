//! What is kept in the log's meta record.

use std::io;

use openraft::RaftTypeConfig;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::vote::{RaftLeaderId, RaftVote};
use serde::{Deserialize, Serialize};
use tidemark_log::{Meta, Position, Term};

use crate::codec::{self, Encoding};
use crate::succession::Succession;
use crate::term::{EntryTerm, term_of};

const MAGIC: &[u8] = b"openraft2";
/// Builds that wrote this stored the record and the entries by position. They refuse any other.
const POSITIONAL_MAGIC: &[u8] = b"openraft1";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Record<C: RaftTypeConfig> {
    pub vote: Option<VoteOf<C>>,
    /// The log drops whole segments only, so it may start before this.
    pub purged: Option<LogIdOf<C>>,
    /// In doubt: no entry that was acknowledged and then lost lies beyond this.
    pub floor: Option<LogIdOf<C>>,
    /// Whose log this is, once a host has said so.
    #[serde(default)]
    pub member: Option<C::NodeId>,
    /// The member has heard from a cluster that has replaced its own.
    #[serde(default)]
    pub is_replaced: bool,
    /// The [ends](tidemark_log_member::History::ends) of the entries' history. Beyond the purged ones, it lags.
    #[serde(default)]
    pub history: Vec<(EntryTerm<C>, u64)>,
    /// An entry that is committed. It lags.
    #[serde(default)]
    pub committed: Option<LogIdOf<C>>,
    /// The loss that the member has accepted, until its first campaign. A host may well restart in between.
    #[serde(default)]
    pub succession: Option<Succession<C>>,
}

impl<C: RaftTypeConfig> Record<C> {
    pub fn empty() -> Self {
        Self {
            vote: None,
            purged: None,
            floor: None,
            member: None,
            is_replaced: false,
            history: Vec::new(),
            committed: None,
            succession: None,
        }
    }

    /// The term of the vote, or 0 if there is none or it is no number.
    pub fn term(&self) -> u64 {
        self.vote.as_ref().map_or(0, term_of::<C>)
    }

    pub fn encode(&self) -> io::Result<Meta> {
        let host = [MAGIC, &codec::encode(self)?].concat();
        // For `Log::inspect` alone.
        Ok(Meta { term: Term(self.term()), vote: None, host: host.into() })
    }

    pub fn decode(meta: &Meta) -> Option<Self> {
        match meta.host.split_at_checked(MAGIC.len())? {
            (MAGIC, bytes) => codec::decode(bytes, Encoding::Named).ok(),
            (POSITIONAL_MAGIC, bytes) => codec::decode(bytes, Encoding::Positional).ok(),
            _ => None,
        }
    }

    /// Takes note of a loss. `mark` is how far the log had reached, if that is known.
    pub fn doubt(&mut self, mark: Option<Position>) {
        // A leader's vote is saved before any of its entries. So none is of a later leader, and
        // without a vote none was acknowledged.
        let Some(leader) = self.vote.as_ref().map(|vote| vote.leader_id().clone()) else { return };
        let index = mark.map_or(u64::MAX, |mark| mark.index.0.saturating_sub(1));
        self.floor = self.floor.take().max(Some(LogIdOf::<C>::new(leader.to_committed(), index)));
        // With a committed vote for itself, it would campaign at once whatever its settings.
        self.vote = Some(VoteOf::<C>::from_leader_id(leader, false));
    }
}
