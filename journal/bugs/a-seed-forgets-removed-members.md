# A seed forgets the names of removed members

**Found by** a tester of the known issues.

**How it showed.** After a recovery, a removed member's certificate that was valid for every host read a new value.

**Cause.** A certificate may speak for another member unless it carries a name that the node knows, and a seed knows none.

**Fix.** A seed keeps its cluster's names, and the first membership lists them among the former ones. They carry a mark, since a sole member listens only to a caller whose name is new to it: with plain names, an old copy of the seed's disk would have ignored members that were added again.

**Test.** `the_names_of_removed_members_outlast_any_number_of_seeds`, `seed-forgets-removed-certificate`.

**Cost.** A node cannot take a new name in a restore, and keep a certificate that carries only its old one.
