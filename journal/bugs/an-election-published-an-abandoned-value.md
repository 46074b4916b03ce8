# An election published a value that its candidate had replaced

**Found by** the tester of the fixes for clients, in `observer-is-shown-an-abandoned-value` and `abandoned-retry-beats-the-live-campaign`. It was a regression, and was never released.

**How it showed** A waiter's node was killed, and it campaigned again with another value. At its turn, observers were shown the old value first.
After two lost links, an abandoned call won in 4 of 10 rounds. The live call failed with `UNKNOWN`, and `Leader` kept showing the abandoned value.

**Cause** Under [decision 290](../decisions/290-a-guest-writes-only-to-win.md), a call that found its key wrote its value only to win. So the key kept the first value until its turn, and nothing recorded the order of the calls.

**Fix** That change is undone, with its changes of tests.

**Test** `of_two_campaigns_with_one_lease_the_later_value_stays_whichever_wins_last` again requires the later value after each win. The two cases show the bug from outside.

**Cost** [Two older bugs](a-campaign-that-failed-left-its-value.md) are open again.
