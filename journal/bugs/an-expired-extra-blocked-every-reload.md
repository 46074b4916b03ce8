# An expired certificate that nobody needed blocked every reload

**Case.** `renewal-with-an-expired-extra`.

**How it showed.** A node served with a chain file that ended in an expired cross-signature, but refused every renewal in such a file. Its expiry metric lay in the past.

**Cause.** A file's expiry was the earliest of all its certificates.

**Fix.** It is that of the node's own certificate and the path above it. An authority whose certificates in the file have all expired ends that path, with a warning, since a node cannot know whom its
clients trust. A reload refuses that only if the file in use has a valid certificate for the same authority. Files of authorities are judged likewise. Nor does a defect block a reload if the certificate in use has it too.

**Tests.** The case, and those of `server/src/net/tls/validity.rs`.

**Cost.** A renewal for clients that moves to a new intermediate, and brings only an expired certificate for it, is now adopted with a warning.
