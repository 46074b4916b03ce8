# etcd's proxy renews no lease while users are on

**Found by** a tester of stock clients. **It is open.**

**How it shows** A lock that is held through the proxy passes to a second client (`proxied-lock-is-not-renewed`). With etcd 3.4.23 the case passes, because that asks no right for a renewal.

**Cause** `keepAliveLoop` hands the lease's id to the proxy's one shared client, whose stream has no token. The proxy checks no right itself. So a holder's renewal and a stranger's reach us as the same bytes.

**Why it has no fix** Whatever serves the first serves the second, and we promise that a renewal needs the right to the lease's keys.
[Recognising the proxy](../decisions/315-recognising-the-proxy.md) does not help: anybody can imitate its probe, or call the real one. Nor is a lease's id a secret, since it is part of a lock's key, and clients may choose it.
