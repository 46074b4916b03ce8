# An interrupted rescue asks for a span that is not missing

**This bug is open.** No data is lost.

**Found by** the outside check, once, in `tools-damage-started` with the seed 323351420. A developer traced it from that run's logs.

**How it showed** `recover --accept-loss` was killed. The next run refused, and asked for `--missing-spans 1`, for a span of all keys. The new cluster then refuses reads until `tidemark release-spans`.

**Cause** The first run had saved the seed's identity, and had yet to replace the damaged state. Its lost table had no keys, but the seed reports a loss from revision 1. The next run sees such a seed, beside a state that may have lost its record of missing spans.
A finished rescue whose newest table is lost afterwards looks the same, and there the doubt is needed: see `ReadableState::note_may_be_rescued_seed`.

**Why it is open** Nothing on the disk tells the two apart.

| Sign | Why it fails |
|---|---|
| The state has not reached the seed's last entry | In the failed run it had |
| The state has history, which a rescue drops | It may have none, and a second recovery can add some to a rescued one |
| Its files are linked in `state/aside` | So are those of a rescued state whose second rescue was interrupted |

The seed could record whether it has missing spans. That changes a stored format, which we do only for a loss or a wrong answer.

**Test** `interrupted-rescue-asks-for-more` is expected to fail.
