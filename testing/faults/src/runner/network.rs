//! The faults of the network: partitions, one-way links and reset connections.

use super::harness::{ALL, Harness, ProcessState, names};

impl Harness {
    /// Holds everything between one side and the others, in both directions.
    pub fn separate(&mut self, kind: &str, side: &[usize], others: &[usize]) {
        self.cut_links(others, side);
        self.cut_links(side, others);
        self.record(kind, side, &format!("| {}", names(others)));
    }

    /// Holds everything that `from` send to `to`, and nothing that comes back.
    pub fn silence(&mut self, from: &[usize], to: &[usize]) {
        self.cut_links(from, to);
        self.record("partition, one-way", from, &format!("cannot reach {}", names(to)));
    }

    /// Restores every link. What was held arrives late or, half of the time, never.
    pub fn restore_network(&mut self) {
        let (links, reset) = (&self.machines.partitions, self.rng.bool());
        let is_cut = |&node: &usize| ALL.into_iter().any(|to| links.is_cut(node, to));
        let cut: Vec<_> = ALL.into_iter().filter(is_cut).collect();
        if cut.is_empty() {
            return;
        }
        self.end_isolations();
        let links = &self.machines.partitions;
        cut.into_iter().filter(|_| reset).for_each(|node| links.reset(node));
        links.restore_all();
        self.begin_isolations();
        let held = if reset { "is lost" } else { "arrives late" };
        self.run.timeline.note(format!("  the network is restored; what it held {held}"));
    }

    /// Breaks every connection between this node and its peers.
    pub fn reset_connections(&mut self, node: usize) {
        self.machines.partitions.reset(node);
        self.record("connections reset", &[node], "");
    }

    /// Records which nodes are isolated from now on. Call this after any fault has come into force.
    pub fn begin_isolations(&mut self) {
        let links = &self.machines.partitions;
        let is_live = |node: usize| {
            matches!(self.process_states[node], ProcessState::Running | ProcessState::Pausing)
        };
        let are_joined =
            |a, b| is_live(a) && is_live(b) && !(links.is_cut(a, b) && links.is_cut(b, a));
        self.isolations.begin(self.run.clock.now(), are_joined);
    }

    /// Ends all recorded isolations. Call this before any fault is lifted.
    pub fn end_isolations(&mut self) {
        self.run.history.isolations.extend(self.isolations.end(self.run.clock.now()));
    }

    fn cut_links(&mut self, from: &[usize], to: &[usize]) {
        for &from in from {
            for &to in to {
                self.machines.partitions.cut(from, to);
            }
        }
        self.begin_isolations();
    }
}
