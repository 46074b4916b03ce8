//! Says which rights a request needs, and checks them against a [`Policy`].

use std::cell::OnceCell;

use bumpalo::Bump;
use bytes::Bytes;
use tidemark_log::{Entry, Index};
use tidemark_mutant::mutant;

use crate::auth::rights::Rights;
use crate::auth::{Holder, Policy, Principal, Use};
use crate::commands::Right;
use crate::commands::users::CheckRoot;
use crate::entry::kind;
use crate::ops::op::{Op, Put, Range, Txn};
use crate::request::request_ref::{Body, RequestRef};
use crate::rows::attachments::{Named, attached_key, is_of_hidden_key};
use crate::rows::key_set::End;
use crate::rows::keys::scan_while;
use crate::state::changed_rows::try_changes_in;
use crate::{
    Command, Cost, Effects, Keys, Meta, Refusal, Request, Row, Span, Table, Visitor, lease,
};

/// A user may have a thousand permissions, and a lease with one key must not take a scan for each.
const BOUNDED_SCANS_MAX: usize = 4;

/// Decoding so many bytes of a user or a role costs about as much as visiting one row.
const POLICY_BYTES_PER_ROW: usize = 16;

/// Whether a request may be made, and what that depends on besides the policy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Allowed,
    /// It is allowed unless other keys are attached to the leases that it names.
    AllowedSoFar,
    /// It is refused for the key of this row of [`Table::Attachments`].
    Blocked(Vec<u8>),
    /// It is refused for this lease, which is in the quarantine, and is not open.
    LacksLease(i64),
    Refused(Refusal),
}

impl Verdict {
    /// Judges a request. It reads `attachments`, and the rows of leases, only if the request names a lease.
    pub fn of(request: &RequestRef<'_>, policy: &Policy, attachments: &impl Keys) -> Self {
        Self::with_cost(request, policy, attachments).0
    }

    /// Like [`Self::of`], and also says what the search of the user's roles has cost.
    pub fn with_cost(
        request: &RequestRef<'_>,
        policy: &Policy,
        attachments: &impl Keys,
    ) -> (Self, Cost) {
        let mut steps = 0;
        let verdict = judge(request, policy, attachments, &mut steps).unwrap_or_else(Self::Refused);
        let obstacle = verdict.check().ok().and_then(|()| {
            let refusal = obstacle_to(request, policy).map(Self::Refused);
            refusal.or_else(|| lease_in_doubt(request, policy, attachments))
        });
        (obstacle.unwrap_or(verdict), Cost::of_rows(steps))
    }

    /// Whether an entry that leaves the policy alone can change it.
    pub fn rests_on_rows(&self) -> bool {
        matches!(self, Self::AllowedSoFar | Self::Blocked(_) | Self::LacksLease(_))
    }

    pub fn check(&self) -> Result<(), Refusal> {
        match self {
            Self::Allowed | Self::AllowedSoFar => Ok(()),
            Self::Blocked(_) => Err(Refusal::PermissionDenied),
            Self::LacksLease(_) => Err(Refusal::LeaseInDoubt),
            Self::Refused(refusal) => Err(*refusal),
        }
    }
}

/// The attachments and the leases of the view that a verdict is known to rest on. Later entries can be laid over them.
impl Keys for Verdict {
    fn range_tombstones(&self) -> &crate::RangeTombstones {
        crate::RangeTombstones::NONE
    }

    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        match self {
            Self::LacksLease(id) if span == Span::Key(&id.to_be_bytes()) => Ok(()),
            _ if table == Table::Leases => {
                visit(Row::new(table, span.start(), Meta::default(), &[]))
            }
            Self::Blocked(key) if table == Table::Attachments && span.contains(key) => {
                visit(Row::new(table, key, Meta::default(), &[]))
            }
            _ => Ok(()),
        }
    }

    fn value(&self, _: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        unreachable!("each of its rows comes with its value")
    }
}

impl CheckRoot {
    /// What it would answer under this policy.
    pub fn under(&self, policy: &Policy, principal: &Principal) -> Result<(), Refusal> {
        let request = Request::Command(Command::CheckRoot(self.clone())).by(principal.clone());
        Verdict::of(&RequestRef::of(&request, &Bump::new()), policy, &Verdict::Allowed).check()
    }
}

/// Why nobody may make this request under this policy, if that is so.
fn obstacle_to(request: &RequestRef<'_>, policy: &Policy) -> Option<Refusal> {
    let quarantine = policy.quarantine();
    match &request.body {
        Body::Op(op) => quarantine.is_read_by(op).then_some(Refusal::RowsMissing),
        Body::Page(range) => quarantine.overlaps(range.span()).then_some(Refusal::RowsMissing),
        // A lease may have had keys anywhere.
        Body::Command(Command::TimeToLive(it)) => {
            (it.keys && quarantine.overlaps(Span::From(b""))).then_some(Refusal::RowsMissing)
        }
        Body::Command(Command::ListLeases(_)) => {
            quarantine.has_leases().then_some(Refusal::LeaseInDoubt)
        }
        Body::Command(Command::ChangeUsers(change)) => {
            (change.adds() && policy.is_full()).then_some(Refusal::PolicyFull)
        }
        Body::Command(_) => None,
    }
}

/// Nobody is told that a lease in the quarantine has expired. It serves again once it has been granted again.
///
/// Alice renews her lease, and the block with its row is then destroyed. "Expired" would come before her TTL has passed.
fn lease_in_doubt(request: &RequestRef<'_>, policy: &Policy, keys: &impl Keys) -> Option<Verdict> {
    let (quarantine, mut ids) = (policy.quarantine(), Vec::new());
    match &request.body {
        _ if !quarantine.has_leases() => {}
        Body::Op(op) => op.add_leases_to(&mut ids),
        Body::Command(Command::Renew(it)) => ids.clone_from(&it.ids),
        Body::Command(Command::TimeToLive(it)) => ids.push(it.id),
        Body::Command(Command::CheckOpen(it)) => ids.push(it.id),
        Body::Command(_) | Body::Page(_) => {}
    }
    let mut in_doubt = ids.into_iter().filter(|id| quarantine.has_lease(*id));
    in_doubt.find_map(|id| match lease::check_open(keys, id) {
        Ok(()) => None,
        Err(Refusal::LeaseNotFound) => Some(Verdict::LacksLease(id)),
        Err(refusal) => Some(Verdict::Refused(refusal)),
    })
}

fn judge(
    request: &RequestRef<'_>,
    policy: &Policy,
    keys: &impl Keys,
    steps: &mut usize,
) -> Result<Verdict, Refusal> {
    let principal = &request.principal;
    let right = if let Body::Command(it) = request.body { Some(it.right()) } else { None };
    match right {
        Some(Right::Anyone) => return Ok(Verdict::Allowed),
        // Otherwise any application could make itself root, and then remove members.
        Some(Right::Operator | Right::OperatorOr(_))
            if !policy.is_on() && principal.is_application() =>
        {
            return Err(Refusal::NotAnOperator);
        }
        _ if !policy.is_on() => return Ok(Verdict::Allowed),
        _ => check_is_current(request)?,
    }
    let holder = policy.identify(principal)?;
    if holder.is_root() {
        return Ok(Verdict::Allowed);
    }
    let mut check = Check { holder, rights: Default::default(), leases: Vec::new() };
    let verdict = check.request(request).and_then(|()| check.keys_of_leases(keys));
    *steps = check.rights.iter().filter_map(OnceCell::get).map(Rights::steps).sum();
    verdict
}

/// A user's read is never judged by a policy that may be stale.
///
/// A node is cut off, and the others revoke a permission. If that node served a serializable read, the
/// user would go on reading there after the revocation was acknowledged.
fn check_is_current(request: &RequestRef<'_>) -> Result<(), Refusal> {
    mutant!(TrustStalePolicy => return Ok(()));
    let may_be_stale = request.principal.name().is_some() && request.is_serializable;
    if may_be_stale { Err(Refusal::UsersJustEnabled) } else { Ok(()) }
}

/// The first attachment of a lease whose key `rights` do not cover.
///
/// It skips to the end of each permission that it meets, so a lease's thousandth key costs no more than its second. Its first
/// scans also end where the next permission begins. Otherwise each put would step over every key that the lease once had.
fn first_forbidden(
    rights: &Rights<'_>,
    lease: Named,
    keys: &impl Keys,
) -> Result<Option<Vec<u8>>, Refusal> {
    mutant!(IgnoreKeysOfLease => return Ok(None));
    let (all, mut from, mut scans) = (lease.attachments(), &[][..], 0);
    let mut end_of_right = rights.end_of_right(from);
    loop {
        match end_of_right {
            None => scans += 1,
            Some(End::Open) => return Ok(None),
            Some(End::Before(end)) => {
                (from, end_of_right) = (end, rights.end_of_right(end));
                continue;
            }
        }
        let next = rights.start_of_next_right(from).filter(|_| scans <= BOUNDED_SCANS_MAX);
        let (start, mut found) = ([all.start(), from].concat(), None);
        let end = next.map(|next| [all.start(), next].concat());
        let end = end.as_deref().or(all.end());
        let rest = end.map_or(Span::From(&start), |end| Span::Between(&start, end));
        scan_while(keys, (Table::Attachments, rest), |row| {
            if is_of_hidden_key(row, keys.range_tombstones()) {
                return Ok(true);
            }
            let attachment = row.key;
            found = Some(attachment.to_vec());
            Ok(false)
        })?;
        let Some(key) = found.as_deref().map(attached_key).or(next) else { return Ok(None) };
        end_of_right = rights.end_of_right(key);
        if end_of_right.is_none() {
            return Ok(found);
        }
    }
}

/// One pass over the request of somebody who is not root.
struct Check<'a> {
    holder: Holder<'a>,
    /// Those for each use, once they are needed.
    rights: [OnceCell<Rights<'a>>; 2],
    /// The leases to all of whose keys it needs a right.
    leases: Vec<(Named, Use)>,
}

impl<'a> Check<'a> {
    fn rights(&self, used: Use) -> &Rights<'a> {
        self.rights[used as usize].get_or_init(|| self.holder.rights(used))
    }

    fn keys_of_leases(&mut self, keys: &impl Keys) -> Result<Verdict, Refusal> {
        self.leases.sort_unstable();
        self.leases.dedup();
        for &(lease, used) in &self.leases {
            if let Some(attachment) = first_forbidden(self.rights(used), lease, keys)? {
                return Ok(Verdict::Blocked(attachment));
            }
        }
        Ok(if self.leases.is_empty() { Verdict::Allowed } else { Verdict::AllowedSoFar })
    }

    fn request(&mut self, request: &RequestRef<'_>) -> Result<(), Refusal> {
        let is_allowed = match &request.body {
            Body::Op(Op::Txn(txn)) => self.txn(txn),
            Body::Op(op) => self.op(op),
            Body::Page(range) => self.range(range),
            Body::Command(command) => match command.right() {
                Right::Anyone | Right::User => self.holder.is_user(),
                Right::KeysOfLeases(used) => {
                    self.leases.extend(command.leases().into_iter().map(|lease| (lease, used)));
                    self.holder.is_user()
                }
                _ if !self.holder.is_user() => return Err(Refusal::UserNotFound),
                Right::OwnUser(name) => request.principal.name() == Some(name.as_bytes()),
                Right::OwnRole(role) | Right::OperatorOr(role) => self.holder.has_role(role),
                Right::Root | Right::Operator => false,
            },
        };
        if is_allowed { Ok(()) } else { Err(Refusal::PermissionDenied) }
    }

    fn range(&self, range: &Range<&[u8]>) -> bool {
        self.rights(Use::Read).cover(range.span())
    }

    /// Whoever attaches a key to a lease must be able to revoke that. Otherwise a stranger's key would take
    /// that right from the lease's holder.
    fn put(&mut self, put: &Put<'_>) -> bool {
        let lease = Named::alone(put.lease);
        if put.lease != 0 && self.leases.last().is_none_or(|(last, _)| *last != lease) {
            self.leases.push((lease, Use::Write));
        }
        self.replace(Span::Key(put.key), put.prev_kv)
    }

    /// A write that returns what it replaces is a read too.
    fn replace(&self, span: Span<'_>, prev_kv: bool) -> bool {
        mutant!(PreviousRowNeedsNoRight => return self.rights(Use::Write).cover(span));
        self.rights(Use::Write).cover(span) && (!prev_kv || self.rights(Use::Read).cover(span))
    }

    /// Both branches count, at every depth. A compare is a read, since a few of them reveal any value.
    fn txn(&mut self, txn: &Txn<'_>) -> bool {
        let may_compare = txn.compare.iter().all(|compare| {
            mutant!(CompareNeedsNoRight => return true);
            self.rights(Use::Read).cover(compare.span())
        });
        may_compare && txn.ops().all(|op| self.op(op))
    }

    fn op(&mut self, op: &Op<'_>) -> bool {
        match op {
            Op::Range(range) => self.range(range),
            Op::Put(put) => self.put(put),
            Op::Delete(delete) => self.replace(delete.span(), delete.prev_kv),
            Op::Add(add) => self.replace(Span::Key(add.key), true),
            Op::Txn(inner) => {
                mutant!(NestedTxnNeedsNoRight => return true);
                self.txn(inner)
            }
        }
    }
}

/// Whether an entry changes users or roles. That takes a look at its first effect only.
pub fn changes_policy(entry: &Entry) -> bool {
    entry.kind == kind::EFFECTS && begins_with_policy(&entry.payload)
}

impl Policy {
    /// Applies an entry that [changes it](changes_policy).
    pub fn apply_entry(&mut self, index: Index, payload: &Bytes) {
        for effect in Effects::new(index, payload.clone()) {
            let effect = effect.expect("a sequencer encoded these");
            self.apply(&effect.key, effect.content.as_ref().map(|(_, value)| &value[..]));
        }
    }
}

fn begins_with_policy(payload: &[u8]) -> bool {
    try_changes_in(payload).next().flatten().is_some_and(|first| first.table == Table::Auth)
}

/// A verdict that was reached off the sequencer, and the view that it was reached under.
#[derive(Clone, Copy)]
pub(crate) struct Judged<'a> {
    pub verdict: &'a Verdict,
    pub policy: &'a Policy,
    pub at: Index,
}

/// The last change that a sequencer has made to the policy. A view may lack it.
#[derive(Debug, Default)]
pub(crate) struct SequencedPolicy {
    changed_at: Index,
    policy: Policy,
}

impl SequencedPolicy {
    /// Notes the entry at `index`, whose request was `judged` under some earlier view. Returns what that has cost.
    pub fn note(&mut self, index: Index, payload: &Bytes, judged: Judged<'_>) -> Cost {
        if !begins_with_policy(payload) {
            return Cost::default();
        }
        if self.changed_at <= judged.at {
            self.policy = judged.policy.clone();
        }
        self.changed_at = index;
        self.policy.apply_entry(index, payload);
        Cost::of_rows(payload.len() / POLICY_BYTES_PER_ROW)
    }

    /// A verdict stands only if the policy has not changed since its view.
    ///
    /// A revocation is acknowledged, and the store has yet to apply it. The next write is prefetched from
    /// a view that still allows it.
    pub fn has_changed_since(&self, at: Index) -> bool {
        mutant!(WriteUnderOldPolicy => return false);
        self.changed_at > at
    }

    /// Judges a request again at the end of the log. `attachments` are the entries since its view, laid
    /// over its verdict. It is refused as stale if it is now allowed what was not read for it.
    pub fn confirm(
        &self,
        request: &RequestRef<'_>,
        Judged { verdict, policy, at }: Judged<'_>,
        attachments: &impl Keys,
        spend: impl FnOnce(Cost),
    ) -> Result<(), Refusal> {
        let has_changed = self.has_changed_since(at);
        let policy = if has_changed { &self.policy } else { policy };
        let (now, cost) = Verdict::with_cost(request, policy, attachments);
        spend(cost);
        now.check()?;
        let lacks_rows = verdict.check().is_err() || (has_changed && now == Verdict::AllowedSoFar);
        if lacks_rows { Err(Refusal::Stale) } else { Ok(()) }
    }
}
