# An operator's call was judged before its request had arrived

**Found by** a tester of rights and certificates.

**Cases.** `late-request-of-anonymous`, `late-request-of-deleted-user`.

**How it showed.** A client sent a call's headers, lost its right, and 70 s later sent a request that removed a member.

**Cause.** The call was admitted at its headers, and its message was then awaited without a limit.

**Fix.** Every call that is not for everybody is judged once its whole request has arrived.

**Test.** The cases, and `a_call_is_judged_once_its_request_has_arrived`.

**Cost.** Such a request must arrive within the default deadline of a call.
