# `put-back` called a cut export a success

**Found by** a tester who tried troubles that people report of other systems.

**How it showed** An export ended early with a whole line. `put-back` restored 506 of 30,000 keys, with status 0.

**Cause** Nothing in the file said how long it should be.

**Fix** Each line has its number, the count of lines, and a hash of the prefix and the revision, without which a tester passed a cut export beside a whole one of the same length. A file that has just the first lines, or none, is put back and then fails, unless `--partial` is given. Any other selection succeeds, and is counted. A last line of another form lost, since programs take every line for a key.

**Cost** A file that was both cut and filtered is only counted. The last release's exports have no numbers.

**Tests** `reports4-put-back-of-a-cut-export`, `put-back-of-two-exports-of-one-length`, `a_file_that_was_cut_short_is_told_from_one_that_was_filtered`
