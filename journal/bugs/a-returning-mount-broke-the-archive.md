# A mount that came back broke a sound archive

**Found by** a tester of the operator's tools. A reviewer read that a sweep could then delete the real bases.

**How it showed** The uploader's mount was away for 3 s. Afterwards the newest manifest named runs that lay under that machine's mount point. There was no alarm and no gap, and the present could not be restored.
On real processes the sweep deleted no real base in one try, since it failed first on the stray bases' missing lists.

**Cause** A busy writer created the successor of the manifest that it remembered, wherever the path led. Its numbers ran ahead under the mount point, so it displaced the real manifests on its return, and would sweep by its own.

**Fix** Each create, sweep and deletion of manifests holds one directory open, and first reads the manifest that it rests on. A create also asks for the objects that it adds. The writer keeps looking for lost objects, stores a run again from its log, or takes a base. An archive that vanishes is an alarm. See [760](../decisions/760-the-archive-believes-only-its-store.md).

**Cost** One more round trip for each manifest, and about 10 more requests a second. An emptied archive is begun again a minute later.

**Tests** `archive-mount-returns-*`, `archive-is-swept-after-a-remount`, `nothing_is_created_or_deleted_by_a_manifest_from_under_the_mount_point`, `a_lost_run_is_a_gap_until_the_writer_has_stored_it_again`, and the mutants `AddUnshownRuns` and `BelieveManifest`
