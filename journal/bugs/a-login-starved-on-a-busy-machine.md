# A login took seconds on a machine with no idle core

**Found by** `keys_that_etcd_protected_stay_protected`, whose login timed out after 5 s on an overloaded machine. Other calls took 0.3 s. No test guards this, since it would be timed.

**Cause** Passwords were hashed at nice 19, which gets 1.4% of a core beside one busy thread. A hash needs 50 ms.

**Fix** They are hashed at nice 5. On a busy machine, with the node and a spinning process on one core, `etcdctl user add` took 5.3 to 5.8 s before, and 0.4 s after.

[The queue for logins](../decisions/177-a-queue-for-logins.md) still holds a flood to a twentieth of a core. Its figures were measured at nice 19, and not again.
