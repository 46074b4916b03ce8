# A late window update ended a stopping node's open calls

**Cases** `late-call-cuts-off-a-stopping-nodes-answers`, `python-client-sees-errors-in-a-rolling-restart`

**Found by** a tester of the store.

**How it showed** In a rolling restart on full links, a Python client got transport errors for puts that were applied.

**Cause** After its last GOAWAY, h2 0.4.21 ignores the frames of later streams, but takes their WINDOW_UPDATE for a protocol error.

**Fix** The socket follows the frames' headers, and gives those updates a type that h2 ignores. A patched h2 needs three lines, but a copy of the whole library in this repository.
Dropping the updates of all streams that are opened during a stop would have stalled large replies to calls that h2 still takes.

**Tests** `an_open_call_is_answered_although_a_late_one_brings_a_window_update`, which also fails if h2 changes its ping, and `only_the_window_updates_of_late_streams_are_changed_however_the_bytes_arrive`.

**Cost** Nine bytes of each incoming frame are looked at twice. It was not timed.
