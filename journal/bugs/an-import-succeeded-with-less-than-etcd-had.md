# An import succeeded with less than etcd had, or refused a sound etcd

**Found by** the testers of the tools, of rights, of other stores' reports and of the known issues.

| How it showed | Cause | Fix |
|---|---|---|
| A user could no longer read | etcd lists a range twice if it was granted twice, and allows both. The second grant replaced the first here | Grants of one range are joined |
| A released hold lived on | Any late delete of a leased key was forgiven | It fails the import unless the lease has ended, and then the lease's copy ends too |
| A cancelled booking was back | etcd 3.4 omits a delete from a watch if it is compacted at that revision | A watch that skips a revision fails the import |
| A right that was revoked meanwhile stayed | Nothing compared the rights | Both sides' users and roles are read again at the end. Leased keys are read back too |
| The role `root` of etcd 3.6 was refused, as was a range without keys | Each permission was granted as it came | Those of `root` are skipped. Others that cover no key are skipped and named |
| Large values after small ones always failed | The page exceeded the client's limit, which it reported as "not gRPC" | The client stops at the message's prefix, and the page is asked for again with one key |

By reading, a key whose lease was overdue or unknown to etcd was left out in silence. The first is now copied, and the second fails the import.

**Not done** Listing the keys first with `keys_only` would not spare etcd 3.4 a large page, as far as we know, since it loads the values anyway. No etcd 3.6 was run.

**Cost** One more read for each lease with keys, and two for each user and role. Not measured.

**Tests** `a_hold_that_a_client_releases_during_an_import_fails_it`, `keys_that_etcd_protected_stay_protected`, the unit tests in `cli/src/import`, and the outside cases `import-*`
