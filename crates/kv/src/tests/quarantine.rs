//! Nothing is answered from what a seed could not know, until it is released.

use prost::Message;
use tidemark_etcd::pb::{
    LeaseGrantRequest, LeaseLeasesRequest, LeaseTimeToLiveRequest, PutRequest, RangeRequest,
};

use super::rights::with_users;
use crate::auth::{Principal, ROOT};
use crate::lease::{
    AdvanceClock, CheckOpen, Close, Deadline, Due, Expire, FindDue, Renew, Revoke, check_open,
    quarantine_ends_in,
};
use crate::testing::{Serial, put};
use crate::users::{Action, Change};
use crate::{
    Command, Cost, Meter, Outcome, Quarantine, Refusal, ReleaseSpans, Request, Response, Span,
    View, prefetch, read, read_within,
};

fn grant(id: i64) -> Request {
    Request::Command(Command::Grant(LeaseGrantRequest { id, ttl: 2 }))
}

fn hold(key: &str, lease: i64) -> Request {
    Request::Put(PutRequest { key: key.to_owned().into(), lease, ..PutRequest::default() })
}

fn get(key: &'static str) -> Request {
    Request::Range(RangeRequest { key: key.into(), ..RangeRequest::default() })
}

fn release() -> Request {
    Request::Command(Command::ReleaseSpans(ReleaseSpans { is_confirmed: true }))
}

fn begin(model: &mut Serial, quarantine: &Quarantine) {
    let (table, key) = Quarantine::ROW;
    model.write_row(table, key.into(), Some(quarantine.encode_to_vec().into()));
}

/// Lease 1 has these keys, and lease 2 has `other`. Returns the quarantine for the entries that `end` makes.
fn ended_by(keys: &[String], end: impl FnOnce(&mut Serial)) -> (Serial, Quarantine) {
    let mut model = Serial::upgraded();
    let holds = keys.iter().map(|key| hold(key, 1));
    for request in [grant(1), grant(2), hold("other", 2)].into_iter().chain(holds) {
        model.run(&request).unwrap();
    }
    end(&mut model);
    model.run(&put("sold", "")).unwrap();
    let mut quarantine = Quarantine::default();
    quarantine_ends_in(&model.log, &mut quarantine);
    (model, quarantine)
}

fn expire(model: &mut Serial) {
    for _ in 0..3 {
        model.context.time.millis += 1000;
        model.run(&Request::Command(Command::AdvanceClock(AdvanceClock { swept: 0 }))).unwrap();
    }
    let deadlines = vec![Deadline { at: 2250, id: 1 }];
    model.run(&Request::Command(Command::Expire(Expire { deadlines }))).unwrap();
}

/// Unlike the model's own reads, these know its cluster's version.
fn serve(model: &mut Serial, request: &Request) {
    if request.is_read_only() {
        read_within(&model.state, request, model.context, &Meter::new(Cost::UNLIMITED)).unwrap();
    } else {
        model.run(request).unwrap();
    }
}

fn uses_of(id: i64) -> [Request; 4] {
    [
        Request::Command(Command::Renew(Renew { ids: vec![2, id] })),
        Request::Command(Command::TimeToLive(LeaseTimeToLiveRequest { id, keys: false })),
        Request::Command(Command::CheckOpen(CheckOpen { id })),
        hold("new", id),
    ]
}

#[test]
fn an_expiry_in_doubt_is_neither_confirmed_nor_denied_until_the_release() {
    let (mut model, quarantine) = ended_by(&["lock".into()], expire);
    begin(&mut model, &quarantine);
    let list = Request::Command(Command::ListLeases(LeaseLeasesRequest {}));
    assert_eq!(model.run(&get("lock")).err(), Some(Refusal::RowsMissing));
    for request in uses_of(1).iter().chain([&list]) {
        assert_eq!(model.run(request).err(), Some(Refusal::LeaseInDoubt), "{request:?}");
    }
    for request in uses_of(2).iter().chain(&[get("other"), get("sold")]) {
        serve(&mut model, request);
    }
    assert_eq!(model.run(&hold("new", 3)).err(), Some(Refusal::LeaseNotFound));

    for request in [release(), get("lock"), list] {
        model.run(&request).unwrap();
    }
    assert_eq!(model.run(&hold("new", 1)).err(), Some(Refusal::LeaseNotFound));
}

#[test]
fn every_way_to_end_a_lease_puts_all_its_keys_in_a_row_of_bounded_size() {
    let run =
        |command| move |model: &mut Serial| drop(model.run(&Request::Command(command)).unwrap());
    let revoke = || Command::Revoke(Revoke { id: 1, is_closed: false });
    let keys = |count, len| -> Vec<_> { (0..count).map(|it| format!("k{it:0len$}")).collect() };
    for (keys, command) in [
        (keys(3, 2), Command::Close(Close { id: 1, if_due_at: None })),
        (keys(3000, 5), revoke()),
        (keys(40, 10_000), revoke()),
        (keys(200, 10_000), revoke()),
    ] {
        let is_closed = matches!(command, Command::Close(_));
        let (_, quarantine) = ended_by(&keys, run(command));
        assert!(keys.iter().all(|key| quarantine.overlaps(Span::Key(key.as_bytes()))));
        assert_eq!(quarantine.overlaps(Span::Key(b"sold")), is_closed);
        assert_eq!(quarantine.listed_leases(), [1]);
        assert!(quarantine.spans().len() <= 1024 && quarantine.encoded_len() < 140 << 10);
    }
    assert!(ended_by(&keys(3, 2), |_| {}).1.is_empty());
}

/// Lease 1 is the seed's, and so is lease 2, which root renews. Root grants lease 3.
#[test]
fn only_roots_leases_expire_while_the_users_are_locked_out() {
    // Returns the leases that are left after so many steps of 0.5 s.
    let wait = |model: &mut Serial, steps| -> Vec<i64> {
        for _ in 0..steps {
            model.context.time.millis += 500;
            serve(model, &Request::Command(Command::AdvanceClock(AdvanceClock { swept: 0 })));
            let find = Request::Command(Command::FindDue(FindDue { swept: 0 }));
            let Ok(Response::Command(due)) = read(&model.state, &find) else { panic!() };
            let deadlines = due.decode_body::<Due>().unwrap().deadlines;
            serve(model, &Request::Command(Command::Expire(Expire { deadlines })));
        }
        (1..=3).filter(|id| check_open(&model.state, *id).is_ok()).collect()
    };
    for steps_locked_out in 7..14 {
        let (mut model, _) = ended_by(&["lock".into()], |_| {});
        begin(&mut model, &Quarantine::default().with_users(true));
        model.context.are_users_locked_out = true;
        wait(&mut model, 1);
        serve(&mut model, &Request::Command(Command::Renew(Renew { ids: vec![2] })));
        serve(&mut model, &grant(3));
        assert_eq!(wait(&mut model, steps_locked_out), [1]);

        serve(&mut model, &release());
        model.context.are_users_locked_out = false;
        assert_eq!(wait(&mut model, 4), [1], "the release gives it its whole TTL");
        assert_eq!(wait(&mut model, 1), [0; 0]);
    }
}

/// While any lease may be lost, one that has just been granted must not pass for such a lease.
#[test]
fn a_lease_that_is_granted_again_serves_at_once() {
    let (mut model, _) = ended_by(&[], |_| {});
    begin(&mut model, &Quarantine::default().with_all_leases(true));
    assert_eq!(model.run(&hold("new", 3)).err(), Some(Refusal::LeaseInDoubt));

    let (mut sequencer, view, index) = (model.sequencer(), &model.state, model.next_index());
    let (first, second) = (sequencer.begin(), sequencer.begin());
    let granted = sequencer.evaluate(first, &grant(3), prefetch(view, &grant(3)), index);
    assert!(matches!(granted, Outcome::Write { .. }));
    let held = sequencer.evaluate(second, &hold("a", 3), prefetch(view, &hold("a", 3)), index + 1);
    assert!(matches!(held, Outcome::Refused { refusal: Refusal::Stale, .. }));

    for request in [grant(3)].iter().chain(&uses_of(3)) {
        serve(&mut model, request);
    }
}

#[test]
fn only_root_by_name_and_the_operator_are_admitted_until_one_of_them_releases_the_users() {
    let mut model = with_users();
    model.context = Serial::upgraded().context;
    let promote = Command::ChangeUsers(Change::new(Action::UserGrantRole, "keyless", ROOT));
    model.run(&Request::Command(promote).by(Principal::operator())).unwrap();
    assert!(model.state.policy().has_users_besides_root());
    begin(&mut model, &Quarantine::default().with_users(true));

    let named = |name: &'static str| Principal::named(name.into()).confirmed();
    for request in [get("a1"), put("a1", ""), grant(5), release()] {
        for name in ["app", "keyless"] {
            let refusal = model.run(&request.clone().by(named(name))).err();
            assert_eq!(refusal, Some(Refusal::UsersInDoubt), "{name}: {request:?}");
        }
    }
    model.run(&put("a1", "").by(Principal::operator())).unwrap();
    model.run(&release().by(named(ROOT))).unwrap();
    model.run(&get("a1").by(named("app"))).unwrap();
}
