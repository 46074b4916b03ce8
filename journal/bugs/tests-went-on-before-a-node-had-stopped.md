# End-to-end tests went on before SIGSTOP had stopped a node

**How it showed.** `an_init_that_gave_up_names_the_missing_member_and_never_fires_later` failed once, at a load average of 160. The cluster was created although n1 had been sent SIGSTOP. Only n1 can create it, so n1 was still running.

**Cause.** The kernel gives the signal to one thread, and the others run until that one has had a core. We stopped an idle node again and again, on 32 cores at a load average of 135 to 195, and measured how long none of its threads had stopped:

| Niceness | Stops | Longest | Over 100 ms |
|---|---|---|---|
| 0 | 499 | 24 ms | 0 |
| 15 | 426 | 422 ms | 8 |

`init` repeats its request every 25 ms. We did not reproduce the failure itself.

**Fix.** The tests' `Node::signal` waits until every thread has stopped, as the fault runner's `pause` does, and fails if that does not happen. No test's body changed.
