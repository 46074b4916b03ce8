//! A host and a port. Names stay names until they are dialled or bound, so a member can move.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::str::FromStr;

/// `HOST:PORT`, where the host is a name, an IPv4 address, or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    /// A name or an IP address, without brackets.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl Address {
    /// Whether this stands for every interface, which can be bound but not dialled.
    pub fn is_unspecified(&self) -> bool {
        self.host.parse::<IpAddr>().is_ok_and(|ip| ip.is_unspecified())
    }

    /// Whether binding both would fail, as far as can be told without resolving names.
    pub(super) fn collides_with(&self, other: &Self) -> bool {
        self.port == other.port
            && self.port != 0
            && (self.host == other.host || self.is_unspecified() || other.is_unspecified())
    }
}

impl FromStr for Address {
    type Err = String;

    /// Also takes the `http://` and `https://` forms that etcd's tools use.
    fn from_str(text: &str) -> Result<Self, String> {
        let bare = text.trim();
        let bare = bare.strip_prefix("http://").or(bare.strip_prefix("https://")).unwrap_or(bare);
        let malformed = || format!("`{text}` is not HOST:PORT, such as 10.0.0.1:2380 or n1:2380");
        let (host, port) = bare.trim_end_matches('/').rsplit_once(':').ok_or_else(malformed)?;
        let port = port.parse().map_err(|_| malformed())?;
        let host = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(ip) if ip.parse::<Ipv6Addr>().is_ok() => ip,
            None if is_name(host) => host,
            _ => return Err(malformed()),
        };
        Ok(Self { host: host.to_owned(), port })
    }
}

/// Whether `text` can be a host's or a member's name, and so a part of a path or of a list.
pub fn is_name(text: &str) -> bool {
    (1..=253).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.host.contains(':') {
            write!(f, "[{}]:{}", self.host, self.port)
        } else {
            write!(f, "{}:{}", self.host, self.port)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_addresses_and_urls_are_understood() {
        for (text, shown) in [
            ("n1.example:2380", "n1.example:2380"),
            ("http://10.0.0.1:2380/", "10.0.0.1:2380"),
            ("https://[::1]:9", "[::1]:9"),
        ] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), shown);
        }
        for text in ["", "n1", ":1", "n1:", "n1:70000", "::1:9", "[n1]:9", "a b:1"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
