# A standby's certificate took a member's seat

## How it showed

In [an attack on standbys](../runs/attack-on-standbys.md), a standby's certificate was also valid for a member's host, as a wildcard is. After `standby remove`, an empty node with that certificate started under the member's name, and got the ledger.

## The cause

Standbys and members have one authority. A member accepted a name from any certificate for that name's host, unless the certificate had another *member's* name. Nothing told it of standbys, and a removal erased the key.

## The fix

An admitted key is reserved for the name that it was admitted under, and stays so. [Decision 600](../decisions/600-a-standbys-key-keeps-its-name.md) has the options and the relatives: a renewal, a vacant seat, a restart and a shared key.

## The tests

`standby-certificate-speaks-as-member` was an expected failure. Its admitted certificate now has a name that the cluster does not know, so only the key gives it away. It goes on with a member that restarts without a majority, a renewal with a new key, and the member's own certificate.
The roster's unit tests cover promotions, vacant seats and the refusal of an admission.

## The cost

About 40 bytes for each key, in the row of the standbys, and one snapshot for each change of that row. A standby that has the members' own key needs `--shared-key`.
