# Pruning ended at one lost object, or in a full store

**Found by** a tester of the operator's tools, and by reading.

**How it showed** With the list of one base lost, the archive grew for ever. In a full store, a lower `--archive-keep` freed nothing.

**Cause** The sweep failed on that list, and pruning waited for a good sweep. Pruning also needs a new manifest, and then waited a day for its sweep.

**Fix** A sweep spares whatever a lost list could name, and goes on. Once a store has refused writes for 20 s, any member prunes at once, deletes old manifests to make the new one fit, and sweeps.

**Cost** In a full store, a restore from the oldest base can lose its objects while it runs.

**Tests** `archive-is-pruned-beside-a-lost-object`, `a_sweep_goes_on_beside_a_base_whose_list_is_lost_and_spares_what_that_may_name`, `a_full_store_is_pruned_once_less_is_to_be_kept`
