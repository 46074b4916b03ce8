//! A block of loopback addresses that no other test on this machine is using.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::bail;

/// Below the ephemeral ports, so that no outgoing connection can be in the way.
const CLAIM_PORT: u16 = 2378;

/// `127.a.b.*`, ours for as long as this value lives.
pub(super) struct Block {
    prefix: [u8; 2],
    /// The kernel is the arbiter: whoever listens here owns the block, and dying gives it up.
    _claim: TcpListener,
}

impl Block {
    pub(super) fn claim() -> anyhow::Result<Self> {
        for _ in 0..1000 {
            let prefix = [fastrand::u8(128..255), fastrand::u8(..)];
            let address = Ipv4Addr::new(127, prefix[0], prefix[1], 254);
            if let Ok(claim) = TcpListener::bind((address, CLAIM_PORT)) {
                return Ok(Self { prefix, _claim: claim });
            }
        }
        bail!("cannot listen on port {CLAIM_PORT} of any 127.x.y.254: is 127.0.0.0/8 loopback?")
    }

    pub(super) fn address(&self, node: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.prefix[0], self.prefix[1], node as u8 + 1)
    }
}
