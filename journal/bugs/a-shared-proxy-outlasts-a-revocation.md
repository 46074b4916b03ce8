# Through a shared proxy, a watch outlasts its right

**Found by** a tester of stock clients. **It is open.**

**How it shows.** Root, and then another user, watch one prefix through etcd's gRPC proxy 3.4.23. The second loses her role, and is shown a sale 7 s later (`proxied-watch-outlasts-its-right`). With etcd's own server it fails too.

**Cause.** It lies in `proxy/grpcproxy`. `withClientAuthToken` puts the token in a value of the context, but the client's `streamKeyFromCtx` reads only metadata. So all watchers share the stream that the first has opened, with its token.
Watchers of an equal range also share one watcher at the node, whose events `bcast` copies to each.

**Why no node can fix it.** The node sees one watcher, root's, and owes it every event. Of the second user it sees one count of the range, at any node, by which `checkPermissionForWatch` checks her right once.
That is an ordinary read, and nothing tells the node when her watch begins or ends. So the node gets the same calls whether she watches or has only counted, and whatever it sends to root reaches her.

Two blunt measures remain. We have built neither, since both hit clients that have their rights, and a node [cannot tell the proxy from some direct clients](the-proxys-probes-stop.md).

- Refuse all watches that may be the proxy's while users are on. That also ends the safe use, with one user for each proxy.
- Cancel them all as "compacted" at each revocation. Everybody then lists again. A watcher whose check came just before the revocation could still join root's next watch.

Neither would help reads. By its source, `kvProxy.Range` answers a serializable read from its cache without asking a node, whatever its token. We have not run that.

**What to do.** [Give each user a proxy of its own](../../docs/api.md#etcds-grpc-proxy).
