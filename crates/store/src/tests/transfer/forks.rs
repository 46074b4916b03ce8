//! Node 0 returns to a donor whose history has left its own. Elsewhere, [`Cluster::install`] requires that no fork is found.

use tidemark_formats::ClusterVersion;
use tidemark_kv::{HASH_INTERVAL, kind};
use tidemark_log::{Entry, Term};

use super::*;

/// Each of these writes puts a key, after so many elections.
type Writes<'a> = &'a [(u64, usize, &'a str)];

fn go_on(ledger: &mut Serial, writes: Writes<'_>) -> Vec<Entry> {
    let mut term = ledger.log.last().unwrap().term;
    let write = |&(elections, number, value): &(u64, usize, &str)| {
        ledger.run(&put(key(number), value.repeat(100))).unwrap();
        term = Term(term.0 + elections);
        Entry { term, ..ledger.log.last().unwrap().clone() }
    };
    writes.iter().map(write).collect()
}

/// Both nodes have keys 0 and 1. Returns how many entries after those the fork is found.
fn fork_between(version: ClusterVersion, own: Writes<'_>, donors: Writes<'_>) -> Option<u64> {
    let cluster = Cluster::new(1);
    for (node, writes) in cluster.nodes.iter().zip([own, donors]) {
        let mut ledger = Serial::default();
        let payload = format!(r#"{{"version":{}}}"#, version.0).into();
        let first = Entry { index: Index(1), term: Term(1), kind: kind::MEMBERSHIP, payload };
        ledger.state.apply(std::slice::from_ref(&first)).unwrap();
        ledger.log.push(first.clone());
        let all = [&[(0, 0, "free"), (0, 1, "free")], writes].concat();
        node.store().apply(&[vec![first], go_on(&mut ledger, &all)].concat()).unwrap();
        node.store().snapshot_and_wait().unwrap();
    }
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    staged.evidence().fork().map(|index| index.0 - 3)
}

#[test]
fn another_sale_at_the_same_revision_is_a_fork_at_any_version() {
    for version in [ClusterVersion::SECOND, ClusterVersion::THIRD] {
        let fork = |sale| fork_between(version, &[(0, 0, "ada")], &[sale, (0, 5, "cy")]);
        assert_eq!([fork((0, 0, "ben")), fork((0, 1, "ada"))], [Some(1); 2]);
        assert_eq!(fork((0, 0, "ada")), None);
    }
}

#[test]
fn a_donor_that_has_missed_a_write_has_forked_unless_it_may_have_lost_rows() {
    let fork = |version| fork_between(version, &[(0, 0, "ada")], &[(0, 5, "cy"), (0, 5, "di")]);
    assert_eq!([fork(ClusterVersion::SECOND), fork(ClusterVersion::THIRD)], [None, Some(1)]);
}

#[test]
fn a_fork_whose_rows_were_all_overwritten_shows_at_a_change_of_term_or_at_a_milestone() {
    let fork =
        |own: Writes<'_>, donors: Writes<'_>| fork_between(ClusterVersion::THIRD, own, donors);
    assert_eq!(fork(&[(0, 0, "ada")], &[(1, 0, "ben"), (0, 0, "cy")]), Some(1));
    assert_eq!(fork(&[(1, 0, "ada")], &[(0, 0, "ben"), (2, 0, "cy")]), Some(1));
    assert_eq!(fork(&[(1, 0, "ada")], &[(1, 0, "ada"), (2, 0, "cy")]), None);

    let [ada, ben] = ["ada", "ben"].map(|buyer| vec![(0, 0, buyer); HASH_INTERVAL as usize + 1]);
    assert_eq!(fork(&ada[1..], &ben), Some(HASH_INTERVAL - 3));
    assert_eq!(fork(&ada[1..], &ada), None);
}
