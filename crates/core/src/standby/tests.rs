//! The bytes of the messages, and who is admitted. The simulator tests the rest.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use fastrand::Rng;
use tidemark_kv::auth::{Admitted, Principal, locked_row};
use tidemark_kv::testing::{Requests, Serial};
use tidemark_kv::{ChangeStandbys, Command, EncodedResponse, Refusal, Request, Table, View};
use tidemark_log::{Entry, Index, Position, Term};
use tidemark_replica::ClusterVersion;

use super::{Door, Hello, Message, Signal, Standing};
use crate::{Allowance, Failure, Operation};

fn random_message(rng: &mut Rng) -> Message {
    let (id, index) = (rng.u64(..), Index(rng.u64(..1 << 61)));
    let (time, text) = (Duration::from_nanos(rng.u64(..)), "é".repeat(rng.usize(..9)));
    let bytes = Bytes::from(vec![rng.u8(..); rng.usize(..40)]);
    let position = Position { term: Term(id), index };
    match rng.u8(..13) {
        0 => Signal::Hello(Hello { program_version: rng.u32(..), name: text }).into(),
        1 => Signal::Refused(text).into(),
        2 => {
            let mut standing = Standing { route: vec![text], base: index, ..Standing::default() };
            standing.ancestry.clusters.extend(rng.bool().then_some(id));
            Signal::Standing(standing).into()
        }
        3 => Signal::Follow(index).into(),
        4 => Signal::Meets { position, hash: rng.bool().then_some(id) }.into(),
        5 => Signal::Gone.into(),
        6 => Signal::Room(id).into(),
        7 => Signal::Ask { id, age_max: time }.into(),
        8 => Signal::ReadIndex { id, found: rng.bool().then_some((index, time)) }.into(),
        9 => {
            let entry = |step| Entry {
                index: index + step,
                term: Term(id),
                kind: 1,
                payload: bytes.clone(),
            };
            Message::Entries((0..rng.u64(1..4)).map(entry).collect())
        }
        10 => {
            let request = Some(Requests::new(id).next(9)).filter(|it| it.validate().is_ok());
            let attempt = request.map(|it| (Operation::Kv(Arc::new(it)), Allowance::default()));
            let addressee = attempt.as_ref().and(rng.bool().then_some(id | 1));
            Message::Call { id, addressee, attempt }
        }
        11 => {
            let reply = EncodedResponse { revision: rng.i64(0..), body: vec![bytes] };
            Message::Answer { id, answer: Ok(reply.into()) }
        }
        _ => Message::Answer { id, answer: Err(Failure::OutcomeUnknown(text)) },
    }
}

fn encoded(message: Message) -> Bytes {
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes);
    bytes.freeze()
}

#[test]
fn a_message_reads_back_as_it_was_sent_and_no_damage_makes_its_reader_panic() {
    let mut damaged_and_read = 0;
    for seed in 0..20_000 {
        let rng = &mut Rng::with_seed(seed);
        let message = random_message(rng);
        let bytes = encoded(message.clone());
        let read = Message::decode(bytes.clone()).unwrap();
        assert_eq!(format!("{read:?}"), format!("{message:?}"), "seed {seed}");

        let mut bytes = bytes.to_vec();
        let place = rng.usize(..bytes.len());
        match rng.u8(..3) {
            0 => bytes.truncate(place),
            1 => bytes.insert(place, rng.u8(..)),
            _ => bytes[place] = rng.u8(..),
        }
        if let Ok(read) = Message::decode(bytes.into()) {
            let again = encoded(read);
            assert_eq!(encoded(Message::decode(again.clone()).unwrap()), again, "seed {seed}");
            damaged_and_read += 1;
        }
    }
    assert!(damaged_and_read > 1000);
}

#[test]
fn an_index_that_would_overflow_is_refused() {
    assert!(Message::decode(encoded(Signal::Follow(Index(u64::MAX)).into())).is_err());
    let entry = Entry { index: Index(u64::MAX), ..Entry::default() };
    assert!(Message::decode(encoded(Message::Entries(vec![entry]))).is_err());
}

fn change(name: &str, keys: &[[u8; 32]], is_removal: bool) -> Request {
    let keys = keys.iter().map(|it| it.to_vec().into()).collect();
    let standby = Some(Admitted { name: name.to_owned(), keys });
    Request::Command(Command::ChangeStandbys(ChangeStandbys {
        standby,
        is_removal,
        ..Default::default()
    }))
}

#[test]
fn with_tls_or_users_only_a_standby_that_root_has_admitted_gets_in() {
    let mut cluster = Serial::upgraded();
    let admits = |cluster: &Serial, has_tls, name: &str, key: Option<[u8; 32]>| {
        let door = Door { policy: cluster.state.policy(), version: ClusterVersion::THIRD, has_tls };
        let hello = Hello { program_version: ClusterVersion::NEWEST.0, name: name.to_owned() };
        door.check(&hello, key.as_ref().map(|it| &it[..])).is_ok()
    };
    assert!(admits(&cluster, false, "s1", None) && !admits(&cluster, true, "s1", None));

    cluster.run(&change("s1", &[[1; 32], [2; 32]], false)).unwrap();
    cluster.run(&change("s2", &[], false)).unwrap();
    assert!(admits(&cluster, true, "s1", Some([2; 32])) && admits(&cluster, true, "s2", None));
    for (name, key) in [("s1", [3; 32]), ("s2", [1; 32]), ("s3", [1; 32])] {
        assert!(!admits(&cluster, true, name, Some(key)), "{name}");
    }

    let (key, value) = locked_row();
    cluster.write_row(Table::Auth, key.into(), Some(value));
    assert!(admits(&cluster, false, "s1", None) && !admits(&cluster, false, "s3", None));
    assert_eq!(cluster.run(&change("s3", &[], false)).unwrap_err(), Refusal::UserEmpty);
    cluster.run(&change("s1", &[], true).by(Principal::operator())).unwrap();
    assert!(!admits(&cluster, false, "s1", None) && admits(&cluster, false, "s2", None));
}

#[test]
fn no_admission_counts_while_a_seed_may_have_lost_its_removal() {
    let mut cluster = Serial::upgraded();
    cluster.run(&change("s1", &[], false)).unwrap();
    let quarantine = tidemark_kv::Quarantine::default().with_standbys(true);
    let (table, key) = tidemark_kv::Quarantine::ROW;
    cluster.write_row(table, key.into(), Some(prost::Message::encode_to_vec(&quarantine).into()));
    let hello = Hello { program_version: ClusterVersion::NEWEST.0, name: "s1".to_owned() };
    let door =
        |has_tls| Door { policy: cluster.state.policy(), version: ClusterVersion::THIRD, has_tls };
    assert!(door(true).check(&hello, None).unwrap_err().contains("release-spans"));
    door(false).check(&hello, None).unwrap();
}

#[test]
fn a_cluster_whose_upgrade_is_unfinished_has_no_standbys() {
    let mut cluster = Serial::default();
    cluster.context.version = ClusterVersion::SECOND;
    assert_eq!(cluster.run(&change("s1", &[], false)).unwrap_err(), Refusal::UpgradeUnfinished);
    let door =
        Door { policy: cluster.state.policy(), version: ClusterVersion::SECOND, has_tls: false };
    let hello = Hello { program_version: ClusterVersion::NEWEST.0, name: "s1".to_owned() };
    assert!(door.check(&hello, None).unwrap_err().contains("upgrade finish"));
}
