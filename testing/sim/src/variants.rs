//! Records which variants of the core's inputs, outputs and messages a run has exercised.
//!
//! Each list below becomes a `match` without a wildcard, so the simulator does not compile until a
//! new variant is listed. The test of random runs then fails until some run exercises it, or names it as one
//! that only scenarios do.

use std::ops::Deref;

use tidemark_core::{Answer, Core, Input, NewCall, Operation, Output, PeerMessage, PingMessage};
use tidemark_replica::{Action, Change, MessageKind};

use crate::clients::Caller;

/// An enum whose variants are listed here.
trait Listed {
    fn variant(&self) -> Variant;
}

macro_rules! variants {
    ($($enum:ident $(<$($parameter:tt),+>)? { $($variant:ident),+ $(,)? })+) => {
        #[derive(Clone, Copy)]
        enum Enum { $($enum,)+ }

        /// The name of each enum, and of its variants.
        const NAMES: &[(&str, &[&str])] = &[$((stringify!($enum), &[$(stringify!($variant),)+]),)+];

        $(impl Listed for $enum $(<$($parameter),+>)? {
            fn variant(&self) -> Variant {
                enum Number { $($variant,)+ }
                let number = match self { $(Self::$variant { .. } => Number::$variant,)+ };
                Variant { of: Enum::$enum, number: number as usize }
            }
        })+
    };
}

variants! {
    Input<'_, Caller> {
        Call, CallsRefused,
        Message, Dialled, Closed, Refused, Invited, Promoted, Connected, Disconnected, Unreachable, MessagesLost,
        Health, LogRoom, ExtraLogBytes, LogOutweighsState, Clock, TimeOfDay, CpuTime, Tick, StoodStill, StepDown,
        RecordedCommit, ArchiveAsked, ArchiveAnswered,
        Log, LogRead, LogReadThrottled, LogCorrupt, TrailRead,
        Applied, Hash, ApplyBlocked, SnapshotBlocked, SnapshotSaved, CompactionPressure, StateCorrupt,
        CheckpointFetched, CheckpointInstalled, CheckpointFailed, CheckpointExpected,
        Prefetched, Drafted, Served, NotPrefetched, NotDrafted, NotRead,
    }
    Output {
        Send, Log, ReadLog, Trail, Apply, Snapshot, SnapshotLimit, WatchLimit,
        FetchCheckpoint, InstallCheckpoint, DiscardCheckpoint,
        Prefetch, Draft, Read, Encode, Discard,
        SteppedDown, Restart, Quit,
    }
    Action { Log, Send, Apply, ReadLog, Trail, SnapshotState, FetchState, Restart, Quit }
    Operation { Kv, Record, Records, Barrier, PassedRead, Change, MoveLeader, Init, Vouch }
    Change { Add, Promote, Remove, FinishUpgrade, Move, HandOver }
    PeerMessage {
        Replica, Ping, Forward, Unreadable, Cancel, Part, NextPart, Answer, Written, NotLeader,
        StillWaiting, StillWorking, Refused, EarlyAnswers, Fence, Fenced, ReadIndexRequest, ReadIndexResponse,
    }
    PingMessage { Ping, Pong, Challenge, Offer, Bid }
    MessageKind {
        Status, Append, AppendResponse, Heartbeat, HeartbeatResponse, PreVote, PreVoteResponse,
        Vote, VoteResponse, TimeoutNow, Confirm, Confirmed, Recount, Recounted, Shared,
        AskForExtension, Extension,
    }
}

#[derive(Clone, Copy)]
struct Variant {
    of: Enum,
    /// Its place in the list.
    number: usize,
}

impl Variant {
    /// The replica's action from which the core has made this output. No host sees the action itself.
    fn of_action_behind(output: &Output) -> Option<Self> {
        let name = match output {
            Output::Log { .. } => "Log",
            Output::Send(_, PeerMessage::Replica(_)) => "Send",
            Output::Apply { .. } => "Apply",
            Output::ReadLog { .. } => "ReadLog",
            Output::Trail(_) => "Trail",
            Output::Snapshot => "SnapshotState",
            Output::FetchCheckpoint { .. } => "FetchState",
            Output::Restart => "Restart",
            Output::Quit(_) => "Quit",
            _ => return None,
        };
        let (_, names) = NAMES[Enum::Action as usize];
        let number = names.iter().position(|it| *it == name).expect("it is listed");
        Some(Self { of: Enum::Action, number })
    }
}

/// Some of the listed variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VariantSet([u64; NAMES.len()]);

impl VariantSet {
    fn insert(&mut self, variant: Variant) {
        self.0[variant.of as usize] |= 1 << variant.number;
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(bits, more)| *bits |= more);
    }

    /// The names of the variants that are not in this set.
    pub fn missing(&self) -> Vec<String> {
        let mut missing = Vec::new();
        for ((of, names), bits) in NAMES.iter().zip(self.0) {
            let absent = names.iter().enumerate().filter(|(number, _)| bits >> number & 1 == 0);
            missing.extend(absent.map(|(_, name)| format!("{of}::{name}")));
        }
        missing
    }
}

/// A core that records what passes through it. A message counts when it arrives.
pub struct RecordingCore {
    core: Core<Caller>,
    exercised: VariantSet,
}

impl RecordingCore {
    pub fn new(core: Core<Caller>) -> Self {
        Self { core, exercised: VariantSet::default() }
    }

    pub fn exercised(&self) -> &VariantSet {
        &self.exercised
    }

    pub fn handle(&mut self, input: Input<'_, Caller>) {
        let exercised = &mut self.exercised;
        exercised.insert(input.variant());
        match &input {
            Input::Call(NewCall { operation, .. }) => {
                exercised.insert(operation.variant());
                if let Operation::Change(change) = operation {
                    exercised.insert(change.variant());
                }
            }
            Input::Message(_, message) => {
                exercised.insert(message.variant());
                match message {
                    PeerMessage::Replica(message) => exercised.insert(message.kind().variant()),
                    PeerMessage::Ping(message) => exercised.insert(message.variant()),
                    PeerMessage::Forward { operation, .. } => exercised.insert(operation.variant()),
                    _ => {}
                }
            }
            _ => {}
        }
        self.core.handle(input);
    }

    pub fn take_answers(&mut self) -> Vec<(Caller, Answer)> {
        self.core.drain_answers().collect()
    }

    pub fn poll(&mut self, outputs: &mut Vec<Output>) {
        self.core.poll(outputs);
        for output in outputs {
            self.exercised.insert(output.variant());
            if let Some(action) = Variant::of_action_behind(output) {
                self.exercised.insert(action);
            }
        }
    }
}

impl Deref for RecordingCore {
    type Target = Core<Caller>;

    fn deref(&self) -> &Core<Caller> {
        &self.core
    }
}
