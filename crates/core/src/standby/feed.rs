//! The source's side: whom it feeds, and with which entries. A source is a member or a standby.
//!
//! A feed reads what a watcher could read. It has no say in trimming, and keeps no entry in memory for later.

use std::ops::RangeInclusive;

use tidemark_kv::auth::Policy;
use tidemark_kv::link;
use tidemark_log::{Entry, Index, Mode, Position};
use tidemark_mutant::mutant;
use tidemark_replica::ClusterVersion;

use super::message::{Hello, Signal};
use crate::failure::Failure;

/// Void entries have no bytes, so a read is bounded in entries too.
const READ_ENTRIES_MAX: u64 = 4096;

/// The refusal of a source that has nothing to offer, whoever asks.
pub const NOT_SERVING: &str = "it is not serving: see its status";
/// The refusal of a source that cannot tell yet whom it admits.
pub const NOT_CAUGHT_UP: &str = "it has not caught up yet";

/// Whether a refusal says nothing of the standby's admission. Sources of every release use the same words.
pub(super) fn is_passing_refusal(why: &str) -> bool {
    [NOT_SERVING, NOT_CAUGHT_UP].contains(&why)
}

/// Refuses a call that a standby has made for another cluster than that of the source which gets it.
///
/// A standby is told to ask its cluster to hand over, and loses its source. Another standby has asked too, and the first next links
/// to the successor. If that took the call, it would hand over to itself, or to the loser of two promotions.
pub fn check_addressee(addressee: Option<u64>, ours: Option<u64>) -> Result<(), Failure> {
    mutant!(RelayToAnyCluster => return Ok(()));
    if addressee.is_some_and(|it| Some(it) != ours) { Err(cluster_replaced()) } else { Ok(()) }
}

pub(super) fn cluster_replaced() -> Failure {
    Failure::Unavailable("a promotion has replaced the cluster that this call was for".to_owned())
}

/// What a source knows when it decides whether to serve a standby.
pub struct Door<'a> {
    /// The policy of its state. Read it after the [`Offer`], so that it is that of all the entries offered.
    pub policy: &'a Policy,
    /// Its cluster's version.
    pub version: ClusterVersion,
    /// Whether it has TLS on any port.
    pub has_tls: bool,
}

impl Door<'_> {
    /// Says why this standby gets nothing. `key` is the hash of the public key that it has shown, if peers have TLS.
    ///
    /// A standby gets every row, and its word on who has made a call is believed. Without this rule, any certificate of the
    /// peers' authority would be root's, even after its standby had been removed.
    pub fn check(&self, hello: &Hello, key: Option<&[u8]>) -> Result<(), String> {
        let Hello { name, program_version } = hello;
        if self.version < ClusterVersion::THIRD {
            return Err("this cluster has no standbys until `tidemark upgrade finish`".to_owned());
        }
        if *program_version < self.version.0 {
            return Err(format!("the cluster has version {}: upgrade {name}", self.version));
        }
        let (quarantine, is_open) =
            (self.policy.quarantine(), !self.has_tls && !self.policy.is_on());
        if quarantine.has_users() || (quarantine.has_standbys() && !is_open) {
            return Err("no standby is admitted until `tidemark release-spans`".to_owned());
        }
        if is_open {
            return Ok(());
        }
        let add = format!("tidemark standby add {name}");
        match (self.policy.standbys().get(name), key) {
            (None, None) => Err(format!("{name} is not admitted: run `{add}`")),
            (None, Some(_)) => Err(format!("{name} is not admitted: run `{add} --peer-cert FILE`")),
            (Some(it), Some(key)) if !it.keys.iter().any(|it| it == key) => Err(format!(
                "{name} is not admitted with this certificate: run `{add} --peer-cert FILE`"
            )),
            (Some(_), _) => Ok(()),
        }
    }
}

/// The part of a source's log that standbys may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    base: Position,
    through: Index,
}

impl Offer {
    /// A relaxed cluster's entries are given only up to the tidemark. `committed` is the watchers' limit.
    ///
    /// Entry 10 sells a slot, and a power cut undoes it on every member. The cluster sells the slot again. A standby that
    /// had applied entry 10 would show the first buyer, and could never follow again.
    pub fn new(base: Position, committed: Index, tidemark: Index, mode: Mode) -> Self {
        mutant!(FeedBeyondTidemark => return Self { base, through: committed });
        let through = if mode == Mode::Relaxed { committed.min(tidemark) } else { committed };
        Self { base, through }
    }

    /// The entry just before the first.
    pub fn base(self) -> Index {
        self.base.index
    }

    /// The last entry.
    pub fn through(self) -> Index {
        self.through
    }
}

/// What one standby has asked for, and has been sent.
#[derive(Debug, Default)]
pub struct Feed {
    /// The standby's last entry, as far as this feed knows. There is none before it asks, or after the feed has failed.
    after: Option<Index>,
    has_met: bool,
    room: i64,
}

/// What the host must do next for a feed.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Send this.
    Send(Signal),
    /// Read this entry, and send [`Feed::meet`].
    Meet(Index),
    /// Send the first of these entries, and perhaps not all the others. Then call [`Feed::note_sent`].
    Read(RangeInclusive<Index>),
}

impl Feed {
    /// Takes [`Signal::Follow`].
    pub fn follow(&mut self, after: Index) {
        (self.after, self.has_met) = (Some(after), false);
    }

    /// Takes [`Signal::Room`].
    pub fn add_room(&mut self, weight: u64) {
        self.room = self.room.saturating_add_unsigned(weight);
    }

    /// Whether it would send the next entry that is offered.
    pub fn is_hungry(&self) -> bool {
        self.after.is_some() && (self.room > 0 || !self.has_met)
    }

    /// If a read fails, send [`Self::give_up`].
    pub fn next_step(&mut self, offer: Offer) -> Option<Step> {
        let after = self.after?;
        if after < offer.base.index {
            Some(Step::Send(self.give_up()))
        } else if self.has_met {
            let last = offer.through.min(after + READ_ENTRIES_MAX);
            (self.room > 0 && after < last).then(|| Step::Read(after + 1..=last))
        } else if after > offer.through {
            None
        } else if after == offer.base.index {
            self.has_met = true;
            Some(Step::Send(Signal::Meets { position: offer.base, hash: None }))
        } else {
            Some(Step::Meet(after))
        }
    }

    /// What to send for [`Step::Meet`].
    pub fn meet(&mut self, entry: &Entry) -> Signal {
        self.has_met = true;
        Signal::Meets { position: entry.position(), hash: Some(link::hash_of(entry)) }
    }

    /// Entries of this [weight](super::weight) have been sent, up to `last`.
    pub fn note_sent(&mut self, last: Index, weight: u64) {
        self.after = Some(last);
        self.room = self.room.saturating_sub_unsigned(weight);
    }

    /// What to send if the log cannot give an entry.
    pub fn give_up(&mut self) -> Signal {
        self.after = None;
        Signal::Gone
    }
}
