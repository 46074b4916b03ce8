# A token never expired on its connection

**Found by** a tester of the known issues.

**Cases.** `token-outlives-its-day`.

**How it showed.** A token still wrote after 30 days on the connection that had kept showing it.

**Cause.** The connection remembered its last token, and never looked at the expiry again.

**Fix.** Each new call checks the expiry. A stream of watches or renewals ends with its token, as `UNAVAILABLE`, so that its client opens another.

**Test.** The case, and `a_token_expires_on_a_connection_that_keeps_showing_it`.

**Cost.** Each call with a token reads the clock. A client that does not log in again on `invalid auth token` stops working after a day.

**The first fix broke a stock client.** A tester of the fixes found that Python's `etcd3`, which logs in only when it is created, stopped after a day
(`python-client-stops-after-a-day`). Now the connection that sent the password keeps its last token, until that has not been used for a week. That client could log in again anyway.
A copied token expires on every other connection. The test is `a_connections_own_login_lasts_while_it_is_in_use`.
Such a client still stops if it has reconnected and its login is a day old. Clients of a proxy that shares its connections count as one.

**It broke two more.** Renewals are now [exempt from expiry](renewals-ended-with-their-token.md).
