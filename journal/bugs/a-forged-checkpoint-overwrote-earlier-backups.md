# A hostile node made `backup --base` overwrite every earlier backup

**Cases** `forged-checkpoint`.

**How it showed** A node listed `000000.values` in its checkpoint. Two sound backups of 100 MB shrank to 0.1 MB.

**Cause** The receiver wrote each of the checkpoint's files into the new database. A blob file of that name was there already, as a hard link to the
base's, and was overwritten in place. A transfer between nodes would have done the same to the receiver's old state.

**Fix** A checkpoint that lists a blob file, `VALUES` or `DAMAGE` is refused before anything is written.

**Tests** `a_checkpoint_that_lists_a_blob_file_is_refused_and_harms_no_base`, which failed without the fix.

**Cost** None.
