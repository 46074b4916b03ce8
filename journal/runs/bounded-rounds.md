# Bounded rounds

These runs shared 32 cores with builds and other tests, at a load average of 30 to 60. Each case ran once before and once after. The verdicts are model-labelled.

## The cases

| Case | Before | After |
|---|---|---|
| `contended-txns-depose-leaders` | 3 elections in 21.7 s | None in 11.9 s |
| `burst-of-guarded-writes` | 676 MiB of 256 | 59 MiB |
| `burst-of-kept-values` | 874 MiB of 256 | 74 MiB |
| `burst-of-puts-that-keep-their-values` | 403 MiB of 256 | 68 MiB, and no put failed |
| `grants-depose-leaders` | 7 elections in 9.2 s | None in 3.3 s, by the bound on rounds alone |
| `one-txn-of-a-user-with-many-roles` | 6 elections in 6.1 s, and 10 with the bound on rounds alone | None, in under 0.1 s |
| `holds-of-a-user-with-many-roles` | 7 elections in 7.2 s, and 6 with that bound alone | None in 1.4 s |
| `roles-pass-memory-limit` | 321 MiB of 256 | 55 MiB, with the excess refused |
| The three `long-compare-*` and the three `stopping-*` | All failed | All passed |
