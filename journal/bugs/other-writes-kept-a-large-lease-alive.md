# Other writes kept a large lease's keys alive

**Found by** the tester of clients, in `others-deletes-keep-a-large-lease`, `confirmations-keep-a-large-lease` and `small-confirmations-keep-a-large-lease`.

**How it showed** A lease of 120,000 keys still had them 20 s after its time, while clients made unrelated large deletes, or confirmed thousands of its holds in a second.

**Cause** A lease's end is an optimistic draft. Any clear spoiled that, and so did over 1,024 changes to its keys.

**Fix** A draft that hides a closed lease's keys depends on none of that, since such a lease gains no key. It is now adopted unless the lease's own row has changed.
A draft that lists over an eighth of an entry also prepares a clear, to which it resorts. Version 0.1 knows no such clear, so this works from `upgrade finish` on.

**Test** `a_closed_lease_ends_whatever_happens_during_the_draft_unless_its_own_row_changes`, which failed before the fix.

**Cost** Such a draft scans the attachments twice. The audit line may count keys that others took meanwhile. A lease of under about 4,000 short keys is still only listed, and is tried again each second.
