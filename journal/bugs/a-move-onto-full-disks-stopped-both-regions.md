# A move onto full disks stopped both regions

**How it showed.** The standbys of a quiet cluster had 1 MB free. A planned promotion made the old cluster commit its last entry, which no standby could take. Neither region sold until room was made, and the command spoke only of a timeout.

**The cause.** The command took a small lag as proof that a standby can take entries. Without writes, one with a full disk lags by nothing.

**The fix.** Such a standby answers the order before the handover with "its disk is full". The command waits, and gives up without having stopped anything. A disk that fills after that order still prolongs the pause.

**The test.** `promotion-onto-full-disks`, which failed before. The fix costs nothing.
