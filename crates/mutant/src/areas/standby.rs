//! Bugs of a standby, and of the source that feeds it.

macro_rules! standby {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Standby {
            /// A relaxed member feeds entries that a power cut can still undo.
            FeedBeyondTidemark,
            /// A fetched state is installed although its last entries can still be undone.
            InstallBeyondTidemark,
            /// A source is believed although it has another entry where the standby's log ends.
            MeetByIndexAlone,
            /// A standby fetches the state of any cluster.
            FollowAnotherCluster,
            /// A read uses a read index that was asked for before it arrived.
            JoinSentQuestion,
            /// The source may answer a read's question from an earlier one.
            ReadByOldIndex,
            /// A read does not wait for the state to reach its index.
            ReadBeforeIndexIsReached,
            /// A serializable read is served however old the state is.
            ServeAtAnyStaleness,
            /// A serializable read is served without asking although users are on.
            StaleReadWithUsers,
            /// A serializable read does not wait for the writes that this standby has acknowledged.
            ForgetSourcesAnswers,
            /// A state counts as being as recent as the answer that named its index, and not as the question.
            DateStateByAnswer,
            /// A state counts as recent once its source has named an index, whether or not it has reached that.
            FreshBeforeApplied,
            /// A standby stays with a source that falls ever further behind, as long as that sends anything.
            StayWithLaggingSource,
            /// A write is sent again after its link was lost.
            ResendToNextSource,
        } }
    };
}
