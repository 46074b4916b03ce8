# Every certificate in a file of authorities could sign

**Found by** a tester of rights and certificates.

**How it showed.** A certificate for root turned users off. It was signed by an authority that had expired (`expired-authority-is-trusted`), or by a listed client (`listed-client-signs-for-root`).

**Cause.** Each became a trust anchor, which has neither dates nor constraints.

**Fix.** One verifier, `Authorities`, serves the client port, the peer port and `--cacert`. At each handshake it leaves out the anchors that have expired or are no authorities. Such a certificate still vouches for itself.

**Test.** `only_an_authority_that_has_not_expired_vouches_for_others`.

**Cost.** Members make no new connections once their authority has expired.
