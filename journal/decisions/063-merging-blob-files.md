# 63. Small blob files are merged as garbage is collected

## The problem

At the bound on garbage, a rewrite keeps about 55% of a file. The file then stays, at half its size, until its last blob is replaced.
Small files were merged only when there was nothing to collect, and under steady overwrites there always is. In
[the benchmark](062-collection-debt.md#what-it-gained) the number of files rose by five a second, which is every segment, and never
levelled off. A state of 2 TB would have reached 400,000 files.

## Options

These are from the model in `blobs/policy.rs`: a state of 200 full files, and 4,000 more written over it. In the skewed case, a
twentieth of the data takes nine writes in ten. Each cell has the files at the end, and the bytes copied for each byte written.

| | Uniform | Skewed | 4,000 tiny files |
|---|---|---|---|
| No merging | 2,766 and 1.10 | 4,000 and 1.14 | 4,000 and 0 |
| Merge any four neighbours that fit into one file, leaving out an end that is larger than the rest | 448 and 1.22 | 547 and 1.20 | 7 and 47 |
| **That, and the emptiest file takes along neighbours that are about as empty** | 347 and 1.11 | 337 and 1.11 | 7 and 47 |
| The winner, but leaving out no end | not noted | 337 and 1.11 | 4 and 167 |
| The winner, but merging only eight or more | 349 files | 337 and 1.11 | 10 and 5.6 |

Neighbours are of one age, so they become empty together, and rewriting them together merges them at no cost. The rule of four is
still needed, because only it gives a bound: at most one blob file for each 16 MiB. Eight would copy less beside a trickle of tiny
files, but would double that bound. With four, that trickle costs about 3 MB of copying for each snapshot.

Merges take turns with the other rewrites. If either kind always went first, it would starve the other, and there is a test for each order.

We did not build a choice by cost and benefit, which prefers old files. It should copy less under skew. But the disk has to be
sized for uniform overwrites, where it gains nothing.

## Padding is garbage

The collector used to compare a file's live blobs with all of its blobs. A shared segment may be 40% keys, headers and padding, and
none of that was counted or ever freed. It now compares them with the size of the file. The price is that a state of over 48 GiB,
whose segments are less than three quarters values, has some of them copied once even if nothing is overwritten.

## 400,000 files

A transfer's listing is sent in pieces, and both that and a backup's may be 256 MiB, which is about 10 million files. No test had
sent a real state of that size. `make many-files` cuts a state into 500,000 files, and checks that over 400,000 of them pass through a
backup and through a transfer. On a tmpfs and busy cores, the backup took 236 s, the restore 29 s and the transfer 115 s. The
receiver then merged its files in 111 s. The files hold one real value each, and are not sparse.

A backup's request can still name only 180,000 files that the client has. It stays correct beyond that, but copies the rest again.
