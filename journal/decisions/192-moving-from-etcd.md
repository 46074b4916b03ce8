# 192. Moving from etcd

## The problem

Tidemark serves etcd's clients, but there was no tested way to bring their data along.

## The options

- **`etcdctl make-mirror`.** It works against Tidemark. But it drops the leases of keys, so a lock would be held for ever. It copies no rights, and never says that it is done.
- **Convert an etcd snapshot into a seed.** That could keep revisions and passwords. It needs a reader of bbolt's files, and a second way to write a state. It was not built.
- **`tidemark import`, an ordinary client of both.** Chosen. It adds nothing to the server, and needs the clients to be stopped.

## What it refuses

- **Lower revisions.** A new cluster counts from 1. A fencing token would go backwards, and a stored `mod_revision` could match another write. A cluster from a seed counts from the time of day in microseconds,
  and answers etcd's revisions with "compacted". So the operator makes one from an empty seed, or gives `--reuse-revisions`. That cluster reports a possible loss which is none.
- **Open access.** If etcd has users on, the cluster must have them on too.
- **A cluster that has keys,** and **a source that changes.** A second pass compares both sides. [A watch](../bugs/an-import-missed-late-writes-and-kept-stale-rights.md) then finds the writes that etcd has taken since that pass began.

Leases are granted last, so that they do not expire during the copy. Their keys are held in memory until then.

## The figures

etcd 3.4.23 had 500,000 keys of 500 B, 60 of 1.5 MB and 2,000 leases, which is 329 MiB. Importing and comparing them took 23 and 18 s, with five lightly optimised nodes on tmpfs.
A third run was cut short by the time limit of the whole measurement. The command used 2.3 s of CPU. Later versions of etcd were not tried.
