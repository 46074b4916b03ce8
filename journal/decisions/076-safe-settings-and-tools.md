# 76. Settings and tools that are safe as people really use them

An audit ran the program in ordinary surroundings, and its cases showed each of these problems. The options were compared by reasoning. Only the winners were built, and no speed was measured.

## Plain text beyond loopback

[The peer port was open by default](../bugs/the-peer-port-was-open-by-default.md), and a warning was all that a node gave.

| Option | Why it won or lost |
|---|---|
| Refuse only if the other port has TLS | A node without any TLS is no safer |
| Judge the address in the settings | A name does not show where it leads, and `restore` reads the same settings without listening |
| **Judge the address that was bound, unless `--insecure` is given** | It is exact, and comes before any connection is accepted |

The test rigs set the variable and not the flag, because they also run earlier builds.

## One writer for each directory

[Two runs of one backup](../bugs/two-runs-spoilt-a-verified-backup.md) met in the gap between two locks, at about one try in 35.

| Option | Why it won or lost |
|---|---|
| Keep the state or the log open for longer | Each command closes them in other places, and a directory may have neither |
| A lock file | It would be copied with the directory, and a preview would have to write it |
| **`flock` on the directory itself, for the whole command** | It leaves nothing behind, and ends with its process |

## A backup through a balancer

[Only one node has a backup's checkpoint](../bugs/a-backup-failed-through-a-balancer.md).

| Option | Why it won or lost |
|---|---|
| Go on at the node's own address | It may be out of reach, or not in the node's certificate. So a second way would still be needed |
| One stream for the whole backup | It needs its own multiplexing of the six open requests, and a balancer's limit on a call's duration would end it |
| Other nodes pass the request on | The backup would cross the links between members, which carry the writes |
| **Name the node in each request, and repeat a call that misses** | It takes two fields. Among N nodes it costs about N small round trips for each request |

## Whose files a command writes

[The folder's owner is not always the node's user](../bugs/recover-took-the-folders-owner-for-the-nodes-user.md).

| Option | Why it won or lost |
|---|---|
| Stay root if root owns `DIR/log` | This was the first guess. A user can rename `lost+found` to that, and after a restore into an empty folder it is the user's although root serves it |
| Give all files to the folder's owner | It shows that user the ledger, and a preview must change nothing |
| **Stay root if root created the node's newest file, and no user has planted a link** | It follows whoever ran the node last |
