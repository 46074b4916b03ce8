//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.
