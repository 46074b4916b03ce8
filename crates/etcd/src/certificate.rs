//! Reads the fields of a certificate that rustls does not show. Nothing else parses one a second time.
//!
//! It must take whatever rustls and etcd take. A stricter parser would stop a node for its authority's name, or make a
//! client anonymous. So names are compared as their bytes, as rustls compares them.

use std::fmt;
use std::time::{Duration, SystemTime};

use x509_parser::asn1_rs::{Any, Tag};
use x509_parser::prelude::{
    ASN1Time, AttributeTypeAndValue, FromDer, X509Certificate, X509Name, X509Version,
};

/// What a certificate says.
#[derive(Debug)]
pub struct Fields {
    /// Whom it was issued to.
    pub subject: Name,
    /// Who has signed it.
    pub issuer: Name,
    /// The subject's common name, which may be empty. Of several it is the last, as in etcd.
    pub common_name: Vec<u8>,
    /// The start of its validity, but no earlier than 1970.
    pub not_before: SystemTime,
    /// Likewise its end.
    pub not_after: SystemTime,
    /// What it may sign, if it is an authority's and its limits can be read.
    pub(crate) powers: Option<Powers>,
}

/// The limits of an authority.
#[derive(Debug)]
pub(crate) struct Powers {
    /// How many authorities may stand between it and a certificate.
    pub intermediates_max: Option<u32>,
    pub signs_clients: bool,
    pub signs_servers: bool,
}

/// The name of a subject or an issuer, as it is encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name(Vec<u8>);

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        X509Name::from_der(&self.0).map_or(Ok(()), |(_, name)| name.fmt(f))
    }
}

impl Fields {
    /// Returns `None` if these bytes are not a certificate in DER.
    pub fn of(certificate: &[u8]) -> Option<Self> {
        let (_, parsed) = X509Certificate::from_der(certificate).ok()?;
        is_read_whole(parsed.subject()).then_some(())?;
        let time = |it: ASN1Time| {
            SystemTime::UNIX_EPOCH + Duration::from_secs(it.timestamp().try_into().unwrap_or(0))
        };
        Some(Self {
            subject: Name(parsed.subject().as_raw().to_vec()),
            issuer: Name(parsed.issuer().as_raw().to_vec()),
            common_name: parsed.subject().iter_common_name().last().map(text).unwrap_or_default(),
            not_before: time(parsed.validity().not_before),
            not_after: time(parsed.validity().not_after),
            powers: powers(&parsed),
        })
    }
}

/// The parser ends a name, or a part of it, in silence at the first thing that it cannot read.
///
/// An authority signs `CN=root`, an empty part and `CN=app`, which is "app" to it and to etcd. Its holder would be root here.
fn is_read_whole(name: &X509Name<'_>) -> bool {
    fn inside(element: &[u8]) -> Option<Vec<&[u8]>> {
        let (mut rest, mut all) = (Any::from_der(element).ok()?.1.data, Vec::new());
        while !rest.is_empty() {
            all.push(rest);
            rest = Any::from_der(rest).ok()?.0;
        }
        Some(all)
    }
    let count = |parts: Vec<&[u8]>| parts.into_iter().map(|it| Some(inside(it)?.len())).sum();
    inside(name.as_raw()).and_then(count) == Some(name.iter_attributes().count())
}

fn powers(certificate: &X509Certificate<'_>) -> Option<Powers> {
    let constraints = certificate.basic_constraints().ok()?.map(|it| it.value);
    // Version 1 has no way to say it.
    let is_authority =
        certificate.version() == X509Version::V1 || constraints.is_some_and(|it| it.ca);
    let may_sign = certificate.key_usage().ok()?.is_none_or(|it| it.value.key_cert_sign());
    let purposes = certificate.extended_key_usage().ok()?.map(|it| it.value);
    (is_authority && may_sign).then(|| Powers {
        intermediates_max: constraints.and_then(|it| it.path_len_constraint),
        signs_clients: purposes.is_none_or(|it| it.any || it.client_auth),
        signs_servers: purposes.is_none_or(|it| it.any || it.server_auth),
    })
}

/// The attribute in UTF-8, if it is a `BMPString`. The other kinds of string are taken as they are.
fn text(attribute: &AttributeTypeAndValue<'_>) -> Vec<u8> {
    let value = attribute.attr_value();
    if value.tag() != Tag::BmpString {
        return value.data.to_vec();
    }
    let (units, []) = value.data.as_chunks() else { return Vec::new() };
    let units: Vec<_> = units.iter().copied().map(u16::from_be_bytes).collect();
    // Some tools end it with a zero.
    String::from_utf16(units.strip_suffix(&[0]).unwrap_or(&units)).unwrap_or_default().into()
}
