//! Notices that a node has stopped making progress, although nothing is known to be missing.
//!
//! A majority's logs hang, or a follower's own messages are all lost. The leader's heartbeats go on, so
//! every node has a leader and a sound state, and yet no write succeeds. A node that went only by what
//! it has would stay ready, and load balancers would keep sending it clients.
//!
//! This only reports. Nothing that the replica decides depends on it.

use tidemark_log::Index;

use crate::config::ELECTION_TICKS;
use crate::node::context::Context;
use crate::serving::waiting::{IF_FAR, Waiting};

/// For so long nothing must have moved: 4.8 s by default, which is about as long as a call waits.
pub(crate) const STUCK_TICKS: u64 = 16 * ELECTION_TICKS;

/// For how many ticks each kind of progress has been due and has not come. A pause of the whole process
/// has no ticks, and so does not count.
#[derive(Default)]
pub(crate) struct Headway {
    committed: Index,
    /// There have been entries to commit, and the commit index has not risen. The count goes on from
    /// one leader to the next, or a node would be ready under each of many leaders that commit nothing.
    uncommitted_ticks: u64,
    /// The leader has not answered anything that was sent in the last half of [`STUCK_TICKS`].
    unheard_ticks: u64,
    /// The node has been in waits that should end by themselves, since it was last ready.
    patient_ticks: u64,
}

impl Headway {
    pub fn tick(&mut self, cx: &Context, waiting: Option<&Waiting>) {
        let count = |ticks: u64, is_due: bool| if is_due { ticks + 1 } else { 0 };
        let (leader, committed) = (cx.leader(), cx.raft.commit_index());
        let has_moved = std::mem::replace(&mut self.committed, committed) != committed;
        let is_behind = committed < cx.log().last().index || lags_behind_leader(cx);
        // Each leader begins its term with an entry, so that is due even before it has arrived.
        let is_due = is_behind || cx.last().term < cx.raft.term();
        self.uncommitted_ticks = count(self.uncommitted_ticks, is_due && !has_moved);

        let since = cx.now.saturating_sub(STUCK_TICKS / 2);
        let is_unheard =
            leader.is_some_and(|it| it.disk != cx.disk() && !cx.peers.has_echoed(&it.name, since));
        self.unheard_ticks = count(self.unheard_ticks, is_unheard);

        self.patient_ticks =
            waiting.map_or(0, |it| self.patient_ticks + u64::from(it.should_end_by_itself()));
    }

    /// A log that hangs is the node's own fault, whether or not it has a leader.
    pub fn has_hung_log(cx: &Context) -> bool {
        cx.durability.stuck_ticks() >= STUCK_TICKS
    }

    /// What keeps a node that has a leader from making progress, if anything does.
    pub fn why_stuck(&self, cx: &Context) -> Option<Waiting> {
        let leader = cx.leader()?.name.clone();
        if self.unheard_ticks >= STUCK_TICKS / 2 {
            return Some(Waiting::Unheard { leader });
        }
        let has_moved = self.committed != cx.raft.commit_index();
        let why = if lags_behind_leader(cx) {
            Waiting::Lagging { leader }
        } else {
            Waiting::NoCommits { leader }
        };
        (self.uncommitted_ticks >= STUCK_TICKS && !has_moved).then_some(why)
    }

    /// Puts a wait into words. It reassures the operator only while the wait is young.
    pub fn explain(&self, waiting: &Waiting) -> String {
        match (waiting.should_end_by_itself(), self.patient_ticks < STUCK_TICKS) {
            (false, _) => waiting.to_string(),
            (true, true) => format!("{waiting}; no action is needed"),
            (true, false) => format!(
                "{waiting}, and that is taking long. Unless its indexes rise in `tidemark status`, \
                 see what the other members say there. Check the links, the disks, and {IF_FAR}"
            ),
        }
    }
}

/// Whether the leader has applied entries that this node does not know to be committed.
fn lags_behind_leader(cx: &Context) -> bool {
    let status = cx.leader().and_then(|it| cx.status_of(it));
    status.is_some_and(|it| it.applied > cx.raft.commit_index())
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{context, hear, message_from};

    #[test]
    fn a_follower_that_lags_behind_what_has_committed_does_not_blame_hung_logs() {
        let advice = |leaders_applied| {
            let (mut cx, mut headway) = (context(Mode::Strict, 3), Headway::default());
            cx.raft.step(message_from(1, raft::eraftpb::MessageType::MsgHeartbeat, 1));
            hear(&mut cx, 1, |status| status.applied = Index(leaders_applied));
            (0..STUCK_TICKS).for_each(|_| headway.tick(&cx, None));
            headway.why_stuck(&cx).expect("it has made no progress").to_string()
        };
        assert!(advice(0).contains("logs hang"), "{}", advice(0));
        let lagging = advice(50);
        assert!(
            lagging.contains("--background-rate") && !lagging.contains("logs hang"),
            "{lagging}"
        );
    }

    #[test]
    fn a_node_says_that_no_action_is_needed_only_for_some_seconds_until_it_has_been_ready() {
        let (cx, mut headway) = (context(Mode::Strict, 3), Headway::default());
        let reassures = |it: &Headway| it.explain(&Waiting::Joining).contains("no action");
        for _ in 0..STUCK_TICKS / 2 {
            assert!(reassures(&headway));
            for waiting in [Waiting::Election, Waiting::DiskFull, Waiting::Joining] {
                headway.tick(&cx, Some(&waiting));
            }
        }
        assert!(!reassures(&headway));
        headway.tick(&cx, None);
        assert!(reassures(&headway));
    }
}
