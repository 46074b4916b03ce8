//! Keeps a standby's certificate from speaking as a member.
//!
//! Standbys and members have one authority, and a wildcard is valid for the hosts of both. So the cluster
//! [reserves](Standbys::reserved) each key that root admits for the name that it is admitted under, beyond its removal.
//! A node keeps its name when a promotion makes it a voter or a standby, so neither needs an exception.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_kv::auth::Standbys;
use tidemark_replica::Name;

use crate::net::tls::PeerCertificate;

/// The standby that this certificate belongs to, if it may not use `name` for that reason.
///
/// S is removed, and its holder starts an empty node under the name of the member C. If the others went by the host alone,
/// they would give it C's seat and every later write. The name in a certificate counts too, since a renewal may change the key.
pub(super) fn other_owner<'a>(
    standbys: &'a Standbys,
    name: &str,
    certificate: &PeerCertificate,
) -> Option<&'a str> {
    let (key, mut reserved) = (certificate.key_hash(), standbys.reserved.iter());
    let mut with_key = reserved.clone().filter(|it| it.key == key[..]);
    let owner = match with_key.clone().next() {
        Some(first) => with_key.all(|it| it.name != name).then_some(first),
        None if certificate.carries_name(name) => None,
        None => reserved.find(|it| certificate.carries_name(&it.name)),
    };
    owner.map(|it| &*it.name)
}

/// Whether this certificate has a key that was admitted under `name`, and no longer is.
pub(super) fn is_withdrawn(standbys: &Standbys, name: &str, certificate: &PeerCertificate) -> bool {
    let key = certificate.key_hash();
    standbys.reserved.iter().any(|it| it.name == name && it.key == key[..] && !standbys.admits(it))
}

/// The last certificate with which each listed name has been accepted by this process.
#[derive(Debug, Default)]
pub(super) struct ShownCertificates(Mutex<BTreeMap<Name, PeerCertificate>>);

impl ShownCertificates {
    pub fn note(&self, name: &Name, certificate: &PeerCertificate) {
        self.0.lock().insert(name.clone(), certificate.clone());
    }

    pub fn has(&self, name: &Name) -> bool {
        self.0.lock().contains_key(name)
    }

    /// The names that would be refused with those standbys.
    pub fn shut_out_by(&self, standbys: &Standbys) -> Vec<Name> {
        let shown = self.0.lock().clone().into_iter();
        shown
            .filter(|(name, it)| other_owner(standbys, name, it).is_some())
            .map(|it| it.0)
            .collect()
    }
}
