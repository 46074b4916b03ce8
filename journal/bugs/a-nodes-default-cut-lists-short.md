# `--range-count skip` cut a client's lists short

**Cases** None.

**How it showed** With that flag, Kubernetes listed 500 of 600 objects, without an error.

**Cause** The flag gave a count of -1 to callers that had not asked for it. An operator cannot know which clients read the count.

**Fix** The flag is gone. A node that is given it, as a flag, a variable or a key, refuses to start and says why. A caller can still send `tidemark-range-count: skip`.

**Tests** `a_contradiction_is_one_line_that_names_the_flag` and `flags_override_the_file`.

**Cost** `etcdctl` sends no metadata, so its page of ten keys among a million takes about 340 ms again, and not 22 ms.
