//! The two forms in which a write reaches the evaluator.

use bumpalo::Bump;

use crate::request::request_ref::RequestRef;
use crate::{RecordRef, RecordStart, Refusal, Request};

/// Where a request lies.
#[derive(Clone, Copy, Debug)]
pub enum Source<'a> {
    /// It has been decoded and validated.
    Request(&'a Request),
    /// It is a plain write, and is read in place.
    Record(RecordRef<'a>),
}

impl<'a> Source<'a> {
    /// Where it begins, if it is a record.
    pub(crate) fn start(self) -> RecordStart {
        if let Self::Record(record) = self { record.start } else { RecordStart::default() }
    }

    pub(crate) fn read(self, arena: &'a Bump) -> Result<RequestRef<'a>, Refusal> {
        match self {
            Self::Request(request) => Ok(RequestRef::of(request, arena)),
            Self::Record(record) => record.read(arena),
        }
    }
}
