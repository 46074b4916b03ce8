//! How a gRPC call ends: a code and a message, carried in the response's trailers.

use http::{HeaderMap, HeaderName, HeaderValue};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode, utf8_percent_encode};

/// Tidemark's errors contain these words when a write certainly did not happen.
pub const NOT_APPLIED: &str = "not applied";
/// Tidemark's errors contain these words when a write may have happened.
pub const OUTCOME_UNKNOWN: &str = "outcome unknown";

const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

/// gRPC's status codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Code {
    /// Success.
    Ok = 0,
    /// The caller gave up.
    Cancelled = 1,
    /// No other code fits.
    Unknown = 2,
    /// The request is wrong in any state.
    InvalidArgument = 3,
    /// Time ran out; the call may still take effect.
    DeadlineExceeded = 4,
    /// What the request names does not exist.
    NotFound = 5,
    /// What the request would create exists.
    AlreadyExists = 6,
    /// The caller may not do this.
    PermissionDenied = 7,
    /// A limit on size or load was reached.
    ResourceExhausted = 8,
    /// The request is wrong in the present state.
    FailedPrecondition = 9,
    /// A concurrent change got in the way.
    Aborted = 10,
    /// The revision is compacted or in the future.
    OutOfRange = 11,
    /// The method or option is not served.
    Unimplemented = 12,
    /// The server broke one of its own rules.
    Internal = 13,
    /// The server cannot serve this now.
    Unavailable = 14,
    /// Data is lost or damaged.
    DataLoss = 15,
    /// The caller did not prove who it is.
    Unauthenticated = 16,
}

impl Code {
    const ALL: [Self; 17] = [
        Self::Ok,
        Self::Cancelled,
        Self::Unknown,
        Self::InvalidArgument,
        Self::DeadlineExceeded,
        Self::NotFound,
        Self::AlreadyExists,
        Self::PermissionDenied,
        Self::ResourceExhausted,
        Self::FailedPrecondition,
        Self::Aborted,
        Self::OutOfRange,
        Self::Unimplemented,
        Self::Internal,
        Self::Unavailable,
        Self::DataLoss,
        Self::Unauthenticated,
    ];

    /// The code with this number. As gRPC asks, a number that it does not define is `Unknown`.
    pub fn from_number(number: usize) -> Self {
        Self::ALL.get(number).copied().unwrap_or(Self::Unknown)
    }

    /// Reads the value of `grpc-status`.
    pub fn parse(value: &[u8]) -> Option<Self> {
        str::from_utf8(value).ok()?.parse().ok().map(Self::from_number)
    }
}

/// The outcome of a call, as the server reports it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code:?}: {message}")]
pub struct Status {
    /// What programs act on.
    pub code: Code,
    /// What people read.
    pub message: String,
}

impl Status {
    /// The end of a call that succeeded.
    pub const OK: Self = Self { code: Code::Ok, message: String::new() };

    /// A status with this code and message.
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// Adds this status to a response's trailers, or to its headers if it has no body.
    pub fn write_to(&self, headers: &mut HeaderMap) {
        let code = match self.code {
            Code::Ok => HeaderValue::from_static("0"),
            code => HeaderValue::from(code as u16),
        };
        headers.insert(const { HeaderName::from_static("grpc-status") }, code);
        if !self.message.is_empty() {
            let escaped = utf8_percent_encode(&self.message, ESCAPED).to_string();
            let message = HeaderValue::try_from(escaped).expect("only visible ASCII is left");
            headers.insert("grpc-message", message);
        }
    }

    /// The status in these headers or trailers, if they hold one.
    pub fn read_from(headers: &HeaderMap) -> Option<Self> {
        let code = Code::parse(headers.get("grpc-status")?.as_bytes())?;
        let escaped = headers.get("grpc-message").map_or(&[][..], HeaderValue::as_bytes);
        Some(Self::new(code, Self::unescape(escaped)))
    }

    /// Reads the value of `grpc-message`.
    pub fn unescape(value: &[u8]) -> String {
        percent_decode(value).decode_utf8_lossy().into_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_status_survives_the_trailers() {
        for code in Code::ALL {
            let status = Status::new(code, "100%41 full\n\u{7f}caf\u{e9}");
            let mut trailers = HeaderMap::new();
            status.write_to(&mut trailers);
            assert_eq!(Status::read_from(&trailers), Some(status));
        }
    }
}
