# The gateway refused base64 with line breaks

**How it showed.** A put that etcd takes got the status 400. The program `base64` breaks its lines after 76 characters, so a script would work until a value had 58 bytes.

**Cause.** Go's decoder skips line breaks, and the one that we use does not.

**Fix.** They are dropped from fields of bytes first.

**Test.** `base64_may_have_line_breaks`, against etcd.

**Cost.** One more pass over each such field.
