# A proxied watch fell silent on a removed member

**Found by** the developer of the client API, from the source of etcd's gRPC proxy.

**How it showed** The member that served the proxy's watches was removed. They stayed open, and showed no more sales (`proxied-watch-is-silent-after-a-removal`).

**Cause** The stream ended with `FAILED_PRECONDITION`. The proxy neither resumes after that, nor passes it on.

**Fix** A stream that may be the proxy's ends with `UNAVAILABLE`, and the same words.

**Tests** The case, and `a_proxys_watch_on_a_removed_member_is_told_to_resume`.

**Cost** A direct Go client with both of the proxy's options and no other endpoint keeps trying to connect, where it got an error.
