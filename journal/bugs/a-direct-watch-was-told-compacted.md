# A direct watch was told "compacted", and a young proxied one nothing

**Found by** testers of [the fix for proxied watches](a-proxied-watch-fell-silent-without-its-right.md). The first half was a regression, and the fix below [silenced the proxy](the-proxys-probes-stop.md), and was undone. A node now [disguises no denial, and ends the proxy's own watch instead](../decisions/381-the-proxy-omits-a-header.md).

**How it showed** A direct watcher with `prev_kv` and `progress_notify` lost its right, and was told "compacted" (`direct-watch-is-told-compacted-at-a-revocation`).
A proxied one from revision 1 fell silent (`young-proxied-watch-is-silent-after-a-revocation`).

**Cause** The node guessed from a watcher's options and its start whether it was the proxy's.

**Fix** It [recognises the proxy's connection](../decisions/315-recognising-the-proxy.md).

**Tests** Both cases, and `a_direct_watch_with_the_proxys_options_is_told_that_it_lacks_the_right`.
The two older tests `a_proxys_watch_*` required "compacted" for a client that was no proxy. They now send the proxy's user agent and its probe.

**Cost** A direct Go client with both options learns of a refusal 5 s late, and the other watchers of its stream pause for that long.
