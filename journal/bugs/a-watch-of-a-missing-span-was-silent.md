# A watch of a missing span was silent in Python's client

**Found by** the tester of clients, in `python-watch-of-a-missing-span-is-silent`.

**How it showed** After a rescue, Python's `etcd3` watched a key in a missing span, and got neither an event nor an error.

**Cause** The refusal was "created and cancelled", which that client [takes for a success](a-refused-watch-was-silent.md).

**Fix** The stream ends with `DATA_LOSS`.

**Test** The case, and the end-to-end test of missing spans, which now requires that error.

**Cost** The other watchers of that stream end too. A tester showed that the Go client does not resume them: `missing-span-ends-a-clients-other-watches`.

**Second fix** Go's client does notice a refused watcher. So it gets that form, by its user agent, and its other watchers go on. That case passes, and the end-to-end test has both forms.
