# A starved node heard neither its leader nor its clients

**Found by** a developer, who starved a cluster to look into the failures of `leader-loss`.

**How it showed.** Five nodes on one core, which other work used too, were offered 20,000 writes/s for 30 s. They served none after 3 s, and had no leader until the load ended. 211,000 of 750,000 calls timed out instead of being refused.

**Cause.** Each round of the driver took either a tick or the waiting events, and preferred the tick. Once every round outlasted a tick, the driver took no more events. It counted its peers as silent while their messages waited in its inbox.

**Fix.** A round that takes a tick also takes the events.

**Test.** `events_are_taken_although_every_round_outlasts_a_tick` fails without the fix.

**Cost.** None is known.
