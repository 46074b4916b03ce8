//! A [`Membership`] as it is stored and sent: one list of seats, in which a vacancy has no name.

use serde::{Deserialize, Serialize};
use tidemark_log::Position;

use super::{ClusterConfig, Lineage, Member, Membership, Role, Vacancy};
use crate::Losses;
use crate::ids::{DiskId, EmptyName, Name};

#[derive(Serialize, Deserialize)]
pub(super) struct StoredMembership {
    #[serde(rename = "charter")]
    cluster: Option<ClusterConfig>,
    position: Position,
    #[serde(default)]
    seeded: Option<Lineage>,
    #[serde(default)]
    losses: Losses,
    voters_min: usize,
    members: Vec<Seat>,
    #[serde(default)]
    former_names: Vec<Name>,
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
            position,
            seeded,
            losses,
            voters_min,
            members,
            vacancies,
            former_names,
        } = membership;
        let members = members.into_iter().map(Seat::from);
        let members = members.chain(vacancies.into_iter().map(Seat::from)).collect();
        Self { cluster, position, seeded, losses, voters_min, members, former_names }
    }
}

impl TryFrom<StoredMembership> for Membership {
    type Error = EmptyName;

    fn try_from(stored: StoredMembership) -> Result<Self, EmptyName> {
        let StoredMembership {
            cluster,
            position,
            seeded,
            losses,
            voters_min,
            members: seats,
            former_names,
        } = stored;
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
        Ok(Self { cluster, position, seeded, losses, voters_min, members, vacancies, former_names })
    }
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
    fn a_member_without_a_name_is_refused() {
        Membership::decode(WITH_A_VACANCY.replace("Vacant", "Learner").as_bytes()).unwrap_err();
    }
}
