# Log or transfer, for an empty disk

## The problem

A member fetched a state only if the leader had trimmed the entries that it lacked. At 40,000 writes/s, a wiped node was sent the log from entry 1, and was
still 1.3 million entries behind after 45 s. With `--log-retain 1GiB` it fetched the state, and was a voter after 21 s.

Most of that difference came from the slow path for old log, which is [now a stream](100-streaming-old-log.md). What remains is a log of overwrites, which can be any number of times larger than its state.

## Options

Only the last was built. The others lost by argument, and the gain has not been timed.

| Option | Verdict |
|---|---|
| Trim the log to the size of the state | Watchers resume from that log, and `--log-retain` promises it to them |
| The follower asks for both sizes, and gives up its log | A second way to empty a log would be a new safety rule |
| The leader compares the sizes for every follower | A voter that skips has no complete state until its transfer ends. The gain is small: by default a node retains 4 GiB or the size of its state, and 4 GiB take 8 s at the default rate |
| **The leader compares them for a member whose log is empty** | Chosen. That member has nothing to lose. It gets the directive that it would get if the log had been trimmed to the leader's snapshot |

The log is sent unless it is larger than twice the live state plus eight segments. Both numbers are guesses. They lean towards the log, since it brings the watchers' history too.

The directive names the snapshot, and not the newest entry to which a skip is safe. It must come with that entry's hash, and a position that moves with every status
could need a new read of the log each time.

## Left open

With a `--log-retain` far above the size of the state, a member that has been away for long is still sent all that it missed.
