# A base waited for ever after the archive was emptied

**Found by** a tester, who emptied the archive between two tries of a base. No release had it.

**How it showed.** `tidemark backup` sent all of its 1.7 GiB again, and then neither ended nor said anything. The archive had no manifest. By the same code, a member would have taken no base until the new archive's manifests had outnumbered the old one's.

**Cause.** A listing may be late, so only a manifest with a higher number could show that a basing was lost. An emptied archive counts from 1 again. The base could be neither added nor given up.

**Fix.** A basing is also lost once the newest manifest has lacked it for 20 s, after which others may take it anyway. Giving a base up is always safe.

**Test.** `a_base_is_taken_again_if_the_archive_is_emptied_under_it` never got a base without the fix. The fix was not tried on real processes.

**Cost.** A store whose listings are over 20 s late has a base sent again.
