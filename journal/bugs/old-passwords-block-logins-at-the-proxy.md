# Old passwords keep others from logging in through etcd's proxy

**Found by** a tester of stock clients. **It is open.**

**How it shows.** Sixty clients retry a former password twice a second through the proxy. Root's right password then gets no answer in 10 s (`old-passwords-keep-others-out-at-the-proxy`). At the nodes it gets one in about a second.

**Cause.** A connection's logins wait in the order of their arrival, and without a deadline, before they enter [the queue that puts suspects last](../decisions/177-a-queue-for-logins.md). The proxy has one connection to each node, and each wrong password costs a rest of up to 1 s.

**No fix was tried.** One turn for each name on a connection would let root pass. But one turn for each connection is what bounds that queue, so it needs another bound, and new tests of floods and of what their timing tells.
