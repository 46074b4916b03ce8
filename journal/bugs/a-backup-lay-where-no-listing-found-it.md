# A backup lay where no listing found it

**Found by** a tester who tried troubles that people report of other systems.

**How it showed** With the bucket's name in `AWS_ENDPOINT_URL`, puts worked and listings were empty. `backup` succeeded, `export` found no archive, and the next backup never ended.

**Cause** A process took the manifest that it had created for the newest, whether or not it was ever listed.

**Fix** Only a listing makes a manifest the newest. A writer first requires that a listing shows its probe, and a reader that finds no manifest makes the same test.

**Cost** Two requests at a writer's start.

**Tests** `reports4-backup-to-a-store-that-lists-nothing`, `reports4-second-backup-to-a-store-that-lists-nothing`, `a_store_whose_listings_miss_its_objects_is_refused`
