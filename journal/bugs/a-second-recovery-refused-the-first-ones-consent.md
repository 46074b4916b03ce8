# A second recovery refused the first one's consent

**Found by** the outside check: `tools-damage` with the seed 583029926, and `tools-damage-started` with 309700481.

**How it showed** `recover --accept-loss --missing-spans 1` was killed, and run again. It then also wanted `--after`, which its preview had not asked for.

**Cause** The disk had no log, and its state had lost its membership. The first run had no cluster to compare the state with, and asked nothing about its origin.
It saved a seed with a made-up cluster id. The second run compared the state with that id, and found it unproven.

**Fix** A seed that ends where an earlier run left it is not asked about again. The first run was wrong too: it could not tell whose state it had, and said so, but needed no flag. It now needs `--after`.

**Test** `a_second_recovery_takes_the_consent_that_the_first_has_asked_for`.

**Cost** One more flag, for a disk that has lost both its log and its membership.
