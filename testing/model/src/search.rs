//! Runs Stateright on any of the models.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Path, Property, Representative};

const PROMISES: &str = "every promise is kept";

/// What an exhaustive search found.
#[derive(Debug)]
pub struct Search<Violation, Step> {
    /// How many different states it visited.
    pub states: usize,
    /// The first broken promise that it met, and a history that leads there. It ends the search.
    pub violation: Option<(Violation, Vec<Step>)>,
    /// The rare situations that it reached, which show that the bounds are wide enough to matter.
    pub reached: Vec<&'static str>,
}

/// A model that can say which promise a state breaks.
pub(crate) trait Searchable:
    Model<
        State: Clone + Debug + Hash + PartialEq + Representative + Send + Sync,
        Action: Clone + PartialEq,
    > + Copy
    + Send
    + Sync
    + 'static
{
    type Violation;

    fn violation(&self, state: &Self::State) -> Option<Self::Violation>;

    /// The property that the model must list, for a search to end at a violation.
    fn promises() -> Property<Self> {
        Property::always(PROMISES, |model: &Self, state| model.violation(state).is_none())
    }

    /// Visits every state, or stops at the first that breaks a promise.
    fn search(self) -> Search<Self::Violation, Self::Action> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).threads(threads);
        let checker = checker.symmetry().spawn_dfs().join();
        let mut found = checker.discoveries();
        let violation = found.remove(PROMISES).and_then(|path| self.explain(path));
        let mut reached: Vec<&str> = found.into_keys().collect();
        reached.sort_unstable();
        Search { states: checker.unique_state_count(), violation, reached }
    }

    /// Finds a shortest history that breaks a promise.
    fn counterexample(self) -> Option<(Self::Violation, Vec<Self::Action>)> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        self.explain(checker.discovery(PROMISES)?)
    }

    fn explain(
        &self,
        path: Path<Self::State, Self::Action>,
    ) -> Option<(Self::Violation, Vec<Self::Action>)> {
        Some((self.violation(path.last_state())?, path.into_actions()))
    }
}
