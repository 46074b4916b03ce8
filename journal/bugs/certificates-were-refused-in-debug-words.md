# Certificates were refused in a library's debug words

**Cases.** `client-certificate-of-version-1` and `certificates-beyond-the-limits`.

**How it showed.** A certificate of version 1 got `Other(OtherError(UnsupportedCertVersion))`. If it was the node's own, the message named the key's file. P-521, ECDSA with SHA-512 and an authority's own certificate fared alike. etcd accepts them all.

**Cause.** ring and webpki do not support them, and we passed their errors on.

**Fix.** `etcd/src/tls_errors.rs` names the fault, the remedy and the right file, for nodes and tools. [Operating](../../docs/operating.md#tls) lists the limits.

**Tests.** Both cases.

**What is left.** They are still refused. Accepting version 1 would need a verifier of our own.
