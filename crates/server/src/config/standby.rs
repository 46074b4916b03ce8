//! Checks the settings that only a standby has.

use tidemark_kv::auth::Admitted;

use super::{Address, ConfigError, Settings, is_name};

/// The most addresses in `--standby-of`.
const SOURCES_MAX: usize = 256;

/// The addresses of a standby's sources, and its own. Returns `None` for a member.
pub(super) fn sources_and_self(
    given: &Settings,
) -> Result<Option<(Vec<Address>, Address)>, ConfigError> {
    let refuse = |why: &str| Err(ConfigError(why.to_owned()));
    let Some(list) = &given.standby_of else {
        let misplaced = given.max_staleness.map(|_| refuse("--max-staleness needs --standby-of"));
        return misplaced.unwrap_or(Ok(None));
    };
    if given.initial_cluster.is_some() || given.join == Some(true) {
        return refuse(
            "a standby is no member: give --standby-of without --initial-cluster and --join",
        );
    }
    if given.name.as_ref().is_some_and(|it| !is_name(it) || it.len() > Admitted::NAME_BYTES_MAX) {
        return refuse("--name: give a standby up to 128 letters, digits, `-`, `_` or `.`");
    }
    let mut sources = Vec::new();
    for entry in list.split(',').map(str::trim).filter(|entry| !entry.is_empty()) {
        // A copy of the members' --initial-cluster will do.
        let address = entry.split_once('=').map_or(entry, |(_, address)| address.trim());
        let address: Address =
            address.parse().map_err(|why| ConfigError(format!("--standby-of: {why}")))?;
        if address.is_unspecified() || address.port == 0 {
            return refuse(&format!("--standby-of: nobody can dial {address}"));
        }
        if !sources.contains(&address) {
            sources.push(address);
        }
    }
    if !(1..=SOURCES_MAX).contains(&sources.len()) {
        return refuse("--standby-of takes 1 to 256 peer addresses of members or other standbys");
    }
    let loopback = || Address { host: "127.0.0.1".to_owned(), port: 2380 };
    Ok(Some((sources, given.listen_peer.as_ref().map_or_else(loopback, |it| it.address.clone()))))
}
