//! A [`Membership`] as it is stored: one list of seats, in which a vacancy has no name.
//!
//! A former seat is kept among the former names, as `name=address`.
//! An item of the form `name=>address` means nothing any more, and is dropped.

use serde::{Deserialize, Serialize};
use tidemark_formats::ClusterVersion;
use tidemark_log::Position;

use super::{ClusterConfig, Lineage, Member, Membership, Role, Succession, Vacancy};
use crate::ids::{DiskId, EmptyName, Name};
use crate::{Losses, Secret};

#[derive(Serialize, Deserialize)]
pub(super) struct StoredMembership {
    #[serde(rename = "charter")]
    cluster: Option<ClusterConfig>,
    #[serde(default = "ClusterVersion::first", skip_serializing_if = "ClusterVersion::is_first")]
    version: ClusterVersion,
    position: Position,
    #[serde(default)]
    seeded: Option<Lineage>,
    #[serde(default)]
    losses: Losses,
    voters_min: usize,
    members: Vec<Seat>,
    #[serde(default)]
    former_names: Vec<Name>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    secret: Option<Secret>,
    #[serde(default, skip_serializing_if = "Succession::is_empty")]
    succession: Succession,
}

#[derive(Serialize, Deserialize)]
struct Seat {
    disk: DiskId,
    alias: Option<DiskId>,
    name: String,
    peer_address: String,
    client_address: String,
    role: SeatRole,
    promote: bool,
}

#[derive(Serialize, Deserialize)]
enum SeatRole {
    Voter,
    Learner,
    Vacant,
}

impl From<Member> for Seat {
    fn from(member: Member) -> Self {
        let Member { disk, alias, name, peer_address, client_address, role, promote } = member;
        let role = match role {
            Role::Voter => SeatRole::Voter,
            Role::Learner => SeatRole::Learner,
        };
        Self { disk, alias, name: name.to_string(), peer_address, client_address, role, promote }
    }
}

impl From<Vacancy> for Seat {
    fn from(Vacancy { id, peer_address, promote }: Vacancy) -> Self {
        let (name, client_address, role) = (String::new(), String::new(), SeatRole::Vacant);
        Self { disk: id, alias: None, name, peer_address, client_address, role, promote }
    }
}

impl From<Membership> for StoredMembership {
    fn from(membership: Membership) -> Self {
        let Membership {
            cluster,
            version,
            position,
            seeded,
            losses,
            voters_min,
            members,
            vacancies,
            mut former_names,
            former_seats,
            secret,
            succession,
        } = membership;
        let spell =
            |(name, address)| format!("{name}={address}").parse::<Name>().expect("it is not empty");
        former_names.extend(former_seats.into_iter().map(spell));
        let members = members.into_iter().map(Seat::from);
        let members = members.chain(vacancies.into_iter().map(Seat::from)).collect();
        Self {
            cluster,
            version,
            position,
            seeded,
            losses,
            voters_min,
            members,
            former_names,
            secret,
            succession,
        }
    }
}

impl TryFrom<StoredMembership> for Membership {
    type Error = EmptyName;

    fn try_from(stored: StoredMembership) -> Result<Self, EmptyName> {
        let StoredMembership {
            cluster,
            version,
            position,
            seeded,
            losses,
            voters_min,
            members: seats,
            mut former_names,
            secret,
            succession,
        } = stored;
        let former_seats = former_names.iter().filter_map(former_seat);
        let former_seats = former_seats.filter(|(_, address)| !address.starts_with('>')).collect();
        former_names.retain(|name| former_seat(name).is_none());
        let (mut members, mut vacancies) = (Vec::new(), Vec::new());
        for Seat { disk, alias, name, peer_address, client_address, role, promote } in seats {
            let role = match role {
                SeatRole::Voter => Role::Voter,
                SeatRole::Learner => Role::Learner,
                SeatRole::Vacant => {
                    vacancies.push(Vacancy { id: disk, peer_address, promote });
                    continue;
                }
            };
            let name = name.parse()?;
            members.push(Member { disk, alias, name, peer_address, client_address, role, promote });
        }
        Ok(Self {
            cluster,
            version,
            position,
            seeded,
            losses,
            voters_min,
            members,
            vacancies,
            former_names,
            former_seats,
            secret,
            succession,
        })
    }
}

fn former_seat(stored: &Name) -> Option<(Name, String)> {
    let (name, address) = stored.split_once('=')?;
    Some((name.parse().ok()?, address.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const WITH_A_VACANCY: &str = concat!(
        r#"{"charter":null,"position":{"term":1,"index":2},"seeded":null,"losses":[],"#,
        r#""voters_min":0,"members":["#,
        r#"{"disk":1,"alias":null,"name":"n1","peer_address":"a:1","client_address":"a:2","#,
        r#""role":"Voter","promote":false},"#,
        r#"{"disk":2,"alias":null,"name":"","peer_address":"b:1","client_address":"","#,
        r#""role":"Vacant","promote":true}],"former_names":["n0"]}"#,
    );

    #[test]
    fn a_vacant_seat_is_no_member_and_is_stored_as_before() {
        let membership = Membership::decode(WITH_A_VACANCY.as_bytes()).unwrap();
        assert_eq!(membership.member(DiskId(2)), None);
        assert!(membership.has_seat_for("n2", "b:1"));
        assert_eq!(membership.encode(), WITH_A_VACANCY);
    }

    #[test]
    fn a_membership_from_before_there_were_former_names_has_none() {
        let earlier = WITH_A_VACANCY.replace(r#","former_names":["n0"]"#, "");
        assert_eq!(Membership::decode(earlier.as_bytes()).unwrap().former_names, []);
    }

    #[test]
    fn former_seats_are_stored_among_the_former_names_and_recorded_moves_are_dropped() {
        let stored = WITH_A_VACANCY.replace(r#"["n0"]"#, r#"["n0","n0=c:1","n1=>d:1"]"#);
        let membership = Membership::decode(stored.as_bytes()).unwrap();
        assert_eq!(membership.former_names, ["n0".into()]);
        assert_eq!(membership.former_seats, [("n0".into(), "c:1".to_owned())]);
        assert_eq!(membership.encode(), stored.replace(r#","n1=>d:1""#, ""));
    }

    #[test]
    fn a_membership_has_the_first_version_unless_it_records_another() {
        let version_of = |stored: &str| Membership::decode(stored.as_bytes()).unwrap().version;
        assert_eq!(version_of(WITH_A_VACANCY), ClusterVersion(10));
        let later = WITH_A_VACANCY.replace(r#""position""#, r#""version":11,"position""#);
        assert_eq!(version_of(&later), ClusterVersion(11));
        assert_eq!(Membership::decode(later.as_bytes()).unwrap().encode(), later);
    }

    #[test]
    fn a_member_without_a_name_is_refused() {
        Membership::decode(WITH_A_VACANCY.replace("Vacant", "Learner").as_bytes()).unwrap_err();
    }
}
