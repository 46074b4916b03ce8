# A JSON watcher's events of a large delete were gathered in memory

**How it showed.** One JSON watcher and one delete of 100,000 long keys took a node of 256 MiB to 332 MiB. With 300,000 shorter keys, the watcher was closed for holding memory, and had been sent nothing.

**Cause.** The gateway sent each message of a stream as one chunk, because some clients take a chunk for a message. The events of one delete are one message, of up to 2 GiB.

**Fix.** A line is sent in parts from 8 MiB on, or from 256 KiB on while memory is short.

**Test.** The case `json-watch-of-a-large-delete`, in which the node now takes 77 MiB.

**Cost.** A client that takes each chunk for a message cannot parse such a line. It can ask for `fragment`.
