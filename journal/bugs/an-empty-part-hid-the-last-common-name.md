# An empty part of a subject hid its last common name

**How it showed.** A client's subject was `CN=root`, an empty part, and `CN=other`. Go's parser takes that for "other", so an authority that checks the name and copies the requested subject may sign it. The client was root. No release had this.

**Cause.** x509-parser, [which had just replaced a stricter library](faults-of-ordinary-use.md), ends a name at the first part that it cannot read, and reports no error. It does the same within a part.

**Fix.** A certificate is refused unless every attribute of its subject was read. RFC 5280 allows no empty part.

**Test.** `certificate-names-nobody-else`.
