//! Creates a cluster, when the operator runs `tidemark init`.
//!
//! Every initial member must be present, and its disk must be new or be the one [seed](Seed). The
//! first membership names those disks. The *creator* is the seed, or else the member with the first
//! name, and the others pass requests on to it. Concurrent requests therefore meet in one place, and
//! make one list of disks and not several.
//!
//! No node stores a request. The command repeats it, and each repetition either creates the cluster
//! on the spot or changes nothing. So a command that has given up leaves no order behind.
//!
//! Empty disks never create a cluster unasked. Suppose that a cluster was started on A alone and
//! grew to five, and that A's disk is replaced. If A concluded that all its initial members are new,
//! it would serve an empty ledger and sell every slot again.

use tidemark_formats::ClusterVersion;
use tidemark_log::Position;
use tidemark_mutant::mutant;

use crate::cluster::status_exchange::StatusExchange;
use crate::config::ELECTION_TICKS;
use crate::ids::Name;
use crate::node::context::Context;
use crate::protocol::status::{BootstrapOffer, Claim, InitRequest, InitToken};
use crate::saved::membership::{ClusterConfig, Member, Membership, Role};
use crate::saved::seed::{Seed, first_epoch};
use crate::serving::catch_up::StateTracker;

/// How long the answers to one roll call are trusted.
const ROLL_CALL_TICKS: u64 = 4 * ELECTION_TICKS;

/// How far the clocks of a recovered cluster's members may differ.
pub const CLOCK_SKEW_MICROS_MAX: u64 = 60_000_000;

/// Why a request to init has not yielded a cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum InitError {
    #[error("{name} already belongs to cluster {cluster_id:x}")]
    AlreadyMember { name: Name, cluster_id: u64 },
    #[error("{name} already belongs to a cluster: it is a member of the one that {caller} is in")]
    Claimed { name: Name, caller: Name },
    #[error(
        "{name} already belongs to cluster {cluster_id:x}, and holds its log up to {last}. The seed \
         ends at {seed_last}. To go on from the seed, stop {name} and run `tidemark recover \
         --rejoin` on its data directory, which sets its data aside"
    )]
    HoldsData { name: Name, cluster_id: u64, last: Position, seed_last: Position },
    #[error(
        "cluster {cluster_id:x} is alive: {name} hears {caller}, which has a leader. If that cluster \
         is to go on, stop the seed and run `tidemark recover --rejoin` on it. Otherwise stop that \
         cluster first"
    )]
    LiveCluster { name: Name, caller: Name, cluster_id: u64 },
    #[error("{0} and {1} are both seeds: stop one, and run `tidemark recover --rejoin` on it")]
    TwoSeeds(Name, Name),
    #[error(
        "{0} is not new: its disk has been used, it is a seed that is incomplete, or it has --join. \
         See its status. To make its disk count as empty, stop it and run `tidemark recover --rejoin`"
    )]
    NotNew(Name),
    #[error(
        "no member is a seed. Check that the seed's volume is mounted, and that its node is in \
         --initial-cluster. If `tidemark recover --rejoin` was run on it, see \"Data is set aside\" in \
         the runbook"
    )]
    NoSeed,
    #[error(
        "no member is a seed, so the cluster would be empty, but {0} has set data aside, or its \
         volume is not mounted. Its log says which. Check the mounts, after a disaster above all the \
         seed's. To start afresh, stop {0}, move away what its log names, such as the directories \
         called `aside`, and start it again"
    )]
    DataSetAside(Name),
    #[error(
        "the clock of {behind} is {seconds} s behind that of {ahead}. The new revisions begin at the \
         time of day, so set both clocks right"
    )]
    ClocksDisagree { behind: Name, ahead: Name, seconds: u64 },
    #[error(
        "the clock of {0} is days behind the one at which the seed's cluster was created. Set it right"
    )]
    ClockTooEarly(Name),
    #[error("no answer from {}", .0.join(", "))]
    Missing(Vec<Name>),
    #[error("{0} was started with other names in --initial-cluster")]
    OtherMembers(Name),
    #[error("{0}")]
    Stranger(String),
    #[error("{0} is still listening for a cluster that it may already belong to")]
    Listening(Name),
    #[error("{0}, which creates the cluster, has not heard from every initial member yet")]
    RollCall(Name),
    #[error("{0} is still writing the new cluster to its disk")]
    Saving(Name),
}

impl InitError {
    /// Whether the request is refused. Otherwise it only has to wait.
    pub fn is_final(&self) -> bool {
        use InitError::{AlreadyMember, Claimed, HoldsData, LiveCluster, NotNew, TwoSeeds};
        matches!(self, AlreadyMember { .. } | Claimed { .. } | HoldsData { .. })
            || matches!(self, LiveCluster { .. } | TwoSeeds(..) | NotNew(_))
            || matches!(self, Self::NoSeed | Self::DataSetAside(_))
    }
}

/// The creator's check that the others are new *now*, and that the operator still asks.
///
/// A node that was paused reads old statuses when it resumes, and one of them may carry the request
/// of a command that gave up long ago. So the first request only opens a roll call. Only answers
/// that were written after that count, and only a later request creates the cluster.
#[derive(Default)]
pub(crate) struct RollCall {
    opened_at: Option<u64>,
}

impl RollCall {
    /// Succeeds if the creator may create the cluster on this request, given that
    /// [`check_all_ready`] has passed. A request that another member passed on comes with the tick of
    /// ours that its status echoed.
    pub fn check(&mut self, cx: &Context, request_echoed: Option<u64>) -> Result<(), InitError> {
        let since = self.open(cx.now);
        // Whether a silent member may be left out has been decided already.
        let has_answered =
            |name: &Name| cx.occupant(name).is_none() || cx.peers.has_echoed(name, since);
        let is_current = cx.now >= since && request_echoed.is_none_or(|tick| tick >= since);
        if !is_current || !other_initial_members(cx).all(has_answered) {
            return Err(InitError::RollCall(cx.config.name.clone()));
        }
        Ok(())
    }

    /// Opens a roll call unless a recent one is open. Returns the earliest of our ticks that a
    /// status must echo in order to count as an answer.
    fn open(&mut self, now: u64) -> u64 {
        self.opened_at.take_if(|opened_at| now > *opened_at + ROLL_CALL_TICKS);
        *self.opened_at.get_or_insert(now) + 1
    }
}

/// What this node offers to a request to init, if its disk is new or is a whole seed.
pub(crate) fn offer(
    cx: &Context,
    exchange: &StatusExchange,
    state: &StateTracker,
) -> Option<BootstrapOffer> {
    let seed = cx.identity.seed.as_ref();
    let is_usable = seed.map_or(!cx.identity.ever_used, |seed| is_whole(seed, state));
    (is_usable && !cx.has_cluster() && !cx.config.join).then(|| BootstrapOffer {
        names: cx.config.initial_cluster.keys().cloned().collect(),
        has_listened: has_listened(cx) && exchange.stranger().is_none(),
        claims: exchange.claims(cx),
        seed: seed.cloned(),
    })
}

/// A seed is used only if its state ends where the recovery said that it would.
///
/// The recovery is interrupted while it applies the log, or the state is lost afterwards. A cluster
/// that was made from that disk would lack writes which its reported loss does not cover.
pub(crate) fn is_whole(seed: &Seed, state: &StateTracker) -> bool {
    mutant!(InitFromPartialSeed => return true);
    state.offered() == seed.last.index
}

/// An empty disk is not taken for new until a cluster that counts on it has had time to call.
///
/// In the example at the top, a start-up script also runs `init` on A. A's own command line names
/// nobody who could object, so only a call from the other four prevents a second cluster.
fn has_listened(cx: &Context) -> bool {
    mutant!(InitWithoutListening => return true);
    cx.now >= cx.config.listen_ticks
}

/// Succeeds if every initial member is ready for this run of `init`, and returns the creator.
pub(crate) fn check_all_ready(
    cx: &Context,
    exchange: &StatusExchange,
    state: &StateTracker,
    request: InitRequest,
) -> Result<Name, InitError> {
    let token = request.token;
    let own_name = &cx.config.name;
    let ours = offer(cx, exchange, state).ok_or_else(|| InitError::NotNew(own_name.clone()))?;
    let others = || other_initial_members(cx).filter_map(|name| Some((name, cx.occupant(name)?)));
    let mut offers = vec![(own_name, &ours)];
    offers.extend(others().filter_map(|(name, status)| Some((name, status.bootstrap.as_ref()?))));

    let mut seeds = offers.iter().filter_map(|(name, offer)| Some((*name, offer.seed.as_ref()?)));
    let (seed_name, seed) = seeds.next().unzip();
    if let Some((first, (second, _))) = seed_name.zip(seeds.next()) {
        return Err(InitError::TwoSeeds(first.clone(), second.clone()));
    }
    for (name, offer) in &offers {
        for claim in offer.claims.iter().filter(|claim| !token.created(claim.cluster_id)) {
            check_claim(name, claim, seed)?;
        }
    }
    if let Some(why) = exchange.stranger() {
        return Err(InitError::Stranger(why));
    }
    if let Some((name, status)) = others().find(|(_, status)| status.bootstrap.is_none()) {
        let (name, last) = (name.clone(), status.last);
        return Err(
            match (status.membership.cluster_id().filter(|id| !token.created(*id)), seed) {
                (Some(cluster_id), Some(seed)) => {
                    InitError::HoldsData { name, cluster_id, last, seed_last: seed.last }
                }
                (Some(cluster_id), None) => InitError::AlreadyMember { name, cluster_id },
                // It has a seat in a cluster that it may not speak of yet, perhaps this request's.
                (None, _) if status.has_joined => InitError::Saving(name),
                (None, _) => InitError::NotNew(name),
            },
        );
    }
    if let Some((name, _)) = offers.iter().find(|(_, offer)| offer.names != ours.names) {
        return Err(InitError::OtherMembers((*name).clone()));
    }
    check_all_present(cx)?;
    if seed.is_none() {
        check_may_be_empty(cx, request)?;
    } else {
        check_clocks(cx)?;
    }
    if let Some((name, _)) = offers.iter().find(|(_, offer)| !offer.has_listened) {
        return Err(InitError::Listening((*name).clone()));
    }
    Ok(seed_name.or(cx.config.initial_cluster.keys().next()).unwrap_or(own_name).clone())
}

/// A cluster is never created beside a live one, and an empty one never in the place of any other.
///
/// A cluster has grown from A to five, and a backup is restored on A, whose command line names
/// nobody else. Only the calls of the other four show that they are still selling slots. What is
/// left of a dead cluster does not hold up a seed, since the operator has given that cluster up.
fn check_claim(name: &Name, claim: &Claim, seed: Option<&Seed>) -> Result<(), InitError> {
    let (name, caller) = (name.clone(), claim.caller.clone());
    match seed {
        None if claim.has_seat => Err(InitError::Claimed { name, caller }),
        Some(_) if claim.has_leader => {
            mutant!(InitBesideLiveCluster => return Ok(()));
            Err(InitError::LiveCluster { name, caller, cluster_id: claim.cluster_id })
        }
        _ => Ok(()),
    }
}

/// No empty cluster is created if the operator expects a seed, or beside data that was set aside.
///
/// The operator makes A the seed, empties the others, and starts A with its volume unmounted. Every
/// disk now looks new, so `init` would create an empty ledger in which every slot is free again.
fn check_may_be_empty(cx: &Context, request: InitRequest) -> Result<(), InitError> {
    mutant!(InitWithoutSeed => return Ok(()));
    if request.from_seed {
        return Err(InitError::NoSeed);
    }
    let own = cx.config.has_data_set_aside.then_some(&cx.config.name);
    let has_data = |name: &&Name| cx.occupant(name).is_some_and(|it| it.has_data_set_aside);
    let holder = own.or_else(|| other_initial_members(cx).find(has_data));
    holder.map_or(Ok(()), |name| Err(InitError::DataSetAside(name.clone())))
}

/// A cluster is made from a seed only if its members' clocks agree.
///
/// A backup is restored, that cluster is lost too, and the backup is restored again on a machine whose
/// clock is an hour behind. The new cluster would count as the older of the two, and its reported loss
/// would end before the other's sales. To go by the latest clock alone would do that to the next one.
fn check_clocks(cx: &Context) -> Result<(), InitError> {
    mutant!(IgnoreClocks => return Ok(()));
    if cx.identity.seed.as_ref().is_some_and(|it| it.is_too_early(cx.time_of_day)) {
        return Err(InitError::ClockTooEarly(cx.config.name.clone()));
    }
    match clocks(cx).min().zip(clocks(cx).max()) {
        Some(((earliest, behind), (latest, ahead)))
            if latest - earliest > CLOCK_SKEW_MICROS_MAX =>
        {
            let seconds = (latest - earliest) / 1_000_000;
            Err(InitError::ClocksDisagree { behind: behind.clone(), ahead: ahead.clone(), seconds })
        }
        _ => Ok(()),
    }
}

/// The time of day on each initial member that answers.
fn clocks(cx: &Context) -> impl Iterator<Item = (u64, &Name)> {
    let others =
        other_initial_members(cx).filter_map(|name| Some((cx.occupant(name)?.time_of_day, name)));
    others.chain([(cx.time_of_day, &cx.config.name)])
}

/// A cluster is created only if every initial member is present.
///
/// A and B lose their disks while C, which holds the ledger, is cut off. If a majority were enough,
/// `init` would give A and B an empty ledger, and C would be left out for good.
fn check_all_present(cx: &Context) -> Result<(), InitError> {
    let missing = missing_initial_members(cx);
    mutant!(InitWithMajority => if 2 * missing.len() < cx.config.initial_cluster.len() {
        return Ok(());
    });
    if missing.is_empty() { Ok(()) } else { Err(InitError::Missing(missing)) }
}

/// The other initial members that do not answer.
pub(crate) fn missing_initial_members(cx: &Context) -> Vec<Name> {
    other_initial_members(cx).filter(|name| cx.occupant(name).is_none()).cloned().collect()
}

fn other_initial_members(cx: &Context) -> impl Iterator<Item = &Name> {
    cx.config.initial_cluster.keys().filter(|name| **name != cx.config.name)
}

/// A new cluster's membership, which names the disk at each initial member's address.
///
/// If this disk is a seed, it is the only voter at first. The others are learners until they have
/// copied its state, or a majority of them could elect a leader that has no data.
pub(crate) fn first_membership(cx: &Context, request: InitRequest) -> Membership {
    let seed = cx.identity.seed.as_ref();
    let seat = |(name, peer_address): (&Name, &String)| {
        let (disk, client_address) = if *name == cx.config.name {
            (cx.disk(), cx.config.client_address.clone())
        } else {
            let status = cx.occupant(name)?;
            (status.stamp.disk, status.client_address.clone())
        };
        let is_voter = seed.is_none() || disk == cx.disk();
        Some(Member {
            disk,
            alias: None,
            name: name.clone(),
            peer_address: peer_address.clone(),
            client_address,
            role: if is_voter { Role::Voter } else { Role::Learner },
            promote: !is_voter,
        })
    };
    let (cluster_id, mode, window) =
        (request.token.cluster_id(cx.disk()), cx.mode(), cx.config.window);
    let version = seed.map_or_else(|| newest_common_version(cx), |seed| seed.version);
    let times = || clocks(cx).map(|(micros, _)| micros);
    let latest = times().fold(request.unused_index.0, u64::max);
    let epoch = match seed {
        Some(seed) => seed.epoch_on(cx.config.record.as_ref()),
        None if version >= ClusterVersion::THIRD => first_epoch(times().fold(latest, u64::min)),
        None => 0,
    };
    let mut first = Membership {
        cluster: Some(ClusterConfig { cluster_id, mode, window, epoch }),
        version,
        members: cx.config.initial_cluster.iter().filter_map(seat).collect(),
        ..Membership::default()
    };
    if let Some(seed) = seed {
        let seats = first.members.len();
        seed.begin(&mut first, latest, cx.raft.term());
        first.voters_min = if seats > 1 { seats / 2 + 1 } else { 0 };
    }
    crate::safety::fence::give_secret(cx, &mut first);
    first
}

/// The latest cluster version that every initial member has.
fn newest_common_version(cx: &Context) -> ClusterVersion {
    let others = other_initial_members(cx).filter_map(|name| cx.occupant(name));
    others.map(|status| status.newest_version).fold(cx.config.newest_version, Ord::min)
}

/// Whether the first membership may not be on this disk yet. Until it is, nobody is told of it:
/// a creator that crashed and forgot it could create a second cluster from the same disks.
pub(crate) fn is_saving_new_cluster(cx: &Context) -> bool {
    cx.is_rejoining() || (cx.membership().position.index.0 == 0 && cx.durability.is_saving())
}

/// The answer to a request, once it has been acted on.
pub(crate) fn outcome(cx: &Context, token: InitToken) -> Result<(), InitError> {
    let name = cx.config.name.clone();
    match cx.membership().cluster {
        Some(ours) if !token.created(ours.cluster_id) => {
            Err(InitError::AlreadyMember { name, cluster_id: ours.cluster_id })
        }
        Some(_) if !is_saving_new_cluster(cx) => Ok(()),
        _ => Err(InitError::Saving(name)),
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Index;

    use super::*;
    use crate::testing::{at, blank_context, context, hear, name, status};

    const REQUEST: InitRequest =
        InitRequest { token: InitToken(7), unused_index: Index(100), from_seed: false };

    /// Three new disks that have listened, of which this node is the first.
    fn three_new_disks() -> (Context, BootstrapOffer) {
        let mut cx = blank_context(3);
        cx.now = cx.config.listen_ticks;
        let ready = offer(&cx, &StatusExchange::default(), &StateTracker::new(Index(0))).unwrap();
        for node in [1, 2] {
            hear(&mut cx, node, |status| status.bootstrap = Some(ready.clone()));
        }
        (cx, ready)
    }

    fn check(cx: &Context) -> Result<Name, InitError> {
        check_all_ready(cx, &StatusExchange::default(), &StateTracker::new(Index(0)), REQUEST)
    }

    fn old_membership() -> Membership {
        status(&context(tidemark_log::Mode::Strict, 3), 1).membership
    }

    fn seed() -> Option<Seed> {
        Seed::of_state(&old_membership(), at(1, 10))
    }

    #[test]
    fn a_new_cluster_has_the_version_of_its_oldest_build_or_of_its_seed() {
        let (mut cx, _) = three_new_disks();
        hear(&mut cx, 1, |status| status.newest_version = ClusterVersion(99));
        assert_eq!(first_membership(&cx, REQUEST).version, ClusterVersion::NEWEST);
        hear(&mut cx, 2, |status| status.newest_version = ClusterVersion(8));
        assert_eq!(first_membership(&cx, REQUEST).version, ClusterVersion(8));
        let old = Membership { version: ClusterVersion(7), ..old_membership() };
        cx.identity.seed = Seed::of_state(&old, at(1, 10));
        assert_eq!(first_membership(&cx, REQUEST).version, ClusterVersion(7));
    }

    #[test]
    fn the_names_of_removed_members_outlast_any_number_of_seeds() {
        let (mut cx, _) = three_new_disks();
        let mut membership = Membership { former_names: vec![name(7)], ..old_membership() };
        for _ in 0..2 {
            cx.identity.seed = Seed::of_state(&membership, at(1, 10));
            membership = first_membership(&cx, REQUEST);
            let names: Vec<_> = membership.former_names.iter().map(Name::plain).collect();
            assert_eq!(names, [0, 1, 2, 7].map(name));
        }
    }

    #[test]
    fn a_cluster_needs_every_initial_member_to_be_present_and_new_and_to_have_listened() {
        let (mut cx, ready) = three_new_disks();
        assert_eq!(check(&cx), Ok(name(0)));
        hear(&mut cx, 2, |_| {});
        assert_eq!(check(&cx), Err(InitError::NotNew(name(2))));
        let early = BootstrapOffer { has_listened: false, ..ready };
        hear(&mut cx, 2, |status| status.bootstrap = Some(early));
        assert_eq!(check(&cx), Err(InitError::Listening(name(2))));
        cx.now += 10 * ELECTION_TICKS;
        assert_eq!(check(&cx), Err(InitError::Missing(vec![name(1), name(2)])));
    }

    #[test]
    fn the_one_seed_creates_the_cluster_and_any_other_data_prevents_that() {
        let (mut cx, ready) = three_new_disks();
        let seeded = Some(BootstrapOffer { seed: seed(), ..ready });
        hear(&mut cx, 2, |status| status.bootstrap.clone_from(&seeded));
        assert_eq!(check(&cx), Ok(name(2)));
        hear(&mut cx, 1, |status| status.membership = old_membership());
        assert!(matches!(check(&cx), Err(InitError::HoldsData { .. })));
        hear(&mut cx, 1, |status| status.bootstrap = seeded);
        assert_eq!(check(&cx), Err(InitError::TwoSeeds(name(1), name(2))));
    }

    #[test]
    fn data_that_was_set_aside_holds_up_an_empty_cluster_but_not_a_seed() {
        let (mut cx, ready) = three_new_disks();
        hear(&mut cx, 1, |status| {
            status.bootstrap = Some(ready.clone());
            status.has_data_set_aside = true;
        });
        assert_eq!(check(&cx), Err(InitError::DataSetAside(name(1))));
        hear(&mut cx, 2, |it| it.bootstrap = Some(BootstrapOffer { seed: seed(), ..ready }));
        assert_eq!(check(&cx), Ok(name(2)));
    }

    #[test]
    fn a_recovery_goes_by_the_latest_clock_and_needs_the_others_to_be_near_it() {
        let (mut cx, ready) = three_new_disks();
        cx.identity.seed = seed();
        let mut check_with = |time_of_day| {
            hear(&mut cx, 1, |status| {
                status.bootstrap = Some(ready.clone());
                status.time_of_day = time_of_day;
            });
            check_all_ready(&cx, &StatusExchange::default(), &StateTracker::new(Index(10)), REQUEST)
                .map(|_| first_membership(&cx, REQUEST).position.index.0)
        };
        assert_eq!(check_with(5000), Ok(5000));
        let (behind, ahead) = (name(0), name(1));
        assert_eq!(
            check_with(61_000_000),
            Err(InitError::ClocksDisagree { behind, ahead, seconds: 61 })
        );
    }

    #[test]
    fn a_seed_whose_state_is_elsewhere_is_not_offered() {
        let (mut cx, _) = three_new_disks();
        cx.identity.seed = seed();
        let is_offered = |applied| {
            offer(&cx, &StatusExchange::default(), &StateTracker::new(Index(applied))).is_some()
        };
        assert_eq!([0, 9, 10].map(is_offered), [false, false, true]);
    }

    #[test]
    fn a_dead_cluster_holds_up_an_empty_ledger_and_only_a_live_one_holds_up_a_seed() {
        let dead = Claim { caller: name(4), cluster_id: 1, has_seat: true, has_leader: false };
        let live = Claim { has_leader: true, ..dead.clone() };
        assert!(check_claim(&name(0), &dead, None).is_err());
        assert!(check_claim(&name(0), &dead, seed().as_ref()).is_ok());
        assert!(check_claim(&name(0), &live, seed().as_ref()).is_err());
    }

    #[test]
    fn no_status_from_before_a_roll_call_answers_it() {
        let mut roll_call = RollCall::default();
        assert_eq!(roll_call.open(10), 11);
        assert_eq!(roll_call.open(10 + ROLL_CALL_TICKS), 11);
    }

    #[test]
    fn a_late_request_needs_new_answers() {
        let mut roll_call = RollCall::default();
        roll_call.open(10);
        assert_eq!(roll_call.open(11 + ROLL_CALL_TICKS), 12 + ROLL_CALL_TICKS);
    }
}
