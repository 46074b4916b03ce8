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

/// Both nodes have keys 0 and 1 in a snapshot, and their later writes only in memory.
fn forked(version: ClusterVersion, own: Writes<'_>, donors: Writes<'_>) -> Cluster {
    let cluster = Cluster::new(1);
    for (node, writes) in cluster.nodes.iter().zip([own, donors]) {
        let mut ledger = Serial::default();
        let payload = format!(r#"{{"version":{}}}"#, version.0).into();
        let first = Entry { index: Index(1), term: Term(1), kind: kind::MEMBERSHIP, payload };
        ledger.state.apply(std::slice::from_ref(&first)).unwrap();
        ledger.log.push(first.clone());
        let shared = go_on(&mut ledger, &[(0, 0, "free"), (0, 1, "free")]);
        node.store().apply(&[vec![first], shared].concat()).unwrap();
        node.store().snapshot_and_wait().unwrap();
        node.store().apply(&go_on(&mut ledger, writes)).unwrap();
    }
    cluster.nodes[1].store().snapshot_and_wait().unwrap();
    cluster
}

/// How many entries after the shared ones a fetch finds the fork.
fn fork_in(cluster: &Cluster) -> Option<u64> {
    let staged = cluster.fetch(0, &cluster.wire(&[1])).unwrap();
    staged.evidence().fork().map(|index| index.0 - 3)
}

fn fork_between(version: ClusterVersion, own: Writes<'_>, donors: Writes<'_>) -> Option<u64> {
    let cluster = forked(version, own, donors);
    cluster.nodes[0].store().snapshot_and_wait().unwrap();
    fork_in(&cluster)
}

/// With room for a snapshot, the evidence also outlasts a crash during the fetch.
#[test]
fn a_sale_that_is_in_no_snapshot_yet_shows_a_fork_too() {
    for is_short_of_space in [false, true] {
        let donors = [(0, 0, "ben"), (0, 5, "cy")];
        let cluster = forked(ClusterVersion::THIRD, &[(0, 0, "ada")], &donors);
        cluster.nodes[0].store().set_free_space(u64::MAX, is_short_of_space);
        assert_eq!(fork_in(&cluster), Some(1));
        let snapshot = cluster.nodes[0].store().poll().unwrap().snapshot;
        assert_eq!(snapshot.index, Index(if is_short_of_space { 3 } else { 4 }));
    }
}

/// A node that has just started may still be applying its own log when its fetch begins. If the update began from
/// an earlier snapshot, all rows of both states would be read again to look for a fork.
#[test]
fn an_update_begins_from_the_entries_that_were_applied_while_the_values_came() {
    let cluster = forked(ClusterVersion::THIRD, &[], &[(0, 0, "ada"), (0, 5, "cy")]);
    let mut ledger = Serial::default();
    let first =
        Entry { index: Index(1), term: Term(1), kind: kind::MEMBERSHIP, payload: "{}".into() };
    ledger.state.apply(std::slice::from_ref(&first)).unwrap();
    ledger.log.push(first);
    let late = go_on(&mut ledger, &[(0, 0, "free"), (0, 1, "free"), (0, 0, "ada")]).split_off(2);
    let once = std::sync::Once::new();
    let mut wire = cluster.wire(&[1]);
    wire.before = Box::new(|_, _, _| {
        once.call_once(|| drop(cluster.nodes[0].store().apply(&late).unwrap()));
        Ok(())
    });
    let staged = cluster.fetch(0, &wire).unwrap();
    assert_eq!((staged.updated_from, staged.evidence().fork()), (Index(4), None));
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
