# Requests that a watch had yet to read took memory that nothing counted

**Cases.** `unread-watch-requests`.

**How it showed.** Eight connections sent a watch stream requests faster than it served them, and took a node with a limit of 256 MiB to 990 MiB.

**Cause.** A call was charged for its bytes when it read them. Until then h2 kept them, up to the window of 4 MiB, and each small frame kept a read buffer of 16 KB alive.
The same held for any call that is served on another thread than its connection's, and an open put kept its read buffer alive too.

**Fix.** After each of its turns, a connection copies such a call's bytes out of h2 and charges them. A call whose bytes the budget cannot take fails as overload.
No request refers to h2's buffers any more.

**Tests.** `bad_input::watch_requests_that_wait_for_their_turn_stay_within_the_memory_limit` fails without the fix. No test shows the buffer that an open put kept.

**Cost.** A request that arrives in one piece is copied once more. That was not measured.
