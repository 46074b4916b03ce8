//! Works out until when a file of certificates can be used.
//!
//! Such files often carry an old intermediate or a cross-signature that nobody needs. So of several certificates
//! for one authority only the last to expire counts, and an authority that has expired already does not count.

use std::time::SystemTime;

use rustls::pki_types::CertificateDer;
use tidemark_etcd::certificate::{Fields, Name};

/// The time during which a node's own certificate is valid, with the intermediates that it depends on.
#[derive(Debug)]
pub(super) struct Validity {
    pub from: SystemTime,
    pub until: SystemTime,
    /// The authorities above the node's certificate for which the file has a valid certificate.
    pub issuers: Vec<Name>,
    /// The next authority, if the file has only expired certificates for it. Only those who trust that
    /// authority itself can then accept the chain, and a node does not know whom its clients trust.
    pub lapsed_issuer: Option<Name>,
}

impl Validity {
    /// Returns `None` if the node's own certificate, which comes first, cannot be parsed.
    pub fn of_chain(chain: &[CertificateDer<'_>], now: SystemTime) -> Option<Self> {
        let own = parse(chain.get(..1)?).pop()?;
        let others = parse(&chain[1..]);
        let from = own.not_before;
        let mut validity =
            Self { from, until: own.not_after, issuers: Vec::new(), lapsed_issuer: None };
        let mut name = &own.issuer;
        while let Some(issuer) = last_to_expire(&others, name)
            && !validity.issuers.contains(name)
        {
            if issuer.not_after < now {
                validity.lapsed_issuer = Some(name.clone());
                break;
            }
            validity.until = validity.until.min(issuer.not_after);
            validity.issuers.push(name.clone());
            name = &issuer.issuer;
        }
        Some(validity)
    }
}

/// When the next of these authorities expires, or when the last one did.
pub(super) fn next_expiry(
    authorities: &[CertificateDer<'_>],
    now: SystemTime,
) -> Option<SystemTime> {
    let all = parse(authorities);
    let each =
        || all.iter().filter_map(|it| last_to_expire(&all, &it.subject)).map(|it| it.not_after);
    each().filter(|until| now <= *until).min().or_else(|| each().max())
}

pub(super) fn describe_expiry(until: SystemTime) -> String {
    let verb = if until < SystemTime::now() { "expired" } else { "expires" };
    format!("{verb} on {}", humantime::format_rfc3339_seconds(until))
}

/// Leaves out any certificate that cannot be parsed.
fn parse(certificates: &[CertificateDer<'_>]) -> Vec<Fields> {
    certificates.iter().filter_map(|it| Fields::of(it)).collect()
}

fn last_to_expire<'a>(among: &'a [Fields], subject: &Name) -> Option<&'a Fields> {
    among.iter().filter(|it| it.subject == *subject).max_by_key(|it| it.not_after)
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DnType, Issuer, KeyPair};

    use super::*;

    fn year(year: i32) -> SystemTime {
        rcgen::date_time_ymd(year, 1, 1).into()
    }

    /// Takes each certificate's subject, its issuer, and the year in which it expires.
    fn file(certificates: &[(&str, &str, i32)]) -> Vec<CertificateDer<'static>> {
        let key = KeyPair::generate().unwrap();
        let params = |name: &str, until| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, name);
            params.not_after = rcgen::date_time_ymd(until, 1, 1);
            params
        };
        let each = certificates.iter().map(|&(subject, issuer, until)| {
            let issuer = Issuer::new(params(issuer, until), &key);
            params(subject, until).signed_by(&key, &issuer).unwrap().into()
        });
        each.collect()
    }

    #[test]
    fn a_chain_lasts_as_long_as_its_own_certificate_and_the_path_that_it_needs() {
        for (extras, until, has_lapsed) in [
            (&[("stranger", "root", 2035)][..], 2050, false),
            (&[("ca", "root", 2045), ("root", "root", 2040)], 2040, false),
            (&[("ca", "old", 2020), ("ca", "root", 2045), ("old", "old", 2035)], 2045, false),
            (&[("ca", "old", 2020)], 2050, true),
        ] {
            let chain = file(&[&[("node", "ca", 2050)], extras].concat());
            let validity = Validity::of_chain(&chain, year(2030)).unwrap();
            assert_eq!(validity.until, year(until), "{extras:?}");
            assert_eq!(validity.lapsed_issuer.is_some(), has_lapsed, "{extras:?}");
        }
    }

    #[test]
    fn an_authority_that_was_renewed_or_has_expired_counts_only_if_no_other_is_left() {
        let all = file(&[("a", "a", 2020), ("b", "b", 2035), ("b", "b", 2045), ("c", "c", 2050)]);
        assert_eq!(next_expiry(&all, year(2030)), Some(year(2045)));
        assert_eq!(next_expiry(&all, year(2060)), Some(year(2050)));
    }
}
