# An upgrade hid the adoption of a candidate's key

**Found by** a reader of [decision 316](../decisions/316-one-retrys-value-does-not-pin-a-key.md), who suspected that a cancelled `Campaign` deletes a key that Go's own election has adopted with another value.
That does not happen within one version: the adoption and the proclamation are two writes, and the key goes only after one. A developer found a way across an upgrade. Version 0.1 does not have this form.

**How it showed** A `Campaign` waited at an upgraded node. Under a leader of version 0.1, the same lease joined with the transactions of Go's election, and another value. After `upgrade finish` the queue moved up, the call was cancelled, and its key was deleted
(`adopted-key-is-withdrawn-after-the-upgrade`). Go's election never looks at its key again, so it would have led beside the next candidate.

**Cause** That leader writes nothing for an adoption, so the proclamation looked like a retry's value. The call checked the cluster version at each look at the queue, instead of before it made the key.

**Fix** Only a call that began after the upgrade withdraws its key despite a retry's value.

**Tests** The case. `a_campaign_that_was_given_up_does_not_delete_the_key_that_an_election_has_adopted` covers one version, and passed before the fix too.

**Cost** The key of a call that waits across `upgrade finish` stays if a retry has changed its value, as before the upgrade.

**Still open** An adoption with the same value leaves no trace under a leader of version 0.1, [as before](../decisions/220-who-may-delete-a-contenders-key.md) (`released-leader-hides-an-adoption`).
A call could keep its key until `upgrade finish`, but every cancelled call would then block its queue until its lease ended. We did not build that.

**Closed since.** [Version 0.1 no longer runs beside this one](../decisions/330-version-0-1-no-longer-runs-beside-us.md), so every adoption writes its key. The guard and both cases are gone.
