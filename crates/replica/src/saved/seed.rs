//! How data gets from one cluster into another, after a disaster.
//!
//! A cluster id names one history, so a recovery never goes on under the old id. The operator turns
//! one disk, or a backup, into a *seed*: a state that belongs to no cluster, serves nothing, and
//! asks nothing of anybody. `init` then [creates a new cluster](crate::cluster::bootstrap) from it, and the
//! [fence](crate::safety::fence) stops the nodes of the old cluster that find the new one.

use serde::{Deserialize, Serialize};
use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Mode, Position, Term};
use tidemark_mutant::mutant;

use crate::ids::Name;
use crate::saved::loss::{Loss, Losses};
use crate::saved::membership::{Lineage, Membership, is_zero};
use crate::saved::record::MachineRecord;
use crate::saved::secret::Secret;

/// How far the revisions jump if the clock is too far behind to supply a first index.
const JUMP_WITHOUT_CLOCK: u64 = 1 << 32;

/// A lineage's epoch lies so many microseconds, or 11.6 days, before its first cluster was created. So its successors
/// begin far beyond that cluster's revisions even if the clock was days ahead at the creation.
const HEAD_START: u64 = 1_000_000_000_000;

/// The [epoch](crate::ClusterConfig::epoch) of a cluster that begins empty at the time `now`.
///
/// Lua writes numbers with 14 digits, so its clients can send no higher revision back. Counted from 1970, a
/// successor's would have 16. The seed's last write cannot serve as the epoch: a later successor, from an older
/// backup, might then begin lower than an earlier one.
pub(crate) fn first_epoch(now: u64) -> u64 {
    now.saturating_sub(HEAD_START)
}

/// What a seed knows about the state that it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed {
    /// The id of the cluster that the state came from.
    pub cluster_id: u64,
    /// The last entry in the state. A seed whose state ends anywhere else cannot be used.
    pub last: Position,
    /// The first revision that the new cluster will report as possibly lost.
    pub first_lost: Index,
    /// The [root](Lineage::root) of that cluster.
    pub root: u64,
    /// What was lost before this recovery.
    pub(crate) earlier_losses: Losses,
    /// The version that the new cluster will have.
    #[serde(default = "ClusterVersion::first", skip_serializing_if = "ClusterVersion::is_first")]
    pub version: ClusterVersion,
    /// The names of that cluster's members, past and present. They are not sent to other nodes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) names: Vec<Name>,
    /// The [epoch](crate::ClusterConfig::epoch) of that cluster. It is not sent either.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(crate) epoch: u64,
    /// A hash of the missing spans with which a recovery made it. It is not sent either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spans_digest: Option<u64>,
    /// The first entry that this recovery took for one which may have a rival, or else the one after the last.
    /// It is not sent either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_contested: Option<Index>,
    /// That cluster's secret, which is not sent either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) secret: Option<Secret>,
}

impl Seed {
    /// The seed that a state makes, if it has applied `membership` and ends at `last`. Returns
    /// `None` if that membership is of no cluster.
    pub fn of_state(membership: &Membership, last: Position) -> Option<Self> {
        Some(Self {
            cluster_id: membership.cluster?.cluster_id,
            last,
            first_lost: first_unaccounted(membership, last),
            root: membership.lineage()?.root,
            earlier_losses: membership.losses.clone(),
            version: membership.version,
            names: membership.names_for_successor(),
            epoch: membership.cluster?.epoch,
            spans_digest: None,
            first_contested: None,
            secret: membership.secret,
        })
    }

    /// Whether no cluster can be made from it at the time `now`, unless that [counts from 1970](Self::count_from_1970).
    ///
    /// A first cluster is created under a clock that is a year ahead. For that year, its successors could not be put
    /// in order, and would then begin among its own revisions. Only the operator may have one count from 1970 instead,
    /// since every later one must do so too, or it would begin lower and its loss would miss that one's writes.
    pub fn is_too_early(&self, now: u64) -> bool {
        let is_of_first_cluster = self.cluster_id == self.root;
        is_of_first_cluster && self.epoch != 0 && now.saturating_sub(self.epoch) < HEAD_START / 2
    }

    /// Has its cluster begin at the time of day, which lies above the revisions of any epoch.
    pub fn count_from_1970(&mut self) {
        self.epoch = 0;
    }

    /// The epoch of a cluster that is made from it on a machine with this `record`.
    pub(crate) fn epoch_on(&self, record: Option<&MachineRecord>) -> u64 {
        let was_dropped = record.is_some_and(|it| it.is_of_successor_without_epoch(self.root));
        if was_dropped { 0 } else { self.epoch }
    }

    /// Makes `first` the first membership of a cluster that is made from this seed at the time `now`, on a disk in that `term`.
    pub(crate) fn begin(&self, first: &mut Membership, now: u64, term: Term) {
        let epoch = first.cluster.map_or(0, |it| it.epoch);
        first.position = self.first_position(Index(now.saturating_sub(epoch)), term);
        first.losses = self.losses(first.position.index);
        self.bequeath(first, first.position.index);
    }

    /// Likewise, if the seed ends with its cluster's last entry. Nothing is lost, so the log goes on.
    pub(crate) fn go_on(&self, first: &mut Membership) {
        first.position = self.last;
        first.losses.clone_from(&self.earlier_losses);
        self.bequeath(first, self.last.index + 1);
    }

    fn bequeath(&self, first: &mut Membership, first_index: Index) {
        first.seeded = Some(self.lineage(first_index, first.cluster.map_or(0, |it| it.epoch)));
        first.former_names.clone_from(&self.names);
        first.secret = self.secret;
    }

    /// Where the new cluster's log begins. Its revisions jump there, so that no revision which a
    /// client has seen can match a new write. Its terms jump likewise, so that none seems to fall.
    ///
    /// The state shows the seed's writes that may never have committed at revisions just before this one.
    ///
    /// `unused_index` is the microseconds since its epoch. No cluster takes a write every
    /// microsecond, so neither the old cluster nor any other that was made from it has got so far.
    pub(crate) fn first_position(&self, unused_index: Index, term: Term) -> Position {
        mutant!(NoRevisionJump => return Position { term: Term(unused_index.0), index: self.last.index + 1 });
        let is_ahead = unused_index > self.last.index;
        let index = if is_ahead { unused_index } else { self.last.index + JUMP_WITHOUT_CLOCK };
        Position { term: Term(index.0.max(term.max(self.last.term).0 + 1)), index }
    }

    /// The lineage of a cluster that is made from this seed, and begins at `first_index` of `epoch`.
    pub(crate) fn lineage(&self, first_index: Index, epoch: u64) -> Lineage {
        Lineage { root: self.root, first_index, seed_last: self.last, epoch }
    }

    /// Every loss that such a cluster reports.
    pub(crate) fn losses(&self, first_index: Index) -> Losses {
        let mut losses = Losses::from(Loss { from: self.first_lost, through: first_index - 1 });
        mutant!(ForgetEarlierLosses => return losses);
        losses.merge(&self.earlier_losses);
        losses
    }
}

/// The first revision of whose fate a state that ends at `last` knows nothing.
///
/// A relaxed leader voids the revisions that a power cut has taken, and only then writes that loss
/// into the membership. A backup that falls between the two holds the void entries, and would report no
/// loss there. Every relaxed leader writes the membership, so one of an earlier term shows that case.
pub(crate) fn first_unaccounted(membership: &Membership, last: Position) -> Index {
    mutant!(TrustLossesOfEarlierTerm => return last.index + 1);
    let is_relaxed = membership.cluster.is_some_and(|it| it.mode == Mode::Relaxed);
    let may_lack_a_loss = is_relaxed && membership.position.term < last.term;
    if may_lack_a_loss { membership.position.index.min(last.index) + 1 } else { last.index + 1 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::saved::identity::{Halt, Identity};
    use crate::testing::{at, blank_context, context, log_ending_at};

    fn seed_of(identity: &Identity, last: u64, applied: u64) -> Option<Seed> {
        identity.to_seed(&log_ending_at(at(1, last)), at(1, applied), at(1, last))
    }

    fn ranges(losses: &Losses) -> Vec<(u64, u64)> {
        losses.iter().map(|loss| (loss.from.0, loss.through.0)).collect()
    }

    /// The leader has handed over at a stop, and its successor had yet to write the membership.
    #[test]
    fn a_relaxed_stop_just_after_an_election_puts_no_committed_write_in_doubt() {
        let mut identity = context(Mode::Relaxed, 3).identity;
        let mut log = log_ending_at(at(1, 200));
        log.push(at(2, 201));
        (identity.has_joined, identity.membership.position) = (true, at(1, 2));
        let seed = identity.to_seed(&log, at(2, 201), at(2, 201)).unwrap();
        assert_eq!(seed.first_lost, Index(202));

        // Beside an old log the report is wider, but the writes keep their revisions.
        let log = log_ending_at(at(1, 150));
        assert_eq!(identity.to_seed(&log, at(2, 201), at(2, 201)).unwrap().first_lost, Index(3));
        assert_eq!(identity.first_uncertain(&log, at(2, 201), at(2, 201)), Index(202));
    }

    #[test]
    fn the_loss_starts_after_the_last_commit_and_earlier_losses_are_kept() {
        let mut identity = context(Mode::Strict, 3).identity;
        identity.losses = Loss { from: Index(2), through: Index(4) }.into();
        let seed = seed_of(&identity, 10, 7).unwrap();
        assert_eq!(ranges(&seed.losses(Index(100))), [(2, 4), (8, 99)]);
        identity.committed = at(1, 9);
        assert_eq!(seed_of(&identity, 10, 7).unwrap().first_lost, Index(10));
        identity.committed = at(2, 9);
        assert_eq!(seed_of(&identity, 10, 7).unwrap().first_lost, Index(8));
        identity.halt = Some(Halt::Contradicted(String::new()));
        assert_eq!(seed_of(&identity, 10, 7).unwrap().first_lost, Index(1));
    }

    #[test]
    fn a_relaxed_state_vouches_for_nothing_after_a_membership_of_an_earlier_term() {
        let first_lost =
            |mode, last| Seed::of_state(context(mode, 3).membership(), last).unwrap().first_lost;
        assert_eq!(first_lost(Mode::Relaxed, at(2, 50)), Index(2));
        assert_eq!(first_lost(Mode::Relaxed, at(1, 50)), Index(51));
        assert_eq!(first_lost(Mode::Strict, at(2, 50)), Index(51));
    }

    #[test]
    fn recovering_a_seed_again_never_narrows_its_loss() {
        let seed = seed_of(&context(Mode::Strict, 3).identity, 10, 7);
        let identity = Identity { seed: seed.clone(), ..blank_context(3).identity };
        assert_eq!(seed_of(&identity, 10, 10), seed);
        assert_eq!(seed_of(&identity, 5, 5).unwrap().first_lost, Index(6));
    }

    /// The raise may have committed, and the entries after it are then in its formats.
    #[test]
    fn a_seed_has_the_version_of_a_raise_that_its_disk_did_not_know_to_be_committed() {
        let mut identity = context(Mode::Strict, 3).identity;
        assert_eq!(seed_of(&identity, 10, 7).unwrap().version, ClusterVersion::OLDEST);
        let version = ClusterVersion(99);
        identity.pending.push(Membership { version, position: at(1, 8), ..Membership::default() });
        assert_eq!(seed_of(&identity, 10, 7).unwrap().version, version);
    }

    #[test]
    fn a_disk_without_data_makes_no_seed() {
        assert_eq!(seed_of(&blank_context(3).identity, 10, 7), None);
        assert_eq!(seed_of(&context(Mode::Strict, 3).identity, 0, 0), None);
    }

    const DAY: u64 = 86_400_000_000;
    const CREATED: u64 = 21_000 * DAY;

    /// The lineage of the cluster that is made at the time `now`.
    fn successor(seed: &Seed, now: u64) -> Lineage {
        let epoch = if seed.is_too_early(now) { 0 } else { seed.epoch };
        seed.lineage(seed.first_position(Index(now - epoch), Term(3)).index, epoch)
    }

    fn seed_with(epoch: u64) -> Seed {
        Seed { epoch, ..seed_of(&context(Mode::Strict, 3).identity, 10, 7).unwrap() }
    }

    #[test]
    fn successors_have_14_digits_for_three_years_and_a_later_one_begins_higher() {
        let seed = seed_with(first_epoch(CREATED));
        let [first, last] = [0, 3 * 365].map(|days| successor(&seed, CREATED + days * DAY));
        assert!(HEAD_START <= first.first_index.0 && first.first_index < last.first_index);
        assert!(last.first_index.0 < 10_u64.pow(14));
        assert!(last.succeeds(first) && !first.succeeds(last));
        assert_eq!(successor(&seed_with(0), CREATED).first_index, Index(CREATED));
    }

    #[test]
    fn the_later_successor_prevails_although_its_epoch_is_another() {
        let early = seed_with(first_epoch(CREATED + 100 * DAY));
        let rootless = Seed { root: Lineage::UNKNOWN_ROOT, ..seed_with(0) };
        let in_order =
            [(&early, 1), (&early, 2), (&rootless, 150), (&early, 200), (&rootless, 300)]
                .map(|(seed, days)| successor(seed, CREATED + days * DAY));
        assert!(in_order.windows(2).all(|it| it[1].succeeds(it[0]) && !it[0].succeeds(it[1])));
        assert!(in_order.iter().all(|it| it.first_index.0 >= HEAD_START / 2));
    }

    #[test]
    fn a_machine_that_ran_a_successor_without_an_epoch_begins_no_lower_one() {
        let seed = seed_with(first_epoch(CREATED));
        let epoch_after = |seeded| {
            let last = Membership { seeded, ..context(Mode::Strict, 3).membership().clone() };
            seed.epoch_on(MachineRecord::of(&last, &"n0".into()).as_ref())
        };
        let from_1970 = successor(&seed_with(0), CREATED);
        for root in [seed.root, Lineage::UNKNOWN_ROOT] {
            assert_eq!(epoch_after(Some(Lineage { root, ..from_1970 })), 0);
        }
        let unrelated = Lineage { root: seed.root + 1, ..from_1970 };
        for seeded in [None, Some(unrelated), Some(successor(&seed, CREATED))] {
            assert_eq!(epoch_after(seeded), seed.epoch);
        }
    }

    #[test]
    fn revisions_jump_to_the_clock_or_past_the_seed_if_the_clock_is_behind() {
        let seed = seed_of(&context(Mode::Strict, 3).identity, 10, 7).unwrap();
        assert_eq!(seed.first_position(Index(500), Term(3)), at(500, 500));
        assert_eq!(seed.first_position(Index(500), Term(700)), at(701, 500));
        assert_eq!(seed.first_position(Index(10), Term(3)).index.0, 10 + JUMP_WITHOUT_CLOCK);
    }
}
