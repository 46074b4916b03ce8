//! Plays a client thread of the server, which serves reads once their barrier has passed.

use tidemark_core::{Answer, BarrierId, Input, NewCall, Outcome, SharedReads};

use crate::agenda::as_duration;
use crate::clients::{CallId, Caller};
use crate::host::process::{Process, Work};
use crate::latency::Latency;
use crate::machine::Io;
use crate::violation::Checked;
use crate::world::World;

impl World {
    /// Gives a call to the core, or to the shared reads. Some reads go to the core too, as those of the server's tasks do.
    pub fn submit_call(&mut self, process: &mut Process, call: NewCall<Caller>) -> Checked {
        if !SharedReads::takes(&call) || call.client.id % 4 == 3 {
            process.core.handle(Input::Call(call));
            return Ok(());
        }
        let is_late = call.client.id.is_multiple_of(16);
        let refused = process.shared_reads.receive(call, is_late, as_duration(self.now()));
        self.wake_shared_reads(process, None);
        self.carry_out(process, refused)
    }

    /// The thread waits for no disk, so it is never slower than one that reads.
    pub fn wake_shared_reads(&mut self, process: &Process, answered: Option<(BarrierId, Answer)>) {
        let usual_max = Latency::QUICK.usual_max.min(self.latency.read.usual_max);
        let latency = Latency { usual_max, ..Latency::QUICK };
        self.schedule_with(process.machine, latency, Work::SharedReads(answered));
    }

    /// The thread runs, perhaps because a barrier has been answered.
    pub fn run_shared_reads(
        &mut self,
        process: &mut Process,
        answered: Option<(BarrierId, Answer)>,
    ) -> Checked {
        let (machine, now, mut outcomes) = (process.machine, as_duration(self.now()), Vec::new());
        let Process { shared_reads: reads, core, applier, .. } = process;
        let is_answer = answered.is_some();
        if let Some((id, answer)) = answered {
            reads.finish_barrier(id, answer, now, &mut outcomes);
        }
        let caller =
            |id| Caller { id: CallId::MAX, cancellation: <_>::default(), barrier: Some(id) };
        while let Some(barrier) = reads.next_barrier(caller) {
            core.handle(Input::Call(barrier));
        }
        // Reads that are left for a later turn meet other passes, and a store that has moved on.
        if reads.has_work() && !(is_answer && self.rng.u8(..4) == 0) {
            let hangs = self.machines[machine].io.is_hung(Io::State, self.now());
            applier.misses.set(if hangs { u64::MAX } else { self.rng.u64(..) & self.rng.u64(..) });
            reads.take_turn(&*applier, now, &mut outcomes);
            applier.misses.take();
        }
        if reads.has_work() {
            self.schedule_with(machine, self.latency.read, Work::SharedReads(None));
        }
        self.carry_out(process, outcomes)
    }

    fn carry_out(
        &mut self,
        process: &mut Process,
        outcomes: impl IntoIterator<Item = Outcome<Caller>>,
    ) -> Checked {
        for outcome in outcomes {
            match outcome {
                Outcome::Answer(caller, answer) => self.deliver(process, &caller, answer)?,
                Outcome::Call(call) => process.core.handle(Input::Call(call)),
            }
        }
        Ok(())
    }
}
