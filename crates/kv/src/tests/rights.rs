//! The sequencer judges a write by the policy and the leases at its own index, whatever its view showed.

use tidemark_etcd::pb::{LeaseGrantRequest, Permission, PutRequest};

use crate::auth::{Principal, ROOT, Token};
use crate::lease::Revoke;
use crate::testing::{ENTRY_BYTES_MAX, Serial, put};
use crate::users::{Action, Change};
use crate::{
    Command, Cost, Draft, Meter, Outcome, Record, Refusal, Request, Sequencer, View, prefetch,
};

fn change(action: Action, user: &str, role: &str) -> Request {
    let permission = Permission { perm_type: 2, key: "a".into(), range_end: "b".into() };
    let change = Change::new(action, user, role).with_permission(Some(permission));
    let hash = if user == "keyless" { String::new() } else { format!("{action:?}") };
    Request::Command(Command::ChangeUsers(change.with_hash(hash))).by(Principal::operator())
}

/// Users are on since change 7, `app` may use the keys that begin with `a`, and lease 1 exists.
fn with_users() -> Serial {
    let mut model = Serial::default();
    model.run(&Request::Command(Command::Grant(LeaseGrantRequest { id: 1, ttl: 9 }))).unwrap();
    for (action, user, role) in [
        (Action::UserAdd, ROOT, ""),
        (Action::UserGrantRole, ROOT, ROOT),
        (Action::UserAdd, "app", ""),
        (Action::RoleAdd, "", "a"),
        (Action::RoleGrantPermission, "", "a"),
        (Action::UserGrantRole, "app", "a"),
        (Action::AuthEnable, "", ""),
        (Action::UserAdd, "keyless", ""),
        (Action::UserGrantRole, "keyless", "a"),
    ] {
        model.run(&change(action, user, role)).unwrap();
    }
    model
}

fn refusal_of<R>(outcome: &Outcome<R>) -> Option<Refusal> {
    if let Outcome::Refused { refusal, .. } = outcome { Some(*refusal) } else { None }
}

/// Reads for a request of `app`, sequences `other`, and then the request. It does so with a prefetch and with a draft.
fn refusals_after(other: &Request, request: Request) -> [Option<Refusal>; 2] {
    let (model, request) = (with_users(), request.by(Principal::named("app".into())));
    let (view, index) = (&model.state, model.next_index());
    [false, true].map(|is_drafted| {
        let mut sequencer = Sequencer::new(view.applied().index, ENTRY_BYTES_MAX);
        let (first, second, drafted) =
            (sequencer.begin(), sequencer.begin(), sequencer.begin_draft(&request));
        assert_eq!(
            refusal_of(&sequencer.evaluate(first, other, prefetch(view, other), index)),
            None
        );
        if !is_drafted {
            return refusal_of(&sequencer.evaluate(
                second,
                &request,
                prefetch(view, &request),
                index + 1,
            ));
        }
        let meter = Meter::new(Cost::UNLIMITED);
        let mut draft = Draft::new(view, &request, drafted.context(), ENTRY_BYTES_MAX, &meter);
        refusal_of(&sequencer.adopt(drafted, &request, &mut draft, index + 1, usize::MAX))
    })
}

#[test]
fn a_change_that_is_not_applied_yet_binds_prefetched_and_drafted_writes() {
    let after = |action, role, key| refusals_after(&change(action, "app", role), put(key, ""));
    assert_eq!(after(Action::UserRevokeRole, "a", "a1"), [Some(Refusal::PermissionDenied); 2]);
    assert_eq!(after(Action::RoleAdd, "unrelated", "a1"), [None; 2]);
    assert_eq!(after(Action::RoleAdd, "unrelated", "b1"), [Some(Refusal::PermissionDenied); 2]);
    // Its rows were not read, so the leader tries again.
    assert_eq!(after(Action::UserGrantRole, ROOT, "b1"), [Some(Refusal::Stale); 2]);
}

#[test]
fn a_key_that_has_just_been_attached_protects_its_lease() {
    let attach = |key: &'static str| {
        Request::Put(PutRequest { key: key.into(), lease: 1, ..PutRequest::default() })
    };
    let revoke = Request::Command(Command::Revoke(Revoke { id: 1, is_closed: false }));
    for request in [attach("a1"), revoke] {
        let refusals = refusals_after(&attach("b1").by(Principal::operator()), request);
        assert_eq!(refusals, [Some(Refusal::PermissionDenied); 2]);
    }
    assert_eq!(refusals_after(&attach("a2").by(Principal::operator()), attach("a1")), [None; 2]);
}

#[test]
fn only_a_whole_token_of_the_present_password_and_epoch_counts() {
    let mut model = with_users();
    let mut run = |token: &[u8]| {
        let request = put("a1", "").by(Principal::anonymous().with_token(token.to_vec().into()));
        assert_eq!(Record::of(&request).unwrap().decode().as_ref(), Ok(&request));
        model.run(&request).err()
    };
    let token = Token::issue("app", "UserAdd", 7, 99).unwrap();
    assert_eq!(run(&token), None);
    for at in 0..token.len() {
        let mut changed = token.to_vec();
        changed[at] ^= 1;
        assert_eq!([run(&changed), run(&token[..at])], [Some(Refusal::InvalidToken); 2]);
    }
    // HMAC pads its key with zeroes, so the last is what an empty hash would give.
    for (name, hash, epoch) in [("app", "other", 7), ("app", "UserAdd", 6), ("keyless", "\0", 7)] {
        assert_eq!(run(&Token::issue(name, hash, epoch, 99).unwrap()), Some(Refusal::InvalidToken));
    }
}

#[test]
fn an_application_cannot_make_itself_root_while_users_are_off() {
    let application = Principal::named("app".into());
    for principal in
        [application.with_token("any".into()), application, Principal::named("".into())]
    {
        let request = change(Action::UserAdd, ROOT, "").by(principal);
        assert_eq!(Serial::default().run(&request), Err(Refusal::NotAnOperator));
    }
}
