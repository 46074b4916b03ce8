# A copy of a live archive restored nothing

**Found by** a tester who tried troubles that people report of other systems.

**How it showed** `rsync` listed all names, and came to the manifests after they had been deleted. The copy had its base and its runs, and was no archive.

**Cause** Each manifest was deleted after 32 to 64 more, which is 6 to 13 s.

**Fix** A few old manifests stay, further apart the older they are. A reader of such a copy goes on through the runs by their names and links. The manual says how to copy an archive exactly.

**Cost** Up to about 40 more manifests. Members that are pointed at such a copy go on from its manifest, and so may leave a gap.

**Tests** `reports4-slow-copy-of-a-live-archive`, `some_manifest_that_a_copy_has_listed_outlasts_that_copy`, `a_copy_that_has_only_an_old_manifest_restores_all_of_its_runs`
