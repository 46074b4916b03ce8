# A group missed the wake for its first append

**Found by** a tester of the libraries.

**How it showed** A host that polls only when woken never learnt that the first appends of up to 100 groups were durable.

**Cause** The open was submitted before the wake was set. If the vote log was slower than the stream, its end woke nobody.

**Fix** The wake is set first.

**Tests** `group_is_woken_when_its_open_becomes_durable_after_its_first_append`, and the case `shared-log-misses-a-wake`.

**Cost** None.
