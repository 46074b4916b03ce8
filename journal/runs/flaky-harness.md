# Two failures that came from the test harness

## A power cut failed with EBUSY

A power cut unmounts a FUSE disk, and waits up to five seconds for the kernel to end the connection.
A program that makes a mount namespace meanwhile gets a copy of every mount, and that copy keeps the
connection alive. A test now does this with `unshare --mount`, and it failed in the same way.

The unmount now uses `MNT_FORCE`, which aborts the connection for every copy. That takes
`CAP_SYS_ADMIN`. A user who mounts through `fusermount` can still meet the failure.

## A node could not listen on a port that its test had claimed

This was seen twice, on ports 23300 and 30701. A test claims a hundred ports by listening on the last
of them, and assumed that the others were then free.

The likely cause is the test that compares Tidemark with etcd. Its etcd listened on the first two ports
of a range, which are the two offsets that failed. When the test ended, it sent etcd SIGKILL and gave up
the claim without waiting for the process to die. There were only 90 ranges, and many test runs shared
them, so another test could take that range at once. The race itself was not reproduced, and an
unrelated program on those ports would look the same.

The fix covers both. Every server is started through `Process`, which waits for the process when it is
dropped. A claim also probes each port of its range, and moves on if anything listens there. There are
now 227 ranges.

## A cluster that another `init` had created

At `bd18534` one end-to-end test failed in its set-up, because `init` was told that the cluster already existed. A node gives
that answer only when the cluster's id differs from the one in the request, so a second `init` had reached it. We had killed an
earlier run of the suite 67 s before. The suite's `init` commands keep trying for 80 s, are not ended with it, and point at port
ranges that are reused. We did not see those processes, since they had expired when we looked. The server was right to refuse.
After killing the suite, wait for them to end before running it again.
