//! Bugs in how a call is admitted, forwarded and answered, and in when a slow leader gives way.

macro_rules! calls {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Calls {
            /// A serializable read is served from the state as it is, although the node has shown more.
            ReadStateAsItIs,
            /// A serializable read does not wait for what the leader has shown to this node's clients.
            ForgetLeadersAnswers,
            /// A serializable read ignores what the refusals of other nodes have shown.
            ForgetRefusals,
            /// It ignores the commit index that has come with the refusals of a batch.
            ForgetRefusedBatch,
            /// The leader serves a forwarded serializable read without asking a majority.
            ForwardedReadMayBeStale,
            /// A leader with a slow link or too little CPU goes on leading.
            IgnoreSlowLeader,
            /// A slow leader gives way although the followers are as slow.
            GiveWayWithoutComparing,
            /// A leader gives way because of delays that its own load explains.
            OverloadIsSlowness,
            /// A slow leader gives way although the last change of leader did not help.
            NoBackoff,
            /// After a change of leader that did not help, the leader stays even while writes time out.
            BackOffWhileWritesTimeOut,
            /// A starved leader gives way, however many have done so before it.
            LeadershipGoesRound,
            /// A leader evaluates requests before it has applied its own first entry.
            EvaluateBeforeFirstEntry,
            /// A leader serves the calls that a node which is not a member has forwarded.
            AcceptOutsidersRequests,
            /// A leader queues any number of writes.
            UnboundedQueue,
            /// A connection may have any number of calls under way.
            UnboundedShare,
            /// A write whose outcome is unknown is attempted again.
            RepeatUnknownOutcome,
            /// A leader writes at full speed although its compaction has fallen behind.
            IgnoreCompactionPressure,
            /// A leader's overlay outlives its term.
            KeepOverlayAcrossTerms,
            /// A write is answered when its index commits, whatever the term of the entry there.
            IgnoreEntryTerm,
            /// A batch of forwarded writes is answered once its first entry has committed.
            AnswerRunEarly,
            /// A batch that has been recalled is ordered too when its first prefetch ends.
            OrderRecalledBatch,
            /// An early answer waits only for the entries that it saw, and for none that was proposed after its call.
            AnswerEarlyWithoutNewEntry,
            /// A leader proposes a write that was forwarded to it in an earlier term.
            ProposeInAnyTerm,
            /// A leader proposes a forwarded write that its sender has fenced.
            IgnoreFence,
            /// A leader answers a fence before the entries that precede it are committed.
            AnswerFenceEarly,
            /// A follower sends a write again before it has searched its log as far as the cutoff.
            ResendBeforeCutoff,
            /// A follower sends a write again although it has skipped entries that may hold the receipt.
            ResendPastSkippedEntries,
            /// A follower sends a write again although void entries may have replaced its entry.
            ResendPastVoidEntries,
            /// A follower sends a write again although it has found a receipt without a reply.
            ResendDespiteReceipt,
            /// A node sends a write again although it cannot find out what became of it.
            ResendUntraceableWrite,
            /// A new disk serves a serializable read from its own state.
            ReadNewDisksState,
            /// A request that writes nothing is answered before what it saw has committed.
            AnswerFromUncommitted,
            /// A read is answered before a majority has confirmed the leader.
            SkipLeadershipCheck,
            /// A read shares a barrier that was sent before it arrived.
            JoinSentBarrier,
            /// A linearizable read shares the barrier of serializable ones.
            ShareSerializableBarrier,
            /// The reads of a barrier that has failed are served without another wait.
            FailedBarrierPasses,
        } }
    };
}
