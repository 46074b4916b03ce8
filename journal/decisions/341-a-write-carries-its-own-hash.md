# A write carries its own hash

An entry's head had no hash until the next entry linked to it. So [a short value could change in memory](../bugs/short-values-in-memory-were-not-checked.md) before any check,
and `recover` [could not prove a corrected bit](../bugs/recover-took-noise-for-one-flipped-bit.md) in a log's last entry.

Entry format 6 has the XXH3 of the list of effects before that list. The list has the hashes of the long keys and values, so the entry proves all its effects.
It is checked when a follower receives it, when it enters the recent rows, when it is applied, and by watchers, repairs and `recover`.

| Question | Chosen | Rejected |
|---|---|---|
| What it covers | The list | The whole head. The driver adds the link and the receipt once the index is known, and would have to hash each write itself. The state needs neither. |
| Where it lies | Before the list | After it. The head would no longer end where the list does. |
| Its tag | 0x30 | 0x09. One flipped bit would make that the tag of version 5, and turn the hash off. |
| Who writes version 5 | The leader strips the hash as it proposes | Telling each worker the version. Tickets and drafts could then be stale, and three encoders would branch. |

We guessed that the link and the receipt could then do no harm, and a test of every bit refuted that. One flipped bit makes a link's tag that of a put in version 4, and the rest can happen to decode.
So a payload that looks old is searched for a list that matches its hash, and is corrupt if it has one.

## Cost

Each write has 8 more bytes. These are the least of nine runs of 300,000 calls, on a machine with a load of 40 on 32 cores, for a put of a new key of 27 bytes.

| Value | Entry | List | One hash | Checking version 5 | Checking version 6 | Stripping the hash |
|---|---|---|---|---|---|---|
| 8 bytes | 53 bytes | 40 bytes | 10 ns | 30 ns | 38 ns | 38 ns |
| 100 bytes | 145 bytes | 132 bytes | 28 ns | 33 ns | 51 ns | 39 ns |
| 1 KiB | 1,079 bytes | 42 bytes | 10 ns | 109 ns | 116 ns | 105 ns |

The worker hashes a list twice, as it encodes it and as it indexes it. The driver does so once, for the recent rows: 0.04% of a core at 40,000 writes of 1 KiB a second.
Until `upgrade finish`, the leader's driver also pays for the stripping, which is 0.4% of a core at that rate. We did not measure a cluster.
