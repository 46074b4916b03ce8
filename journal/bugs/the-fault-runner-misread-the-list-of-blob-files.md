# The fault runner misread the list of blob files

**Cases** The scenario `rot-everywhere`, with the seeds 7329007, 8451000, 8451001 and 8451003.

**How it showed** The runner panicked, so those histories were not judged. Other runs damaged only the blob files that it found by chance.

**Cause** It has its own parser of `VALUES`, which read nine numbers for each file. Version 3 of the state has ten.

**Fix** It reads ten. No limit, workload or seed changed.

**Tests** Those seeds, in [the outside check](../runs/outside-check-802d130.md). No unit test ties the parser to the format.

**Cost** None.
