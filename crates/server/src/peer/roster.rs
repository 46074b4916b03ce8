//! Binds a peer's name to its certificate.
//!
//! A connection carries the name that the peer gave in its hello, and the replica decides by that
//! name what the peer may say. The [`Roster`] is what this node knows of each name, as of one
//! membership. The driver keeps it current, and the connections check themselves against it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_kv::ChangeStandbys;
use tidemark_kv::auth::{Policy, ReservedKey, Standbys};
use tidemark_log::Position;
use tidemark_replica::{
    ClusterConfig, DiskId, Lineage, Membership, Name, Replica, Secret, is_same_address,
};
use tokio::sync::watch;

use super::occupants::ProcessId;
use super::protocol::Protocol;
use super::standby_keys::{self, ShownCertificates};
use crate::config::Address;
use crate::net::tls::PeerCertificate;

/// The other end of a connection.
#[derive(Debug)]
pub(crate) struct Peer {
    pub name: Name,
    pub disk: DiskId,
    pub process: ProcessId,
    pub protocol: Protocol,
    /// `None` in plain text, where a name has to be taken on trust.
    pub certificate: Option<PeerCertificate>,
    /// Whether this node's own certificate carries its name, so that the other members' should too.
    pub expects_name: bool,
    /// The version of the last roster that accepted this peer, so that it is checked once for each
    /// version.
    passed_version: AtomicU64,
}

impl Peer {
    pub fn new(
        name: Name,
        disk: DiskId,
        process: ProcessId,
        certificate: Option<PeerCertificate>,
    ) -> Self {
        Self {
            name,
            disk,
            process,
            protocol: Protocol::default(),
            certificate,
            expects_name: false,
            passed_version: AtomicU64::new(u64::MAX),
        }
    }
}

/// The names that a node knows.
#[derive(Debug, Default)]
pub(crate) struct Roster {
    /// This rises with each change of the membership or of the standbys.
    version: u64,
    /// The peer addresses of the members, and of the names in `--initial-cluster`.
    addresses: BTreeMap<Name, String>,
    /// Those names, and the names of former members.
    known_names: BTreeSet<Name>,
    members: BTreeMap<DiskId, Name>,
    /// The lineage of this node's cluster, if that was made from a seed.
    pub seeded: Option<Lineage>,
    pub secret: Option<Secret>,
    /// The peer address that the membership has for this node's name.
    pub seat: Option<String>,
    /// The id of this node's cluster, while that has a leader.
    pub live_cluster: Option<u64>,
    /// The seats that the cluster has removed.
    pub former_seats: Vec<(Name, String)>,
    /// The addresses of the vacant seats, if this node leads.
    pub to_invite: Vec<String>,
    leader: Option<Name>,
    is_halted: bool,
    standbys: Arc<Standbys>,
    /// All the rosters of a process share these.
    shown: Arc<ShownCertificates>,
}

impl Roster {
    /// The roster that follows this one.
    fn next(&self, replica: &Replica, standbys: &Arc<Standbys>) -> Self {
        let membership = &replica.identity().membership;
        let members = membership.members.iter();
        let seat = members.clone().find(|member| member.name == replica.identity().name);
        Self {
            version: self.version + 1,
            standbys: standbys.clone(),
            shown: self.shown.clone(),
            seat: seat.map(|member| member.peer_address.clone()),
            live_cluster: replica
                .identity()
                .membership
                .cluster_id()
                .filter(|_| replica.leader().is_some()),
            addresses: replica.listed_addresses(),
            known_names: replica.known_names(),
            members: members.map(|member| (member.disk, member.name.clone())).collect(),
            seeded: replica.announced_lineage(),
            secret: membership.secret,
            former_seats: membership.former_seats.clone(),
            to_invite: if replica.is_leader() { membership.vacant_addresses() } else { Vec::new() },
            leader: replica.leader().map(|it| it.name.clone()),
            is_halted: replica.identity().halt.is_some(),
        }
    }

    /// The names that a voter will know, which begins with this `first` membership and this policy.
    pub fn of_successor(first: &Membership, policy: &Policy) -> Self {
        let members = first.members.iter();
        Self {
            addresses: members
                .clone()
                .map(|it| (it.name.clone(), it.peer_address.clone()))
                .collect(),
            known_names: first.all_names().collect(),
            members: members.map(|it| (it.disk, it.name.clone())).collect(),
            standbys: policy.standbys().clone(),
            ..Self::default()
        }
    }

    /// Like [`Self::check_name`], for a member that has yet to call.
    pub fn check_certificate(&self, name: &Name, shown: Option<PeerCertificate>) -> io::Result<()> {
        let peer = Peer::new(name.clone(), DiskId(0), ProcessId::default(), shown);
        self.check_name_at(&peer, self.address_of(name))
    }

    /// Whether the name is a member's, or is in `--initial-cluster`.
    pub fn lists(&self, name: &Name) -> bool {
        self.addresses.contains_key(name)
    }

    pub fn address_of(&self, name: &Name) -> Option<&str> {
        self.addresses.get(name).map(String::as_str)
    }

    #[cfg(test)]
    pub fn of_one_member(name: &'static str) -> Self {
        Self { members: [(DiskId(1), name.into())].into(), ..Self::default() }
    }

    /// The leader's name and address.
    pub fn leader(&self) -> Option<(Name, String)> {
        let name = self.leader.as_ref()?;
        Some((name.clone(), self.addresses.get(name)?.clone()))
    }

    pub fn has_cluster(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn is_member(&self, name: &Name) -> bool {
        self.members.values().any(|member| member == name)
    }

    /// The members with which this node, whose disk is `own`, exchanges values: their disks, names and
    /// addresses. It exchanges none if it has halted, or is no member.
    ///
    /// A majority was rolled back, and has put another value at index 10 than the one which C holds.
    /// C halts when it learns of that. If it gave its value, a peer with a damaged slot would take it.
    pub fn value_partners(&self, own: DiskId) -> Option<Vec<(DiskId, Name, String)>> {
        let others = self.members.iter().filter(|(disk, _)| **disk != own);
        let address = |name| self.addresses.get(name).cloned().unwrap_or_default();
        let partners = others.map(|(disk, name)| (*disk, name.clone(), address(name)));
        (self.members.contains_key(&own) && !self.is_halted).then(|| partners.collect())
    }

    /// A peer may use a name only if its certificate is valid for the host of that name's address.
    /// If the certificate also carries the names of members, it may use only one of those. If it is
    /// [a standby's](standby_keys), it may use only that standby's name.
    ///
    /// The authority signs for every member, past and present. Without this rule, a removed member
    /// could give a present member's name, and have all of that member's power. A name that has no
    /// address passes the first test, since the replica believes nothing that it says.
    pub fn check_name(&self, peer: &Peer) -> io::Result<()> {
        if peer.passed_version.load(Relaxed) != self.version {
            self.check_name_at(peer, self.address_of(&peer.name))?;
            peer.passed_version.store(self.version, Relaxed);
            if let Some(certificate) = peer.certificate.as_ref().filter(|_| self.lists(&peer.name))
            {
                self.shown.note(&peer.name, certificate);
            }
        }
        Ok(())
    }

    /// Like [`Self::check_name`], if that name had this address.
    pub fn check_name_at(&self, peer: &Peer, address: Option<&str>) -> io::Result<()> {
        let Peer { name, certificate: Some(certificate), .. } = peer else { return Ok(()) };
        if let Some(address) = address {
            check_host(name, certificate, address)?;
        }
        if let Some(owner) = standby_keys::other_owner(&self.standbys, name, certificate) {
            return Err(refusal(
                name,
                &format!(
                    "that name: it belongs to the standby {owner}. Give {name} a certificate of its own, or admit \
                     that key again with `tidemark standby add --shared-key`"
                ),
            ));
        }
        if certificate.carries_name(name) {
            return Ok(());
        }
        if let Some(owner) = self.known_names.iter().find(|it| certificate.carries_name(it)) {
            return Err(refusal(name, &format!("that name: it was issued to {owner}")));
        }
        match self.shares_host_with(name, certificate).filter(|_| peer.expects_name) {
            Some(other) => Err(refusal(
                name,
                &format!(
                    "that name alone: it also covers the host of {other}. Make each member's name \
                     the common name of its certificate"
                ),
            )),
            None => Ok(()),
        }
    }

    /// An empty disk knows no former member's name. So where certificates have names, it takes one without the
    /// caller's only if that covers no other member's host. Returns such a member.
    ///
    /// C was removed, and its certificate has C's name and is valid for every host. If the empty D let C call
    /// as A, it would join whatever cluster C told it of.
    fn shares_host_with(&self, name: &Name, certificate: &PeerCertificate) -> Option<&Name> {
        let mut others = self.addresses.iter().filter(|it| !self.has_cluster() && it.0 != name);
        others.find(|(other, at)| check_host(other, certificate, at).is_ok()).map(|it| it.0)
    }

    /// A peer that is not a member may give only an address that its certificate is valid for.
    ///
    /// The seat of a newly added member goes to the node that gives the seat's address. Without
    /// this rule, a removed member could claim that seat before its owner does.
    ///
    /// A removed standby may give only the address in `--initial-cluster`, and only while there is no leader to give it a seat.
    /// The members were admitted for a move, and removed after it. If a seed of that cluster refused them, no cluster would
    /// form that could admit them again.
    pub fn check_claimed_address(&self, peer: &Peer, address: &str) -> io::Result<()> {
        match &peer.certificate {
            Some(certificate) if !self.is_member(&peer.name) => {
                let may_found = self.live_cluster.is_none()
                    && self.address_of(&peer.name).is_some_and(|it| is_same_address(it, address));
                // The removal of a member ends its admission too, and it may be added again.
                let was_member = self.former_seats.iter().any(|it| it.0 == peer.name);
                if !may_found
                    && !was_member
                    && standby_keys::is_withdrawn(&self.standbys, &peer.name, certificate)
                {
                    let what = "a new seat: it is that of a removed standby. Admit it again, or give it a new key";
                    return Err(refusal(&peer.name, what));
                }
                check_host(&peer.name, certificate, address)
            }
            _ => Ok(()),
        }
    }

    /// Whether that change would make the members refuse one of themselves, as far as this node knows their certificates.
    ///
    /// All members have one certificate, and root admits a standby with it. They would stop hearing each other.
    pub fn would_shut_out_member(
        &self,
        change: &ChangeStandbys,
        (own_name, own): (&Name, Option<PeerCertificate>),
    ) -> bool {
        own.inspect(|own| self.shown.note(own_name, own));
        self.shuts_out_member(|standbys| change.apply_to(standbys))
    }

    fn shuts_out_member(&self, change: impl FnOnce(&mut Standbys)) -> bool {
        let mut after = Standbys::clone(&self.standbys);
        change(&mut after);
        let before = self.shown.shut_out_by(&self.standbys);
        self.shown.shut_out_by(&after).iter().any(|it| self.is_member(it) && !before.contains(it))
    }

    /// The change that settles the keys which an earlier program has admitted. Each is reserved, unless that would shut out a
    /// member. Also returns whether this node knows every member's certificate.
    pub fn settling(
        &self,
        (own_name, own): (&Name, Option<PeerCertificate>),
    ) -> (ChangeStandbys, bool) {
        own.inspect(|own| self.shown.note(own_name, own));
        let is_shared = |key: &ReservedKey| self.shuts_out_member(|it| it.reserve(key.clone()));
        let (found_shared, found_own) = self.standbys.unsettled().into_iter().partition(is_shared);
        let has_met_all = self.members.values().all(|name| self.shown.has(name));
        (ChangeStandbys { found_own, found_shared, ..ChangeStandbys::default() }, has_met_all)
    }
}

fn check_host(name: &Name, certificate: &PeerCertificate, address: &str) -> io::Result<()> {
    if address.parse::<Address>().is_ok_and(|address| certificate.is_valid_for(&address.host)) {
        return Ok(());
    }
    Err(refusal(name, &format!("the host of {address}")))
}

fn refusal(name: &Name, what: &str) -> io::Error {
    let message = format!("it calls itself {name}, but its certificate is not valid for {what}");
    io::Error::new(io::ErrorKind::PermissionDenied, message)
}

/// The latest roster, for any thread.
pub(crate) type SharedRoster = watch::Receiver<Arc<Roster>>;

/// The driver's side of the roster.
pub(crate) struct RosterPublisher {
    current: Arc<Roster>,
    /// Identifies the membership that `current` was made from, whether the node had halted, and
    /// its leader.
    made_from: (Option<ClusterConfig>, Position, bool, Option<DiskId>),
    standbys: Arc<Standbys>,
    shared: watch::Sender<Arc<Roster>>,
}

impl RosterPublisher {
    pub fn new(replica: &Replica, policy: &Policy) -> Self {
        let standbys = policy.standbys().clone();
        let current = Arc::new(Roster::default().next(replica, &standbys));
        let shared = watch::Sender::new(current.clone());
        Self { current, made_from: membership_id(replica), standbys, shared }
    }

    /// Takes the policy that the state has applied. A damaged state does not make the node forget a standby's key.
    pub fn note_policy(&mut self, policy: &Policy) {
        if policy.is_readable() && !Arc::ptr_eq(&self.standbys, policy.standbys()) {
            self.standbys = policy.standbys().clone();
        }
    }

    pub fn subscribe(&self) -> SharedRoster {
        self.shared.subscribe()
    }

    /// Returns the roster for the replica's present membership, and publishes it if it is new.
    pub fn update(&mut self, replica: &Replica) -> &Roster {
        // An empty disk has no membership, and may learn from its peers that a name has moved.
        let has_new_addresses = replica.identity().membership.cluster.is_none()
            && self.current.addresses != replica.listed_addresses();
        let has_new_standbys = !Arc::ptr_eq(&self.standbys, &self.current.standbys);
        if self.made_from != membership_id(replica) || has_new_addresses || has_new_standbys {
            self.made_from = membership_id(replica);
            self.current = Arc::new(self.current.next(replica, &self.standbys));
            self.shared.send_replace(self.current.clone());
        }
        &self.current
    }
}

fn membership_id(replica: &Replica) -> (Option<ClusterConfig>, Position, bool, Option<DiskId>) {
    let membership = &replica.identity().membership;
    (
        membership.cluster,
        membership.position,
        replica.identity().halt.is_some(),
        replica.leader().map(|it| it.disk),
    )
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DnType, KeyPair};

    use tidemark_kv::auth::Admitted;

    use super::*;

    fn peer(name: &str, common_name: &str, alternative_names: &[&str]) -> Peer {
        let names: Vec<_> = alternative_names.iter().map(ToString::to_string).collect();
        let mut params = CertificateParams::new(names).unwrap();
        params.distinguished_name.push(DnType::CommonName, common_name);
        let certificate = params.self_signed(&KeyPair::generate().unwrap()).unwrap();
        let certificate = PeerCertificate::new(vec![certificate.der().clone()]);
        Peer::new(name.parse().unwrap(), DiskId(1), ProcessId::default(), certificate)
    }

    /// `n1` and `n2` share a host with `n4`, which was removed.
    fn roster() -> Roster {
        let seats = [("n1", "a.example:1"), ("n2", "a.example:2"), ("n3", "[::1]:1")];
        Roster {
            version: 0,
            addresses: seats.map(|(name, address)| (name.into(), address.to_owned())).into(),
            known_names: ["n1", "n2", "n3", "n4"].map(Name::from).into(),
            members: (1..).map(DiskId).zip(seats.map(|(name, _)| name.into())).collect(),
            ..Roster::default()
        }
    }

    #[test]
    fn a_name_needs_a_certificate_for_its_host_that_was_not_issued_to_another_member() {
        for (name, common_name, alternative_names, is_allowed) in [
            ("n1", "any", &["a.example"][..], true),
            ("n1", "any", &["*.other.example", "a.example", "a"], true),
            ("n3", "any", &["::1"], true),
            ("n3", "any", &["a.example"], false),
            ("n3", "n3", &["n3"], false),
            ("n1", "any", &["a.example", "n1"], true),
            ("n1", "any", &["a.example", "n1", "n2"], true),
            ("n1", "any", &["a.example", "n2"], false),
            ("n1", "n1", &["a.example"], true),
            ("n1", "n4", &["a.example"], false),
            ("new", "any", &["b.example"], true),
            ("new", "any", &["a.example", "n4"], false),
        ] {
            let outcome = roster().check_name(&peer(name, common_name, alternative_names));
            assert_eq!(outcome.is_ok(), is_allowed, "{name} {common_name} {alternative_names:?}");
        }
    }

    #[test]
    fn an_empty_disk_with_a_named_certificate_takes_a_shared_one_only_under_its_name() {
        let mut empty = Roster { members: BTreeMap::new(), ..roster() };
        empty.known_names.remove(&Name::from("n4"));
        let allows = |roster: &Roster, expects_name, (name, common_name, host)| {
            roster.check_name(&Peer { expects_name, ..peer(name, common_name, &[host]) }).is_ok()
        };
        assert!(!allows(&empty, true, ("n1", "n4", "a.example")));
        assert!(!allows(&empty, true, ("new", "n4", "a.example")));
        assert!(allows(&empty, true, ("n1", "n1", "a.example")));
        assert!(allows(&empty, true, ("n3", "any", "::1")));
        // All members have one certificate, or are being given their own one by one.
        assert!(allows(&empty, false, ("n1", "any", "a.example")));
        assert!(allows(&roster(), true, ("n1", "any", "a.example")));
    }

    #[test]
    fn a_name_that_was_taken_before_its_member_joined_is_checked_again() {
        let (mut roster, squatter) = (roster(), peer("n5", "any", &["b.example"]));
        roster.check_name(&squatter).unwrap();
        roster.addresses.insert("n5".into(), "c.example:1".to_owned());
        roster.version += 1;
        roster.check_name(&squatter).unwrap_err();
    }

    fn admission(name: &str, holder: &Peer) -> ChangeStandbys {
        let keys = vec![holder.certificate.as_ref().unwrap().key_hash().to_vec().into()];
        let standby = Some(Admitted { name: name.to_owned(), keys });
        ChangeStandbys { standby, is_own: true, ..ChangeStandbys::default() }
    }

    fn apply(roster: &mut Roster, change: &ChangeStandbys) {
        change.apply_to(Arc::make_mut(&mut roster.standbys));
        roster.version += 1;
    }

    #[test]
    fn a_standbys_key_has_only_the_names_that_it_was_admitted_under() {
        let (mut roster, holder) = (roster(), peer("n1", "any", &["a.example"]));
        let named = |name| Peer::new(name, DiskId(1), holder.process, holder.certificate.clone());
        let allowed = |roster: &Roster| {
            ["n1", "n2", "s1"].map(|it| roster.check_name(&named(it.into())).is_ok())
        };
        let may_claim = |roster: &Roster| {
            roster.check_claimed_address(&named("s1".into()), "a.example:4").is_ok()
        };
        roster.check_name(&holder).unwrap();
        apply(&mut roster, &admission("s1", &holder));
        roster.check_name(&holder).unwrap_err();
        assert_eq!((allowed(&roster), may_claim(&roster)), ([false, false, true], true));

        // Neither a new key nor a removal frees it.
        apply(&mut roster, &admission("s1", &peer("s1", "any", &["a.example"])));
        apply(&mut roster, &ChangeStandbys { is_removal: true, ..admission("s1", &holder) });
        assert_eq!((allowed(&roster), may_claim(&roster)), ([false, false, true], false));
        // A renewal with a key that was never admitted is known by its name.
        roster.check_name(&peer("n1", "s1", &["a.example"])).unwrap_err();
        roster.check_name(&peer("n1", "s1", &["a.example", "n1"])).unwrap();

        // A promotion has made n2 a voter, or will make it a standby.
        apply(&mut roster, &admission("n2", &holder));
        assert_eq!(allowed(&roster), [false, true, true]);
        apply(&mut roster, &ChangeStandbys { is_shared: true, ..admission("s2", &holder) });
        assert_eq!((allowed(&roster), may_claim(&roster)), ([true; 3], true));
    }

    #[test]
    fn a_removed_standby_may_found_a_cluster_with_a_seed_and_take_no_later_seat() {
        let (mut seed, founder) = (roster(), peer("n2", "n2", &["a.example"]));
        seed.members.retain(|_, name| *name != founder.name);
        apply(&mut seed, &admission("n2", &founder));
        apply(&mut seed, &ChangeStandbys { is_removal: true, ..admission("n2", &founder) });
        seed.check_claimed_address(&founder, "a.example:2").unwrap();
        seed.check_claimed_address(&founder, "a.example:4").unwrap_err();
        seed.live_cluster = Some(1);
        seed.check_claimed_address(&founder, "a.example:2").unwrap_err();
    }

    #[test]
    fn no_admission_makes_the_members_refuse_each_other() {
        let [own, other, standby] = [("n1", "any"), ("n2", "ledger"), ("s1", "any")]
            .map(|it| peer(it.0, it.1, &["a.example"]));
        let roster = roster();
        roster.check_name(&other).unwrap();
        for (change, is_refused) in [
            (admission("s1", &standby), false),
            (admission("s1", &own), true),
            (admission("s1", &other), true),
            (admission("ledger", &standby), true),
            (admission("n2", &other), false),
            (ChangeStandbys { is_shared: true, ..admission("s1", &own) }, false),
        ] {
            let own = (&own.name, own.certificate.clone());
            assert_eq!(roster.would_shut_out_member(&change, own), is_refused, "{change:?}");
        }
    }

    #[test]
    fn a_key_that_an_earlier_program_has_admitted_is_reserved_unless_a_member_has_it() {
        let [own, other, holder] = ["n1", "n2", "n1"].map(|it| peer(it, "any", &["a.example"]));
        let mut roster = roster();
        let admitted = [admission("s1", &holder), admission("s2", &other)];
        Arc::make_mut(&mut roster.standbys)
            .list
            .extend(admitted.into_iter().filter_map(|it| it.standby));
        let settling = |roster: &Roster| roster.settling((&own.name, own.certificate.clone()));
        assert!(!settling(&roster).1, "it has yet to meet n2");
        roster.check_name(&other).unwrap();
        let (change, _) = settling(&roster);
        apply(&mut roster, &change);
        assert_eq!(roster.standbys.unsettled(), []);
        roster.check_name(&other).unwrap();
        roster.check_name(&holder).unwrap_err();
    }

    #[test]
    fn only_a_member_that_has_not_halted_exchanges_values() {
        assert_eq!(roster().value_partners(DiskId(1)).unwrap().len(), 2);
        assert_eq!(roster().value_partners(DiskId(4)), None);
        assert_eq!(Roster { is_halted: true, ..roster() }.value_partners(DiskId(1)), None);
    }

    #[test]
    fn an_outsider_cannot_claim_the_address_of_another_host() {
        let removed = peer("n4", "any", &["a.example"]);
        roster().check_claimed_address(&removed, "a.example:4").unwrap();
        roster().check_claimed_address(&removed, "c.example:1").unwrap_err();
    }
}
