//! Addresses that no other cluster on this machine is using.
//!
//! A claim is a listening socket. So the kernel decides between rivals, in this process or another,
//! and a process that dies gives its claims up.

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::ops::Range;

use anyhow::{Context, Result};

const ATTEMPTS_MAX: usize = 10_000;

/// The 254 loopback addresses `127.a.b.*`, which are ours for as long as this value lives.
pub(crate) struct AddressBlock {
    prefix: [u8; 2],
    _claim: TcpListener,
}

impl AddressBlock {
    /// This is below the ephemeral ports, so no outgoing connection can be in the way.
    const CLAIM_PORT: u16 = 2378;

    pub(crate) fn claim() -> Result<Self> {
        let attempt = |_| {
            let prefix = [fastrand::u8(128..255), fastrand::u8(..)];
            let address = Ipv4Addr::new(127, prefix[0], prefix[1], 254);
            Some(Self { prefix, _claim: TcpListener::bind((address, Self::CLAIM_PORT)).ok()? })
        };
        let block = (0..ATTEMPTS_MAX).find_map(attempt);
        block.context("cannot listen on any 127.x.y.254: is all of 127.0.0.0/8 loopback?")
    }

    pub(crate) fn address(&self, node: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.prefix[0], self.prefix[1], node as u8 + 1)
    }
}

/// 99 consecutive ports on `127.0.0.1`, for tests that need that very address.
pub struct PortRange {
    /// The first of them.
    pub base: u16,
    _claim: TcpListener,
}

impl PortRange {
    const PORTS: u16 = 99;
    /// A base is a hundred times one of these, which is below the ephemeral ports.
    const HUNDREDS: Range<u16> = 100..327;

    /// Claims a range in which nothing is listening.
    pub fn claim() -> Result<Self> {
        let attempt = |_| Self::claim_at(100 * fastrand::u16(Self::HUNDREDS));
        (0..ATTEMPTS_MAX).find_map(attempt).context("no range of ports is free")
    }

    /// A free claim does not prove that the ports are free. A process that was killed but not
    /// waited for outlives the claim of its test, and other programs know nothing of claims.
    ///
    /// So each port is probed. The probe connects, and does not bind: a child that another thread
    /// is spawning could inherit a bound socket, and hold the port until it has called `exec`.
    fn claim_at(base: u16) -> Option<Self> {
        let claim = TcpListener::bind((Ipv4Addr::LOCALHOST, base + Self::PORTS)).ok()?;
        let is_free = |port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
        (base..base + Self::PORTS).all(is_free).then_some(Self { base, _claim: claim })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_not_given_out_while_it_is_claimed_or_a_straggler_listens_in_it() {
        let range = PortRange::claim().unwrap();
        let base = range.base;
        assert!(PortRange::claim_at(base).is_none());

        let _straggler = TcpListener::bind((Ipv4Addr::LOCALHOST, base + 1)).unwrap();
        drop(range);
        assert!(PortRange::claim_at(base).is_none());
    }
}
