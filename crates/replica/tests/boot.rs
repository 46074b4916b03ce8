//! The table at the top of `boot.rs`, row by row.

use std::sync::Arc;
use std::time::Duration;

use tidemark_log::{
    Copied, FaultDisk, Found, Index, Log, Loss, Meta, Mode, Position, Term, Verdict,
};
use tidemark_replica::{
    AdoptError, Boot, BootError, ClusterConfig, Config, DiskId, Halt, Host, Identity, Lineage,
    Member, Membership, RUNTIME_LEASE, Rejoin, Replica, ResumeError, Role, Seed, Start, StateFound,
    adopt, boot, resume,
};

const ID: DiskId = DiskId(7);
const VOTE: Option<u64> = Some(9);

fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

fn config(mode: Mode) -> Config {
    Config {
        name: "n0".into(),
        initial_cluster: [].into(),
        client_address: String::new(),
        mode,
        host: Host { machine: Some(1), runtime_dir: 1, booted_at: None },
        join: false,
        record: None,
        joined: None,
        has_data_set_aside: false,
        listen_ticks: 0,
        newest_version: tidemark_replica::ClusterVersion::NEWEST,
        silence_max: Duration::MAX,
        window: 8,
        retain_bytes: 0,
        pin_bytes_max: 0,
        recent_bytes_max: 0,
        uncommitted_extra_bytes: 0,
        backlog_bytes_max: 0,
        lag_entries_max: 0,
        spare_secret: tidemark_replica::Secret([1; 16]),
        seed: 1,
    }
}

fn empty() -> Found {
    Log::examine(Arc::new(FaultDisk::new(0)), tidemark_log::Config::new("/log", "/run")).unwrap()
}

/// The disk of a member that has voted in term 5.
fn member(mode: Mode, change: impl FnOnce(&mut Identity)) -> Found {
    let mut identity = Identity::blank("n0".into(), ID, true);
    (identity.has_joined, identity.opens) = (true, 3);
    identity.membership.cluster = Some(ClusterConfig { cluster_id: 1, mode, window: 8, epoch: 0 });
    change(&mut identity);
    let mut found = empty();
    found.meta = Meta { term: Term(5), vote: VOTE, host: identity.encode() };
    found
}

/// Its mark on disk is 4/20.
fn lost(exact_mark: Option<Position>, ended_below_synced_mark: bool) -> Verdict {
    let (reason, synced_mark) = (Loss::CacheLost, at(4, 20));
    Verdict::PossiblyLost { reason, exact_mark, synced_mark, ended_below_synced_mark }
}

fn start(mode: Mode, found: &Found, state: StateFound) -> Start {
    match boot(&config(mode), found, state) {
        Ok(Boot::Start(start)) => *start,
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_a_disk_that_never_held_anything_is_new() {
    let new = start(Mode::Strict, &empty(), StateFound::default()).identity;
    assert_eq!((new.ever_used, new.has_joined, new.doubt.ack_mark()), (false, false, None));

    let mut set_aside = empty();
    set_aside.had_predecessor = true;
    assert!(start(Mode::Strict, &set_aside, StateFound::default()).identity.ever_used);
    let state = StateFound { applied: at(1, 1), membership: None, opening: None };
    assert!(start(Mode::Strict, &empty(), state).identity.ever_used);
}

#[test]
fn a_clean_or_torn_log_keeps_its_id_and_its_vote() {
    for verdict in [Verdict::Clean, Verdict::Torn { path: "segment".into(), offset: 0 }] {
        let mut found = member(Mode::Strict, |_| {});
        found.verdict = verdict;
        let start = start(Mode::Strict, &found, StateFound::default());
        assert_eq!(
            (start.identity.disk, start.identity.opens, start.identity.doubt.ack_mark()),
            (ID, 4, None)
        );
        assert_eq!((start.meta().term, start.meta().vote), (Term(5), VOTE));
    }
}

#[test]
fn a_log_that_is_possibly_lost_saves_a_mark_that_covers_what_its_mode_promises() {
    let (exact, unknown) = (at(4, 23), at(5, u64::MAX));
    let rows = [
        (Mode::Strict, lost(Some(exact), true), exact),
        (Mode::Strict, lost(Some(exact), false), exact),
        (Mode::Strict, lost(None, true), unknown),
        (Mode::Relaxed, lost(None, false), at(4, 20)),
        (Mode::Relaxed, lost(None, true), unknown),
        (Mode::Relaxed, lost(Some(exact), false), at(4, 20)),
        (Mode::Relaxed, lost(Some(at(4, 29)), false), at(4, 29)),
        (Mode::Relaxed, lost(Some(exact), true), exact),
    ];
    for (mode, verdict, mark) in rows {
        let mut found = member(mode, |_| {});
        found.verdict = verdict;
        let saved =
            Identity::decode(&start(mode, &found, StateFound::default()).meta().host).unwrap();
        assert_eq!(
            (saved.disk, saved.doubt.ack_mark()),
            (ID, Some(mark)),
            "{mode}: {:?}",
            found.verdict
        );
    }
}

#[test]
fn a_doubt_outlives_a_restart_and_a_second_one_never_lowers_it() {
    for verdict in [Verdict::Clean, lost(Some(at(4, 23)), true)] {
        let mut found =
            member(Mode::Strict, |identity| identity.doubt.restore_ack_mark(Some(at(4, 30))));
        found.verdict = verdict;
        assert_eq!(
            start(Mode::Strict, &found, StateFound::default()).identity.doubt.ack_mark(),
            Some(at(4, 30))
        );
    }
}

#[test]
fn a_copy_takes_a_new_id_and_sets_its_promises_aside() {
    let mut copied = member(Mode::Strict, |_| {});
    copied.copied = Some(Copied::OtherFiles);
    let told = member(Mode::Strict, |identity| identity.rejoin = Some(Rejoin::NewId));
    for mut found in [copied, told] {
        found.verdict = lost(Some(at(4, 23)), true);
        let start = start(Mode::Strict, &found, StateFound::default());
        assert_eq!(start.meta().vote, None);
        let Identity { disk, ever_used: used, has_joined: seated, doubt, former, rejoin, .. } =
            start.identity;
        assert_ne!(disk, ID);
        assert_eq!((used, seated, doubt.ack_mark(), rejoin), (true, false, None, None));
        let former = former.unwrap();
        assert_eq!((former.disk, former.vote, former.ack_mark), (ID, VOTE, Some(at(4, 23))));
    }
}

#[test]
fn a_wrong_history_is_wiped_and_a_foreign_state_discarded() {
    let config = config(Mode::Strict);
    let wrong = member(Mode::Strict, |identity| identity.rejoin = Some(Rejoin::Wipe));
    assert!(matches!(boot(&config, &wrong, StateFound::default()), Ok(Boot::Wipe)));

    let cluster = Some(ClusterConfig { cluster_id: 2, mode: Mode::Strict, window: 8, epoch: 0 });
    let membership = Some(Membership { cluster, ..Membership::default() }.encode());
    let foreign = StateFound { applied: at(1, 2), membership, opening: None };
    assert!(matches!(
        boot(&config, &member(Mode::Strict, |_| {}), foreign.clone()),
        Ok(Boot::DiscardState)
    ));

    // Without a log, the state says which cluster the disk belongs to.
    let mut without_log = member(Mode::Strict, |_| {});
    without_log.meta.host.clear();
    let identity = start(Mode::Strict, &without_log, foreign).identity;
    assert_eq!((identity.membership.cluster, identity.has_joined), (cluster, false));
}

#[test]
fn a_relaxed_node_takes_an_opening_from_its_state_unless_it_knows_a_later_one() {
    let mut found = member(Mode::Relaxed, |_| {});
    found.terms = tidemark_log::Terms::new(at(4, 20));
    let mut start_with = |term: u64, hash| {
        let opening = Some(tidemark_kv::Opening { term: Term(term), hash });
        let state = StateFound { applied: at(term, 10), membership: None, opening };
        found.meta = start(Mode::Relaxed, &found, state).meta();
        serde_json::from_slice::<serde_json::Value>(&found.meta.host).unwrap()["openings"]
            .to_string()
    };
    assert_eq!(start_with(3, 33), "[[3,33]]");
    assert_eq!(start_with(4, 44), "[[3,33],[4,44]]");
    assert_eq!(start_with(3, 33), "[[3,33],[4,44]]");
}

#[test]
fn a_command_line_that_contradicts_the_disk_is_refused() {
    let refusal = |found| boot(&config(Mode::Strict), &found, StateFound::default()).unwrap_err();
    assert!(matches!(refusal(member(Mode::Relaxed, |_| {})), BootError::OtherMode(Mode::Relaxed)));
    let renamed = member(Mode::Strict, |identity| identity.name = "n1".into());
    assert!(matches!(refusal(renamed), BootError::OtherName(_)));
}

#[test]
fn a_seed_that_has_created_a_cluster_moves_its_state_on_and_is_a_seed_again_without_it() {
    let found = member(Mode::Strict, |identity| {
        identity.seed = Seed::of_state(&identity.membership, at(4, 20));
        let lineage = Lineage { root: 1, first_index: Index(100), seed_last: at(4, 20), epoch: 0 };
        identity.membership.seeded = Some(lineage);
        identity.membership.position = at(100, 100);
    });
    let state = |applied| StateFound { applied, membership: None, opening: None };
    let begins = boot(&config(Mode::Strict), &found, state(at(4, 20)));
    assert!(matches!(begins, Ok(Boot::BeginCluster(_))));
    assert!(start(Mode::Strict, &found, state(at(100, 100))).identity.mode().is_some());
    let without_state = start(Mode::Strict, &found, StateFound::default()).identity;
    assert!(without_state.mode().is_none() && without_state.seed.is_some());
}

fn is_confirmed_at_start(found: &Found) -> bool {
    start(Mode::Strict, found, StateFound::default()).identity.doubt.is_confirmed()
}

/// The same disk after one start.
fn started(mut found: Found) -> Found {
    found.meta = start(Mode::Strict, &found, StateFound::default()).meta();
    found
}

fn set_stopped_for(found: &mut Found, time: Option<Duration>) {
    found.is_vouched_for = time.is_some();
    found.stopped_for = time;
}

/// A member that has run on this host as a confirmed voter, and has lost its runtime directory.
fn after_reboot() -> Found {
    let mut found = member(Mode::Strict, |_| {});
    set_stopped_for(&mut found, Some(Duration::ZERO));
    let mut found = started(found);
    set_stopped_for(&mut found, None);
    found
}

fn adopted(mut found: Found) -> Result<Found, AdoptError> {
    (_, found.meta) = adopt(&found, Identity::decode(&found.meta.host).unwrap())?;
    set_stopped_for(&mut found, Some(Duration::ZERO));
    Ok(found)
}

#[test]
fn a_disk_that_nothing_vouches_for_is_unconfirmed_and_a_restart_does_not_change_that() {
    assert!(is_confirmed_at_start(&empty()));
    let mut found = member(Mode::Strict, |_| {});
    set_stopped_for(&mut found, Some(Duration::ZERO));
    assert!(is_confirmed_at_start(&found));
    set_stopped_for(&mut found, None);
    let mut restarted = started(found);
    set_stopped_for(&mut restarted, Some(Duration::ZERO));
    assert!(!is_confirmed_at_start(&restarted));
}

#[test]
fn the_operator_vouches_for_one_start_in_the_same_boot() {
    let rebooted = || adopted(started(after_reboot())).unwrap();
    assert!(is_confirmed_at_start(&rebooted()));
    for mut found in [started(rebooted()), rebooted()] {
        set_stopped_for(&mut found, None);
        assert!(!is_confirmed_at_start(&found));
    }
    let used = started(rebooted()).meta.host;
    let used: serde_json::Value = serde_json::from_slice(&used).unwrap();
    assert_eq!(used.get("adopted_in_boot"), Some(&serde_json::Value::Null));
    let mut snapshot = rebooted();
    snapshot.boot_id += 1;
    set_stopped_for(&mut snapshot, None);
    assert!(!is_confirmed_at_start(&snapshot));
}

#[test]
fn the_operator_overrules_neither_a_witness_nor_a_doubt() {
    let witnessed = || member(Mode::Strict, |identity| identity.rejoin = Some(Rejoin::NewId));
    let mut remembered = member(Mode::Strict, |_| {});
    remembered.copied = Some(Copied::RuntimeIsAhead);
    for found in [witnessed(), started(witnessed()), remembered] {
        assert_eq!(adopted(found).err(), Some(AdoptError::Outdated));
    }
    let mut damaged = member(Mode::Strict, |_| {});
    damaged.verdict = lost(Some(at(4, 30)), true);
    let identity = Identity::decode(&adopted(damaged).unwrap().meta.host).unwrap();
    assert_eq!(identity.doubt.ack_mark(), Some(at(4, 30)));
}

#[test]
fn a_former_member_that_starts_with_a_seat_to_take_gives_up_its_id() {
    let successor = Member {
        disk: DiskId(8),
        alias: None,
        name: "n0".parse().unwrap(),
        peer_address: String::new(),
        client_address: String::new(),
        role: Role::Voter,
        promote: false,
    };
    let found = member(Mode::Strict, |identity| identity.membership.members.push(successor));
    let start = start(Mode::Strict, &found, StateFound::default());
    let replica = Replica::new(config(Mode::Strict), start, found.terms.clone());
    assert_eq!(replica.identity().rejoin, Some(Rejoin::NewId));
}

#[test]
fn resuming_lifts_only_a_halt_for_a_successor_and_vouches_for_nothing() {
    let halted = |halt| member(Mode::Strict, |identity| identity.halt = Some(halt));
    let resumed = |found: &Found| {
        let meta = resume(found, Identity::decode(&found.meta.host).unwrap())?;
        Ok(Identity::decode(&meta.host).unwrap())
    };
    assert_eq!(resumed(&halted(Halt::Contradicted(String::new()))), Err(ResumeError::NotReplaced));

    let mut found = halted(Halt::Replaced("n1".into()));
    found.verdict = lost(Some(at(4, 30)), true);
    let Identity { halt, doubt, .. } = resumed(&found).unwrap();
    assert_eq!((halt, doubt.ack_mark(), doubt.is_confirmed()), (None, Some(at(4, 30)), false));
    found.copied = Some(Copied::OtherFiles);
    assert_eq!(resumed(&found), Err(ResumeError::Copy));
}

#[test]
fn a_runtime_directory_confirms_a_disk_for_five_minutes_and_no_command_renews_that_unasked() {
    let mut found = member(Mode::Strict, |it| it.halt = Some(Halt::Replaced("n1".into())));
    set_stopped_for(&mut found, Some(RUNTIME_LEASE));
    assert!(is_confirmed_at_start(&found));
    set_stopped_for(&mut found, Some(RUNTIME_LEASE + Duration::from_millis(1)));
    assert!(!is_confirmed_at_start(&found));
    found.meta = resume(&found, Identity::decode(&found.meta.host).unwrap()).unwrap();
    set_stopped_for(&mut found, Some(Duration::ZERO));
    assert!(!is_confirmed_at_start(&found));
}

#[test]
fn an_adoption_on_another_host_takes_effect_only_once_the_old_lease_has_run_out() {
    let config = Config {
        host: Host { machine: Some(1), runtime_dir: 2, booted_at: None },
        ..config(Mode::Strict)
    };
    let start_there = |found: &Found| match boot(&config, found, StateFound::default()) {
        Ok(Boot::Start(start)) => *start,
        other => panic!("{other:?}"),
    };
    let mut found = after_reboot();
    found.meta = start_there(&found).meta();
    let found = adopted(found).unwrap();
    let mut replica = Replica::new(config.clone(), start_there(&found), found.terms.clone());
    let is_confirmed = [1000, 1300, 1301].map(|seconds| {
        replica.set_clock(Duration::from_secs(seconds));
        replica.tick();
        replica.identity().doubt.is_confirmed()
    });
    assert_eq!(is_confirmed, [false, false, true]);
}

/// Starts the disk at that address, and returns its identity.
fn start_at(found: &mut Found, address: &str, seed: u64) -> Identity {
    let initial_cluster = [("n0".into(), address.to_owned())].into();
    let config = Config { initial_cluster, seed, ..config(Mode::Strict) };
    let Ok(Boot::Start(start)) = boot(&config, found, StateFound::default()) else {
        panic!("no start")
    };
    found.meta = start.meta();
    start.identity
}

#[test]
fn an_id_is_bound_at_its_first_start_and_is_given_back_only_at_that_address() {
    let mut found = member(Mode::Strict, |_| {});
    assert_eq!(start_at(&mut found, "pod.example:1", 1).disk, ID);
    assert_eq!(start_at(&mut found, "Pod.Example.:1", 2).disk, ID);
    assert_ne!(start_at(&mut found, "pod.example:2", 3).disk, ID);
    assert_eq!(found.meta.vote, None);
    let moved = start_at(&mut found, "other.example:1", 4);
    assert_eq!(adopt(&found, moved), Err(AdoptError::OtherAddress("Pod.Example.:1".into())));
    let back = start_at(&mut found, "pod.example:1", 5);
    assert_eq!(adopt(&found, back).map(|(id, meta)| (id, meta.vote)), Ok((ID, VOTE)));
}

#[test]
fn an_empty_disk_stays_new_at_another_address() {
    let mut found = empty();
    let (first, second) = (start_at(&mut found, "typo:1", 1), start_at(&mut found, "n0:1", 2));
    assert!(first.disk != second.disk && !second.ever_used);
}
