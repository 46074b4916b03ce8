# Clients without a login filled the client port

**Found by** a tester of the known issues.

**How it showed.** 4,095 connections each called `Status` once, and root could not connect (`status-calls-fill-the-client-port`).

**Cause.** Any call kept its connection from being displaced, and some calls need no right.

**Fix.** While users are on, only a user's certificate or a valid token does so.

**Test.** `connections_without_a_login_keep_no_user_out`.

**Cost.** At a full port, a monitor without a login may be displaced.

## Connections from before `auth enable`

**Found by** the developer of that fix, who listed it as open.

**Cause.** A place was judged once. So a connection kept it when users were turned on, or its user was deleted.

**Fix.** A full port judges all places again, once after each change of the users.

**Test.** `connections_from_before_users_were_on_keep_no_user_out`, which was written first and failed.

**Cost.** That takes one check of each connection's login, on the thread that accepts clients.
