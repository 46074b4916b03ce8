# The proxy's probes stop, so its watches fell silent again

**Found by** a tester of stock clients. It was a regression of [recognising the proxy by its probe](../decisions/315-recognising-the-proxy.md), and was never released.

**How it showed.** A watch through etcd's gRPC proxy lost its right for 8 s, stayed open, and showed nothing more. That took only a restart of the nodes (`proxy-stops-probing`), or a round trip of 70 ms (`distant-proxy-is-not-recognised`).

**Cause.** The node counted on a probe reaching every connection within 5 s. But the proxy's two probers share a stream. The tester saw them deadlock for good in Go's client, and stay at one node if they overlap.
Without a probe, the node refused the watcher in a form that the proxy drops. The same refusal follows a new password, or a reconnection with a day-old token.

**Fix.** The probe is no longer used. While users are on, a denial reads "compacted" on every stream that may be the proxy's: one from Go, with both options on all its watchers, that requires no leader.
The last condition is new, and keeps the true cause for clients that do, such as `etcdctl`. Unlike the rule before the probe, this one ignores the watcher's start.

**Test.** Both cases, and the two tests `a_proxys_watch_*` of rights, which no longer send a probe.

**Cost.** A direct Go client that looks the same [is told "compacted" again](a-direct-watch-was-told-compacted.md), where version 0.1 said "permission denied". That is a known issue.
The proxy is built on the same client, and we found nothing else in its calls that sets it apart. No sequence of responses suits both, so one of them is misled.
We chose the one that gets an error, and learns the cause from its next call. It no longer waits 5 s for that error.
