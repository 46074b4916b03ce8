# Refusals ended a client's connection

**Case.** `refusals-end-a-connection`.

**How it showed.** After about 8,500 calls that were refused while their message was on its way, the node sent GOAWAY `too_many_data_frames`.

**Cause.** h2 charges a small frame to a budget even if its stream has been reset, and never gives that back. If it has forgotten the stream, it counts the frame
against a second limit, of 1,024 for the connection's life. Our own client had the first limit too, for late answers.

**Fix.** Both limits are off. They guard memory and work that the node bounds itself: each turn empties h2's buffers, and each call is charged until its work ends.

**Tests.** The case, and `messages_of_refused_calls_never_end_the_connection`.

**What is left.** h2 has a third limit, which cannot be set, on *empty* frames that do not end their stream. gRPC has no use for those.
