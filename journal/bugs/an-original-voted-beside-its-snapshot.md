# A cut-off member still voted beside its snapshot

**Found by** a tester of disks and the operator's procedures.

**How it showed** A and C of five were cut off, and C was started beside the others from a snapshot of its volume. B then regained A, and lost the others. Both copies voted in one term, and two leaders sold one slot. Nobody had vouched for anything.

**Cause** B knew of the copy, but a witness told only the disk itself, and B refused the original's calls. A counted B and the original together.

**Fix** [Members pass on the starts that they have witnessed](../decisions/700-one-copy-of-a-disk-counts.md), and a quorum counts no reply from a start that one of its members knows to be superseded. That holds for votes, acknowledgements and reads.

**Tests** `cut-off-original-beside-its-snapshot` in both modes, the simulator's `twins`, and the model of that name.

**Cost** Peer protocol 11, about 11 bytes in each message, and two more rounds of statuses at each start.
