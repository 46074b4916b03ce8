# An authority signed beyond its limits

**Found by** a tester of the fixes of certificates.

**How it showed.** A listed authority signed for root although it was not valid yet, lacked the right to sign certificates, was only for servers, or allowed no intermediate. OpenSSL refused all four.

**Cause.** rustls takes a listed certificate for a trust anchor, which has no limits. We filtered the anchors only by their expiry and `CA:TRUE`.

**Fix.** The filter is gone. Each path that is found must now keep all the limits of its anchor. A tester of that fix found that an intermediate's key usage was ignored too (`intermediate-signs-without-the-key-usage`), and it now counts.

**Test.** `an_authority_vouches_only_within_its_limits`, `limits-of-an-authority-are-ignored`.

**Cost.** A handshake verifies the chain twice, so that rustls still words the other errors.
