//! The sequencer judges a write by the policy and the leases at its own index, whatever its view showed.

use std::cell::Cell;

use bytes::Bytes;
use tidemark_etcd::pb::{LeaseGrantRequest, Permission, PutRequest};

use crate::auth::{Principal, ROOT, Token};
use crate::lease::Revoke;
use crate::request::authorise::Verdict;
use crate::request::request_ref::RequestRef;
use crate::rows::attachments::Named;
use crate::testing::{ENTRY_BYTES_MAX, Serial, put};
use crate::users::{Action, Change};
use crate::{
    Command, Cost, Draft, Keys, Meta, Meter, Outcome, RangeTombstones, Record, Refusal, Request,
    Sequencer, Span, Table, View, Visitor, prefetch,
};

fn change(action: Action, user: &str, role: &str) -> Request {
    let permission = Permission { perm_type: 2, key: "a".into(), range_end: "b".into() };
    let change = Change::new(action, user, role).with_permission(Some(permission));
    let hash = if user == "keyless" { String::new() } else { format!("{action:?}") };
    Request::Command(Command::ChangeUsers(change.with_hash(hash))).by(Principal::operator())
}

/// Users are on since change 7, `app` may use the keys that begin with `a`, and lease 1 exists.
pub(super) fn with_users() -> Serial {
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

fn attach(key: u8) -> Request {
    Request::Put(PutRequest { key: vec![key].into(), lease: 1, ..PutRequest::default() })
}

#[test]
fn a_lease_may_be_used_only_if_all_its_keys_may_however_many_permissions_lie_between() {
    for seed in 0..500 {
        let (mut model, mut rng) = (with_users(), fastrand::Rng::with_seed(seed));
        let mut allowed = vec![b'a'];
        for _ in 0..rng.u8(..12) {
            let first = rng.u8(b'U'..b'm');
            let end = first + rng.u8(1..4);
            let (key, range_end) = (vec![first].into(), vec![end].into());
            let grant = Change::new(Action::RoleGrantPermission, "", "a")
                .with_permission(Some(Permission { perm_type: 2, key, range_end }));
            let grant = Request::Command(Command::ChangeUsers(grant));
            model.run(&grant.by(Principal::operator())).unwrap();
            allowed.extend(first..end);
        }
        let keys: Vec<_> = (0..rng.u8(..4)).map(|_| rng.u8(b'T'..b'q')).collect();
        for &key in &keys {
            model.run(&attach(key).by(Principal::operator())).unwrap();
        }
        let is_denied = keys.iter().any(|key| !allowed.contains(key));
        let refusal = model.run(&attach(b'a').by(Principal::named("app".into()))).err();
        assert_eq!(refusal, is_denied.then_some(Refusal::PermissionDenied), "seed {seed}");
    }
}

#[test]
fn the_keys_that_a_user_may_attach_are_not_scanned_for_its_rights() {
    /// It has no rows, and counts the scans that would step over the tombstone of this one.
    struct Emptied(Vec<u8>, Cell<usize>);
    impl Keys for Emptied {
        fn scan(&self, _: Table, span: Span<'_>, _: &mut Visitor<'_>) -> Result<(), Refusal> {
            self.1.update(|scans| scans + usize::from(span.contains(&self.0)));
            Ok(())
        }

        fn range_tombstones(&self) -> &RangeTombstones {
            RangeTombstones::NONE
        }

        fn value(&self, _: &[u8], _: Meta) -> Result<Bytes, Refusal> {
            unreachable!("it has no rows")
        }
    }
    let (model, request) = (with_users(), attach(b'a').by(Principal::named("app".into())));
    for (key, scans) in [("A", 1), ("a7", 0), ("b", 1)] {
        let attachment = [Named::alone(1).attachments().start(), key.as_bytes()].concat();
        let emptied = Emptied(attachment, Cell::new(0));
        assert_eq!(
            Verdict::of(
                &RequestRef::of(&request, &bumpalo::Bump::new()),
                model.state.policy(),
                &emptied
            ),
            Verdict::AllowedSoFar
        );
        assert_eq!(emptied.1.get(), scans, "{key}");
    }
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
fn a_replaced_hash_keeps_its_password_and_its_live_tokens_but_makes_no_others() {
    let mut model = with_users();
    let replace = Change::new(Action::ReplaceHashes, "", "").with_expiries(vec![97, 98]);
    model.run(&Request::Command(Command::ChangeUsers(replace)).by(Principal::operator())).unwrap();
    let admits = |model: &mut Serial, stored: &str, expiry| {
        let token = Token::issue_for("app", stored, "UserAdd", 7, expiry).unwrap();
        let answer = model.run(&put("a1", "").by(Principal::anonymous().with_token(token)));
        answer.inspect_err(|it| assert_eq!(*it, Refusal::InvalidToken)).is_ok()
    };
    assert!(admits(&mut model, &crate::auth::verifier::of("UserAdd"), 99));
    assert!(admits(&mut model, "UserAdd", 98));
    assert!(!admits(&mut model, "UserAdd", 99));
    model.run(&change(Action::UserChangePassword, "app", "")).unwrap();
    assert!(!admits(&mut model, "UserAdd", 98));
}

#[test]
fn once_barred_a_hash_that_was_stored_makes_no_token_and_its_password_needs_a_new_salt() {
    use crate::auth::verifier;
    for is_replaced in [false, true] {
        let (mut model, old, new) = (with_users(), verifier::of("UserAdd"), verifier::of("salted"));
        let run = |model: &mut Serial, change| {
            model
                .run(&Request::Command(Command::ChangeUsers(change)).by(Principal::operator()))
                .unwrap();
        };
        let admits = |model: &mut Serial, stored: &str, hash: &str| {
            let token = Token::issue_for("app", stored, hash, 7, 98).unwrap();
            model.run(&put("a1", "").by(Principal::anonymous().with_token(token))).is_ok()
        };
        let admits_forgery = |model: &mut Serial| {
            admits(model, "UserAdd", "UserAdd") || admits(model, &old, "UserAdd")
        };
        if is_replaced {
            run(&mut model, Change::new(Action::ReplaceHashes, "", "").with_expiries(vec![98]));
        }
        assert!(admits_forgery(&mut model));
        run(&mut model, Change::new(Action::BarExposed, "", ""));
        run(&mut model, Change::new(Action::UserGrantRole, "app", ROOT));
        assert!(!admits_forgery(&mut model));

        // The second is a login that has read the row before the first wrote it.
        for verifier in [new.clone(), verifier::of("late")] {
            let salting = Change::new(Action::ReplaceSalt, "app", "").with_hash(verifier);
            run(&mut model, salting.replacing(old.clone()));
            assert!(admits(&mut model, &new, "salted") && !admits_forgery(&mut model));
        }
    }
}

#[test]
fn hashes_are_replaced_although_their_users_have_more_roles_than_one_entry_holds() {
    let mut model = Serial::default();
    let roles: Vec<String> =
        (0..=ENTRY_BYTES_MAX / 100_000).map(|it| format!("{it:1000}")).collect();
    for role in &roles {
        model.run(&change(Action::RoleAdd, "", role)).unwrap();
    }
    for user in (0..128).map(|it| it.to_string()) {
        model.run(&change(Action::UserAdd, &user, "")).unwrap();
        for role in &roles {
            model.run(&change(Action::UserGrantRole, &user, role)).unwrap();
        }
    }
    let replace = Change::new(Action::ReplaceHashes, "", "");
    let replace = Request::Command(Command::ChangeUsers(replace)).by(Principal::operator());
    let first = model.next_index();
    model.run(&replace).unwrap();
    model.run(&replace).unwrap();
    assert_eq!(model.next_index(), first + 2);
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
