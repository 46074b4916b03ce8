# A flood of reads kept writes out

**How it showed** Offered a million reads a second beside 20,000 writes, the cluster refused half of the writes.

**Cause** Only memory bounded the open reads, so they filled the budget that all calls share.

**Fix** A node that goes on falling behind [sheds reads](../decisions/143-overload-when-cpu-is-the-limit.md#reads) under a limit of their own.

**Tests** Those of `core/src/admission/read_flood.rs`. No test floods real processes.

**Cost** A read can be refused with `RESOURCE_EXHAUSTED` while its node still has memory.
