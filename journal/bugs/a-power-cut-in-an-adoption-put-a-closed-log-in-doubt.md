# A power cut in `recover --adopt` put a closed relaxed log in doubt

**Found by** a tester of disks and procedures, at 4 of 18 points.

**How it showed** The node waited as if it had lost writes, so a bare majority did not serve, and a second `--adopt` did not help.

**Cause** The command opened the log to save the identity, and then closed it. A relaxed log that is open when the power fails may have lost its cache.

**Fix** `Found::amend` saves the record and repairs the log without ever marking it as open. `--adopt` and `--resume` use it.

**Test** `no_power_cut_while_its_record_is_amended_puts_a_closed_relaxed_log_in_doubt`.

**Cost** None.
