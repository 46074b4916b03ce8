//! Decides what a starting node makes of its disk. It runs between examining the log and accepting
//! it, so that a doubt is durable before any repair hides its cause.
//!
//! | The disk | Its id | In doubt |
//! |---|---|---|
//! | Is empty, or its log was set aside | new | no: it has promised nothing |
//! | Has lost its log, but not its state | new; it stays in the state's cluster | no |
//! | Is a copy, or was told that it is | new; the data stays | no |
//! | Was last started at another peer address | new; the data stays | no |
//! | Holds writes that a relaxed cluster has lost | new, after a wipe | no |
//! | Has a log that is possibly lost | the same | yes |
//! | Is the only voter, and has rebooted with a log that ends before its state | the same | yes |
//! | Was in doubt when it stopped | the same | still |
//! | Has a clean or torn log | the same | no |
//!
//! Whatever the row, a disk that neither its runtime directory nor the operator [vouches for](vouching) is
//! [unconfirmed](crate::safety::quorum). So is one whose machine has [lost time](crate::saved::lost_time).

use bytes::Bytes;
use tidemark_kv::Opening;
use tidemark_log::{Copied, Found, Index, Meta, Mode, Position, Term, Verdict};
use tidemark_mutant::mutant;

use crate::address::is_same_address;
use crate::safety::vouching::{self, RUNTIME_LEASE, has_lease};
use crate::safety::{lease, rollback};
use crate::saved::doubt::end_of;
use crate::saved::lost_time::Vouch;
use crate::{Config, DiskId, Doubt, Halt, Identity, Membership, Name, Rejoin};

/// What the host found in the state directory.
#[derive(Clone, Debug, Default)]
pub struct StateFound {
    /// The last entry applied.
    pub applied: Position,
    /// The payload of the last membership entry applied.
    pub membership: Option<Bytes>,
    /// The first entry of the last term applied. A strict node needs it only if the state is ahead of the log.
    pub opening: Option<Opening>,
}

impl StateFound {
    fn decoded_membership(&self) -> Option<Membership> {
        Membership::decode(self.membership.as_deref()?).ok()
    }
}

/// What the host does next.
#[derive(Debug)]
pub enum Boot {
    /// Accept the log with [`Start::meta`], and make the replica.
    Start(Box<Start>),
    /// Set the state aside, and boot again.
    DiscardState,
    /// Set the state aside, then the log, and boot again.
    Wipe,
    /// Apply this first membership of a new cluster to the seed's state, as if no entries lay
    /// between the two. Make that durable, and boot again.
    BeginCluster(Box<Membership>),
}

/// What a replica starts from.
#[derive(Debug)]
pub struct Start {
    /// Who this disk now is.
    pub identity: Identity,
    pub(crate) term: Term,
    pub(crate) vote: Option<u64>,
    pub(crate) state: StateFound,
    pub(crate) complaint: Option<&'static str>,
    /// Whether the operator has vouched for the disk, which may take effect only later.
    pub(crate) is_adopted: bool,
    pub(crate) has_new_id: bool,
}

impl Start {
    /// Readies the log to be accepted with [`Self::meta`]. Only a disk that takes a new id may drop its vote.
    pub fn prepare(&self, found: Found) -> Found {
        if self.has_new_id { found.overruling_vote() } else { found }
    }

    /// Has the log stop if it stands still for longer than the disk's lease, even before the replica exists. The next
    /// start then counts as a reboot, although the replica had no chance to save that.
    pub fn hold_lease(&self, found: &mut Found) {
        if self.identity.doubt.is_confirmed() && has_lease(found) {
            found.keep_lease(RUNTIME_LEASE);
        } else {
            found.begin_lease(RUNTIME_LEASE);
        }
    }

    /// What must be durable before the log is repaired.
    pub fn meta(&self) -> Meta {
        Meta { term: self.term, vote: self.vote, host: self.identity.encode() }
    }
}

/// The command line contradicts the disk. Nothing has been changed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum BootError {
    #[error("this data directory belongs to {0}: start it with --name {0}, or change --data-dir")]
    OtherName(Name),
    #[error("this data directory belongs to a {0} cluster: start it with --durability {0}")]
    OtherMode(Mode),
    #[error("this node's identity was written by a later version ({0}): upgrade the program")]
    Unreadable(#[from] serde_json::Error),
}

/// Decides who this disk is and what it doubts.
pub fn boot(config: &Config, found: &Found, state: StateFound) -> Result<Boot, BootError> {
    // Not the replica's own stream, or the id would be the first number that it draws.
    let mut rng = fastrand::Rng::with_seed(!config.seed);
    let (new_id, process) = (DiskId::random(&mut rng), rng.u64(..));
    let Meta { term, mut vote, ref host } = found.meta;
    let mut identity = if host.is_empty() {
        let used = found.had_predecessor || state.applied != Position::default();
        Identity::blank(config.name.clone(), new_id, used)
    } else {
        Identity::decode(host)?
    };
    let copied = sign_of_copy(found);
    stay_in_cluster_of_state(&mut identity, &state, config.joined);

    if identity.name != config.name && copied.is_none() {
        return Err(BootError::OtherName(identity.name));
    }
    if let Some(mode) = identity.mode().filter(|mode| *mode != config.mode) {
        return Err(BootError::OtherMode(mode));
    }
    mutant!(RestartEndsHalt => drop(identity.halt.take_if(|it| matches!(it, Halt::Replaced(_)))));
    let rejoin = identity.rejoin.take();
    if rejoin == Some(Rejoin::Wipe) {
        return Ok(Boot::Wipe);
    }
    // `init` has made a cluster from this seed. The state jumps to the cluster's first position, and
    // the log follows it as it follows any state that is ahead.
    if let Some(seed) = identity.seed.as_ref().filter(|_| identity.membership.cluster.is_some()) {
        let first_index = identity.membership.lineage().map(|lineage| lineage.first_index);
        if Some(found.terms.base().index) >= first_index {
            identity.seed = None;
        } else if state.applied == seed.last
            && Some(identity.membership.position.index) == first_index
        {
            return Ok(Boot::BeginCluster(Box::new(identity.membership)));
        } else if Some(state.applied.index) < first_index {
            // The state is lost, and the log still holds the old cluster's entries.
            identity =
                Identity { seed: identity.seed, ..Identity::blank(identity.name, new_id, true) };
        }
    }
    if belongs_elsewhere(&state, &identity.membership) {
        tracing::error!("the state directory belongs to another cluster; setting it aside");
        return Ok(Boot::DiscardState);
    }

    if let Some(why) = copied {
        tracing::warn!("this disk may be an old copy ({why}); rejoining under a new id");
    }
    let complaint = crate::runtime_dir::complaint(found, identity.clocks.boot());
    if let Some(complaint) = complaint {
        tracing::warn!("nothing vouches for the disk. {complaint}");
    }
    recall_opening(&mut identity, found, &state);
    recall_commit(&mut identity, found);
    note_verdict(config.mode, found, &mut identity);
    if rejoin.is_none() && is_behind_own_state(&identity, found, &state) {
        tracing::warn!(
            "in doubt: the log ends before entries that the state has applied, so it is an old copy. This \
             node's vote is limited until it catches up"
        );
        identity.doubt.enter(Some(end_of(term.max(state.applied.term))));
    }
    rollback::note_start(&mut identity, process, (term, vote.is_some()), found.terms.last().index);
    let has_lost_time = rejoin == Some(Rejoin::Unconfirmed);
    identity.clocks.note_start(found.boot_id, has_lost_time || rejoin == Some(Rejoin::NewId));
    let is_adopted = take_adoption(&mut identity, found);
    if has_lost_time || (!host.is_empty() && !has_lease(found)) {
        identity.doubt.note_reboot();
    }
    if found.is_vouched_for && !has_lease(found) {
        tracing::info!(
            "this node may have been stopped for over five minutes, so it counts as rebooted"
        );
    }
    let counts_at_once = is_adopted && vouching::age_needed(&identity, config.host).is_zero();
    lease::note_stop(&mut identity, vouching::time_stopped(found));
    if identity.doubt.is_confirmed() || counts_at_once {
        identity.confirm(config.host);
    }
    if counts_at_once {
        identity.clocks.note_confirmed(Some(Vouch::Given));
    }
    let is_outdated = is_known_to_be_old(rejoin, copied);
    let has_moved = has_moved(&identity, config);
    let has_new_id = copied.is_some() || is_outdated || (has_moved && identity.ever_used);
    if has_new_id {
        identity.take_new_id(config.name.clone(), new_id, vote.take(), is_outdated);
    } else if has_moved {
        // It stays new, so that `init` can use it after a mistyped address.
        identity.disk = new_id;
    }
    identity.bind_to(config.peer_address());
    identity.opens += 1;
    Ok(Boot::Start(Box::new(Start {
        identity,
        term,
        vote,
        state,
        complaint,
        is_adopted,
        has_new_id,
    })))
}

/// Why a disk cannot be adopted. Nothing has been changed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum AdoptError {
    #[error(
        "this directory is not taken for a copy of a member, nor for one that has rebooted: there \
         is nothing to adopt"
    )]
    NothingToAdopt,
    #[error(
        "another member, or this machine, remembers a later state of this directory, so it cannot be \
         adopted. Start its node as usual, and it rejoins once the others have a leader"
    )]
    Outdated,
    #[error(
        "a disk keeps its id only at its own peer address, {0}, and this directory was last started \
         at another, so it cannot be adopted. If that was a mistake, start its node once at {0}, stop \
         it, and run this command again. Otherwise see \"Changing addresses\" in docs/operating.md"
    )]
    OtherAddress(String),
}

/// The operator vouches that this is the latest copy of its disk, whether it was moved or only
/// rebooted. Returns the disk's id, and what to accept its log with, which
/// [overrules its vote](Found::overruling_vote).
///
/// The disk takes back the id that it had before it was mistaken for a copy, and its next process is confirmed
/// [in time](vouching::age_needed). The operator's word overrules neither a witness nor a doubt.
pub fn adopt(found: &Found, mut identity: Identity) -> Result<(DiskId, Meta), AdoptError> {
    let Meta { term, mut vote, .. } = found.meta;
    let mode = identity.mode().ok_or(AdoptError::NothingToAdopt)?;
    if is_known_to_be_old(identity.rejoin, found.copied.as_ref())
        || identity.former.as_ref().is_some_and(|it| it.is_outdated)
    {
        return Err(AdoptError::Outdated);
    }
    if let Some(own) = identity.left_address() {
        return Err(AdoptError::OtherAddress(own.to_owned()));
    }
    if let Some(former) = identity.former.take() {
        identity.disk = former.disk;
        identity.has_joined = true;
        identity.doubt.restore_ack_mark(former.ack_mark);
        vote = former.vote;
    } else if found.copied.is_none() && has_lease(found) && identity.doubt.is_confirmed() {
        return Err(AdoptError::NothingToAdopt);
    }
    // Opening the log gives it a lease, which must not confirm it before its time.
    identity.doubt.note_reboot();
    identity.adopted_in_boot = Some(found.boot_id);
    // Opening the log repairs its tail, so the next start would not see the damage.
    identity.doubt.enter(Doubt::ack_mark_for(found, mode, ack_window(&identity)));
    recall_commit(&mut identity, found);
    Ok((identity.disk, Meta { term, vote, host: identity.encode() }))
}

/// An adoption holds for one start, and only while the runtime directory still vouches for the disk.
///
/// C is copied, and both directories are adopted. One sells slots with A. If the other's adoption still held,
/// it would elect a leader with B.
fn take_adoption(identity: &mut Identity, found: &Found) -> bool {
    let was_adopted = identity.adopted_in_boot.take() == Some(found.boot_id);
    if was_adopted && !has_lease(found) {
        tracing::warn!(
            "this disk's adoption has lapsed: five minutes have passed, another copy of it has \
             started since, or `recover` was given another --runtime-dir than this node"
        );
    }
    was_adopted && has_lease(found)
}

/// Why a halt cannot be lifted. Nothing has been changed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ResumeError {
    #[error(
        "this node has not halted for a recovered cluster: see \"A node has halted\" in the runbook"
    )]
    NotReplaced,
    #[error("this directory is a copy: start its node once, stop it, and run this command again")]
    Copy,
}

/// The operator says that the successor for which this node has halted was only a rehearsal, and is
/// gone. Returns what to accept its log with.
///
/// That vouches for nothing else. The node halts again if it finds a successor at its next start.
pub fn resume(found: &Found, mut identity: Identity) -> Result<Meta, ResumeError> {
    let is_replaced = |halt: &mut Halt| matches!(halt, Halt::Replaced(_) | Halt::Succeeded { .. });
    let mode = identity.halt.take_if(is_replaced).and(identity.mode());
    let mode = mode.ok_or(ResumeError::NotReplaced)?;
    // Opening the log hides the signs of a copy, of a reboot and of damage from the next start.
    if found.copied.is_some() {
        return Err(ResumeError::Copy);
    }
    if !has_lease(found) {
        identity.doubt.note_reboot();
    }
    note_verdict(mode, found, &mut identity);
    recall_commit(&mut identity, found);
    identity.seed_heard = None;
    Ok(Meta { host: identity.encode(), ..found.meta.clone() })
}

/// Files that were copied may be the latest all the same. A witness or the runtime directory knows better.
fn is_known_to_be_old(rejoin: Option<Rejoin>, copied: Option<&Copied>) -> bool {
    rejoin == Some(Rejoin::NewId) || copied == Some(&Copied::RuntimeIsAhead)
}

/// A disk that has lost its log still belongs to the cluster that its state came from.
///
/// C's log volume fails to mount, while its state holds sales that a seed lacks. If C counted as
/// empty, the cluster that is made from that seed would admit it, and C would drop that state unasked.
fn stay_in_cluster_of_state(identity: &mut Identity, state: &StateFound, joined: Option<u64>) {
    let has_forgotten = identity.membership.cluster.is_none() && identity.seed.is_none();
    if let Some(membership) = state.decoded_membership().filter(|_| has_forgotten) {
        identity.membership = membership.in_force(state.applied.index, None);
        identity.ever_used = true;
    }
    identity.membership = std::mem::take(&mut identity.membership).in_force(Index(0), joined);
}

/// A node that has lost its log still knows who opened the last term of its state.
///
/// E has the only copies of some sales, and loses its log. A majority that was rolled back leads that term
/// again. If E had nothing to compare, it would take their entries or their state, and tell nobody.
/// So it would as a relaxed node that has run version 0.1, which kept no such record beside the state's.
fn recall_opening(identity: &mut Identity, found: &Found, state: &StateFound) {
    mutant!(ForgetOpeningWithLog => return);
    let is_ahead = state.applied.index > found.terms.last().index;
    let is_news = |it: &Opening| is_ahead || identity.openings.end_before(it.term);
    if let Some(opening) = state.opening.filter(|it| identity.mode().is_some() && is_news(it)) {
        if identity.openings.get(opening.term) == Some(opening.hash) {
            identity.history.commit_pending(&identity.pending_terms, state.applied);
        }
        identity.openings.note(opening.term, opening.hash);
    }
}

/// A strict node takes the commit that its ack mark has carried, which is later than the one in its identity.
///
/// A, B and C sell a slot, and the power fails. B and C boot on snapshots, and go on with D and E. If A took the
/// sale for uncommitted, it would let their leader overwrite the only copy, and tell nobody.
fn recall_commit(identity: &mut Identity, found: &Found) {
    mutant!(ForgetCommitInMark => return);
    let is_strict_member = identity.mode() == Some(Mode::Strict) && identity.seed.is_none();
    let later = found.commit.filter(|it| it.index > identity.committed.index);
    if let Some(commit) = later.filter(|_| is_strict_member) {
        identity.committed = commit;
        identity.history.extend(&found.terms, commit);
    }
}

/// A planned successor goes on with its predecessor's log, so an earlier state of that is its own too.
fn belongs_elsewhere(state: &StateFound, ours: &Membership) -> bool {
    let applied = state.applied.index;
    let is_before_last_entry = ours.seeded.is_some_and(|it| applied <= it.seed_last.index);
    let continued = ours.continues().filter(|_| is_before_last_entry);
    let theirs = state.decoded_membership().map(|it| it.in_force(applied, ours.cluster_id()));
    let theirs = theirs.filter(|it| continued.is_none() || it.cluster_id() != continued);
    ours.cluster.is_some() && theirs.is_some_and(|it| !ours.shares_history_with(&it))
}

fn ack_window(identity: &Identity) -> u64 {
    identity.membership.cluster.map_or(0, |cluster| cluster.window)
}

/// Records what the log may have lost.
fn note_verdict(mode: Mode, found: &Found, identity: &mut Identity) {
    match &found.verdict {
        Verdict::Clean => {}
        Verdict::Torn { path, offset } => {
            tracing::info!("cutting an unfinished write from {} at {offset}", path.display());
        }
        Verdict::PossiblyLost { reason, .. } => {
            tracing::warn!("in doubt: {reason}. This node's vote is limited until it catches up");
        }
    }
    let ack_mark = Doubt::ack_mark_for(found, mode, ack_window(identity));
    identity.doubt = identity.doubt.after_restart();
    // An id that has never been a member has acknowledged nothing, but the one before it may have.
    if identity.has_joined {
        identity.doubt.enter(ack_mark);
    } else if let Some(former) = &mut identity.former {
        former.ack_mark = former.ack_mark.max(ack_mark);
    }
}

/// A snapshot of the state waits for the log. So a log that looks sound and ends before the state has gone back in time,
/// unless that state has begun this cluster, or was fetched, which a sole voter's never is. It may have acknowledged any
/// number of later entries.
///
/// A is the only voter, and its log has a volume of its own. That boots on a snapshot. If A went on from its state,
/// it would sell again all that it had sold since the state's last snapshot.
fn is_behind_own_state(identity: &Identity, found: &Found, state: &StateFound) -> bool {
    mutant!(TrustLogBehindState => return false);
    let last = found.terms.last().index;
    let has_begun = identity.membership.lineage().is_some_and(|it| last >= it.first_index);
    let looks_sound =
        !matches!(found.verdict, Verdict::PossiblyLost { .. }) && !found.is_vouched_for;
    let is_sole_voter = identity.membership.voters().map(|it| it.disk).eq([identity.disk]);
    is_sole_voter && has_begun && looks_sound && state.applied.index > last
}

/// A disk whose files show that it is a copy takes a new id.
///
/// C votes in term 5, and its directory is then restored from a backup of term 4. If it kept its
/// id, it could vote in term 5 a second time.
fn sign_of_copy(found: &Found) -> Option<&Copied> {
    mutant!(IgnoreCopiedFiles => return None);
    found.copied.as_ref()
}

/// A disk keeps its id only at its own peer address.
///
/// Copies of A, B and C start at other addresses. With their old ids they would be a second majority of
/// the same cluster, and the originals could not tell its votes and memberships from their own.
fn has_moved(identity: &Identity, config: &Config) -> bool {
    mutant!(KeepIdElsewhere => return false);
    let present = config.peer_address();
    let left = identity.address.as_ref().filter(|own| !is_same_address(own, present));
    if let Some(own) = left {
        tracing::warn!(
            "this disk was last started at {own}, and keeps its id only there. At {present} it takes \
             a new id, and keeps its data"
        );
    }
    left.is_some()
}
