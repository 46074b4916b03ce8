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
