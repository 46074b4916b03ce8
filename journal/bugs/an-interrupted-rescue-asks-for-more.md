# An interrupted rescue asks for a span that is not missing

**Found by** the outside check, once, in `tools-damage-started` with the seed 323351420. A developer traced it from that run's logs.

**How it showed** `recover --accept-loss` was killed. The next run refused, and asked for `--missing-spans 1`, for a span of all keys. The new cluster then refuses reads until `tidemark release-spans`.

**Cause** The first run had saved the seed's identity, and had yet to replace the damaged state. Its lost table had no keys, but the seed reports a loss from revision 1. The next run sees such a seed, beside a state that may have lost its record of missing spans.
A finished rescue whose newest table is lost afterwards looks the same, and there the doubt is needed: see `ReadableState::note_may_be_rescued_seed`.

**What failed** Nothing on the disk told the two apart.

| Sign | Why it fails |
|---|---|
| The state has not reached the seed's last entry | In the failed run it had |
| The state has history, which a rescue drops | It may have none, and a second recovery can add some to a rescued one |
| Its files are linked in `state/aside` | So are those of a rescued state whose second rescue was interrupted |

**Fix** The seed's identity records a hash of the spans that were accepted. If there were none, or the state shows just those, no record of others can be lost.
The new test then showed that the second run also gave every write a new revision, since it took the seed's loss from revision 1 for entries that may not have committed. The identity now records where those begin.

**Test** `interrupted-rescue-asks-for-more`, and `an_interrupted_rescue_asks_for_no_more_than_its_preview`.
