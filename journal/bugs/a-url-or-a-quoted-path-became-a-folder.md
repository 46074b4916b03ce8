# A URL, or a path with its quotes, became a new folder

**How it showed.** `tidemark backup s3://ledger/monday` said "verified" and exited 0, and the backup lay in a local folder named `s3:`.
With `TIDEMARK_DATA_DIR="/volume/data"` or `${VOLUME}/data` from `docker run --env-file`, a node sold slots from a folder beside its volume.

**Cause.** Linux takes any bytes for a name, and only two settings looked for anything, namely `~`.

**Fix.** One function, `typed_path`, judges every argument whose type is a path. It is attached by that type, so a later flag cannot forget it.
It also covers the configuration file and `tidemark-log-salvage`.

The rule for `~` spares a folder that exists. We did not extend that to the other mistakes: the job that has been writing to `s3:` for a month
is the one that most needs to fail. Expanding variables ourselves would add a small language to every setting, and `${VOLUME}` is seldom set in the container.

**What the first rule missed.** It took a colon for a host's only if a slash followed. So `ada@nas:backups` became a folder, while `monday-02:00/`, as a shell completes it, was refused.
A colon in the first name now passes only in a time of day. A list, which `data-dir = ["/mnt/a", "/mnt/b"]` gave, became the folder `/mnt/a,`. That is refused too, like `\\nas\a`, `tidemark-%i` and `<name>`.

**Test.** `a_path_that_was_not_meant_so_creates_nothing`, and the table in `crates/disk/src/typed_path.rs`.

**Cost.** A node that already runs in such a folder does not start until its data is moved, or it is given a link.
