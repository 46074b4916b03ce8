//! Decides which nodes are sent this node's [status](crate::protocol::status), and when.
//!
//! Besides the members and the names on the command line, a node answers *callers*: nodes that look
//! for a seat, that have yet to learn of their removal, or whose cluster has a seat for this
//! empty disk. It refuses *strangers*: nodes of another cluster or another durability mode.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidemark_mutant::mutant;

use crate::address::is_same_address;
use crate::config::ELECTION_TICKS;
use crate::ids::Name;
use crate::node::action::Action;
use crate::node::context::Context;
use crate::protocol::status::{Claim, PeerStatus};
use crate::safety::trust;
use crate::saved::membership::Membership;

const CALLERS_MAX: usize = 16;
/// How long a caller, or a stranger, is remembered after its last status.
const MEMORY_TICKS: u64 = 10 * ELECTION_TICKS;
/// A peer that refuses this node looks again who answers at its address. That takes at most one handshake.
const RECHECK_TICKS: u64 = 5 * ELECTION_TICKS;
/// An outsider calls ten times a second, and is mentioned in the log about twice a minute.
const WARNING_GAP_TICKS: u64 = 100 * ELECTION_TICKS;

/// What matters about a caller whose connection was refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RefusedCaller {
    /// Its cluster, which has this id, has a leader.
    Live(u64),
    /// It has no version of some format in common with this build, as this text says.
    OtherRelease(String),
    /// It is this node, which that peer has refused because another process answers under its name.
    ThisNode,
}

/// What a member of a cluster that has a leader says of that cluster when it calls, even if it is then refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invitation {
    /// The caller's address on record.
    pub address: String,
    /// The name and address of each seat that the cluster has removed.
    pub former_seats: Vec<(Name, String)>,
}

struct Caller {
    address: String,
    called_at: u64,
}

/// A member of a cluster, as a node without one has last heard it.
struct Claimant {
    cluster_id: u64,
    /// That cluster's membership, if it has a seat for this node.
    with_our_seat: Option<Membership>,
    /// The addresses of its vacant seats.
    vacant: Vec<String>,
    heard_at: u64,
    had_leader_at: Option<u64>,
}

#[derive(Default)]
pub(crate) struct StatusExchange {
    /// Whether everybody is sent our status at the next poll.
    is_broadcast_due: bool,
    callers: BTreeMap<Name, Caller>,
    claimants: BTreeMap<Name, Claimant>,
    /// The last member whose [invitation](Self::note_invitation) was taken up.
    inviter: Option<(Name, Caller)>,
    /// Why the last stranger was refused, and at which tick.
    stranger: Option<(String, u64)>,
    /// The ticks at which each member has first and last refused this node as a copy.
    refusals: BTreeMap<Name, RangeInclusive<u64>>,
    warned_of_outsider_at: Option<u64>,
}

impl StatusExchange {
    pub fn request_broadcast(&mut self) {
        self.is_broadcast_due = true;
    }

    pub fn take_broadcast_request(&mut self) -> bool {
        std::mem::take(&mut self.is_broadcast_due)
    }

    /// Forgets the callers and the stranger that have fallen silent.
    pub fn expire(&mut self, now: u64) {
        self.callers.retain(|_, caller| now < caller.called_at + MEMORY_TICKS);
        self.inviter.take_if(|(_, caller)| now >= caller.called_at + MEMORY_TICKS);
        self.claimants.retain(|_, claimant| now < claimant.heard_at + MEMORY_TICKS);
        self.refusals.retain(|_, ticks| now < ticks.end() + MEMORY_TICKS);
        self.stranger.take_if(|(_, heard_at)| now >= *heard_at + MEMORY_TICKS);
    }

    /// The address of every name that this node sends to.
    ///
    /// Nobody keeps a link to a vacant seat, and its node's command line may not name the leader. So a disk
    /// without a cluster also calls the members of one that has a seat for it.
    pub fn addresses(&self, cx: &Context) -> BTreeMap<Name, String> {
        let callers = self.callers.iter().map(|(name, it)| (name.clone(), it.address.clone()));
        let mut addresses: BTreeMap<Name, String> = callers.collect();
        let memberships = self.claimants.values().filter_map(|it| it.with_our_seat.as_ref());
        addresses.extend(memberships.filter(|_| !cx.has_cluster()).flat_map(Membership::addresses));
        addresses.extend(self.listed_addresses(cx));
        addresses.remove(&cx.config.name);
        addresses
    }

    /// The [listed addresses](trust::listed_addresses). An empty disk has no membership that could say
    /// which of them are out of date, so it takes that from the nodes on its command line.
    ///
    /// C is added again at another address, and leads. A's disk is then replaced, and its command line
    /// still has C's old address. Only C can admit it, and A would refuse C as a copy.
    pub fn listed_addresses(&self, cx: &Context) -> BTreeMap<Name, String> {
        let mut listed = trust::listed_addresses(cx);
        let inviter = self.inviter.as_ref().filter(|_| !cx.has_cluster());
        listed.extend(inviter.map(|(name, it)| (name.clone(), it.address.clone())));
        let heard =
            listed.keys().filter_map(|name| self.claimants.get(name)?.with_our_seat.as_ref());
        if let Some(latest) = heard.max_by_key(|it| it.position.index).filter(|_| !cx.has_cluster())
        {
            for (name, seat) in latest.addresses().filter(|(name, _)| *name != cx.config.name) {
                if listed.get(&name).is_some_and(|given| latest.may_have_moved(&name, given)) {
                    listed.insert(name, seat);
                }
            }
        }
        listed
    }

    /// An empty disk calls a member back if its own command line names a seat which that member's cluster has
    /// removed. It would otherwise call nobody who can admit it. A name moves only from such a seat.
    ///
    /// B of a staging cluster strays to A, whose disk has just been replaced. If A took that B's address for
    /// the one on its command line, it would join the staging cluster.
    pub fn note_invitation(&mut self, cx: &Context, from: &Name, invitation: Invitation) {
        let is_removed = |(name, given): (&Name, &String)| {
            mutant!(TakeAnyInvitation => return true);
            invitation.former_seats.iter().any(|it| it.0 == *name && is_same_address(&it.1, given))
        };
        let given = &cx.config.initial_cluster;
        let is_meant = match given.get_key_value(from) {
            Some(seat) => is_removed(seat) && *from != cx.config.name,
            None => given.iter().filter(|(name, _)| **name != cx.config.name).any(is_removed),
        };
        let is_free = self.inviter.as_ref().is_none_or(|(name, _)| name == from);
        if is_meant && is_free && !cx.has_cluster() && cx.identity.seed.is_none() {
            let caller = Caller { address: invitation.address, called_at: cx.now };
            self.inviter = Some((from.clone(), caller));
        }
    }

    /// While this node has no cluster: what it has heard lately from the nodes that have one.
    ///
    /// A leader counts for as long as a new disk listens, so that an election hides no live cluster.
    pub fn claims(&self, cx: &Context) -> Vec<Claim> {
        let claim = |(caller, it): (&Name, &Claimant)| Claim {
            caller: caller.clone(),
            cluster_id: it.cluster_id,
            has_seat: it.with_our_seat.is_some(),
            has_leader: it.had_leader_at.is_some_and(|at| cx.now <= at + cx.config.listen_ticks),
        };
        self.claimants.iter().map(claim).collect()
    }

    /// While this node has no cluster: the addresses of the vacant seats in that caller's.
    pub fn vacant_addresses(&self, caller: &Name) -> Vec<String> {
        self.claimants.get(caller).map(|it| it.vacant.clone()).unwrap_or_default()
    }

    fn note_claim(&mut self, cx: &Context, from: &Name, status: &PeerStatus) {
        let earlier = self.claimants.remove(from).and_then(|it| it.had_leader_at);
        let Some(cluster_id) = status.membership.cluster_id() else { return };
        let with_our_seat = cx.has_seat_in(&status.membership).then(|| status.membership.clone());
        if self.claimants.len() < CALLERS_MAX {
            let had_leader_at = status.has_leader.then_some(cx.now).or(earlier);
            let vacant = status.membership.vacant_addresses();
            let claimant =
                Claimant { cluster_id, with_our_seat, vacant, heard_at: cx.now, had_leader_at };
            self.claimants.insert(from.clone(), claimant);
        }
    }

    /// A live cluster holds up `init` even if its calls cannot be heard.
    ///
    /// A backup is restored on A, beside new machines that are called B and C. The real B and C still
    /// serve, and call A, which takes them for copies. `init` would make a successor, and halt them.
    ///
    /// Another release may not say whether its cluster has a leader, so any call of one holds up `init`.
    /// A member that runs one is also the reason to give, and not its silence, if there is no majority.
    pub fn note_refused(&mut self, cx: &Context, caller: &Name, refused: RefusedCaller) {
        mutant!(IgnoreRefusedCallers => return);
        let why = match refused {
            RefusedCaller::Live(cluster_id) if !cx.has_cluster() => format!(
                "cluster {cluster_id:x} is alive: it has a leader, and calls {} under the name {caller}, \
                 which belongs to another machine here. Check --initial-cluster, or stop that cluster",
                cx.config.name
            ),
            RefusedCaller::OtherRelease(why) if trust::believes(cx, caller) => {
                format!("refusing {caller}, whose cluster may be serving: {why}")
            }
            RefusedCaller::ThisNode if self.keeps_refusing(cx, caller) => format!(
                "this node is not a member as far as {caller} knows: another process answers as {} \
                 at the address that {caller} has for that name. If this node was removed or is a \
                 copy, stop it",
                cx.config.name
            ),
            _ => return,
        };
        self.stranger = Some((why, cx.now));
    }

    /// Notes that a peer has refused this node as a copy. Returns whether it is a member, and has done so for long.
    ///
    /// C loses power, and boots at once. A's connection to the old process is still open, so A refuses the
    /// new one until it has dialled again. If C reported that, it would tell its operator to stop a sound node.
    fn keeps_refusing(&mut self, cx: &Context, peer: &Name) -> bool {
        if !cx.membership().has_name(peer) {
            return false;
        }
        let since = self.refusals.get(peer).map_or(cx.now, |ticks| *ticks.start());
        self.refusals.insert(peer.clone(), since..=cx.now);
        cx.now >= since + RECHECK_TICKS
    }

    /// Why a stranger was refused lately, if one was.
    pub fn stranger(&self) -> Option<String> {
        self.stranger.as_ref().map(|(why, _)| why.clone())
    }

    /// Returns whether to answer the sender of this status at all.
    pub fn admit(&mut self, cx: &mut Context, from: &Name, status: &PeerStatus) -> bool {
        if !cx.has_cluster() {
            self.note_claim(cx, from, status);
        }
        if let Some(why) = why_stranger(cx, from, status) {
            if self.stranger.is_none() {
                tracing::error!("{why}");
            }
            self.stranger = Some((why, cx.now));
            // Nobody keeps a link to a vacant seat, so only our status can tell its node what is wrong.
            if status.membership.cluster.is_none() && claims_seat(cx, from, status) {
                self.admit_caller(cx, from, status);
            }
            return false;
        }
        trust::given_address(cx, from).is_some()
            || cx.membership().members.iter().any(|member| member.name == *from)
            || self.admit_caller(cx, from, status)
    }

    fn admit_caller(&mut self, cx: &Context, from: &Name, status: &PeerStatus) -> bool {
        let claims_seat = claims_seat(cx, from, status);
        let address = if cx.has_cluster() {
            let needs_telling = status.membership.cluster.is_some() || status.wants_to_join;
            let is_welcome =
                claims_seat || (needs_telling && !is_in_successors_way(cx, from, status));
            is_welcome.then(|| status.peer_address.clone())
        } else {
            address_of_claimant(cx, from, &status.membership)
        };
        if claims_seat && !self.has_room_for(from) {
            self.forget_quietest_caller();
        }
        let Some(address) = address.filter(|_| self.has_room_for(from)) else { return false };
        self.callers.insert(from.clone(), Caller { address, called_at: cx.now });
        true
    }

    fn has_room_for(&self, name: &Name) -> bool {
        self.callers.len() < CALLERS_MAX || self.callers.contains_key(name)
    }

    /// Without this, a removed member could call under many names, and keep every new member out.
    fn forget_quietest_caller(&mut self) {
        if let Some((name, _)) = self.callers.iter().min_by_key(|(_, caller)| caller.called_at) {
            self.callers.remove(&name.clone());
        }
    }

    /// Takes from an [outsider](crate::safety::trust) only that it answers at the address of a vacant seat,
    /// if it does. The leader may then give it that seat. `echoed` is the tick of ours that it echoes.
    pub fn handle_outsider(
        &mut self,
        cx: &mut Context,
        from: &Name,
        status: Box<PeerStatus>,
        echoed: Option<u64>,
    ) {
        if claims_seat(cx, from, &status) {
            if let Some(tick) = echoed {
                cx.peers.note_answer(from, tick, status);
            }
        } else if self.warned_of_outsider_at.is_none_or(|at| cx.now >= at + WARNING_GAP_TICKS) {
            self.warned_of_outsider_at = Some(cx.now);
            tracing::warn!(
                "{from} is not a member as far as this node knows, so it is ignored. If it was \
                 removed, stop it. If it is a member and this node cannot catch up, start another \
                 member, or add {from} to this node's --initial-cluster"
            );
        }
    }
}

/// A node that knows of its removal, or has halted, is not called back while its name may be needed for a vacant seat.
///
/// C is removed, and left running. A new C calls from the vacant seat's address. It would be refused as a
/// copy for as long as the old one answered under that name.
fn is_in_successors_way(cx: &Context, from: &Name, status: &PeerStatus) -> bool {
    let has_nothing_to_learn = status.has_halted || !status.membership.has_name(from);
    has_nothing_to_learn && cx.membership().may_have_moved(from, &status.peer_address)
}

fn claims_seat(cx: &Context, from: &Name, status: &PeerStatus) -> bool {
    cx.membership().has_seat_for(from, &status.peer_address)
}

/// An empty disk answers a caller that is not on its command line only at the address that the
/// caller's cluster has on record for it, never at the one that the caller gives.
///
/// A copy of B's directory is served on other ports, for a rehearsal, and dials A, whose disk has
/// just been replaced. If A called the copy back, it would join the rehearsal.
fn address_of_claimant(cx: &Context, caller: &Name, theirs: &Membership) -> Option<String> {
    let seat = theirs.members.iter().find(|member| member.name == *caller)?;
    (cx.has_seat_in(theirs) || may_await_us(cx, theirs)).then(|| seat.peer_address.clone())
}

/// A rebooted sole voter [asks](crate::safety::sole_voter::awaited) even the members that it has removed.
fn may_await_us(cx: &Context, theirs: &Membership) -> bool {
    mutant!(EmptyDiskIgnoresSoleVoter => return false);
    theirs.voters().count() == 1 && theirs.former_names.contains(&cx.config.name)
}

/// Why this peer is not one of ours, if it is not. If it is our own command line that is wrong,
/// this node quits.
fn why_stranger(cx: &mut Context, from: &Name, status: &PeerStatus) -> Option<String> {
    if let (Some(ours), Some(theirs)) = (cx.membership().cluster, status.membership.cluster)
        && ours.cluster_id != theirs.cluster_id
    {
        return Some(format!(
            "refusing {from}: it belongs to cluster {:x} and this node to {:x}. Check \
             --initial-cluster, or run `tidemark recover --rejoin` on the data directory that is in \
             the wrong cluster",
            theirs.cluster_id, ours.cluster_id
        ));
    }
    let (ours, theirs) = (cx.mode(), status.mode);
    if ours == theirs {
        return None;
    }
    if !cx.has_cluster()
        && cx.identity.seed.is_none()
        && cx.config.initial_cluster.contains_key(from)
        && cx.has_seat_in(&status.membership)
    {
        cx.actions.push(Action::Quit(format!(
            "this node was started as {ours} but its cluster is {theirs}: start it with \
             --durability {theirs}"
        )));
    }
    Some(format!(
        "refusing {from}: its durability is {theirs} and this node's is {ours}. Start every node \
         with the same --durability"
    ))
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::saved::membership::{Member, Vacancy};
    use crate::testing::{blank_context, context, disk, name, status};

    /// Replaces `n2`'s seat with a vacancy at "new:1", and fills that if `is_filled`.
    fn move_n2(cx: &mut Context, is_filled: bool) {
        let mut next = cx.membership().clone();
        next.members.truncate(2);
        let peer_address = "new:1".to_owned();
        if is_filled {
            next.members.push(Member::voter(disk(9), name(2), peer_address));
        } else {
            next.vacancies.push(Vacancy { id: disk(9), peer_address, promote: true });
        }
        next.note_former_seats(cx.membership());
        cx.identity.membership = next;
    }

    #[test]
    fn a_removed_name_is_dialled_at_the_vacant_seat_that_it_claims() {
        let (mut cx, mut exchange) = (context(Mode::Strict, 3), StatusExchange::default());
        let unaware = status(&cx, 2);
        move_n2(&mut cx, false);
        let aware = status(&cx, 2);
        assert!(!exchange.admit(&mut cx, &name(2), &aware));
        assert_eq!(exchange.addresses(&cx).get(&name(2)), None);
        assert!(exchange.admit(&mut cx, &name(2), &unaware), "it must learn of its removal");

        let new =
            PeerStatus { peer_address: "new:1".into(), ..PeerStatus::blank(disk(9), cx.mode()) };
        assert!(exchange.admit(&mut cx, &name(2), &new));
        assert_eq!(exchange.addresses(&cx)[&name(2)], "new:1");
    }

    #[test]
    fn the_command_line_overrides_a_seats_address_unless_it_has_that_of_a_removed_seat() {
        let (mut cx, exchange) = (context(Mode::Strict, 3), StatusExchange::default());
        move_n2(&mut cx, true);
        assert_eq!(exchange.addresses(&cx)[&name(2)], "new:1");
        cx.config.initial_cluster.insert(name(2), "proxy:1".into());
        assert_eq!(exchange.addresses(&cx)[&name(2)], "proxy:1");
    }

    /// Its node's own command line may name no present member, so that it has nobody to call.
    #[test]
    fn a_removed_name_is_still_dialled_while_a_seat_is_vacant_at_its_old_address() {
        let mut cx = context(Mode::Strict, 3);
        move_n2(&mut cx, false);
        cx.identity.membership.vacancies[0].peer_address = "n2:1".into();
        assert_eq!(StatusExchange::default().addresses(&cx)[&name(2)], "n2:1");

        // With a second vacancy, that name may call from there.
        let mut second = cx.identity.membership.vacancies[0].clone();
        second.peer_address = "elsewhere:1".into();
        cx.identity.membership.vacancies.push(second);
        assert!(!StatusExchange::default().addresses(&cx).contains_key(&name(2)));
    }

    #[test]
    fn a_removed_name_is_not_dialled_at_an_address_that_another_has_taken() {
        let mut cx = context(Mode::Strict, 3);
        let previous = cx.membership().clone();
        cx.identity.membership.members[2] = Member::voter(disk(9), name(9), "n2:1".into());
        cx.identity.membership.note_former_seats(&previous);
        let addresses = StatusExchange::default().addresses(&cx);
        assert_eq!(addresses.into_keys().collect::<Vec<_>>(), [name(1), name(9)]);
    }

    #[test]
    fn an_empty_disk_learns_of_a_move_only_from_a_node_on_its_command_line() {
        let mut theirs = context(Mode::Strict, 3);
        move_n2(&mut theirs, true);
        let (mut cx, mut exchange) = (blank_context(3), StatusExchange::default());
        exchange.admit(&mut cx, &name(7), &status(&theirs, 7));
        assert_eq!(exchange.addresses(&cx)[&name(2)], "n2:1");
        exchange.admit(&mut cx, &name(1), &status(&theirs, 1));
        assert_eq!(exchange.addresses(&cx)[&name(2)], "new:1");
    }

    #[test]
    fn a_node_is_told_that_it_is_no_member_only_once_a_peer_has_gone_on_refusing_it() {
        let (mut cx, mut exchange) = (context(Mode::Strict, 3), StatusExchange::default());
        let mut is_told = |peer, now| {
            cx.now = now;
            exchange.expire(now);
            exchange.note_refused(&cx, &name(peer), RefusedCaller::ThisNode);
            exchange.stranger().is_some()
        };
        assert!(!is_told(1, 0), "the peer may still be connected to the last process");
        assert!(!is_told(1, 4 * ELECTION_TICKS));
        assert!(!is_told(2, 5 * ELECTION_TICKS));
        assert!(!is_told(1, 100 * ELECTION_TICKS), "the earlier refusals have ended");
        assert!(is_told(1, 105 * ELECTION_TICKS));
    }

    #[test]
    fn a_node_of_another_mode_is_refused_and_then_forgotten() {
        let (mut cx, mut exchange) = (context(Mode::Strict, 3), StatusExchange::default());
        let relaxed = PeerStatus { mode: Mode::Relaxed, ..status(&cx, 1) };
        assert!(!exchange.admit(&mut cx, &name(1), &relaxed));
        assert!(exchange.stranger().is_some() && cx.actions.is_empty());
        exchange.expire(MEMORY_TICKS);
        assert_eq!(exchange.stranger(), None);
    }

    #[test]
    fn only_an_empty_disk_takes_an_invitation_and_only_from_a_cluster_that_has_removed_what_it_dials()
     {
        let dialled = |cx: &Context, caller, former: &str| {
            let (mut exchange, former_seats) =
                (StatusExchange::default(), vec![(name(1), former.to_owned())]);
            exchange.note_invitation(
                cx,
                &name(caller),
                Invitation { address: "new:1".to_owned(), former_seats },
            );
            exchange.addresses(cx).get(&name(caller)).is_some_and(|it| it == "new:1")
        };
        for caller in [1, 7] {
            assert!(dialled(&blank_context(2), caller, "n1:1"));
            assert!(!dialled(&blank_context(2), caller, "staging:1"));
            assert!(!dialled(&context(Mode::Strict, 2), caller, "n1:1"));
        }
    }

    #[test]
    fn an_empty_disk_calls_back_at_the_recorded_address_and_not_at_the_claimed_one() {
        let (mut cx, mut exchange) = (blank_context(1), StatusExchange::default());
        let peer_address = "rehearsal:1".to_owned();
        let copy = PeerStatus { peer_address, ..status(&context(Mode::Strict, 3), 2) };
        assert!(exchange.admit(&mut cx, &name(2), &copy));
        let recorded = [1, 2].map(|node| (name(node), format!("n{node}:1")));
        assert_eq!(exchange.addresses(&cx), recorded.into());
    }
}
