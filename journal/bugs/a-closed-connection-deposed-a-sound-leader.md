# A closed connection deposed a sound leader

**Cases.** `idle-links-behind-a-proxy` and `proxies-close-busy-links`.

**How it showed.** Behind proxies that close idle connections, a sound cluster of three had 4 or 5 elections in 52 s.

**Cause.** A follower's bulk connection carried nothing while it forwarded nothing, and the end of any connection counted as the leader's death. We had
thought that a wrong hint costs only a pre-vote. But a proxy gives every follower the same hint at once, and they then grant each other's pre-votes.

**Fix.** Each connection carries an empty frame every second. A leader is dead only if it has hung up *and* cannot be dialled again
([decision 83](../decisions/083-dialling-and-dead-leaders.md)). The end of a connection still tells the core that messages may have been lost.

**Tests.** Both cases, `idle_connections_carry_empty_frames`, and the simulator's `a_leader_stays_when_a_proxy_closes_the_connections_of_all_its_followers`.
`a_killed_leader_is_replaced_long_before_its_silence_would_count` guards the other side.

**Cost.** A killed leader's failover takes one more round trip, for the refused dial.
