# Root's backup locked the members out of their archive

**Found by** a tester of the operator's tools.

**How it showed** After `sudo tidemark backup DIR`, no member could read the newest manifest.

**Cause** The command wrote root's files with mode 0600.

**Fix** It reads the key, and becomes the owner of the archive, as `restore` does for a data directory.

**Cost** That user must be able to write in `--work-dir`.

**Tests** `root-adds-a-base-to-the-members-directory`
