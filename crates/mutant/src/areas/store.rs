//! Bugs in the state on disk. The simulator does not run that, so the store's own tests catch these.

macro_rules! store {
    ($($others:tt)*) => {
        declare_mutants! { $($others)* Store {
            /// Rows become durable although the log cannot be synced that far.
            SnapshotAheadOfLog,
            /// Rows become durable before the values that they refer to.
            SnapshotWithoutValues,
            /// Rows open beside a list of blob files that is older than they are.
            OpenWithStaleList,
            /// A value is collected although the last snapshot refers to it.
            CollectBeyondSnapshot,
            /// A value is collected although an open view refers to it.
            CollectUnderView,
            /// A blob file is deleted while the list on disk still names it.
            DeleteListedFile,
            /// A value is served without a look at its hash.
            ServeUncheckedValue,
            /// A scan takes a bad block for the last key.
            EndScanAtBadBlock,
            /// A repair takes what any peer sends.
            BelieveAnyPeer,
            /// A repair that has no hash takes the only copy on one peer's word.
            BelieveSolePeer,
            /// A rewrite takes the hashes in the only list on one peer's word.
            BelieveSoleList,
            /// A value that was given up is taken back without a look at its holder's stored hash.
            BelieveUnlistedLastCopy,
            /// A transfer takes a value that has no hash from one reply.
            BelieveDonorOnce,
            /// The log drops entries before the state's copies have been read.
            TrimUnchecked,
            /// The log drops the entries of a damaged file.
            TrimDamaged,
            /// An emptied log is deleted although the state's copies of its entries are damaged.
            DeleteNeededLog,
            /// A value is called lost although a member has not answered.
            GiveUpValueUnheard,
            /// A rewrite gives the corrupt bytes of a lost value a hash that they match.
            RehashLostValue,
            /// A transfer takes what any donor sends.
            BelieveAnyDonor,
            /// A transfer keeps values that the donor has collected, without their tombstones.
            TransferLeaksGarbage,
            /// An update keeps the rows that the donor has deleted.
            UpdateKeepsDeletedRows,
            /// An update takes old rows for the donor's without comparing their hashes.
            UpdateTrustsBase,
            /// An update keeps a blob file that has the ids and lengths of the rows' values, but other bytes.
            VouchWithoutChecks,
            /// A checkpoint replaces a state that has overtaken it.
            InstallOlderState,
            /// A mend takes rows from a member that has applied more.
            MendFromLaterState,
            /// A replay applies entries that do not lead to their run's running hash.
            ReplayOtherHistory,
            /// A rescue skips a bad block, and does not name the keys that it may have held.
            RescueHidesGap,
            /// A backup takes a value from its base although the hashes differ.
            LinkValueOfOtherHash,
            /// A backup takes a value from its base although the node does not know its hash.
            LinkValueOfUnknownHash,
            /// The migration hashes an old value that fails its CRC.
            HashDamagedOldValue,
            /// The backfill writes back a row that an entry has since replaced.
            BackfillReplacedRow,
            /// Values and undo records are collected although the floor is below them.
            CollectAboveFloor,
            /// A state that was mended or rescued keeps the floor that it has copied.
            InheritFloor,
            /// After a crash, the floor falls below what has been collected.
            ReopenBelowCollected,
            /// A view finds a version of a row that was written after it was taken.
            ViewShowsLaterVersion,
            /// A scan takes a key's version from the older of two memtables.
            OlderMemtableWins,
            /// A scan shows a row of the tables although a memtable has deleted it.
            ScanShowsDeletedRow,
            /// Views lose a flushed memtable, and do not get the table that has replaced it.
            DropMemtableEarly,
            /// A lookup in resident tables finds a version that was flushed after its view was taken.
            LookupShowsLaterFlush,
            /// A lookup goes on to older tables when one cannot say whether it has the key.
            LookupPassesUnknownTable,
            /// A state takes its counts from a record that was written with other rows.
            BelieveStaleCounts,
            /// A past count is added up although some flushes since have left no list.
            CountWithoutLists,
            /// A count includes the rows that are hidden.
            CountHiddenRows,
            /// Scans go on jumping over a deleted span in which a key has been put.
            KeepFilledHole,
            /// A past count includes the rows that were hidden then, and have been swept since.
            CountRowsHiddenThen,
        } }
    };
}
