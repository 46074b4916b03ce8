//! A *record* is a [plain write](Request::is_plain_write) in the bytes in which it was forwarded.
//!
//! The leader's driver queues a record without reading it. The thread that prefetches its rows decodes it,
//! prepares its entry and frees the decoded request, all while that is in its own cache.

use bytes::Bytes;

use crate::{Refusal, Request};

/// A plain write that has not been decoded.
#[derive(Clone, Debug)]
pub struct Record {
    /// What [`Request::encode`] wrote.
    pub bytes: Bytes,
    /// What its sender says of [`Request::may_put`].
    pub may_put: bool,
}

impl Record {
    /// The request, unless it is invalid or is not what its sender said.
    pub fn decode(&self) -> Result<Request, Refusal> {
        let request = Request::decode(self.bytes.clone())?;
        let is_as_said = request.validate_parts().is_ok()
            && request.is_plain_write()
            && request.may_put() == self.may_put;
        if is_as_said { Ok(request) } else { Err(Refusal::Malformed) }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb::RangeRequest;

    use super::*;
    use crate::testing::put;

    #[test]
    fn a_record_must_be_what_its_sender_said() {
        let decoded = |request: Request, may_put| {
            let mut bytes = Vec::new();
            request.encode(&mut bytes);
            Record { bytes: bytes.into(), may_put }.decode()
        };
        assert_eq!(decoded(put("slot", "sold"), true), Ok(put("slot", "sold")));
        let read = Request::Range(RangeRequest { key: "slot".into(), ..RangeRequest::default() });
        for (request, may_put) in
            [(put("slot", "sold"), false), (put("", "sold"), true), (read, false)]
        {
            assert_eq!(decoded(request, may_put), Err(Refusal::Malformed));
        }
    }
}
