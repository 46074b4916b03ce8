//! Many roles or permissions cost bounded memory, and work that is bounded and counted.

use prost::Message;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{LeaseGrantRequest, Permission, PutRequest, RequestOp, TxnRequest};

use crate::auth::rows::{RoleRow, UserRow};
use crate::auth::{Principal, locked_row};
use crate::testing::{ENTRY_BYTES_MAX, Serial};
use crate::users::{Action, Change};
use crate::{Command, Cost, Draft, Meter, Outcome, Refusal, Request, Sequencer, Table, View};

fn voyage(number: usize) -> Permission {
    let [key, range_end] = ['/', '0'].map(|last| format!("voyage/{number}{last}").into());
    Permission { perm_type: 2, key, range_end }
}

fn set_row(model: &mut Serial, key: String, row: &impl Message) {
    model.write_row(Table::Auth, key.into(), Some(row.encode_to_vec().into()));
}

fn change(action: Action, role: &str) -> Request {
    let change = Change::new(action, "app", role).with_permission(Some(voyage(0)));
    Request::Command(Command::ChangeUsers(change))
}

/// The rows that the sequencer counts for adopting a draft of this write.
fn rows_spent_on(model: &Serial, request: &Request) -> usize {
    let mut sequencer = Sequencer::new(model.state.applied().index, ENTRY_BYTES_MAX);
    let (ticket, meter) = (sequencer.begin_draft(request), Meter::new(Cost::UNLIMITED));
    let mut draft = Draft::new(&model.state, request, ticket.context(), ENTRY_BYTES_MAX, &meter);
    let outcome = sequencer.adopt(ticket, request, &mut draft, model.next_index(), usize::MAX);
    assert!(matches!(outcome, Outcome::Write { .. }), "{outcome:?}");
    sequencer.take_spent().rows
}

#[test]
fn many_roles_are_counted_and_are_not_searched_for_each_key() {
    const ROLES: usize = 1000;
    let mut model = Serial::default();
    model.run(&Request::Command(Command::Grant(LeaseGrantRequest { id: 1, ttl: 9 }))).unwrap();
    let roles: Vec<_> = (0..ROLES).map(|number| format!("{number:04}")).collect();
    for (number, name) in roles.iter().enumerate() {
        set_row(&mut model, format!("role/{name}"), &RoleRow { permissions: vec![voyage(number)] });
    }
    set_row(&mut model, "user/app".into(), &UserRow { roles, ..UserRow::default() });
    model.write_row(Table::Auth, locked_row().0.into(), Some(locked_row().1));

    let [one, many] = [1, 4000].map(|count| {
        let hold = |number| {
            let key = format!("voyage/{}/{number}", number % ROLES).into();
            let put = PutRequest { key, lease: 1, ..PutRequest::default() };
            RequestOp { request: Some(Op::RequestPut(put)) }
        };
        let txn = TxnRequest { success: (0..count).map(hold).collect(), ..TxnRequest::default() };
        rows_spent_on(&model, &Request::Txn(txn).by(Principal::named("app".into())))
    });
    assert!(one >= ROLES, "one key counts as {one} rows");
    assert!(many <= 20 * (ROLES + 4000), "4,000 keys count as {many} rows");
}

#[test]
fn a_grant_counts_as_all_the_permissions_of_its_role() {
    let mut model = Serial::default();
    set_row(&mut model, "role/a".into(), &RoleRow { permissions: (0..2500).map(voyage).collect() });
    assert!(rows_spent_on(&model, &change(Action::RoleGrantPermission, "a")) >= 2500);
}

#[test]
fn a_stored_policy_of_any_size_opens_and_may_shrink_but_not_grow() {
    let mut model = Serial::default();
    let role = RoleRow { permissions: (0..50_000).map(voyage).collect() };
    for name in ["a", "b", "c", "d"] {
        set_row(&mut model, format!("role/{name}"), &role);
    }
    let mut refusal = |action, role| model.run(&change(action, role)).err();
    for action in
        [Action::RoleAdd, Action::UserAdd, Action::UserGrantRole, Action::RoleGrantPermission]
    {
        assert_eq!(refusal(action, "e"), Some(Refusal::PolicyFull));
    }
    assert_eq!(refusal(Action::RoleRevokePermission, "a"), None);
    assert_eq!(refusal(Action::RoleDelete, "a"), None);
    assert_eq!(refusal(Action::RoleAdd, "e"), None);
}
