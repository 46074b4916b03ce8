# A member that was made from a copy of another cost both their runtime files

**Found by** a tester of the fixes.

**How it showed** Three relaxed nodes ran on one machine, with the default runtime directories. n3's directory was replaced by a copy of n1's, and rejoined as n3. From then on,
a `kill -9` of either could count as a power cut, so the two waited for n2 after all three had been killed.

**Cause** The copy took a new name and a new disk id, but kept the id of n1's log. Each start of one [removed the other's runtime file](an-original-was-vouched-for-after-its-copy-had-run.md).

**Fix** A copy that starts under another name gets a new log id. It can never be adopted as its original, so it need not supersede it.

**Test** `a_member_that_is_made_from_a_copy_of_another_leaves_its_runtime_file_alone` was seen to fail without the fix.

**Cost** None. A member that an earlier build made from a copy keeps the shared id. If it shares a machine with its original, give it a `--runtime-dir`.
