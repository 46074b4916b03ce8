# A slow start failed its liveness probe

**Found by** a tester of the operator's tools.

**How it showed** `/livez` refused connections while a node converted an old state, which can take half an hour, or waited for room. The documents say to restart a node on that.

**Cause** The HTTP port opened last, with the client port.

**Fix** It opens first. Until the start has ended, `/livez` gives 200 and the other paths give 503.

**Tests** `a_node_is_live_but_not_ready_while_it_opens_its_data_directory` was seen to fail without the fix.

**Cost** A start that hangs for good now passes `/livez`, so a supervisor does not restart it. A probe in the first 5 s waits for the start to end, where it was refused before.

## The first reads came before the port

**Found by** a tester of that fix. `/livez` still refused connections while the first read of `log/` hung, because `serve` checked the directory's formats before it opened the port.
It now opens the port before that check. The same test now also holds up the first file that the check reads, and fails without that.
