//! Bugs that give a lock two holders, or one that has left.

macro_rules! locks {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Locks {
            /// A join lands whenever its key is absent, even after its retry has won and left.
            JoinAfterRetryHasLeft,
            /// A release or a proclamation lands whenever the key has its first `create_revision`.
            ChangeByCreateRevision,
            /// It is made without asking whether its client still waits.
            ChangeUnasked,
            /// A call that has found its key wins without a write, so that its creator can still withdraw it.
            GuestWinsWithoutWrite,
            /// A call withdraws its key although another has written it without changing its value.
            WithdrawAdoptedKey,
            /// A call withdraws its key although another has replaced its value at the head of the queue.
            WithdrawKeyAtHead,
        } }
    };
}
