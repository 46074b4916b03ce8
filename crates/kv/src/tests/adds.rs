//! What an `Add` answers and stores, alone and in a transaction.

use bytes::Bytes;
use prost::Message;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{
    AddRequest, LeaseGrantRequest, Permission, PutRequest, RequestOp, TxnRequest,
};
use tidemark_formats::ClusterVersion;

use super::rights::with_users;
use crate::auth::Principal;
use crate::lease::Revoke;
use crate::testing::{Serial, contents, put};
use crate::users::{Action, Change};
use crate::{Command, Quarantine, Refusal, Request, Response, Span};

fn add(delta: i64) -> AddRequest {
    AddRequest { key: "a".into(), delta, ..AddRequest::default() }
}

fn txn(ops: impl IntoIterator<Item = Op>) -> TxnRequest {
    let success = ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect();
    TxnRequest { success, ..TxnRequest::default() }
}

fn booking(key: &'static str) -> Op {
    Op::RequestPut(PutRequest { key: key.into(), ..PutRequest::default() })
}

/// Adds to a key that has this value, and checks that the key then holds the answer, or is as it was.
fn sum(value: Option<Bytes>, request: AddRequest) -> Result<i64, Refusal> {
    let mut model = Serial::upgraded();
    if let Some(value) = value {
        model.run(&put("a", value)).unwrap();
    }
    let before = contents(&model.state).unwrap();
    let outcome = model.run(&Request::Add(request));
    let after = contents(&model.state).unwrap();
    let Ok(Response::Add(answer)) = outcome else {
        assert_eq!(before, after);
        return Err(outcome.unwrap_err());
    };
    assert_eq!(after[0].value, answer.value.to_string());
    assert_eq!(after[0].mod_revision, answer.header.unwrap().revision);
    assert_eq!(after[0].version, before.first().map_or(0, |it| it.version) + 1);
    Ok(answer.value)
}

#[test]
fn a_sum_is_stored_exactly_if_it_is_within_the_bound_that_it_moves_towards() {
    let edges = [i64::MIN, i64::MIN + 1, -3, -1, 0, 1, 2, 5, i64::MAX - 1, i64::MAX];
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..20_000 {
        let [number, delta, min, max] = [(); 4].map(|()| rng.choice(edges).unwrap());
        let (max, is_missing) = (rng.bool().then_some(max), rng.bool());
        let initial = if is_missing { Some(number) } else { rng.choice([None, Some(7)]).unwrap() };
        let exact = i128::from(number) + i128::from(delta);
        let expected = match delta {
            0 => Err(Refusal::NothingToAdd),
            ..0 if exact < min.into() => Err(Refusal::OutOfBounds),
            1.. if exact > max.unwrap_or(i64::MAX).into() => Err(Refusal::OutOfBounds),
            _ => Ok(exact as i64),
        };
        let value = (!is_missing).then(|| number.to_string().into());
        assert_eq!(sum(value, AddRequest { min, max, initial, ..add(delta) }), expected);
    }
}

#[test]
fn only_a_decimal_integer_is_a_number() {
    let plus_one = |text: &str| sum(Some(text.to_owned().into()), add(1));
    assert_eq!(["7", "+7", "007", " 7\r\n", "-7"].map(plus_one), [8, 8, 8, 8, -6].map(Ok));
    let (padded, long) = (format!("{:>65}", 7), "7".repeat(5000));
    for text in
        ["", "-", "7.0", "1e3", "0x7", "7 t", "7,000", "7\0", "9223372036854775808", &padded, &long]
    {
        assert_eq!(plus_one(text), Err(Refusal::NotANumber), "{text:?}");
    }
    assert_eq!(sum(None, add(1)), Err(Refusal::KeyNotFound));
}

#[test]
fn a_transaction_writes_nothing_if_any_of_its_sums_is_out_of_bounds() {
    let mut model = Serial::upgraded();
    model.run(&put("a", "5")).unwrap();
    let before = contents(&model.state).unwrap();
    let sale = |delta| {
        let nested = Op::RequestTxn(txn([Op::RequestAdd(add(delta))]));
        Request::Txn(txn([booking("b"), nested, booking("c")]))
    };
    assert_eq!(model.run(&sale(-6)), Err(Refusal::OutOfBounds));
    let twice = txn([Op::RequestAdd(add(-1)), booking("a")]);
    assert_eq!(model.run(&Request::Txn(twice)), Err(Refusal::DuplicateKey));
    assert_eq!(contents(&model.state).unwrap(), before);
    model.run(&sale(-5)).unwrap();
    let after = contents(&model.state).unwrap();
    assert_eq!((after.len(), &after[0].value[..]), (3, &b"0"[..]));

    for request in [sale(-1), Request::Add(add(1))] {
        assert_eq!(
            request.check_version(|| ClusterVersion::SECOND),
            Err(Refusal::UpgradeUnfinished)
        );
        assert_eq!(request.check_version(|| ClusterVersion::THIRD), Ok(()));
    }
}

#[test]
fn the_key_keeps_its_lease_and_ends_with_it() {
    let mut model = Serial::upgraded();
    model.run(&Request::Command(Command::Grant(LeaseGrantRequest { id: 1, ttl: 9 }))).unwrap();
    let held = PutRequest { key: "a".into(), value: "5".into(), lease: 1, ..PutRequest::default() };
    model.run(&Request::Put(held)).unwrap();
    model.run(&Request::Add(add(-1))).unwrap();
    assert_eq!(contents(&model.state).unwrap()[0].lease, 1);
    model.run(&Request::Command(Command::Revoke(Revoke { id: 1, is_closed: false }))).unwrap();
    assert_eq!(model.run(&Request::Add(add(-1))), Err(Refusal::KeyNotFound));
}

#[test]
fn it_needs_the_rights_both_to_read_and_to_write() {
    let denied = Err(Refusal::PermissionDenied);
    for (perm_type, expected) in [(0, denied), (1, denied), (2, Ok(()))] {
        let mut model = with_users();
        let permission = Permission { perm_type, key: "a".into(), range_end: "b".into() };
        let grant =
            Change::new(Action::RoleGrantPermission, "", "a").with_permission(Some(permission));
        model
            .run(&Request::Command(Command::ChangeUsers(grant)).by(Principal::operator()))
            .unwrap();
        let add = AddRequest { initial: Some(0), ..add(1) };
        for request in [Request::Add(add.clone()), Request::Txn(txn([Op::RequestAdd(add)]))] {
            assert_eq!(model.run(&request.by(Principal::named("app".into()))).map(drop), expected);
        }
    }
}

/// A capacity whose row was lost would otherwise begin again at `initial`.
#[test]
fn a_key_in_the_quarantine_is_refused() {
    let (mut model, (table, key)) = (Serial::upgraded(), Quarantine::ROW);
    let quarantine = Quarantine::from_iter([Span::Key(b"a")]);
    model.write_row(table, key.into(), Some(quarantine.encode_to_vec().into()));
    let sale = Request::Add(AddRequest { initial: Some(100), ..add(-1) });
    assert_eq!(model.run(&sale), Err(Refusal::RowsMissing));
}
