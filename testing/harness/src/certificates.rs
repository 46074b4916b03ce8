//! Throwaway certificates for measuring what TLS costs.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tidemark_cluster::NodeSpec;

/// Writes an authority, and one certificate for all these nodes, into `dir`. Returns the flags
/// that use them, for `tidemark serve` and for `tidemark bench`.
pub fn issue(dir: &Path, seats: &[NodeSpec]) -> Result<(String, String)> {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
    let hosts = seats.iter().filter_map(|seat| Some(seat.client.rsplit_once(':')?.0.to_owned()));
    let key = KeyPair::generate()?;
    let certificate =
        CertificateParams::new(hosts.collect::<Vec<_>>())?.signed_by(&key, &authority)?;

    let save = |name, pem: String| {
        let path = dir.join(name);
        fs::write(&path, pem).map(|()| path.display().to_string())
    };
    let ca = save("ca.pem", authority.pem())?;
    let (cert, key) =
        (save("node.pem", certificate.pem())?, save("node.key", key.serialize_pem())?);
    let serve = format!(
        "--cert-file {cert} --key-file {key} \
         --peer-cert-file {cert} --peer-key-file {key} --peer-ca-file {ca}"
    );
    Ok((serve, format!("--cacert {ca}")))
}
