# The rows of "What nothing can detect"

These verdicts are model-labelled. **No rule below has been built or tried.** A tester who wrote none of the rows tried to refute the first four.

| Row | Verdict, or the rule to try |
|---|---|
| Two old disks, with the third holder away | The nodes do see the same as after a power cut. They must go on only because four of five are promised to serve |
| An old majority out of reach | It stands, since no message differs |
| Bad memory | **Refuted in part.** A long value has a hash, which reads from memory do not check. That is now a known issue. A flip before the first checksum, or after the last, stands |
| A member lies | It stands for a member. **It is refuted for two outsiders,** whom signed memberships would expose |
| A restored majority trims its logs, or a restored relaxed leader reuses a revision | Let a leader that has stood still give up its term, since the record of terms shows any fork that crosses one |
| A restored VM was vouched for | Let a vouch count only beside members whose clocks it has compared since |
| A VM has lost under a thousandth of the time | Let five minutes without a leader count as a reboot. That may break service with two members down |
| A VM's clock is moved on | Let a standstill count as a reboot. That probably breaks service with two down and one paused |
| A second recovery on slow clocks | Refuse a clock that is before the data's own latest time |
| A value of state format 2 | It gives an error, so it is misfiled, and needs a test |
