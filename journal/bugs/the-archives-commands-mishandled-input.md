# The archive's commands mishandled some input

**Found by** a tester of the archive.

| How it showed | Cause | Fix |
|---|---|---|
| The key, given in place of its file, and the password in `s3://ID:PASSWORD@BUCKET` went to the node's log | Errors quote what they refuse | Such a value is not shown |
| `--archive s3//ledger/prod` was accepted | It is a relative path | It is refused |
| An empty `TIDEMARK_ARCHIVE_KEY_FILE` stopped `archive status` | Only the first level of commands took empty variables for unset | All levels do |
| `put-back` stopped after 16 of 2,000 keys, each time | One value had only just fitted into a put, and left no room for the comparison | It names that key, and goes on |

**Cost** None.

**Tests** `archive-errors-keep-secrets`, `put-back-beside-the-largest-value`, `any_other_gets_an_error_that_names_the_cause`
