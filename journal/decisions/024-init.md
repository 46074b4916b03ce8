# 24. Creating a cluster is an explicit act

## The problem

A node created a cluster whenever every name in its `--initial-cluster` answered on an empty disk. A
cluster that had been started on n1 and grown to five therefore got a twin when n1's disk was replaced,
and the twin sold slots again. Three emptied founders did the same, and so did five disks that failed
to mount. The simulator never saw it, because it gave such nodes `--join`.

No rule on the nodes alone can fix this: five empty disks look the same on the first day as after a
failed mount. Only the operator knows which it is, so `tidemark init` now says so.

## Decisions

**The request is never stored.** The obvious design sets a flag, "create a cluster once everybody is
here". That flag fires whenever the last member turns up, perhaps days later and on the wrong disks.
Instead the command repeats its request, and each repetition creates the cluster or changes nothing.

**A request in a socket is a standing order too.** If the creating member is paused, the requests that
another member passes on wait in its socket, and its own clock, which counts ticks, stands still. So a
first request only opens a roll call, and only reports that echo a later tick count. One case remains,
as in any protocol without synchronized clocks: the creating member is paused during a roll call, just
before it reads the request that would have succeeded. All members were then present and new.

**One member creates.** It is the first by name, so concurrent requests meet in one place. The others
pass a request on in a report. Redirecting the command to that member's client address was rejected:
the operator may be unable to reach it, or its certificate may be for another name.

**The command chooses the cluster id.** After a lost reply, "this node belongs to a cluster" could be
the command's own work or somebody else's. The id tells them apart.

**The command waits for the first commit.** Until then the cluster may be on one disk only, and a
script that replaces that disk at once would undo a successful `init`.

**An empty disk listens for 1.5 s before `init` may use it.** A sole founder's command line names nobody
who could object, so only a call from the grown cluster can. Peers redial every 200 ms after a refused
connection, and within 1.4 s if the machine was off, at the default election timeout. Scaling the wait
with that timeout would be more exact, but would use up the command's 30 s at a timeout of 7.5 s.
A cluster that is down or cut off cannot object, so `init` does not belong in a start-up script.

**An empty disk calls back at the address on record.** A caller that is not on the command line is
answered at the address in its own cluster's membership, and not at the one that it gives. A copy of a
member that is served on other ports therefore never receives the stamp that it would have to echo.

## What is left

If a majority of the disks is swapped for empty ones in the moment between the creation and the command
hearing of it, the command creates the cluster again with the same id. Were the first disks then brought
back, two histories would share that id. We left this, since it needs both within one run of `init`.

Decision 51 has since closed it: a cluster's id now includes the id of the disk that created it.
