//! A *principal* is who made a request, as far as the node that received it can tell without any state.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{decode_varint, encode_varint, encoded_len_varint};

use super::token::Token;

/// The low bits of the first byte say what follows it.
const PROOF_MASK: u8 = 0x0f;
const NOTHING: u8 = 0;
const OPERATOR: u8 = 1;
const NAME: u8 = 2;
const TOKEN: u8 = 3;
/// The connection has a certificate, and it is not the operator's.
const IS_APPLICATION: u8 = 0x10;
const IS_CONFIRMED: u8 = 0x20;

/// Who made a request. Members trust each other to say so truly.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Principal {
    flags: u8,
    proof: Bytes,
}

pub(super) enum Proof<'a> {
    Nothing,
    Operator,
    /// The common name of a certificate that the receiving node has verified.
    Name(&'a [u8]),
    /// It is `None` if the token is malformed or has expired.
    Token(Option<Token<'a>>),
}

impl Principal {
    /// A client that has shown nothing.
    pub const fn anonymous() -> Self {
        Self { flags: NOTHING, proof: Bytes::new() }
    }

    /// A client with the operator's certificate, or a node that acts for itself. No policy limits it.
    pub const fn operator() -> Self {
        Self { flags: OPERATOR, proof: Bytes::new() }
    }

    /// A client with any other certificate.
    pub fn named(common_name: Bytes) -> Self {
        let kind = if common_name.is_empty() { NOTHING } else { NAME };
        Self { flags: kind | IS_APPLICATION, proof: common_name }
    }

    /// The same client when it shows a token. As in etcd, that goes before its certificate. An empty one admits to
    /// no more than none does, so its reads need not be confirmed.
    #[must_use]
    pub fn with_token(&self, token: Bytes) -> Self {
        let confirmation = if token.is_empty() { 0 } else { IS_CONFIRMED };
        Self { flags: TOKEN | confirmation | self.flags & IS_APPLICATION, proof: token }
    }

    /// The same client with all its reads made linearizable, as they must be while users are on.
    #[must_use]
    pub fn confirmed(self) -> Self {
        Self { flags: self.flags | IS_CONFIRMED, ..self }
    }

    /// The user that it claims to be.
    pub fn name(&self) -> Option<&[u8]> {
        match self.proof() {
            Proof::Nothing | Proof::Operator => None,
            Proof::Name(name) => Some(name),
            Proof::Token(token) => token.map(Token::name),
        }
    }

    /// When its token says that it [expires](Token::expiry).
    pub fn token_expiry(&self) -> Option<u64> {
        if let Proof::Token(token) = self.proof() { token.map(Token::expiry) } else { None }
    }

    /// Whether it has shown a token, valid or not.
    pub fn has_token(&self) -> bool {
        self.flags & PROOF_MASK == TOKEN
    }

    /// Whether it has a certificate that is not the operator's.
    pub fn is_application(&self) -> bool {
        self.flags & IS_APPLICATION != 0
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.flags & IS_CONFIRMED != 0
    }

    pub(super) fn proof(&self) -> Proof<'_> {
        match self.flags & PROOF_MASK {
            OPERATOR => Proof::Operator,
            NAME => Proof::Name(&self.proof),
            TOKEN => Proof::Token(Token::parse(&self.proof)),
            _ => Proof::Nothing,
        }
    }

    pub(crate) fn encoded_len(&self) -> usize {
        1 + encoded_len_varint(self.proof.len() as u64) + self.proof.len()
    }

    pub(crate) fn encode(&self, out: &mut impl BufMut) {
        out.put_u8(self.flags);
        encode_varint(self.proof.len() as u64, out);
        out.put_slice(&self.proof);
    }

    /// Takes one from the front of `bytes`.
    pub(crate) fn decode(bytes: &mut Bytes) -> Option<Self> {
        let flags = bytes.try_get_u8().ok()?;
        let len = decode_varint(bytes).ok()? as usize;
        (len <= bytes.len()).then(|| Self { flags, proof: bytes.split_to(len) })
    }
}

/// It never shows a token, and escapes the name, which a client has chosen.
impl fmt::Debug for Principal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_BYTES_MAX: usize = 128;
        let name = self.name().unwrap_or_default();
        let name = String::from_utf8_lossy(&name[..name.len().min(SHOWN_BYTES_MAX)]);
        match self.proof() {
            Proof::Nothing => write!(f, "anonymous"),
            Proof::Operator => write!(f, "the operator"),
            Proof::Name(_) => write!(f, "{name:?} by certificate"),
            Proof::Token(Some(_)) => write!(f, "{name:?} by token"),
            Proof::Token(None) => write!(f, "an expired or malformed token"),
        }
    }
}
