# Through a shared proxy, a watch outlasts its right

**Found by** a tester of stock clients.

**How it shows.** Root, and then another user, watch one prefix through etcd's gRPC proxy 3.4.23. The second loses her role, and is shown a sale 7 s later (`proxied-watch-outlasts-its-right`). With etcd's own server it fails too.

**Cause.** It lies in `proxy/grpcproxy`. `withClientAuthToken` puts the token in a value of the context, but the client's `streamKeyFromCtx` reads only metadata. So all watchers share the stream that the first has opened, with its token.
Watchers of an equal range also share one watcher at the node, whose events `bcast` copies to each.

**Why no node can serve it.** The node sees one watcher, root's, and owes it every event. Of the second user it sees one count of the range, at any node, by which `checkPermissionForWatch` checks her right once.
That is an ordinary read, and nothing tells the node when her watch begins or ends. So the node gets the same calls whether she watches or has only counted, and whatever it sends to root reaches her.

**Fix.** While users are on, nodes [refuse the proxy's watches](../decisions/381-the-proxy-omits-a-header.md). Its cache of serializable reads asks no node, and [stays a fault of the proxy](../../docs/api.md#etcds-grpc-proxy).

**Tests.** The case, and `once_users_are_on_etcds_proxy_ends_its_watches_and_refuses_new_ones`.
