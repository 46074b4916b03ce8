# An attack on standbys

By someone who had not written them, on real processes, with the outside cases `record-standbys-*` and `standby-*`.

## What broke

- [A standby without its log mixed two histories](../bugs/a-standby-without-its-log-mixed-two-histories.md), and one without its state followed another cluster. Each takes two faults.
- [A standby never caught up](../bugs/a-standby-never-caught-up.md) over a narrow link, or behind a source that was cut off. A new one refused a watch from its own revision.
- [A standby's certificate took a member's seat](../bugs/a-standbys-certificate-took-a-members-seat.md) if it also covered that member's host, even after its removal.

## What held

The recorder ran three members and three standbys, as a chain or with one list. Its faults were kills, pauses, partitions, a deposed leader beside the standbys, power cuts, and emptied, old, damaged, hung and full disks.

| Promise | How it was checked |
|---|---|
| Linearizable reads, past reads, verdicts on writes, and watches | The model judged every answer and event, through failovers and new fetches |
| A serializable read is no older than `--max-staleness`, and never goes back | Against the writes that had been acknowledged 1 s earlier |
| No standby shows what a power cut undoes | The relaxed runs lost up to 120 acknowledged writes each |
| Leases, and rights while they change | 607 leases and 136 changes of rights, through a chain of three |
| Locks | 3,236 holds, of which none overlapped |
| Admission | A standby that was removed, never admitted, or had another's name got no later write and passed none on. Nor did a member's machine with a standby's certificate for another host |
| Other histories | It halted after a rollback, a recovery and a restore, also once their logs had moved on, and then made a whole seed |
| Bad disks | Full, hung and failing ones, and 20 kinds of damage to files |
| A stalled standby costs nothing | After 1 GB of writes, its source had 13 segments as before, and 1 MB more memory. A frozen fetch lost its checkpoint |
| Version 11 | It says what is missing, and follows after `upgrade finish` without a restart |
| Backups | One from a standby is whole, and a standby without a source gives none |
| Many at once | Twelve new ones needed 16 fetches from one member |

## Wrong alarms

- Two relaxed runs said that a standby had shown a lost write. Both writes had survived: `possible_loss` began with the entries that only the old leader had. The recorder took every reported revision for void, for members too.
  Unless every member has lost power, it now asks which writes at the head of a range exist, and judges them like any others. The last 32,768 revisions of a range must still be empty.
- The first `standby-stalled` bounded the source's whole disk, and failed without any stall, because of garbage that the collector had yet to take. It now counts the log's segments.

## Not tried

Rates above a few thousand writes a second, states above 100 MB, delayed links, a standby that starts from the archive under faults, clients' certificates, wrong clocks, and promotion.
