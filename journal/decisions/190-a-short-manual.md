# 190. A short manual

## The problem

At `d7a400b7` the README had 4,000 words, most of them caveats, and its install command was hidden behind the demo. `docs/` had 70,000. A newcomer could not find out how to retry a booking.
Most of the text repeated the code. We compared each row of the tables of rules with its function's comment, and added a missing reason to only three.

## The options

| Option | Verdict |
|---|---|
| Shorten the sentences, and keep every fact | Rejected. Earlier edits did this, and left sentences that only their author could read. |
| Keep the old pages as a reference for developers | Rejected. Every change of a rule or a threshold would still need two edits. |
| Give each fact one home | Chosen. What a user sees and does is in the manual. How a mechanism works is in its comment. Runs and surveys are here. |

## Where things went

| Old page | Now |
|---|---|
| `architecture`, `ledger`, `doubt` | `docs/design.md`, and the comments. The table of threads is in the server's `lib.rs`. |
| `promises`, `costs-of-safety` | `docs/guarantees.md`, and [a survey of the tests](../runs/what-checks-each-promise.md). Each small cost stays in the file of the bug whose fix caused it. |
| `etcd-api` | `docs/api.md` and `docs/applications.md` |
| `simulator`, `model` | `docs/testing.md`, the `lib.rs` of each, and [the searches](../runs/model-searches.md) |
| `scale` | `docs/benchmarks.md`, and [the whole account](../runs/scale-at-9d264df.md) |
| `glossary` | The end of `docs/design.md`, and [the journal's words](../words.md) |
| `results/` | [The journal](../runs/results-at-84ff2b0/README.md) |

`results/` held one set of runs, of a design that no longer exists. Every later run was published in the journal instead, so the directory and its generator, `scripts/results`, are gone.
The cost is that no tool checks the manual's figures against the runs.
