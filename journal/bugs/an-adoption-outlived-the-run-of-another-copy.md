# An adoption outlived the run of another copy

**Case.** `stale-adoption`.

**Found by** a developer, who looked for relatives of another bug.

**How it showed.** C's directory was copied, and both were adopted. The original sold slots with A. The copy was then started beside B, and they sold a slot again.

**Cause.** An adoption held until the next start or reboot, even once the runtime directory had stopped vouching for that disk.

**Fix.** It then lapses, and the node logs that.

**Tests.** `the_operator_vouches_for_one_start_in_the_same_boot`, and the simulator's `an_adoption_lapses_if_the_runtime_file_is_gone_before_the_next_start`.

**Cost.** `recover --adopt` confirms nothing if it is given another `--runtime-dir` than the node.
