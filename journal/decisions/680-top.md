# 680. `top` reads a sample that is always taken

**Not part of the product.** It was built during a round that adds no features, and was taken out again with two metrics of the read cache. [The patch](680-top.patch) puts them back. Its cost was never timed alone.

## The problem

28,000 puts to one key left no trace. An operator needs the busiest keys, prefixes, users and clients, also shortly after an incident, and a write must not pay for that.

## The options

Only the last was built.

| Design | Why not |
|---|---|
| Count only while `top` is running | It shows nothing of a burst that has just ended |
| A sketch of heavy hitters for each of the four | Four hashed updates for each request, under a lock or for each thread. Prefixes would need one for each depth |
| Sample one request in 64 into a ring | A quiet cluster shows nothing, and a flood shortens the ring to a few seconds |
| **A reservoir of 1,024 requests for each 10 s** | |

A request costs one atomic addition and one random number. At 50,000 requests a second, about 7,400 of a window's 500,000 are copied, most in its first second. Up to 100 a second, every count is exact.
The nodes send their samples as they are, and the command adds them up. So merging nodes loses nothing, and a node has no logic for prefixes.

A token is normally checked only where its request is evaluated. The sample keeps it, and the node checks it when `top` asks. Otherwise a flood with forged tokens would be blamed on the user that they name.

## What it leaves out

A transaction counts only for its first key. Calls that the gate sheds are not decoded, so they are not counted. Requests are ranked by number, and not by bytes or time.
