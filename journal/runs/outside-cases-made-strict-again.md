# Outside cases that were made strict again

All verdicts are model-labelled. The cases ran on 49a78895, on a very busy machine.

| What had been lost | What was done | Result |
|---|---|---|
| 21 cases about staging clusters ended as soon as their copies were refused | Each has a twin, `*-disguised`, whose copies claim their originals' addresses, and wait out the five minutes | 13 passed. In six, production stopped for a staging volume, which was known but had no case. **Two found [a wrong answer](../bugs/a-test-cluster-captured-an-empty-disk.md).** CI runs a quick case of each bug |
| `back-on-old-host-moved` and `-snapshot` skipped the five minutes | Their twins, `*-unwitnessed`, wait. At the end they vouch for B if the cluster waits, as its status says | Both passed |
| `trash-removed` kept one second of history | `trash-removed-with-default-history` waits out the ten minutes, with the same limit of 200 MB | 70 MB |
| `nameless-peer-writes` and `squatter-halts-members` would pass if their forged messages no longer decoded | The node must first keep a connection open after that message, and close one after nonsense | Both passed |
| In `rescue-of-leases-and-a-large-delete`, any missing span excused every key that came back | Only the warning about a large delete does, and only for its keys. Not all twelve rescues may give it | It passed once, with one such warning |
| Nothing checked the bound on a relaxed loss | `relaxed-loss-is-bounded` hangs every drive for 15 s under load, and cuts the power | 31,974 revisions were lost, of 32,768 that may be. All were above the tidemark, and reported |
| Nothing checked leases under wrong clocks | `leases-ignore-*` | Leases of 25 s ended after 26.9 and 29.1 s, through four kills of the leader |

No outside case checks the scrub's 12 hours, the whole table of rights, or the replacement of the members' authority.
