//! What `tidemark status` says of the voters' zones and priorities.

use std::collections::BTreeMap;

use tidemark_core::status::{MemberStatus, Status};

/// Says where the voters are, if any that answers has a zone or a priority. Zones that differ only in case are one.
pub fn remarks(members: &[MemberStatus], answers: &[&Status]) -> Vec<String> {
    let (mut zones, mut preferred) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let voters: Vec<_> =
        members.iter().filter(|it| !it.learner).map(|it| it.name.as_str()).collect();
    for &name in &voters {
        let status = answers.iter().find(|it| it.name == name);
        zones
            .entry(status.and_then(|it| it.zone.as_deref()).map(str::to_lowercase))
            .or_default()
            .push(name);
        let priority = status.map_or(0, |it| it.leader_priority);
        preferred.extend((priority > 0).then(|| format!("{name} has {priority}")));
    }
    let (unknown, mut remarks) = (zones.remove(&None), Vec::new());
    let zones: Vec<_> =
        zones.into_iter().filter_map(|(zone, names)| Some((zone?, names))).collect();
    if !zones.is_empty() {
        let known = zones.iter().map(|(zone, names)| format!("{} in {zone}", names.join(", ")));
        let unknown = unknown.map(|names| format!("{} in no known zone", names.join(", ")));
        remarks.push(format!("Voters: {}.", known.chain(unknown).collect::<Vec<_>>().join("; ")));
    }
    // Of four voters, two are no majority, but nor are the other two.
    for (zone, names) in zones.iter().filter(|(_, names)| 2 * names.len() >= voters.len()) {
        remarks.push(format!(
            "WARNING: zone {zone} has {} of the {} voters, so its loss would stop the cluster.",
            names.len(),
            voters.len()
        ));
    }
    if !preferred.is_empty() {
        remarks.push(format!("Leader priority: {}.", preferred.join(", ")));
    }
    remarks
}

#[test]
fn it_warns_of_each_zone_without_which_no_majority_is_left() {
    // A node's zone is a letter, or `-` for none. A learner is in zone `l`.
    for (zones, warnings) in [
        ("aabbc", 0),
        ("aAabc", 1),
        ("aabc", 1),
        ("aabb", 2),
        ("abclll", 0),
        ("aa---", 0),
        ("---", 0),
    ] {
        let (members, answers): (Vec<_>, Vec<_>) = (zones.char_indices())
            .map(|(at, zone)| {
                let member = MemberStatus {
                    name: format!("n{at}"),
                    learner: zone == 'l',
                    ..Default::default()
                };
                let (name, zone) = (member.name.clone(), (zone != '-').then(|| zone.to_string()));
                (member, Status { name, zone, ..Status::default() })
            })
            .unzip();
        let said = remarks(&members, &answers.iter().collect::<Vec<_>>());
        assert_eq!(
            said.iter().filter(|it| it.starts_with("WARNING")).count(),
            warnings,
            "{said:?}"
        );
    }
}
