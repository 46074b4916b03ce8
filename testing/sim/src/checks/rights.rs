//! A model of users and roles. It reads the rows of a state, and tries each key that a request names against
//! each permission. Apart from making tokens, it shares no code with the check in `tidemark-kv`.

use prost::Message;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Permission, TxnRequest};
use tidemark_kv::auth::{Principal, Token};
use tidemark_kv::{Command, Keys, MemoryState, Request, Span, Table, Visible};

#[derive(Clone, PartialEq, Message)]
struct Settings {
    #[prost(uint64, tag = "2")]
    epoch: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct User {
    #[prost(string, tag = "1")]
    pub hash: String,
    #[prost(string, repeated, tag = "2")]
    pub roles: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Role {
    #[prost(message, repeated, tag = "1")]
    pub permissions: Vec<Permission>,
}

fn row<M: Message + Default>(state: &MemoryState, key: &str) -> Option<M> {
    let value = state.find_value(Table::Auth, key.as_bytes()).expect("memory can be read");
    value.map(|it| M::decode(it).expect("a row of that table can be decoded"))
}

/// It is zero while users are off.
pub fn epoch(state: &MemoryState) -> u64 {
    row::<Settings>(state, "settings").map_or(0, |it| it.epoch)
}

pub fn user(state: &MemoryState, name: &str) -> Option<User> {
    row(state, &format!("user/{name}"))
}

pub fn role(state: &MemoryState, name: &str) -> Option<Role> {
    row(state, &format!("role/{name}"))
}

/// Whether the policy of `state` has any say over this request.
pub fn is_limited(request: &Request, state: &MemoryState) -> bool {
    epoch(state) != 0 && *request.principal() != Principal::operator()
}

const READ: i32 = 0;
const WRITE: i32 = 1;
const BOTH: i32 = 2;

/// Whether `request` may be made right after `state`.
pub fn is_allowed(request: &Request, state: &MemoryState) -> bool {
    if !is_limited(request, state) {
        return true;
    }
    let Some(user) = user_of(request.principal(), state) else { return false };
    let roles = user.roles.iter().filter_map(|name| role(state, name));
    let rights = Rights { state, permissions: roles.flat_map(|it| it.permissions).collect() };
    match request.body().clone() {
        Request::Range(it) | Request::Page(it) => rights.allow(&Op::RequestRange(it)),
        Request::Put(it) => rights.allow(&Op::RequestPut(it)),
        Request::DeleteRange(it) => rights.allow(&Op::RequestDeleteRange(it)),
        Request::Add(it) => rights.allow(&Op::RequestAdd(it)),
        Request::Txn(it) => rights.allow(&Op::RequestTxn(it)),
        Request::Command(Command::Grant(_) | Command::ListLeases(_)) => true,
        Request::Command(Command::TimeToLive(it)) => !it.keys || rights.cover_lease(READ, it.id),
        Request::Command(Command::Revoke(it)) => rights.cover_lease(WRITE, it.id),
        Request::Command(Command::Close(it)) => rights.cover_lease(WRITE, it.id),
        Request::Command(Command::Renew(it)) => {
            it.ids.iter().all(|id| rights.cover_lease(WRITE, *id))
        }
        Request::Command(_) | Request::By(..) => false,
    }
}

fn user_of(principal: &Principal, state: &MemoryState) -> Option<User> {
    let name = str::from_utf8(principal.name()?).ok()?;
    let user = user(state, name)?;
    let valid = Principal::anonymous().with_token(Token::issue(name, &user.hash, epoch(state), 0)?);
    (!principal.has_token() || *principal == valid).then_some(user)
}

struct Rights<'a> {
    state: &'a MemoryState,
    permissions: Vec<Permission>,
}

impl Rights<'_> {
    fn allow(&self, op: &Op) -> bool {
        let replace = |key, end, shows: bool| {
            self.cover(WRITE, key, end) && (!shows || self.cover(READ, key, end))
        };
        match op {
            Op::RequestRange(it) => self.cover(READ, &it.key, &it.range_end),
            Op::RequestPut(it) => {
                replace(&it.key, &[], it.prev_kv)
                    && (it.lease == 0 || self.cover_lease(WRITE, it.lease))
            }
            Op::RequestDeleteRange(it) => replace(&it.key, &it.range_end, it.prev_kv),
            Op::RequestAdd(it) => replace(&it.key, &[], true),
            Op::RequestTxn(TxnRequest { compare, success, failure }) => {
                let mut ops = success.iter().chain(failure).filter_map(|it| it.request.as_ref());
                compare.iter().all(|it| self.cover(READ, &it.key, &it.range_end))
                    && ops.all(|op| self.allow(op))
            }
        }
    }

    /// Every bound has one byte. So a range is covered if all its keys of one byte are, and the key after each.
    fn cover(&self, kind: i32, key: &[u8], range_end: &[u8]) -> bool {
        let samples = (b'a'..=b'~').flat_map(|byte| [vec![byte], vec![byte, 0]]);
        let samples = samples.filter(|it| Span::new(key, range_end).contains(it));
        samples.chain([key.to_vec()]).all(|key| {
            let mut of_kind =
                self.permissions.iter().filter(|it| [kind, BOTH].contains(&it.perm_type));
            of_kind.any(|it| Span::new(&it.key, &it.range_end).contains(&key))
        })
    }

    /// A key that a large delete has hidden is gone, although its rows are stored until the sweep.
    fn cover_lease(&self, kind: i32, id: i64) -> bool {
        let mut is_covered = true;
        let scanned = Visible::of(self.state).scan(Table::Keys, Span::From(&[]), &mut |row| {
            is_covered &= row.meta.lease != id || self.cover(kind, row.key, &[]);
            Ok(())
        });
        scanned.expect("memory can be read");
        is_covered
    }
}
