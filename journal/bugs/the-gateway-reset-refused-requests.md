# The gateway reset the requests that it refused

**How it showed** Over HTTP/2, curl 7.88 showed a framing error in place of the reason, in 5 of 16 attempts with a bad path.

**Cause** The gateway answered before it had read the body, and `h2` then resets the stream.

**Fix** It first reads and drops up to 24 MiB of the body, for as long as that does not pause for a second. Curl then showed the reason in all of 60 attempts.

**Test** `bad_requests_get_clear_errors_and_change_nothing`, which met it only by chance.
