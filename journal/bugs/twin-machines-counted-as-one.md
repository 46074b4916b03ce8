# Two machines with one machine id and host name counted as one

**Found by** a tester of the known bugs: `twin-machines-skip-the-wait`.

**How it showed.** A volume was moved to a clone of its machine and adopted. It sold at once, and the original then helped to forget those sales.

**Cause.** The move looked like a reboot, which needs no wait. Only root can read the product id that told them apart.

**Fix.** The addresses of the network cards are now part of a machine's identity. And a disk records when it last ran as a confirmed one: a machine that had booted by then, under another boot id, is another machine.
The case shares its network, and so tests only the second rule. No test has two machines with different cards.

**Test.** `a_machine_that_booted_while_the_disk_ran_is_another_whatever_its_ids`.

**Cost.** A vouch takes five minutes after a network card was replaced, after a reboot with a clock that is behind, or if the disk was last confirmed by version 0.1.
These signs only delay the operator's word. A rebooted node that a quorum confirms never consults them, whatever its clock says.
