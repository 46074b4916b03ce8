//! Bugs in the writing and the pruning of an archive.

macro_rules! archive {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Archive {
            /// A relaxed cluster archives entries that a power cut can still undo.
            ArchiveBeyondTidemark,
            /// A writer takes its own manifest for the newest, without looking.
            TrustOwnManifest,
            /// A cluster writes to another's archive.
            WriteAsAnotherOwner,
            /// A clone of a cluster adds its entries to the original's.
            ContinueAnotherHistory,
            /// A member whose log lacks the next entry begins a gap, without waiting for one that has it.
            GiveUpOnEntriesAlone,
            /// Pruning gives up the runs between the bases that it keeps.
            PruneNeededRun,
            /// A sweep deletes the objects of the base that is being uploaded.
            SweepBaseUnderWay,
            /// A base is added although another member has taken the work over, and has swept its objects.
            AddBaseWithoutBasing,
            /// A failure is forgotten only when work of its kind succeeds, so an idle cluster keeps its alarm.
            KeepAlarmForEver,
            /// A manifest names runs that went to the folder under a mount point.
            AddUnshownRuns,
            /// Nobody looks for the objects that a manifest names, so a lost run stays unnoticed.
            BelieveManifest,
            /// Pruning gives up a whole base for one that is broken or lacks values.
            PruneLastGoodCopy,
            /// Age is counted by the pruner's clock alone.
            PruneByOneClock,
            /// A backup prunes the members' archive by its own setting.
            BackupPrunesForMembers,
            /// A clone whose log has dropped the archive's last entry takes the archive over.
            ForgetOwnHistory,
        } }
    };
}
