# Clients without a login filled the client port

**Found by** a tester of the known issues.

**How it showed.** 4,095 connections each called `Status` once, and root could not connect (`status-calls-fill-the-client-port`).

**Cause.** Any call kept its connection from being displaced, and some calls need no right.

**Fix.** While users are on, only a user's certificate or a valid token does so.

**Test.** `connections_without_a_login_keep_no_user_out`.

**Cost.** At a full port, a monitor without a login may be displaced. A connection that made a call while users were off keeps its place until it closes.
