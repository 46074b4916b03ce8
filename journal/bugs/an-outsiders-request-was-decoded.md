# One message from a removed member took the leader to three times its memory limit

**Cases.** `outsider-swells-request`, `outsider-floods-appends` and `outsider-keeps-newcomer-out`.

**How it showed.** A forwarded transaction of 12 MB, made of empty operations, took a leader with a limit of 256 MiB to 769 MiB. After a first fix, small appends on 240 connections still took it to 6.9 GiB.
A second fix made all such names take turns. A flood then delayed a new member's statuses by 2 s, so that it never joined.

**Cause.** A message was buffered and decoded before anything asked whether its sender was a member.

**Fix.** From a name that is no member, a frame of over 64 KiB is dropped as it arrives, and a smaller request is sent back unread. All such names take turns for reads of over 16 KiB, and have at most 8 MB of those decoded in a second.
A smaller read, such as a status, waits for no other connection, and each connection has at most 256 kB of those decoded in a second.

**Tests.** `a_frame_that_is_too_long_for_its_sender_is_skipped_without_being_held` and `an_outsiders_request_is_not_read` test new functions, and so were not seen to fail. Each case failed before its fix.

**Cost.** A request of over 64 KiB that a member forwards just as it is removed gets no answer from the leader, so its outcome is unknown. A flood still delays the larger reads of a disk that has yet to join.
