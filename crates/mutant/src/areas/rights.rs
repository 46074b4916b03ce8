//! Bugs that let a client do what it has no right to.

macro_rules! rights {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Rights {
            /// A write is judged by the policy of its view, although a later entry has changed that.
            WriteUnderOldPolicy,
            /// A read shows the rows after a change of the policy, and is judged by the policy before it.
            ReadUnderOldPolicy,
            /// A user's serializable read is judged by whatever policy its node has.
            TrustStalePolicy,
            /// A token still counts after its password has changed.
            TokenOutlivesPassword,
            /// The right to a range's first key counts for all of it.
            CheckOnlyFirstKey,
            /// A write returns the rows that it replaces without the right to read them.
            PreviousRowNeedsNoRight,
            /// A compare needs no right to read.
            CompareNeedsNoRight,
            /// A transaction inside another needs no rights.
            NestedTxnNeedsNoRight,
            /// Any user may revoke any lease, and so delete its keys.
            IgnoreKeysOfLease,
        } }
    };
}
