# Bugs

One file for each bug that was fixed, and for some that are open, which say so. Cases with one cause share a file. Each file says how the
bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. A *case* is a reproduction in
[testing/outside](../../testing/outside/README.md). The bugs that are still open are in [the known issues](../../docs/known-issues.md).

The index is by main cause. It is model-labelled, from each file's title and the start of its cause. Add a new file under the heading that fits best.

| Cause | Bugs |
|---|---|
| [An old, copied or empty disk was believed](#an-old-copied-or-empty-disk-was-believed) | 74 |
| [Damage or an error was taken for absence, or cost more than it had to](#damage-or-an-error-was-taken-for-absence-or-cost-more-than-it-had-to) | 52 |
| [A check was too weak, or missing](#a-check-was-too-weak-or-missing) | 29 |
| [Steps were made durable in the wrong order, or not at all](#steps-were-made-durable-in-the-wrong-order-or-not-at-all) | 34 |
| [What one path knew did not reach another](#what-one-path-knew-did-not-reach-another) | 41 |
| [Two calls or messages crossed](#two-calls-or-messages-crossed) | 38 |
| [A name or an address was taken for an identity](#a-name-or-an-address-was-taken-for-an-identity) | 23 |
| [A right, a certificate or a secret was mishandled](#a-right-a-certificate-or-a-secret-was-mishandled) | 42 |
| [Memory or work had no bound, or the wrong one](#memory-or-work-had-no-bound-or-the-wrong-one) | 59 |
| [Room on the disk was guessed](#room-on-the-disk-was-guessed) | 30 |
| [One slow or stuck thing held up others](#one-slow-or-stuck-thing-held-up-others) | 41 |
| [A clock or a duration was trusted](#a-clock-or-a-duration-was-trusted) | 17 |
| [Another program did not do what we assumed](#another-program-did-not-do-what-we-assumed) | 39 |
| [Input or the surroundings were other than expected](#input-or-the-surroundings-were-other-than-expected) | 19 |
| [Two versions met](#two-versions-met) | 11 |
| [A status, a message or the manual said the wrong thing](#a-status-a-message-or-the-manual-said-the-wrong-thing) | 35 |
| [The test was wrong](#the-test-was-wrong) | 8 |

## An old, copied or empty disk was believed

- [A clone of one member's disk made the others restart](a-clone-made-the-members-restart.md)
- [A clone took the archive over once its log had dropped the anchor](a-clone-took-the-archive-over.md)
- [A clone's volume halted a sound member](a-clones-volume-halts-a-sound-member.md)
- [One bad disk excused the rollback of another](a-damaged-tail-excused-a-rollback.md)
- [An old copy showed an older state after it had caught up with a deposed leader](a-deposed-leader-made-an-old-copy-serve.md)
- [A restored leader's fork went unnoticed once it had reached another log](a-fork-went-unnoticed-once-it-had-spread.md)
- [A founder sold a slot again from its first snapshot](a-founder-sold-again-from-its-first-snapshot.md)
- [The first member of a grown cluster held no lease](a-grown-clusters-first-member-held-no-lease.md)
- [A hung disk, or a failed vote log, kept its lease](a-hung-disk-kept-its-lease.md)
- [A hung original woke with its lease, and sold again beside its adopted copy](a-hung-original-woke-with-its-lease.md)
- [A state's volume that was mounted late hid acknowledged sales](a-late-state-volume-hid-sales.md)
- [Files under the state's mount point hid its missing volume](a-leftover-state-hid-a-missing-volume.md)
- [A lost mount went unnoticed by a backup, or behind a leftover](a-lost-mount-went-unnoticed.md)
- [One virtual machine that was restored with its memory lost acknowledged writes](a-machine-restored-with-its-memory-loses-writes.md)
- [A relaxed cluster gave up writes that a moved directory held](a-moved-directory-counted-as-lost.md)
- [A paused old majority sold slots when it woke](a-paused-majority-sells-on-waking.md)
- [A record of terms that started late passed every witness](a-record-of-terms-that-started-late-passed-every-witness.md)
- [A relaxed witness erased the only copy](a-relaxed-witness-erased-the-only-copy.md)
- [A removed member unseated a sole voter that the operator had adopted](a-removed-member-unseated-an-adopted-sole-voter.md)
- [A restore that was run again erased volumes that had been mounted since](a-repeated-restore-erased-late-volumes.md)
- [A restart ended the halt of an old majority](a-restart-ended-the-halt-of-an-old-majority.md)
- [One restart gave a cut-off original five more minutes](a-restart-renewed-an-originals-lease.md)
- [A restore hid behind a member's long absence](a-restore-hid-behind-a-long-absence.md)
- [A mount that came back broke a sound archive](a-returning-mount-broke-the-archive.md)
- [A rolled-back follower was confirmed without a write that it had acknowledged](a-rollback-repeated-its-count-of-opens.md)
- [A leader that was rolled back led its term twice](a-rolled-back-leader-led-its-term-twice.md)
- [A runtime directory on a disk vouched for an old log](a-runtime-directory-on-a-disk-vouched-for-an-old-log.md)
- [The last holder of a short fork gave it up unnoticed](a-short-fork-went-unnoticed.md)
- [A sole voter missed an old copy of its last segment](a-sole-voter-missed-an-old-last-segment.md)
- [A sole voter overwrote the last copy of a write, on its learner](a-sole-voter-overwrote-its-learners-copy.md)
- [A sole voter served from an old disk, although its settings named other members](a-sole-voter-trusted-an-old-disk.md)
- [A sound node halted because the members that remembered its term were away](a-sound-node-halted-for-members-that-were-only-away.md)
- [A volume that was mounted while its node started was erased](a-volume-that-was-mounted-during-a-start-was-erased.md)
- [A vote outlived the rollback of its disk](a-vote-outlived-the-rollback-of-its-disk.md)
- [A rebooted voter was confirmed by one that had not saved its start](a-voter-was-confirmed-by-one-that-had-not-saved-its-start.md)
- [A witness in a repeated term did not halt](a-witness-in-a-repeated-term-does-not-halt.md)
- [A witness that returned late took a checkpoint without a comparison](a-witness-took-a-checkpoint-without-a-comparison.md)
- [A witness with an empty log appended before it compared](a-witness-with-an-empty-log-appends-before-it-compares.md)
- [A witness without a log had nothing to compare](a-witness-without-a-log-had-nothing-to-compare.md)
- [A witness that had lost its state gave up its log](a-witness-without-a-state-gave-up-its-log.md)
- [The adapters started on directories that they could know were wrong](adapters-start-on-a-wrong-directory.md)
- [An accepted loss left a voter with another history](an-accepted-loss-left-a-voter-with-another-history.md)
- [An adapter installed a snapshot of another history](an-adapter-installed-a-snapshot-of-another-history.md)
- [Under the adapters, a member voted on an old or emptied disk](an-adapter-voted-on-an-old-disk.md)
- [An adoption outlived the run of another copy](an-adoption-outlived-the-run-of-another-copy.md)
- [An emptied archive raised no alarm](an-emptied-archive-raised-no-alarm.md)
- [Under raft-rs, an emptied member passed for a founder](an-emptied-member-passed-for-a-founder.md)
- [An old log beside a later state was trusted](an-old-log-beside-a-later-state-was-trusted.md)
- [An old copy of the tail's file opened as clean](an-old-tail-file-opened-as-clean.md)
- [An original returned to its old machine, and lost its copy's sales](an-original-returned-to-its-old-machine.md)
- [A cut-off member still voted beside its snapshot](an-original-voted-beside-its-snapshot.md)
- [An original was vouched for after its copy had run](an-original-was-vouched-for-after-its-copy-had-run.md)
- [`init` created an empty ledger in the middle of a recovery](init-creates-an-empty-ledger-in-a-recovery.md)
- [`init` made an empty ledger beside the first cluster's archive](init-made-an-empty-ledger-beside-an-archive.md)
- [`init` overlooked a missing bind mount](init-overlooked-a-missing-bind-mount.md)
- [`init` made an empty ledger while the volumes were not mounted](init-ran-on-unmounted-volumes.md)
- [Four ways to lose an entry with the adapters or a shared log](leases-and-marks-of-a-shared-log.md)
- [Old disks got past the openraft gate](old-disks-got-past-the-openraft-gate.md)
- [One old disk got past the raft-rs adapter's gate](one-old-disk-got-past-the-adapters-gate.md)
- [One old disk halted a sound member](one-old-disk-halted-a-sound-member.md)
- [One reboot while an old copy caught up needed an operator](one-reboot-beside-a-copy-needed-an-operator.md)
- [One rolled-back disk lost acknowledged writes](one-rolled-back-disk-loses-writes.md)
- [Removing members during a transfer left one copy of the ledger](removals-left-one-copy-of-the-state.md)
- [After 33 restarts, a witness no longer exposed an original](restarts-acquitted-an-original.md)
- [Rolled-back disks sold slots again, although the archive had the first sales](rolled-back-disks-sold-again-beside-the-evidence.md)
- [The adapters believed the original of a moved member](the-adapters-believed-the-original-of-a-move.md)
- [The fix for a restored leader's fork brought four bugs](the-comparison-of-entries-had-bugs-of-its-own.md)
- [The raft-rs example of version 0.1 hangs at a replacement](the-old-raft-rs-example-hangs-at-a-replacement.md)
- [The openraft gate waited for a log that was in doubt](the-openraft-gate-waited-for-a-log-in-doubt.md)
- [Three gaps in the evidence that is kept outside the disks](three-gaps-in-the-evidence-outside-the-disks.md)
- [Two old disks lost a write although its third holder was up](two-old-disks-outvoted-a-third-that-was-up.md)
- [A quorum of two voters and a quorum of three shared only an old disk](two-voters-and-three-shared-only-an-old-disk.md)
- [Two voters elected a leader without the third that they had promoted](two-voters-forgot-their-third.md)
- [Witnesses gave up the only copies of acknowledged writes](witnesses-give-up-the-only-copies.md)

## Damage or an error was taken for absence, or cost more than it had to

- [A bad block among the users cost the whole state](a-bad-block-among-the-users-cost-the-whole-state.md)
- [A different bad entry in each last segment stopped the cluster](a-bad-entry-in-each-last-segment.md)
- [A bad table from a recovery kept a node down](a-bad-table-of-a-recovery-kept-a-node-down.md)
- [One flipped bit in a table on each node stopped the cluster for good](a-bad-table-on-every-node-stopped-the-cluster.md)
- [An ack mark that a power cut left blank stopped a sound cluster](a-blank-mark-stops-a-sound-cluster.md)
- [A leader with a bad entry kept the others' tails out](a-damaged-leader-kept-the-tails-out.md)
- [A damaged file `PROMOTION` was taken for none](a-damaged-promotion-file-forgot-its-pledges.md)
- [A state that had not opened was given up too soon](a-damaged-state-was-given-up-too-soon.md)
- [A member with a failed state held up the repair of its only donor](a-failed-member-held-up-the-repair-of-its-donor.md)
- [A backup or a transfer replaced a good value by a hole](a-fetch-replaced-a-good-value-by-a-hole.md)
- [A gap that a salvage had filled cost every entry behind it](a-filled-gap-cost-the-entries-behind-it.md)
- [A killed recovery offered an empty ledger, and one flipped bit cost 60 entries](a-killed-recovery-offered-an-empty-ledger.md)
- [A leader cut off the only copies behind one bad entry](a-leader-cut-off-the-only-copies.md)
- [A local backup did not end](a-local-backup-did-not-end.md)
- [`backup --local` refused a node with a damaged table or slot](a-local-backup-refused-a-damaged-node.md)
- [A lost list of blob files cost a rescue a whole sound file](a-lost-list-cost-a-sound-blob-file.md)
- [A missing or short blob file kept a node from mending its tables](a-missing-blob-file-stopped-a-mend.md)
- [One failed read on each node stopped the cluster for good](a-passing-read-error-stopped-the-cluster.md)
- [A passing read error made a value count as lost](a-read-error-made-a-value-lost.md)
- [One unreadable object stopped all bases](a-read-error-stopped-all-bases.md)
- [A read of a shared log stopped short, and openraft skipped the rest](a-read-of-a-shared-log-stopped-short.md)
- [A recovery read only one of two emptied logs](a-recovery-read-one-of-two-emptied-logs.md)
- [A past read was called "compacted" while the member that had it was down](a-referred-past-read-was-called-compacted.md)
- [A refused batch broke a shared log](a-refused-batch-broke-a-shared-log.md)
- [A rescue ended a long lease early](a-rescue-ended-a-long-lease-early.md)
- [A rescue gave up data for one read error](a-rescue-gave-up-data-for-one-read-error.md)
- [A rescue left leases that never ended](a-rescue-left-leases-that-never-ended.md)
- [A rescue locked a cluster that never had users](a-rescue-locked-a-cluster-that-never-had-users.md)
- [A rescue turned users off](a-rescue-turned-users-off.md)
- [A rescue undid a large delete without saying so](a-rescue-undid-a-large-delete-without-saying-so.md)
- [One flipped bit made a salvage skip the rest of its batch](a-salvage-skipped-the-rest-of-a-batch.md)
- [A second mend took the older database](a-second-mend-took-the-older-database.md)
- [A slot that was damaged on every member stopped all transfers and backups](a-slot-that-every-member-had-lost-stopped-transfers.md)
- [After an outage of its storage, a relaxed cluster needed a recovery](a-storage-outage-needed-a-recovery.md)
- [Durable entries vanished under the verdict `Torn`](durable-entries-vanish-as-torn.md)
- [Segments that a repair kept spoiled later salvages, filled the disk, or were not kept at all](kept-segments-spoil-salvages-and-fill-the-disk.md)
- [More read errors passed for absent data](more-read-errors-passed-for-absent-data.md)
- [No database opened, and the cluster stayed down](no-database-opened.md)
- [No tool could get the rows out of a state with a corrupt table](no-tool-read-a-state-with-a-corrupt-table.md)
- [One flipped bit condemned the rest of its segment](one-flipped-bit-condemned-its-segment.md)
- [Pruning ended at one lost object, or in a full store](pruning-ended-at-a-lost-object-or-a-full-store.md)
- [`recover` forgot that a standby had lost its very end](recover-forgot-a-standbys-lost-end.md)
- [`recover` gave up the rest of a log for one flipped bit](recover-gave-up-a-log-for-one-flipped-bit.md)
- [`recover` ignored the log that a node had emptied](recover-ignored-the-log-that-a-node-had-emptied.md)
- [`recover` refused the last copy, or destroyed it](recover-refused-or-destroyed-the-last-copy.md)
- [`recover` took a standby's log for one that had lost its identity](recover-took-a-standbys-log-for-a-nameless-one.md)
- [The first version of the rescue still left readable data behind](the-first-rescue-still-left-readable-data-behind.md)
- [The history floor made a table without rows span them all](the-history-floor-made-a-table-span-all-rows.md)
- [An open erased the record of truncations](the-record-of-truncations-was-erased.md)
- [After two opens, the salvage hid a missing end](the-salvage-hid-a-missing-end.md)
- [A removed group was fresh too soon, and a lost meta record of the stream cost every vote](two-leads-on-opening-a-shared-log.md)
- [Two voters did not heal a different bad entry in each last segment](two-voters-took-no-tails-back.md)

## A check was too weak, or missing

- [A backup took another buyer's record from its base](a-backup-took-another-buyers-record-from-its-base.md)
- [A base that lacked values was called whole](a-base-that-lacked-values-was-called-whole.md)
- [A base was added without an object that had gone meanwhile](a-base-was-added-without-an-object-that-had-gone.md)
- [A CRC took one value for another](a-crc-took-one-value-for-another.md)
- [After an upgrade, a CRC was compared with a hash](a-crc-was-compared-with-a-hash.md)
- [A leader sent an entry again and again that its memory had corrupted](a-leader-resent-a-corrupt-entry.md)
- [A leader sent a short value that its memory had corrupted](a-leader-sent-a-corrupt-short-value.md)
- [A learner took lost writes for rows that its donor had dropped](a-learner-took-lost-writes-for-dropped-rows.md)
- [A node that had lost a slot believed one peer's wrong copy](a-lost-slot-let-in-a-wrong-last-copy.md)
- [The check before a move missed the members' rule on the names in certificates](a-move-missed-the-rule-on-names.md)
- [A node that had lost a slot believed a single peer](a-node-without-its-slot-believed-one-peer.md)
- [`promote` without `--accept-loss` halted a live cluster, and lost its sales](a-planned-command-finished-a-forced-promotion.md)
- [Anybody could stop a cluster through a standby that it refused](a-refused-standby-stopped-its-cluster.md)
- [A return dropped a row that its donor had lost](a-return-dropped-a-row-that-its-donor-had-lost.md)
- [A return kept a table that RocksDB cannot open](a-return-kept-a-table-that-rocksdb-cannot-open.md)
- [A return missed changed rows](a-return-missed-changed-rows.md)
- [A standby without its log mixed two histories](a-standby-without-its-log-mixed-two-histories.md)
- [A backup was called verified, and had none of its values](a-verified-backup-lacked-its-values.md)
- [An import succeeded with less than etcd had, or refused a sound etcd](an-import-succeeded-with-less-than-etcd-had.md)
- [Each new base shared a rotten object](each-base-shared-a-rotten-object.md)
- [Every later backup inherited a value that its base lacked](later-backups-inherited-a-missing-value.md)
- [`put-back` called a cut export a success](put-back-took-a-cut-export.md)
- [`recover` joined a state to the log of another cluster](recover-joined-a-state-to-another-clusters-log.md)
- [`recover` could take heavy damage for one flipped bit](recover-took-noise-for-one-flipped-bit.md)
- [Short values, keys and revisions in memory were served without a check](short-values-in-memory-were-not-checked.md)
- [The first gate before a forced promotion had three holes, and kept a late voter out](the-first-gate-of-forced-promotions-had-holes.md)
- [The salvage invented an entry](the-salvage-invented-an-entry.md)
- [The scrub skipped the lists of values and of damage](the-scrub-skipped-the-lists.md)
- [Values in memory were served, and saved, without a check](values-in-memory-were-not-checked.md)

## Steps were made durable in the wrong order, or not at all

- [A copy of a live archive restored nothing](a-copy-of-a-live-archive-restored-nothing.md)
- [A crash brought back a deleted administrator](a-crash-brought-back-a-deleted-user.md)
- [A crashed transfer deleted its unfinished files](a-crashed-transfer-deleted-its-unfinished-files.md)
- [The claim of a forced run that was killed halted the old cluster, or its planned successor](a-dead-promotions-claim-halted-clusters.md)
- [On a shared log, the end of a doubt outlived the entries that ended it](a-doubt-ended-without-its-entries.md)
- [The last holder dropped a commit that it had not saved](a-holder-dropped-a-commit-that-it-had-not-saved.md)
- [A killed `backup --resume` spoiled its name](a-killed-backup-spoiled-its-name.md)
- [A node that was killed while it mended its tables kept the unfinished copy](a-killed-mend-left-its-copy.md)
- [A power cut as the standbys took their seats left a strict successor without a leader](a-power-cut-at-the-seat-needed-a-recovery.md)
- [A power cut in `recover --adopt` put a closed relaxed log in doubt](a-power-cut-in-an-adoption-put-a-closed-log-in-doubt.md)
- [A prefix truncation overtook the append before it](a-prefix-truncation-overtakes-an-append.md)
- [A removal was acknowledged before the other members had saved it](a-removal-was-acknowledged-before-it-was-saved.md)
- [A repair destroyed intact entries that a salvage could have read](a-repair-destroys-entries-that-could-be-salvaged.md)
- [Under the adapters, a replaced majority served again](a-replaced-majority-served-again.md)
- [Under the adapters, a restart hid an accepted loss](a-restart-hid-an-accepted-loss.md)
- [A resumed backup deleted its unfinished files](a-resumed-backup-deleted-its-unfinished-files.md)
- [A returning node dropped the log that had the last copy of a value](a-returning-node-dropped-the-last-copy-with-its-log.md)
- [A second recovery refused the first one's consent](a-second-recovery-refused-the-first-ones-consent.md)
- [A start reset the log that had the last copy of a value](a-start-reset-the-log-with-the-last-copy-of-a-value.md)
- [A start trimmed the last copy of a value](a-start-trimmed-the-last-copy-of-a-value.md)
- [A clean stop overtook the entries that waited to be applied](a-stop-overtook-the-entries-that-waited.md)
- [A term that only the leader's state knew halted a sound node](a-term-that-only-a-state-knew-halted-a-sound-node.md)
- [A torn copy of the ack mark hid a loss](a-torn-copy-of-the-ack-mark-hid-a-loss.md)
- [A power cut that tore the MANIFEST destroyed snapshots on every node](a-torn-manifest-destroyed-snapshots.md)
- [A trim overtook an append on a full disk](a-trim-overtook-an-append-on-a-full-disk.md)
- [A witness was killed before it had saved an opening](a-witness-was-killed-before-it-had-saved-an-opening.md)
- [A removal was acknowledged, and then known to nobody](an-acknowledged-removal-was-forgotten.md)
- [An interrupted recovery forgot the log that was set aside](an-interrupted-recovery-forgot-the-log-that-was-set-aside.md)
- [An interrupted rescue asks for a span that is not missing](an-interrupted-rescue-asks-for-more.md)
- [Early commits lost a damaged last write, and kept a sound majority waiting](early-commits-lose-a-damaged-last-write.md)
- [Pruning left a state that no tool could read](pruning-spoiled-the-last-copy.md)
- [A raft-rs cluster forgot a change of membership, and waited for ever](raft-rs-forgets-a-change-of-membership.md)
- [The raft-rs adapter handed out entries that had never committed](raft-rs-hands-out-entries-that-never-committed.md)
- [The log let a host forget its term or its vote](the-log-let-a-host-forget-its-vote.md)

## What one path knew did not reach another

- [A backup or a snapshot forgot a relaxed cluster's loss](a-backup-forgets-a-relaxed-loss.md)
- [A backup of rows that were known to differ was called whole](a-backup-of-differing-rows-was-called-whole.md)
- [A backup pruned what the members were set to keep](a-backup-pruned-the-members-archive.md)
- [A backup with unreleased spans was called whole](a-backup-with-unreleased-spans-was-called-whole.md)
- [A claim in a missing span sold a slot again](a-claim-in-a-missing-span-sold-a-slot-again.md)
- [A forced promotion gave up writes that the archive had](a-forced-promotion-gave-up-archived-writes.md)
- [A local backup forgot that its node had met another history](a-local-backup-forgot-another-history.md)
- [A mend used only its own log](a-mend-used-only-its-own-log.md)
- [After a move, a voter's disk was taken for the old cluster's](a-moved-disk-belonged-to-the-old-cluster.md)
- [A node without a cluster told an `Add` to finish the upgrade](a-node-without-a-cluster-asked-for-an-upgrade.md)
- [After a recovery, one revision named two writes](a-recovery-gave-one-revision-to-two-writes.md)
- [A recovery gave up values that lay behind a bad record](a-recovery-gave-up-values-behind-a-bad-record.md)
- [A recovery keeps an expiry that never committed](a-recovery-keeps-an-expiry-that-never-committed.md)
- [A repeated import kept leases whose keys were gone](a-repeated-import-kept-expired-leases.md)
- [A rescue and a running node searched different places](a-rescue-and-a-running-node-searched-different-places.md)
- [A rescue dropped a record, and a mend did not replay it](a-rescue-dropped-a-record.md)
- [A rescue took the list of missing spans for a user's row](a-rescue-took-the-missing-spans-for-users.md)
- [A restart began a base again](a-restart-began-a-base-again.md)
- [A restore left the mark of a standby](a-restore-left-the-mark-of-a-standby.md)
- [A restored lease showed its old time](a-restored-lease-showed-its-old-time.md)
- [A revocation deleted a row that was known to differ](a-revocation-deleted-a-row-that-differed.md)
- [A salvage was silent on a relaxed log's end](a-salvage-was-silent-on-a-relaxed-logs-end.md)
- [A salvage without the list of segments brought back truncated entries](a-salvage-without-the-list-brings-back-truncated-entries.md)
- [A salvaged sole voter never led again](a-salvaged-sole-voter-never-led-again.md)
- [A seed forgets the names of removed members](a-seed-forgets-removed-members.md)
- [A recovery left a rolled-back majority's sales out of `possible_loss`](a-seed-hid-another-history.md)
- [A seed trusted an old log to know of every loss](a-seed-trusted-an-old-log-to-know-its-losses.md)
- [A seed that lost its log reported too small a loss](a-seed-without-its-log-reported-too-small-a-loss.md)
- [A standby halted for its own cluster's successor](a-standby-halted-for-its-own-successor.md)
- [A promotion waited for ever for a standby whose sources could not help it](a-standby-kept-a-source-that-was-behind.md)
- [A value that `recover` had named as lost came back on some members](a-value-of-ones-passed-for-a-lost-one.md)
- [A value was called lost although a member had it among what it had set aside](a-value-that-was-set-aside-was-called-lost.md)
- [A value whose slot was damaged was given up although the log had it](a-value-without-a-slot-was-not-sought-in-the-log.md)
- [Deleted keys came back if the leader of their sweep lacked them](a-wrong-leader-ended-a-sweep.md)
- [Held standbys did not see a live cluster, and nothing lifted their holds](held-standbys-were-blind-and-stayed-held.md)
- [Missing spans were forgotten, or answered from](missing-spans-were-forgotten-or-answered-from.md)
- [`recover` gave up the entries behind a bad record in the tail without `--after`](recover-gave-up-a-cut-tail-without-consent.md)
- [`recover` took a recovered cluster's own state for another cluster's](recover-took-a-state-for-another-clusters.md)
- [Rows that were known to differ still spread](rows-that-were-known-to-differ-still-spread.md)
- [The log's tail undid a rescue's repairs](the-logs-tail-undid-a-rescue.md)
- [The Rust client stayed with a cluster that had ended](the-rust-client-stayed-with-an-ended-cluster.md)

## Two calls or messages crossed

- [A `Campaign` that failed left its value, or its key](a-campaign-that-failed-left-its-value.md)
- [A closed lease kept its keys](a-closed-lease-kept-its-keys.md)
- [A distant backup never won a create](a-distant-backup-never-won-a-create.md)
- [A follower went back in time after a refusal or a restart](a-follower-went-back-in-time.md)
- [A group missed the wake for its first append](a-group-missed-its-first-wake.md)
- [A late `Lock` call deleted the key of a waiting mutex](a-late-call-unseated-a-waiting-mutex.md)
- [A late `Lock` or `Campaign` held the lock for nobody](a-late-join-held-a-lock-for-nobody.md)
- [A late message from before its rollback stranded a member](a-late-message-stranded-a-rolled-back-member.md)
- [A late read gave an entry the hash of the one that it had replaced](a-late-read-gave-an-entry-the-hash-of-another.md)
- [A late `Unlock` or `Resign` ended its client's next hold](a-late-release-ended-the-next-hold.md)
- [A late status shortened a follower's record of terms](a-late-status-shortened-a-record-of-terms.md)
- [A leader that was removed or moved failed calls that took effect](a-leader-that-left-failed-calls-that-took-effect.md)
- [A lock had two holders, or was taken by a call that had failed](a-lock-had-two-holders-or-none.md)
- [A planned stop cut large replies](a-planned-stop-cut-large-replies.md)
- [A progress report named a revision before an event that had been sent](a-progress-report-went-back.md)
- [A fault during a promotion holds up an election](a-promotion-holds-up-an-election.md)
- [By the guide, a buyer was refused and then booked](a-refused-buyer-was-booked-later.md)
- [A learner that was removed and added again at once was admitted under its old id](a-removed-id-was-admitted-again.md)
- [A repeated acceptance of a loss hid a rival](a-repeated-acceptance-hid-a-rival.md)
- [A slow node served a watch from before an acknowledged `Compact`](a-slow-node-served-a-compacted-watch.md)
- [A `Campaign` that was given up overwrote the winner's value](a-stale-campaign-overwrote-the-winner.md)
- [A node that was told to stop failed calls, or paused writes](a-stopping-node-failed-calls.md)
- [A node that stopped during many joins left their keys in a lock's queue](a-stopping-node-left-keys-in-a-queue.md)
- [A successor handed over to itself, and the first fix broke moves between releases](a-successor-handed-over-to-itself.md)
- [A watch from the revision of a fetched state was "compacted"](a-watch-from-a-fetched-revision-was-compacted.md)
- [A watch from "now" showed older writes](a-watch-from-now-showed-the-past.md)
- [An election published a value that its candidate had replaced](an-election-published-an-abandoned-value.md)
- [The scans of locks and elections outlived their callers](an-elections-scans-outlived-their-callers.md)
- [An import missed late writes, and kept stale rights](an-import-missed-late-writes-and-kept-stale-rights.md)
- [Other writes kept a large lease's keys alive](other-writes-kept-a-large-lease-alive.md)
- [Serializable reads went back in time on one node](serializable-reads-went-back.md)
- [A linearizable MemberList lacked the change that its node had just acknowledged](the-member-list-was-stale.md)
- [The winner of two promotions halted for the loser, or was replaced by it](the-winner-of-two-promotions-was-stopped.md)
- [A candidate that cancelled three values stayed in the election](three-cancelled-values-stayed-in-an-election.md)
- [A closed JSON call lived on, a revocation went unlogged, and two calls could starve](three-gaps-beside-the-fixes-of-locks.md)
- [A late planned promotion made the winner halt, or replaced it](two-late-promotions-undid-the-winner.md)
- [Two revocations of one lease succeeded](two-revocations-of-one-lease-succeeded.md)
- [Two runs of `backup --resume` left a verified backup that could not be restored](two-runs-spoilt-a-verified-backup.md)

## A name or an address was taken for an identity

- [A backup failed through a load balancer](a-backup-failed-through-a-balancer.md)
- [A backup was taken from a rehearsal](a-backup-was-taken-from-a-rehearsal.md)
- [A rehearsal, or a removed member, could halt a cluster for good](a-false-successor-halted-a-cluster.md)
- [A former member never took its new seat](a-former-member-never-takes-its-new-seat.md)
- [A halt outlasted a member's move](a-halt-outlasted-a-members-move.md)
- [A new member at a removed member's address lost its leader five times a second](a-member-at-a-removed-members-address-kept-losing-its-leader.md)
- [A member that was made from a copy of another cost both their runtime files](a-member-made-from-a-copy-shared-its-runtime-file.md)
- [A member that was removed, and added again at another address under its name, never joined](a-member-that-was-added-again-elsewhere-never-joined.md)
- [A caller without a name counted as a member, and could forge a sale](a-nameless-caller-counted-as-a-member.md)
- [A new node calls only members that have been removed](a-new-node-calls-only-removed-members.md)
- [A new member took a removed one for a present one](a-newcomer-trusted-a-removed-member.md)
- [A rehearsal cost the member that it was copied from its id](a-rehearsal-cost-its-original-its-id.md)
- [A seed of an unknown cluster fenced nobody](a-seed-of-an-unknown-cluster-fenced-nobody.md)
- [A sole voter waited for a removed node that could not answer](a-sole-voter-waited-for-an-empty-outsider.md)
- [A staging cluster gave production its members](a-staging-cluster-gave-production-its-members.md)
- [A starting node heard copies of its members](a-starting-node-heard-copies-of-its-members.md)
- [A test cluster captured a replaced disk](a-test-cluster-captured-an-empty-disk.md)
- [Addresses were compared as text](addresses-were-compared-as-text.md)
- [`tidemark dev` on other ports lost its cluster](dev-on-other-ports-lost-its-cluster.md)
- [`init` overlooked a live cluster whose names it reused](init-overlooked-a-live-cluster.md)
- [Members ignored the members that were added after them](members-ignore-later-members.md)
- [Two machines with one machine id and host name counted as one](twin-machines-counted-as-one.md)
- [Two vacant seats kept a removed name at its old address](two-vacancies-kept-a-name-at-its-old-address.md)

## A right, a certificate or a secret was mishandled

- [Whoever read a backup could make a token for root](a-backup-held-the-key-of-tokens.md)
- [An operator's call was judged before its request had arrived](a-call-was-judged-before-its-request-arrived.md)
- [A deposed leader skipped the check of rights](a-deposed-leader-skipped-the-check-of-rights.md)
- [A node went on sending to a member whose authority it had dropped](a-dropped-authority-kept-its-outbound-connections.md)
- [A flood hid another address from the audit log](a-flood-hid-another-address-from-the-audit-log.md)
- [A forced promotion by a user with the role `root` succeeded, and reported a refusal](a-forced-promotion-reported-a-refusal.md)
- [A hostile node made `backup --base` overwrite every earlier backup](a-forged-checkpoint-overwrote-earlier-backups.md)
- [A node followed a link that another user had planted in its runtime directory](a-node-followed-a-planted-link.md)
- [The time of a refused login showed whether a user exists](a-refusals-time-showed-a-user.md)
- [A removed member could give a node a false membership](a-removed-member-gave-a-false-membership.md)
- [After a move, a removed member's certificate still read and wrote](a-removed-voter-was-still-admitted.md)
- [A node that replayed its log took users for off](a-replaying-node-took-users-for-off.md)
- [A restore undid an `auth enable` that its archive had](a-restore-undid-auth-enable.md)
- [A seed admitted a removed standby again](a-seed-admitted-a-removed-standby-again.md)
- [A seed refused the members that had once been standbys](a-seed-refused-members-that-had-been-standbys.md)
- [`init --from-seed` took root's login with an application's certificate](a-seed-took-root-for-the-operator.md)
- [A standby's certificate took a member's seat](a-standbys-certificate-took-a-members-seat.md)
- [A store's own certificate could sign for other hosts](a-stores-certificate-could-sign-others.md)
- [A successor under a new members' authority halts no old node](a-successor-under-a-new-authority-halts-nobody.md)
- [A token never expired on its connection](a-token-never-expired-on-its-connection.md)
- [A client with a token or a certificate could not make a large delete](a-user-could-not-make-a-large-delete.md)
- [An authority signed beyond its limits](an-authority-signed-beyond-its-limits.md)
- [An empty part of a subject hid its last common name](an-empty-part-hid-the-last-common-name.md)
- [An empty new password let anybody log in](an-empty-password-could-be-set.md)
- [An expired client certificate resumed its session](an-expired-certificate-resumed-its-session.md)
- [An expired certificate that nobody needed blocked every reload](an-expired-extra-blocked-every-reload.md)
- [A client port with TLS but no client authority logged no warning](an-open-tls-port-was-not-warned-of.md)
- [One message from a removed member took the leader to three times its memory limit](an-outsiders-request-was-decoded.md)
- [Another user could keep a node from starting](another-user-kept-a-node-from-starting.md)
- [Any application's certificate could remove four members of five](any-application-could-remove-members.md)
- [Any of several common names made a certificate the operator's](any-common-name-made-an-operator.md)
- [Every certificate in a file of authorities could sign](every-listed-certificate-could-sign.md)
- [Under Kubernetes, every node could read all members' keys](every-node-could-read-all-keys.md)
- [A removed machine could pose as any node](members-certificates-shared-names.md)
- [`recover` took the folder's owner for the node's user](recover-took-the-folders-owner-for-the-nodes-user.md)
- [Root followed a link that was planted while it restored](root-followed-a-link-that-was-planted-late.md)
- [`restore`, run as root, followed links that the node's user had planted](root-followed-a-planted-link.md)
- [Root's backup locked the members out of their archive](roots-backup-locked-the-members-out.md)
- [The audit log could be forged and silenced](the-audit-log-could-be-forged-and-silenced.md)
- [The peer port was open in plain text by default](the-peer-port-was-open-by-default.md)
- [The Rust client stopped logging in, or never stopped](the-rust-client-stopped-logging-in.md)
- [The deepest delete and a connection's second backup were not audited](two-gaps-in-the-audit-log.md)

## Memory or work had no bound, or the wrong one

- [A backup ended when its node was short of memory for clients](a-backup-ended-when-the-node-was-short-of-memory.md)
- [A batch of expiries that did not fit an entry was sent for ever](a-batch-of-expiries-was-never-split.md)
- [A burst of writes deposed the leader, or took it over its memory limit](a-burst-of-writes-deposed-the-leader.md)
- [A costly write had 5.1 s, whatever its caller's deadline](a-costly-write-had-five-seconds.md)
- [A count killed its node while a large lease was swept](a-count-beside-an-ended-lease-killed-the-node.md)
- [A delete of long keys outgrew its entry](a-delete-of-long-keys-outgrew-its-entry.md)
- [A flood of reads kept writes out](a-flood-of-reads-kept-writes-out.md)
- [A flood of scans waited in the sockets, and writes waited behind it](a-flood-of-scans-waited-in-the-sockets.md)
- [A JSON watcher's events of a large delete were gathered in memory](a-json-watcher-gathered-a-whole-large-delete.md)
- [A large delete took the leader past a small `--memory-limit`](a-large-delete-passed-a-small-memory-limit.md)
- [A large lease ended in parts, or without its history](a-large-lease-ended-in-parts.md)
- [A large past read timed out, if a distant member had the history](a-large-past-read-timed-out-at-a-distance.md)
- [A node that was short of CPU stopped shedding](a-node-stopped-shedding-under-overload.md)
- [A small node without a leader refused even `Status`](a-node-without-a-leader-refused-its-status.md)
- [A rescued backup with a base took quadratic time](a-rescued-backup-took-quadratic-time.md)
- [A restore outgrew the node's memory](a-restore-outgrew-the-nodes-memory.md)
- [A role of many users could not be deleted](a-role-of-many-users-could-not-be-deleted.md)
- [A seed that had lost over a million values could not be copied](a-seed-with-too-many-lost-values-could-not-be-copied.md)
- [A shared log kept more on its disk and in memory than its bounds allow](a-shared-log-exceeded-its-bounds.md)
- [A follower with small buffers lost track of its writes when the leader was lost](a-small-follower-lost-track-of-its-writes.md)
- [A small `--memory-limit` lost its margin](a-small-memory-limit-lost-its-margin.md)
- [A node accepted a `--memory-limit` that it could not keep](a-small-memory-limit-was-not-kept.md)
- [The raft-rs adapter refused a snapshot just under its limit](a-snapshot-just-under-the-limit-was-refused.md)
- [A stalled client, or many watches, got all watchers disconnected](a-stalled-client-got-others-disconnected.md)
- [A client that had stalled had its reads refused](a-stalled-clients-reads-were-refused.md)
- [A standby caught up slower than the writes](a-standby-caught-up-slower-than-the-writes.md)
- [An overloaded, starved cluster refuses writes through a change of leader](a-starved-cluster-refuses-writes-through-a-change-of-leader.md)
- [A third backup ended one that was running](a-third-backup-ended-a-running-one.md)
- [A user's put stepped over every key that its lease once had](a-users-put-stepped-over-its-leases-former-keys.md)
- [A large delete under many watchers jammed their node](a-watched-delete-jammed-its-node.md)
- [A write was refused for values that it does not use](a-write-was-refused-for-values-that-it-does-not-use.md)
- [An entry that was larger than a follower's segments stopped it](an-entry-outgrew-a-followers-segments.md)
- [An idle shared log carried the same entries for ever](an-idle-shared-log-carried-for-ever.md)
- [Busy standbys got a quiet one's renewals refused](busy-standbys-got-renewals-refused.md)
- [The charges for renewals and for past bursts never came back](charges-that-never-came-back.md)
- [`etcdctl check perf` failed when it cleaned up](check-perf-cannot-clean-up.md)
- [The buffers of connections were not counted, and a long step of a scan was not watched](connections-and-long-steps-were-not-counted.md)
- [Fetching standbys took their source's checkpoints and memory](fetching-standbys-took-their-sources-checkpoints-and-memory.md)
- [Full buffers added up to more than `--memory-limit`](full-buffers-added-up-to-more-than-the-limit.md)
- [Idle connections took a node past its memory limit](idle-connections-outgrew-the-memory-limit.md)
- [Kept values are too much for one entry](kept-values-are-too-much.md)
- [The large answer to a lost claim was sent twice](large-answers-were-sent-twice.md)
- [Some clients' large replies broke a standby's link](large-replies-broke-a-standbys-link.md)
- [Large replies piled up before the driver](large-replies-piled-up-before-the-driver.md)
- [Leases with many keys ended late if they expired together](leases-with-many-keys-ended-late.md)
- [Long keys took a node to five times its memory limit](long-keys-broke-the-memory-limit.md)
- [Long keys kept a node from returning](long-keys-kept-a-node-from-returning.md)
- [Many roles or permissions deposed the leader, and had no bound in memory](many-roles-deposed-the-leader.md)
- [One transaction stalled a node](one-transaction-stalled-a-node.md)
- [Another client's large lease cancelled a watcher](others-lease-cancelled-a-watcher.md)
- [Paused watchers of an event held up a prompt one](paused-watchers-held-up-a-prompt-one.md)
- [A restarted raft-rs member loaded its whole log into memory](raft-rs-loads-the-whole-log.md)
- [Replies were made faster than they were charged, or were never refused](replies-that-nothing-bounded.md)
- [Clients without a login filled the client port](strangers-filled-the-client-port.md)
- [A node took more memory than its container allowed](the-containers-memory-limit-was-not-read.md)
- [The format check at a start read far past its limit](the-format-check-read-past-its-limit.md)
- [Reading the past of a swept range took quadratic time](the-past-of-a-swept-range-took-quadratic-time.md)
- [Requests that a watch had yet to read took memory that nothing counted](unread-requests-were-not-charged.md)
- [Every watcher looked at every event](watchers-of-other-keys-slowed-every-write.md)

## Room on the disk was guessed

- [A chain of backups outgrew its disk](a-chain-of-backups-outgrew-its-disk.md)
- [A full follower could not fetch a nearly empty state](a-full-follower-could-not-fetch-a-small-state.md)
- [A full follower does not get the deletes that would free it](a-full-follower-waits-for-room.md)
- [A full node asked for the wrong amount of room](a-full-node-asked-for-room-twice.md)
- [A node with a full disk took no entries, although nothing could commit without it](a-full-node-sat-out-while-it-was-needed.md)
- [A full node used up the room for its vote, and a reboot then stopped the cluster](a-full-node-used-up-the-room-for-its-vote.md)
- [A log that waited for a repair filled the disk](a-held-log-filled-the-disk.md)
- [A hidden quota raised no alarm](a-hidden-quota-raised-no-alarm.md)
- [A killed trial of a quota kept its room](a-killed-trial-kept-its-room.md)
- [A log did not open on a full disk after many terms](a-log-did-not-open-on-a-full-disk-after-many-terms.md)
- [A move onto full disks stopped both regions](a-move-onto-full-disks-stopped-both-regions.md)
- [A rationed backlog came at one append in two election timeouts](a-rationed-backlog-came-one-append-at-a-time.md)
- [A return asked for too little room](a-return-asked-for-too-little-room.md)
- [A shared log could not trim a full disk](a-shared-log-could-not-trim-a-full-disk.md)
- [A shared log's ballast did not free its disk](a-shared-logs-ballast-did-not-free-its-disk.md)
- [The conversion to version 3 refused a node that the earlier build had served](an-upgrade-refused-a-full-or-crashed-node.md)
- [Btrfs at its quota kept the ballast](btrfs-at-its-quota-kept-the-ballast.md)
- [After a restart, compactions filled a nearly full disk](compactions-after-a-restart-filled-the-disk.md)
- [Copied values overran the reserve](copied-values-overran-the-reserve.md)
- [Deletes and expiries took the room of the compaction that would have freed the disk](deletes-and-expiries-took-the-compactions-room.md)
- [Deletes filled a nearly full disk with their history](deletes-filled-the-disk-with-their-history.md)
- [Full disks unseated a waiter](full-disks-unseated-a-waiter.md)
- [A blob file could outlast all of its values](garbage-was-underestimated.md)
- [History in a damaged state blocked its replacement](history-in-a-damaged-state-blocked-its-replacement.md)
- [Checkpoints that overlapped stopped the collector](overlapping-checkpoints-stopped-the-collector.md)
- [Renewals stopped a cluster that had less than a segment free](renewals-stopped-a-cluster-with-less-than-a-segment-free.md)
- [Segments that were sealed just before a stop kept their space](segments-sealed-just-before-a-stop-kept-their-space.md)
- [The collector filled a small disk, and the node then took no deletes](the-collector-filled-the-disk.md)
- [The state filled a small disk of its own with values that it had held in memory](the-state-filled-a-small-disk-from-memory.md)
- [Unsealed values kept a delete from freeing a full disk](unsealed-values-kept-a-delete-from-freeing-a-disk.md)

## One slow or stuck thing held up others

- [A backup held up the repair that it was waiting for](a-backup-held-up-the-repair-that-it-awaited.md)
- [A base waited for ever after the archive was emptied](a-base-waited-for-ever-after-the-archive-was-emptied.md)
- [A node that could not go on did not exit while nobody read its messages](a-blocked-stderr-kept-a-node-from-exiting.md)
- [A follower's catch-up held up the other followers' entries](a-catch-up-held-up-new-entries.md)
- [A closed connection deposed a sound leader](a-closed-connection-deposed-a-sound-leader.md)
- [A member's crash loop held up the others](a-crash-loop-queued-up-saves.md)
- [A frozen node kept its successor out](a-frozen-node-kept-its-successor-out.md)
- [A hung archive kept a member from starting](a-hung-archive-kept-a-member-from-starting.md)
- [A leader with a hung disk held up writes for 5 s](a-hung-fsync-held-up-writes-for-five-seconds.md)
- [One hung donor stopped a transfer that did not need it](a-hung-helper-stopped-a-transfer.md)
- [One read of a hung log silenced every watch of a node](a-hung-log-silenced-every-watch.md)
- [One hung read held up the other writes of its batch](a-hung-read-held-up-its-batch.md)
- [A read that hung on the leader kept a sound follower out](a-hung-read-on-the-leader-kept-a-follower-out.md)
- [A lagging node refused the only state on offer](a-lagging-node-refused-the-only-state-on-offer.md)
- [A leader whose disk hung kept its seat while a follower was catching up](a-leader-with-a-hung-disk-kept-its-seat.md)
- [A leader that could not commit kept its seat](a-leader-without-a-quorum-kept-its-seat.md)
- [A leader that received no large packets kept its seat](a-leader-without-large-packets-kept-its-seat.md)
- [A login took seconds on a machine with no idle core](a-login-starved-on-a-busy-machine.md)
- [A call with a deadline of over 5 s was answered many seconds late](a-long-deadline-was-answered-late.md)
- [A mend could not cross deleted rows](a-mend-could-not-cross-deleted-rows.md)
- [A narrow but sound link stopped the archive](a-narrow-link-stopped-the-archive.md)
- [A node that was told to stop went on running, or said that it was ready](a-node-did-not-stop-when-told.md)
- [A rebuild waited for the very disk that it was replacing](a-replaced-disk-was-awaited-for-a-lost-value.md)
- [A large reply was dropped while its parts were still arriving](a-reply-was-dropped-while-it-arrived.md)
- [A return waited for a slow witness](a-return-waited-for-a-slow-witness.md)
- [One fault while a seed was being copied left the new cluster stuck](a-seeded-cluster-got-stuck-while-it-grew.md)
- [A read with a short deadline waited behind an open barrier](a-short-read-waited-behind-a-barrier.md)
- [Copying a base to a slow file system let the checkpoint expire](a-slow-base-let-the-checkpoint-expire.md)
- [A slow lookup, or one dead address, kept a member out](a-slow-lookup-kept-a-member-out.md)
- [A slow start failed its liveness probe](a-slow-start-failed-its-liveness-probe.md)
- [A standby never caught up, and refused a watch that a member serves](a-standby-never-caught-up.md)
- [A starved node heard neither its leader nor its clients](a-starved-node-heard-nothing.md)
- [Commits waited for a catch-up that was throttled](commits-waited-for-a-throttled-catch-up.md)
- [Old passwords keep others from logging in through etcd's proxy](old-passwords-block-logins-at-the-proxy.md)
- [The Rust client stayed with a cut-off follower that answered its reads](the-client-stayed-with-a-follower-that-held-its-writes.md)
- [The Rust client stayed with nodes that cannot serve](the-client-stayed-with-nodes-that-cannot-serve.md)
- [The longest log held up four sound nodes](the-longest-log-held-up-four-sound-nodes.md)
- [The openraft gate waited for a term that nobody sent](the-openraft-gate-waited-for-a-term-that-nobody-sent.md)
- [The pool of batches harmed steady readers](the-pool-of-batches-harmed-steady-readers.md)
- [The scrub falls behind its rate under load](the-scrub-falls-behind-its-rate.md)
- [A node whose state hangs refused every write as overload](writes-that-hang-on-a-disk-count-as-a-backlog.md)

## A clock or a duration was trusted

- [With long ticks, a jump of the clock ended leases early](a-clock-jump-counted-at-long-ticks.md)
- [A flush waited on the time of day](a-flush-waited-on-the-time-of-day.md)
- [A leader's wrong clock misled the archive](a-leaders-wrong-clock-misled-the-archive.md)
- [A lease's time ran while nothing committed](a-leases-time-ran-while-nothing-committed.md)
- [A pause of every node passed for a surge](a-pause-of-every-node-passes-for-a-surge.md)
- [A preempted prefetch was taken for a slow disk](a-preempted-prefetch-was-taken-for-a-slow-disk.md)
- [A preferred leader that restarted waited for a minute](a-preferred-leader-waited-a-minute.md)
- [A recovery believed a clock that had been reset](a-recovery-believed-a-reset-clock.md)
- [A stall put off the next repair nine times as long](a-stall-put-off-the-next-repair.md)
- [A starved node lets writes time out, and does not refuse them](a-starved-node-lets-writes-time-out.md)
- [`--until TIME` lacked more than 100 ms](a-time-lacked-more-than-100-ms.md)
- [After an outage, a node went on refusing a load that it had served before](an-overload-did-not-end.md)
- [After a long absence, drift hid a restore](drift-hid-a-restore-after-a-long-absence.md)
- [One slow clock at a second recovery hid lost sales](one-slow-clock-hides-a-loss.md)
- [One wrong clock pruned backups, or stopped a restore](one-wrong-clock-dated-a-base.md)
- [One wrong clock pruned an archive, or moved `--until`](one-wrong-clock-pruned-an-archive.md)
- [Setting the time of day ahead deposes the leader](setting-the-clock-deposes-the-leader.md)

## Another program did not do what we assumed

- [A backup lay where no listing found it](a-backup-lay-where-no-listing-found-it.md)
- [A damaged base hung a backup](a-damaged-base-hung-a-backup.md)
- [One denied renewal ended a client's other leases](a-denied-renewal-ended-other-leases.md)
- [A direct watch was told "compacted", and a young proxied one nothing](a-direct-watch-was-told-compacted.md)
- [A line of a JSON watch was split on an idle node](a-json-line-was-split-on-an-idle-node.md)
- [A node on a new disk failed a fifth of all writes](a-new-disk-failed-a-fifth-of-all-writes.md)
- [`--range-count skip` cut a client's lists short](a-nodes-default-cut-lists-short.md)
- [A pre-vote made a sound raft-rs member stop as diverged](a-pre-vote-made-a-sound-member-diverge.md)
- [A proxied watch fell silent on a removed member](a-proxied-watch-fell-silent-on-a-removed-member.md)
- [A proxied watch fell silent with its token](a-proxied-watch-fell-silent-with-its-token.md)
- [A proxied watch fell silent when it lost its right](a-proxied-watch-fell-silent-without-its-right.md)
- [A refused watch was silence in Python's client](a-refused-watch-was-silent.md)
- [A member that had halted or was removed failed its share of all writes](a-removed-member-failed-its-share-of-writes.md)
- [A removed raft-rs leader granted a stale read](a-removed-raft-rs-leader-grants-a-stale-read.md)
- [A stock client skipped events when it resumed a watch](a-resumed-watch-skipped-events.md)
- [Through a shared proxy, a watch outlasts its right](a-shared-proxy-outlasts-a-revocation.md)
- [A stopping node made etcd's Go client apply a write twice](a-stopping-node-doubled-writes.md)
- [A watch of a missing span was silent in Python's client](a-watch-of-a-missing-span-was-silent.md)
- [A late window update ended a stopping node's open calls](a-window-update-cut-off-a-stopping-node.md)
- [An old view missed a row that lay in the next table](an-old-view-missed-a-row-in-the-next-table.md)
- [An openraft log could not be salvaged from its snapshot on](an-openraft-log-could-not-be-salvaged.md)
- [An openraft log that was salvaged from its snapshot's end did not start](an-openraft-salvage-from-the-snapshots-end-did-not-start.md)
- [An oversized watch silenced the proxy's other watches](an-oversized-watch-silences-the-proxy.md)
- [The gateway refused base64 with line breaks](base64-with-line-breaks-was-refused.md)
- [`etcdctl endpoint status` failed with a URL](etcdctl-failed-with-a-url.md)
- [Leases that expired together stopped `make-mirror`](expiries-stopped-make-mirror.md)
- [A removed member kept Patroni, and JSON rounded a lease's id](json-misled-its-clients.md)
- [In Node's client, a watch fell silent beside one that lost its right](nodes-watches-fell-silent-beside-a-revoked-one.md)
- [The openraft adapter read back other entries than it had stored](openraft-entries-change-when-read-back.md)
- [A raft-rs member panicked after a removal](raft-rs-panics-after-a-removal.md)
- [Refusals ended a client's connection](refusals-ended-a-connection.md)
- [Patroni and Node's client lost their locks after a day](renewals-ended-with-their-token.md)
- [Only watches honoured "require a leader"](require-leader-was-ignored.md)
- [Some forms of an endpoint fail every call](some-forms-of-an-endpoint-fail-every-call.md)
- [Stock tools found no health service, and other errors than etcd's](stock-tools-found-no-health-and-other-errors.md)
- [The gateway reset the requests that it refused](the-gateway-reset-refused-requests.md)
- [etcd's proxy renews no lease while users are on](the-proxy-renews-no-lease.md)
- [The proxy's probes stop, so its watches fell silent again](the-proxys-probes-stop.md)
- [Watches and observers gave answers that etcd would not](watches-differed-from-etcds.md)

## Input or the surroundings were other than expected

- [A closed standard output changed a command's outcome](a-closed-output-changed-the-outcome.md)
- [A disk without a size got no base](a-disk-without-a-size-got-no-base.md)
- [A backup that got SIGHUP left its files](a-hung-up-backup-left-its-files.md)
- [A refused thread made a node panic](a-refused-thread-made-a-node-panic.md)
- [A backup that was told to stop left its files](a-stopped-backup-left-its-files.md)
- [`data-dir = "~/x"` created a folder named `~`](a-tilde-became-a-folder.md)
- [A URL, or a path with its quotes, became a new folder](a-url-or-a-quoted-path-became-a-folder.md)
- [A SIGHUP in a node's first 20 ms killed it](an-early-reload-killed-a-node.md)
- [A member with an https URL was added in plain text](an-https-member-was-added-in-plain-text.md)
- [Collected files stayed on the disk once the trash was removed](collected-files-stayed-once-the-trash-was-removed.md)
- [Faults that users of other stores have reported](faults-of-ordinary-use.md)
- [No checkpoint opened on a file system without direct I/O](no-checkpoint-opened-without-direct-io.md)
- [Ordinary settings for S3 panicked or were refused](ordinary-s3-settings-were-refused.md)
- [Ordinary times and exports were refused](ordinary-times-and-exports-were-refused.md)
- [`recover DIR/` used another runtime directory than its node](recover-used-another-runtime-directory.md)
- [`restore` deleted a backup that lay in `DIR/state`](restore-deleted-its-backup.md)
- [Three kinds of setting were dropped or misread](settings-were-dropped-without-a-word.md)
- [The acceptor thread swallowed a signal](the-acceptor-swallowed-a-signal.md)
- [The archive's commands mishandled some input](the-archives-commands-mishandled-input.md)

## Two versions met

- [A dropped flag made the members refuse each other](a-dropped-flag-made-the-members-refuse-each-other.md)
- [A lease listed keys that it did not have](a-lease-listed-keys-that-it-did-not-have.md)
- [A restarted openraft member followed nobody beside version 0.1](a-restarted-openraft-member-followed-nobody.md)
- [An earlier build verified a backup that it could not restore](an-earlier-build-verified-a-backup-that-it-could-not-restore.md)
- [An early build's restored cluster is refused](an-early-builds-restored-cluster-is-refused.md)
- [An upgrade hid the adoption of a candidate's key](an-upgrade-hid-the-adoption-of-a-key.md)
- [An upgrade left standbys' keys unbound](an-upgrade-left-standbys-keys-unbound.md)
- [`upgrade finish` succeeded while the members' rows differed](an-upgrade-was-finished-while-rows-differed.md)
- [Finishing the upgrade from version 0.1 ends all logins](finishing-the-upgrade-ends-all-logins.md)
- [Users with many roles kept their hashes after an upgrade](many-roles-kept-their-users-hashes.md)
- [Wrong counts from version 0.1 outlasted the upgrade](wrong-counts-outlasted-the-upgrade.md)

## A status, a message or the manual said the wrong thing

- [A node that applies a backlog says that its disk hangs](a-backlog-looked-like-a-hung-disk.md)
- [A caller of another release went unnoticed by `init` and by the status](a-caller-of-another-release-went-unnoticed.md)
- [A container counted as rebooted in silence](a-container-counted-as-rebooted-in-silence.md)
- [A node whose log failed did not say what to do](a-failed-fsync-gave-no-advice.md)
- [A follower that had forked from its leader said that it was only behind](a-forked-follower-said-that-it-was-behind.md)
- [`backup --local` kept quiet about entries that it left out](a-local-backup-kept-quiet-about-later-entries.md)
- [`backup --local` refused the node that it exists for](a-local-backup-refused-the-last-node.md)
- [A long check looked like a stuck transfer](a-long-check-looked-like-a-stuck-transfer.md)
- [A node asked for room that it already had](a-node-asked-for-room-that-it-had.md)
- [A node knew why it reached nobody, and did not say](a-node-did-not-say-why-it-reached-nobody.md)
- [A woken node was ready, and a moved one advised a recovery](a-node-misreported-how-it-stood.md)
- [A node that had run out of space did not say how much it needed](a-node-that-was-out-of-space-did-not-say-how-much-it-needed.md)
- [A node said that it was ready while it was far behind](a-node-was-ready-while-far-behind.md)
- [A node said that it was ready while no write could succeed](a-node-was-ready-while-no-write-could-succeed.md)
- [A restore blamed a checksum for any fault](a-restore-blamed-a-checksum-for-any-fault.md)
- [A snapshot that lacked a value counted as a good backup](a-snapshot-without-a-value-counted-as-good.md)
- [A standby that stood still showed its old lag](a-standby-that-stood-still-showed-its-old-lag.md)
- [A stream's status said "not applied" of sales that had happened](a-streams-status-said-not-applied-of-sales.md)
- [A transfer that could not gain on the writes did not say so](a-transfer-that-could-not-gain-did-not-say-so.md)
- [Certificates were refused in a library's debug words](certificates-were-refused-in-debug-words.md)
- [Damage that was found at a start was not counted](damage-found-at-a-start-was-not-counted.md)
- [`DATA_LOSS` advised overwriting a value that a replaced disk still had](data-loss-advised-overwriting-too-soon.md)
- [Members that were too far apart said that no action was needed](members-too-far-apart-said-that-no-action-was-needed.md)
- [With every voter's disk lost and a removed member still up, no node named a remedy](no-node-named-a-remedy-beside-a-removed-member.md)
- [Procedures failed as the manual gave them](procedures-failed-as-written.md)
- [`recover` said that a seed had writes which it lacked](recover-says-that-a-seed-has-every-write.md)
- [`Status` named two leaders of one term](status-named-two-leaders-of-one-term.md)
- [The archive's status hid gaps, and a time between two backups was resolved](the-archives-status-hid-gaps.md)
- [The database had no size before its first snapshot](the-database-had-no-size-before-its-first-snapshot.md)
- [The runbook's rescue of a damaged backup failed as root](the-rescue-of-a-backup-failed-as-root.md)
- [The runbook advised two steps that can cost data](the-runbook-advised-two-steps-that-cost-data.md)
- [`verify` passed damage, and `recover` and `restore` kept quiet about lost values](the-tools-kept-quiet-about-damage.md)
- [Three statuses gave wrong advice](three-statuses-gave-wrong-advice.md)
- [Two limits of the API were not documented](two-limits-of-the-api-were-not-documented.md)
- [`verify` called a sound node damaged](verify-called-a-sound-node-damaged.md)

## The test was wrong

- [A full node did not ask for room, in a test](a-full-node-did-not-ask-for-room-in-a-test.md)
- [A lagging follower gave way on a busy machine](a-lagging-follower-gave-way-on-a-busy-machine.md)
- [A slow disk outlasted the simulator's healing](a-slow-disk-outlasted-the-simulators-healing.md)
- [A test took a forwarded read for a local one](a-test-took-a-forwarded-read-for-a-local-one.md)
- [End-to-end tests went on before SIGSTOP had stopped a node](tests-went-on-before-a-node-had-stopped.md)
- [The fault runner misread the list of blob files](the-fault-runner-misread-the-list-of-blob-files.md)
- [The fault runner's scan timed out behind the runner's own load](the-fault-runners-scan-queued-behind-its-load.md)
- [The simulator excused every refusal for space once one disk had been full](the-simulator-excused-refusals-for-space.md)
