# A slow lookup, or one dead address, kept a member out

**Cases.** `first-name-server-is-dead`, `ipv6-of-a-name-is-dropped` and `tools-among-slow-names`.

**How it showed.** Once a lookup took over 1.2 s, or a name's first address dropped packets, a restarted member never came back. `status` and `backup` failed too.

**Cause.** One deadline covered the lookup, every address and the handshake. A late answer was thrown away, and the addresses were tried in turn, always from the first.

**Fix.** Nodes and tools share `crates/dial` ([decision 83](../decisions/083-dialling-and-dead-leaders.md)).

**Tests.** Those of `crates/dial`, and the three cases.

**Cost.** A start waits for each member's lookup to end, where it gave up after 1.2 s. A name whose servers are all silent therefore delays a start by the resolver's timeouts, and by a minute at most.
