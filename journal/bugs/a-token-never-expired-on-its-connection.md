# A token never expired on its connection

**Found by** a tester of the known issues.

**Cases.** `token-outlives-its-day`.

**How it showed.** A token still wrote after 30 days on the connection that had kept showing it.

**Cause.** The connection remembered its last token, and never looked at the expiry again.

**Fix.** Each new call checks the expiry. A stream of watches or renewals ends with its token, as `UNAVAILABLE`, so that its client opens another.

**Test.** The case, and `a_token_expires_on_a_connection_that_keeps_showing_it`.

**Cost.** Each call with a token reads the clock. A client that does not log in again on `invalid auth token` stops working after a day.
