# An expired client certificate resumed its session

**Cases.** `expired-client-resumes`.

**How it showed.** A client whose certificate had expired opened new connections.

**Cause.** A resumed TLS session is not checked against the certificate's dates.

**Fix.** The client port and the peer port resume no sessions.

**Tests.** `tls::no_session_is_resumed_so_every_connection_shows_its_certificate` fails without the fix.

**Cost.** Every connection makes a full handshake.
