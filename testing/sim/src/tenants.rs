//! The services that share the slots under different rights, and the operator who keeps changing those.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Permission, PutRequest, RequestOp, TxnRequest};
use tidemark_kv::auth::{Principal, ROOT, Token};
use tidemark_kv::users::{Action, Change};
use tidemark_kv::{Command, MemoryState, Request};

use crate::checks::rights::{epoch, role, user};
use crate::clients::CallId;
use crate::random::pick;

const USERS: [&str; 2] = ["sales", "reports"];
const ROLES: [&str; 2] = ["left", "right"];
/// The bounds of the permissions. The slots and the receipt lie between them.
const BOUNDS: [&str; 5] = ["a", "b", "c", "r", "{"];

/// The operator's next change. `state` is the last committed one, so that most changes succeed.
pub fn draw_change(state: &MemoryState, call: CallId, rng: &mut Rng) -> Request {
    let (name, role_name) = (pick(rng, USERS), pick(rng, ROLES));
    let of = |action, name| Change::new(action, name, role_name).with_hash(format!("hash {call}"));
    let change = match (user(state, ROOT), user(state, name), role(state, role_name)) {
        (None, ..) => of(Action::UserAdd, ROOT),
        (Some(root), ..) if root.roles.is_empty() => Change::new(Action::UserGrantRole, ROOT, ROOT),
        (_, None, _) => of(Action::UserAdd, name),
        (.., None) => of(Action::RoleAdd, name),
        (.., Some(role)) => match rng.u8(..48) {
            0 => of(pick(rng, [Action::AuthDisable, Action::UserDelete, Action::RoleDelete]), name),
            1..4 => of(Action::UserChangePassword, name),
            4..8 => of(Action::UserRevokeRole, name),
            8..18 => of(Action::UserGrantRole, name),
            18..24 => of(Action::AuthEnable, name),
            24..36 => {
                of(Action::RoleRevokePermission, name).with_permission(rng.choice(role.permissions))
            }
            _ => of(Action::RoleGrantPermission, name).with_permission(Some(draw_permission(rng))),
        },
    };
    Request::Command(Command::ChangeUsers(change)).by(Principal::operator())
}

fn draw_permission(rng: &mut Rng) -> Permission {
    let first = if rng.bool() { 0 } else { rng.usize(..BOUNDS.len() - 1) };
    let bound = BOUNDS[rng.usize(first + 1..BOUNDS.len())];
    let range_end = pick(rng, ["", "\0", bound, bound]).into();
    Permission { perm_type: pick(rng, [0, 1, 2, 2]), key: BOUNDS[first].into(), range_end }
}

/// The tokens that have been issued so far.
#[derive(Default)]
pub struct Tenants {
    tokens: Vec<Bytes>,
}

impl Tenants {
    /// Has some service make a request, at times in a form that needs other rights.
    pub fn sign(&mut self, request: Request, state: &MemoryState, rng: &mut Rng) -> Request {
        let name = pick(rng, USERS);
        let current =
            user(state, name).and_then(|it| Token::issue(name, &it.hash, epoch(state), 0));
        self.tokens.extend(current.clone());
        let token = if rng.u8(..4) == 0 { rng.choice(&self.tokens).cloned() } else { current };
        let principal = match (rng.u8(..12), token) {
            (0, _) => Principal::anonymous(),
            (1..3, _) => Principal::operator(),
            (3..8, Some(token)) => Principal::anonymous().with_token(token),
            // Its node has not heard that users are on.
            (8..10, _) => Principal::named(name.into()),
            _ => Principal::named(name.into()).confirmed(),
        };
        let request = match request {
            Request::Put(put) if rng.bool() => Request::Put(PutRequest { prev_kv: false, ..put }),
            Request::Txn(txn) if !txn.compare.is_empty() && rng.bool() => {
                let txn = TxnRequest { failure: Vec::new(), ..txn };
                let success = vec![RequestOp { request: Some(Op::RequestTxn(txn.clone())) }];
                Request::Txn(if rng.bool() {
                    txn
                } else {
                    TxnRequest { success, ..TxnRequest::default() }
                })
            }
            request => request,
        };
        request.by(principal)
    }
}
