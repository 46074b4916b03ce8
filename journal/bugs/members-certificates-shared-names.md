# A removed machine could pose as any node

**How it showed** A client that called one member as `localhost` accepted another's certificate (`one-members-certificate-serves-for-another`). A removed machine keeps its own.

**Cause** `make-certificates` added `localhost` and 127.0.0.1 to every server certificate, and the manual gave all pods the name of one Service.

**Fix** The script adds no name unasked. In the manual each member has its own loopback address, and the shared Service is gone.

**Test** The case, and `make_certificates_gives_a_member_no_name_that_was_not_asked_for`.

**Cost** Clients in Kubernetes list five endpoints. Certificates that were made earlier keep their names until they expire, or the clients' authority is replaced.
