# Any of several common names made a certificate the operator's

**Found by** a tester of rights and certificates.

**Cases.** `first-common-name-is-operator`.

**How it showed.** The subject `CN=tidemark-operator,CN=sales` turned users off.

**Cause.** A user's name was the last common name, but the operator's and a member's could be any.

**Fix.** Only the last common name counts.

**Test.** The case, and `only_the_last_common_name_counts`.

**Cost.** A certificate that relied on an earlier common name must be issued again.
