# A node knew why it reached nobody, and did not say

**Cases.** `starts-with-another-hosts-certificate` and `own-name-is-loopback`.

**How it showed.** With a bad certificate or failing lookups, `/readyz` said only that no majority answers, and pointed to `recover --accept-loss` while the others served. With another host's certificate, the node also logged "connected" about 130 times a second.

**Cause.** A dial's error was logged and dropped. Only a reload checked the node's own certificate. A member that distrusted its caller sent a normal hello before it hung up, and that reset the pause between dials.

**Fix.** The replica keeps each name's last failure, and the status shows it before any general advice. The hello says why its caller is distrusted. A start logs what is wrong with the node's own certificate, and
a peer port on loopback. It does not exit, since a sole member needs no peer, a clock may be wrong at boot, and a new file needs no restart.

**Tests.** Both cases, `only_a_members_certificate_can_act_as_a_peer`, and `the_status_says_why_each_silent_member_cannot_be_reached`.
