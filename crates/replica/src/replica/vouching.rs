//! Takes the operator's word that the disk of this process is the latest copy, and confirms it in time.

use super::Replica;
use crate::node::context::Urgency;
use crate::safety::known_commit;
use crate::safety::vouching::{self, ProcessTag, VouchError};
use crate::saved::lost_time::Vouch;
use crate::serving::waiting::Waiting;

impl Replica {
    /// What an operator calls this start of the node. It leaves out half of the number that peers must echo.
    pub fn process(&self) -> ProcessTag {
        ProcessTag((self.rollback.process() >> 32) as u32)
    }

    /// The operator vouches that this process runs on the latest copy of its disk. That overrules neither a
    /// witness nor a doubt. It is safe to repeat, and lapses if the process ends before it has taken effect.
    pub fn vouch(&mut self, process: ProcessTag) -> Result<(), VouchError> {
        vouching::check(&self.cx, self.process(), process)?;
        self.is_vouched_for = true;
        known_commit::overrule(&mut self.cx);
        self.confirm_if_vouched_for();
        Ok(())
    }

    /// In how many seconds the operator's word will take effect, while it is waiting to.
    pub fn confirmed_in_seconds(&self) -> Option<u64> {
        let is_pending = self.is_vouched_for && !self.cx.identity.doubt.is_confirmed();
        is_pending.then(|| vouching::time_left(&self.cx).as_millis().div_ceil(1000) as u64)
    }

    pub(super) fn confirm_if_vouched_for(&mut self) {
        if self.confirmed_in_seconds() == Some(0) && !self.cx.has_withdrawn() {
            tracing::info!("confirmed: the operator has vouched for this disk");
            known_commit::overrule(&mut self.cx);
            self.confirm(Some(Vouch::Given));
            self.note_use_of_vouch();
        }
    }

    pub(super) fn note_use_of_vouch(&mut self) {
        if self.cx.identity.clocks.is_vouch_unused() && vouching::has_met_majority(&self.cx) {
            self.cx.identity.clocks.note_majority();
            self.cx.request_save(Urgency::Prompt);
        }
    }

    pub(super) fn confirm(&mut self, vouch: Option<Vouch>) {
        self.cx.identity.clocks.note_confirmed(vouch);
        self.cx.identity.confirm(self.cx.config.host);
        self.lease.begin(&self.cx);
        self.cx.request_save(Urgency::Prompt);
        self.exchange.request_broadcast();
    }

    /// What to add to the reason for waiting, if this node is one of the rebooted voters that it names.
    pub(super) fn advice_on_vouching(&self, waiting: &Waiting) -> String {
        match waiting {
            Waiting::Unconfirmed { rebooted, .. } if rebooted.contains(&self.cx.config.name) => {}
            Waiting::MayNotBeAlone { .. }
            | Waiting::BehindRecord { .. }
            | Waiting::BehindCommit(_) => {}
            _ => return String::new(),
        }
        if self.confirmed_in_seconds().is_some() {
            return ". This node has been vouched for already, so leave it running. Its disk may have come \
                    from another machine, so it counts in full five minutes after this process started"
                .to_owned();
        }
        let (address, process) = (&self.cx.config.client_address, self.process());
        format!(". For this node: `tidemark vouch --endpoints {address} --process {process}`")
    }
}
