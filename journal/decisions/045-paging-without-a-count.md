# 45. Paging without a count

## The problem

etcd's `count` is of the whole range, so a page of ten keys visited every key after it too.

## Options

| Option | Why it won or lost |
|---|---|
| Keep counts of key ranges in the state | It would be exact and cheap to read. But it is a new stored format, and work for every write. Not built |
| Give RocksDB's estimate, or the number of keys visited | A caller could not tell either from a true count. Not built |
| **End the scan after the page, and give a count of -1** | No true count is negative, and `more` stays exact |

The caller chooses with gRPC metadata, and the operator sets the default with `--range-count`. It is `exact` unless set.
That flag [was later removed](../bugs/a-nodes-default-cut-lists-short.md).

## The result

On one node with a million keys, `etcdctl get --prefix --limit 10 --keys-only` took 326, 347 and 346 ms with the count,
and 22, 21 and 25 ms without. A `get` of a single key took 25 to 28 ms, most of which is the start of `etcdctl`. The
machine was busy. A unit test holds a page of ten to a cost of twelve rows.

## What is left

A page in descending order, or sorted by anything but the key, still scans its whole range. So does a range inside a
transaction. The state has no reverse scan.
