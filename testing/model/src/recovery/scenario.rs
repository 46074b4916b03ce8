//! The bounds of each search.

/// How often each kind of step may still happen. Replication, restarts, dialling, admissions and
/// mounting a volume again have no limit. Neither has `recover --rejoin`, until the last `init`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Writes, each under a newly elected leader, whether or not they commit.
    pub writes: u8,
    /// Runs of `recover --accept-loss` and `restore`.
    pub seeds: u8,
    /// Clusters that are created after the first.
    pub inits: u8,
    /// Backups that are taken.
    pub backups: u8,
    /// Volumes that fail to mount, and may come back.
    pub unmounted_volumes: u8,
    /// Members that lose their log and keep their state.
    pub lost_logs: u8,
    /// Seeds that do the same.
    pub lost_logs_of_seeds: u8,
    /// Seeds that lose part of their state.
    pub damaged_seeds: u8,
    /// Members that forget a write, unseen.
    pub rollbacks: u8,
    /// Runs of `init` with a clock that is far behind.
    pub slow_clocks: u8,
    /// Whether the operator makes seeds only of nodes that have halted as contradicted.
    pub recovers_only_witnesses: bool,
}

const NOTHING: Budget = Budget {
    writes: 0,
    seeds: 0,
    inits: 0,
    backups: 0,
    unmounted_volumes: 0,
    lost_logs: 0,
    lost_logs_of_seeds: 0,
    damaged_seeds: 0,
    rollbacks: 0,
    slow_clocks: 0,
    recovers_only_witnesses: false,
};

/// A cluster, and what may happen to it. Every order of those events is checked.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// A name for reports.
    pub name: &'static str,
    /// The number of machines, at most five.
    pub machines: usize,
    /// How many of them are the voters of the first cluster.
    pub founders: usize,
    /// What may happen.
    pub budget: Budget,
}

impl Scenario {
    const fn new(name: &'static str, machines: usize, budget: Budget) -> Self {
        Self { name, machines, founders: machines, budget }
    }

    /// A cluster is replaced once, and a volume fails to mount and comes back.
    pub const ONE_RECOVERY: Self = Self::new(
        "one recovery",
        3,
        Budget { writes: 2, seeds: 1, inits: 1, unmounted_volumes: 1, ..NOTHING },
    );

    /// A third cluster is made from a disk or a backup of either of the first two.
    pub const TWO_RECOVERIES: Self = Self::new(
        "two recoveries",
        3,
        Budget { writes: 2, seeds: 2, inits: 2, backups: 1, ..NOTHING },
    );

    /// A seed is damaged or is recovered again, and a member loses its log.
    pub const DAMAGE: Self = Self::new(
        "damaged seeds and lost logs",
        3,
        Budget { writes: 3, seeds: 2, inits: 1, lost_logs: 1, damaged_seeds: 1, ..NOTHING },
    );

    /// There is a fourth machine, at no member's address, on which a backup can be restored.
    pub const REHEARSAL: Self = Self {
        founders: 3,
        ..Self::new("rehearsal", 4, Budget { writes: 2, seeds: 1, inits: 1, backups: 1, ..NOTHING })
    };

    /// Voters forget writes, and so contradict a node that has applied them. That node is recovered.
    pub const ROLLBACK: Self = Self::new(
        "rollback",
        3,
        Budget {
            writes: 3,
            rollbacks: 2,
            seeds: 1,
            inits: 1,
            recovers_only_witnesses: true,
            ..NOTHING
        },
    );

    /// The searches that take seconds, and run with the tests.
    pub const QUICK: [Self; 5] =
        [Self::ONE_RECOVERY, Self::TWO_RECOVERIES, Self::DAMAGE, Self::REHEARSAL, Self::ROLLBACK];

    /// The searches that take minutes.
    pub const LONG: [Self; 5] = [
        Self::new(
            "one recovery with two volumes that come back",
            3,
            Budget { writes: 2, seeds: 1, inits: 1, unmounted_volumes: 2, ..NOTHING },
        ),
        Self::new(
            "one recovery of five",
            5,
            Budget { writes: 2, seeds: 1, inits: 1, unmounted_volumes: 1, ..NOTHING },
        ),
        Self::new(
            "two recoveries with three writes",
            3,
            Budget { writes: 3, seeds: 2, inits: 2, backups: 1, ..NOTHING },
        ),
        Self::new(
            "two recoveries with a volume that comes back",
            3,
            Budget { writes: 2, seeds: 2, inits: 2, unmounted_volumes: 1, ..NOTHING },
        ),
        Self::new("three recoveries", 3, Budget { writes: 2, seeds: 3, inits: 3, ..NOTHING }),
    ];
}
