//! The bounds of each search.

use super::rules::Mode;

/// How often each kind of step may still happen. Replication and fsyncs have no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Elections that are won. Each winner appends one write.
    pub elections: u8,
    /// Further writes.
    pub writes: u8,
    /// Voters that are added or removed.
    pub changes: u8,
    /// Power cuts of one node each.
    pub power_cuts: u8,
    /// Logs that lose entries which were synced.
    pub damaged_tails: u8,
    /// Disks that are replaced by empty ones.
    pub empty_disks: u8,
    /// Disks that lose their log, and keep a state with its committed entries.
    pub lost_logs: u8,
    /// Disks that are replaced by an earlier copy of themselves.
    pub old_copies: u8,
    /// Removed members that make up a membership.
    pub lies: u8,
    /// Followers that count commits themselves, each for one term.
    pub counters: u8,
    /// Leaders whose machines are suspended.
    pub lost_times: u8,
    /// Entries that a log takes without a leader.
    pub extensions: u8,
}

const NOTHING: Budget = Budget {
    elections: 0,
    writes: 0,
    changes: 0,
    power_cuts: 0,
    damaged_tails: 0,
    empty_disks: 0,
    lost_logs: 0,
    old_copies: 0,
    lies: 0,
    counters: 0,
    lost_times: 0,
    extensions: 0,
};

const ONE_COUNT: Budget = Budget { elections: 2, writes: 1, counters: 1, ..NOTHING };

/// A cluster, and what may happen to it. Every order of those events is checked.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// A name for reports.
    pub name: &'static str,
    /// The cluster's durability mode.
    pub mode: Mode,
    /// The number of machines, at most five.
    pub seats: usize,
    /// How many of them the cluster is created on.
    pub founders: usize,
    /// Whether an old copy goes unnoticed, and power cuts leave nodes unconfirmed. Otherwise an old
    /// copy is always recognised, so that a reboot need not be told from a restart.
    pub hides_rollbacks: bool,
    /// What may happen.
    pub budget: Budget,
}

impl Scenario {
    const fn strict(name: &'static str, seats: usize, budget: Budget) -> Self {
        Self { name, mode: Mode::Strict, seats, founders: seats, hides_rollbacks: false, budget }
    }

    const fn relaxed(name: &'static str, seats: usize, budget: Budget) -> Self {
        Self { mode: Mode::Relaxed, ..Self::strict(name, seats, budget) }
    }

    /// A cluster is created on one node and grows, and a disk is replaced.
    pub const GROWTH: Self = Self {
        founders: 1,
        ..Self::strict("growth", 3, Budget { elections: 2, changes: 3, empty_disks: 1, ..NOTHING })
    };

    /// Three nodes have torn writes and damaged tails.
    pub const TAILS: Self = Self::strict(
        "tails",
        3,
        Budget { elections: 2, power_cuts: 1, damaged_tails: 2, ..NOTHING },
    );

    /// Five nodes have a damaged tail.
    pub const TAILS_OF_FIVE: Self =
        Self::strict("tails of five", 5, Budget { elections: 2, damaged_tails: 1, ..NOTHING });

    /// A disk is emptied, and the cluster swaps the new one in.
    pub const EMPTY_DISK: Self = Self::strict(
        "empty disk",
        3,
        Budget { elections: 2, changes: 2, empty_disks: 1, ..NOTHING },
    );

    /// A disk is rolled back to an earlier copy.
    pub const OLD_COPY: Self =
        Self::strict("old copy", 3, Budget { elections: 2, writes: 1, old_copies: 1, ..NOTHING });

    /// A disk is rolled back unnoticed, and another node loses power.
    pub const UNSEEN_COPY: Self = Self {
        hides_rollbacks: true,
        ..Self::strict(
            "unseen copy",
            3,
            Budget { elections: 2, power_cuts: 1, old_copies: 1, ..NOTHING },
        )
    };

    /// One disk of five is rolled back unnoticed.
    pub const UNSEEN_COPY_OF_FIVE: Self = Self {
        hides_rollbacks: true,
        ..Self::strict("unseen copy of five", 5, Budget { elections: 2, old_copies: 1, ..NOTHING })
    };

    /// A disk is rolled back unnoticed, while a voter is added or removed.
    pub const UNSEEN_COPY_WHILE_MEMBERS_CHANGE: Self = Self {
        name: "unseen copy while members change",
        seats: 4,
        budget: Budget { elections: 2, changes: 1, old_copies: 1, ..NOTHING },
        ..Self::UNSEEN_COPY
    };

    /// A relaxed cluster loses power.
    pub const RELAXED: Self =
        Self::relaxed("relaxed", 3, Budget { elections: 2, writes: 2, power_cuts: 2, ..NOTHING });

    /// A relaxed cluster loses power and synced entries.
    pub const RELAXED_TAILS: Self = Self::relaxed(
        "relaxed tails",
        3,
        Budget { elections: 2, writes: 1, power_cuts: 1, damaged_tails: 2, ..NOTHING },
    );

    /// Tails are damaged while a voter is added or removed.
    pub const TAILS_WHILE_MEMBERS_CHANGE: Self = Self {
        founders: 3,
        ..Self::strict(
            "tails while members change",
            4,
            Budget { elections: 2, changes: 1, damaged_tails: 2, ..NOTHING },
        )
    };

    /// Two voters add a third, and one disk is rolled back unnoticed.
    pub const UNSEEN_COPY_WHILE_TWO_GROW: Self = Self {
        name: "unseen copy while two grow",
        founders: 2,
        budget: Budget { elections: 2, writes: 1, changes: 1, old_copies: 1, ..NOTHING },
        ..Self::UNSEEN_COPY
    };

    /// Three voters shrink to two and hold two more elections, and one disk is rolled back unnoticed.
    pub const UNSEEN_COPY_WHILE_THREE_SHRINK: Self = Self {
        name: "unseen copy while three shrink over three terms",
        budget: Budget { elections: 3, changes: 1, old_copies: 1, ..NOTHING },
        ..Self::UNSEEN_COPY
    };

    /// Likewise, while two voters add a third.
    pub const UNSEEN_COPY_WHILE_TWO_GROW_OVER_THREE_TERMS: Self = Self {
        name: "unseen copy while two grow over three terms",
        founders: 2,
        ..Self::UNSEEN_COPY_WHILE_THREE_SHRINK
    };

    /// One of four voters is removed, and lies.
    pub const LIAR: Self =
        Self::strict("liar", 4, Budget { elections: 2, changes: 1, lies: 1, ..NOTHING });

    /// A follower counts commits in one term, while the power fails and a tail is damaged.
    pub const COUNTS: Self = Self::strict(
        "counts",
        3,
        Budget { elections: 1, damaged_tails: 1, power_cuts: 1, ..ONE_COUNT },
    );

    /// A follower counts commits, a leader is suspended, and a disk is rolled back unnoticed.
    pub const COUNTS_AND_UNSEEN_COPY: Self = Self {
        name: "counts and an unseen copy",
        budget: Budget { old_copies: 1, lost_times: 1, ..ONE_COUNT },
        ..Self::UNSEEN_COPY
    };

    /// A follower counts commits while one of five voters is removed. It is too large to search to the end.
    pub const COUNTS_WHILE_MEMBERS_CHANGE: Self = Self::strict(
        "counts while members change",
        5,
        Budget { elections: 1, changes: 1, ..ONE_COUNT },
    );

    /// Tails are damaged, and logs grow without a leader.
    pub const EXTENDED_TAILS: Self = Self::strict(
        "extended tails",
        3,
        Budget { elections: 2, writes: 1, damaged_tails: 1, extensions: 2, ..NOTHING },
    );

    /// Logs grow without a leader, over three terms.
    pub const EXTENSIONS: Self =
        Self::strict("extensions", 3, Budget { elections: 3, writes: 1, extensions: 1, ..NOTHING });

    /// Logs grow without a leader, and a disk is rolled back unnoticed.
    pub const EXTENSIONS_AND_UNSEEN_COPY: Self = Self {
        name: "extensions and an unseen copy",
        budget: Budget { elections: 2, old_copies: 1, extensions: 2, ..NOTHING },
        ..Self::UNSEEN_COPY
    };

    /// A cluster grows from one node, which is then rolled back to when it was alone.
    pub const UNSEEN_COPY_OF_SOLE_VOTER: Self = Self {
        name: "unseen copy of a sole voter",
        founders: 1,
        budget: Budget { elections: 2, writes: 1, changes: 2, old_copies: 1, ..NOTHING },
        ..Self::UNSEEN_COPY
    };

    /// The searches that take seconds, and run with the tests.
    pub const QUICK: [Self; 16] = [
        Self::EXTENDED_TAILS,
        Self::EXTENSIONS,
        Self::EXTENSIONS_AND_UNSEEN_COPY,
        Self::UNSEEN_COPY_OF_SOLE_VOTER,
        Self::COUNTS,
        Self::LIAR,
        Self::GROWTH,
        Self::TAILS,
        Self::TAILS_OF_FIVE,
        Self::EMPTY_DISK,
        Self::OLD_COPY,
        Self::UNSEEN_COPY,
        Self::UNSEEN_COPY_WHILE_TWO_GROW,
        Self::UNSEEN_COPY_WHILE_TWO_GROW_OVER_THREE_TERMS,
        Self::RELAXED,
        Self::RELAXED_TAILS,
    ];

    /// The searches that take minutes.
    pub const LONG: [Self; 13] = [
        Self::COUNTS_AND_UNSEEN_COPY,
        Self::strict(
            "counts and tails",
            3,
            Budget { damaged_tails: 1, power_cuts: 1, ..ONE_COUNT },
        ),
        Self::relaxed("relaxed counts", 3, Budget { power_cuts: 2, ..ONE_COUNT }),
        Self::strict("counts of five", 5, Budget { writes: 0, ..ONE_COUNT }),
        Self::UNSEEN_COPY_WHILE_THREE_SHRINK,
        Self {
            name: "unseen copy while four shrink",
            founders: 4,
            ..Self::UNSEEN_COPY_WHILE_MEMBERS_CHANGE
        },
        Self::UNSEEN_COPY_OF_FIVE,
        Self::UNSEEN_COPY_WHILE_MEMBERS_CHANGE,
        Self::strict(
            "three damaged tails of five",
            5,
            Budget { elections: 2, damaged_tails: 3, ..NOTHING },
        ),
        Self::strict(
            "tails over three terms",
            3,
            Budget { elections: 3, power_cuts: 1, damaged_tails: 2, ..NOTHING },
        ),
        Self::strict(
            "torn and damaged tails of five",
            5,
            Budget { elections: 2, power_cuts: 1, damaged_tails: 2, ..NOTHING },
        ),
        Self::TAILS_WHILE_MEMBERS_CHANGE,
        Self::relaxed(
            "relaxed over three terms",
            3,
            Budget { elections: 3, writes: 1, power_cuts: 3, empty_disks: 1, ..NOTHING },
        ),
    ];
}
