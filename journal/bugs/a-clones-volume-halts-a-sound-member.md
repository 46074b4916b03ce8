# A clone's volume halts a sound member

**This is open.** No write is lost, and the other members serve.

**Found by** the outside check: `staging-volume-same-term`.

**How it shows.** A real node boots on the volume of a test cluster that has reached the same term. Another member takes the fork for its own, and halts.

**Cause.** Not traced. It came with a change after 49a78895, on which the case passed four runs of four. It has failed five of five since. The clone's disk now recalls its last commit from its ack mark, and applies one more entry before it is admitted as a learner. That is our only lead.
