//! Keeps requests away from the rows that a node knows to differ between members.

use std::borrow::Cow;

use bumpalo::Bump;

use crate::auth::{Policy, Principal};
use crate::request::authorise::Verdict;
use crate::request::request_ref::{Body, RequestRef};
use crate::{Refusal, Request, Span};

impl Request {
    /// Refuses a request that names a key whose row `differs` between members, before it can go to the leader.
    ///
    /// This node knows that the leader lacks a sale, and the leader does not. It would sell that slot again.
    pub fn check_rows_agree(
        &self,
        (policy, principal): (&Policy, &Principal),
        differs: impl Fn(Span<'_>) -> bool,
    ) -> Result<(), Refusal> {
        let arena = Bump::new();
        let request =
            RequestRef { principal: Cow::Borrowed(principal), ..RequestRef::of(self, &arena) };
        let names_one = match request.body {
            Body::Op(op) => op.names(&differs),
            Body::Page(range) => differs(range.span()),
            Body::Command(_) => false,
        };
        if !names_one {
            return Ok(());
        }
        // Whoever has no right to a key must not learn that it exists.
        Verdict::of(&request, policy, &Verdict::Allowed).check().and(Err(Refusal::RowsDiffer))
    }
}
