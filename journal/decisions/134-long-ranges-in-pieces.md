# A range of over 32 MiB is read twice, in pieces

## The problem

Kubernetes fills each cache with pages of 10,000 objects, whatever their size. With 48 objects of 1 MB, the page was refused, and after a restart the cache never loaded.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Raise the limit | A reply is held about twice while it is encoded, and no limit covers 10,000 objects of 1 MB |
| End a page early, with `more` set | Ten lines, and enough for Kubernetes. But a client that takes a short page for the last is right on etcd, and would silently miss keys here. It does nothing for a range without a limit |
| Send one message, which is read in pieces at one revision | Chosen. The answer is etcd's, and takes a few MiB |

gRPC puts a message's length first, and no request gives the rows' sizes without their values. So the range is read once to measure it, and again to send it. That begins only after
the ordinary attempt has been refused, so other ranges pay one allocation for it.

It needs the revision to stay readable. If that is lost, a read of the present is refused as too large, as before. A range that must be sorted, or is inside a transaction, is still refused.

## Results

A node with `--memory-limit 256MiB` sends 280 MB in one reply beside writes, within that limit. Kubernetes restarts with 64 objects of 1 MB.
