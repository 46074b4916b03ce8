# A rescue and a running node searched different places

**Found by** reading the three searches for a lost value side by side, in order to unite them.

**How it showed**

- `recover` named a value as lost although `state/damaged`, `state/aside` or `log/aside` had a copy. A running node gives those to its peers.
- A rescued local backup took a value from its base although a tombstone showed that its row was an old one. The search of the state's own files refused that. The key was in a named span, but was served with its old value once that was released.
- If a copy read well for the preview and failed afterwards, the rescue recorded a loss that it had not named.

**Cause** Each search had its own list of places, and its own filter.

**Fix** All search through `Copies`. A rescue notes which source has each value, and fails if that no longer gives it.

**Cost** `recover` reads the slots of the data that was set aside, if a value is lost.

**Tests** `a_value_is_not_lost_while_a_state_that_was_given_up_has_it`, `a_rescue_gives_no_value_to_a_row_that_is_known_to_be_replaced`. The third case has none.
