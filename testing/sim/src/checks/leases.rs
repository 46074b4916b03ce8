//! Checks leases against true time. It looks only at which rows exist, and never at the cluster's clock.
//!
//! - No lease expires before its TTL has passed since its last acknowledged renewal was sent, even if that
//!   renewal has been lost since.
//! - A key lives exactly as long as its lease.
//! - Every lease that is left alone ends, and the leader then writes nothing more.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Buf;
use tidemark_etcd::pb::LeaseGrantResponse;
use tidemark_kv::lease::{Close, Renewed, Revoke};
use tidemark_kv::{
    Command, Context, Cost, Effects, EncodedResponse, Keys, LeaderTime, MemoryState, Meta, Meter,
    Request, Response, Span, Table, Visible, attachment_key, read_within,
};
use tidemark_log::{Index, Position};
use tidemark_replica::Identity;

use super::history::{History, Record};
use crate::agenda::{SECOND, Time};
use crate::trace::At;
use crate::violation::{Checked, require};

#[derive(Default)]
struct Lease {
    /// Its holder has been told that it lasts until then.
    promised_until: Time,
    /// Whether a client has asked for its end.
    is_given_up: bool,
    /// The last entry that ended it, and when that was made.
    end: Option<(Position, Time)>,
}

#[derive(Default)]
pub struct LeaseChecker {
    leases: BTreeMap<i64, Lease>,
    /// When the last grant or renewal was made.
    pub last_started_at: Time,
    /// For each machine, each change in how far it has known writes to be lost, oldest first.
    known_losses: BTreeMap<usize, Vec<(Time, Index)>>,
}

impl LeaseChecker {
    pub fn note_call(&mut self, command: &Command) {
        if let Command::Revoke(Revoke { id, .. }) | Command::Close(Close { id, .. }) = command {
            self.leases.entry(*id).or_default().is_given_up = true;
        }
    }

    pub fn note_known_losses(&mut self, machine: usize, identity: &Identity, now: Time) {
        let losses = identity.losses.iter().chain(identity.membership.losses.iter());
        let through = losses.map(|loss| loss.through).max().unwrap_or_default();
        let changes = self.known_losses.entry(machine).or_default();
        if changes.last().is_none_or(|(_, last)| *last != through) {
            changes.push((now, through));
        }
    }

    /// Whether this is the time that a lease has in `record`, given the losses that the node has known of at
    /// some moment since `began`. A loss restarts every lease, even before a state has noted it. Without a
    /// `machine`, the call was forwarded, and any node may have served it.
    pub fn is_time_to_live(
        &self,
        (request, response): (&Request, &Response),
        record: &Record,
        machine: Option<usize>,
        began: Time,
    ) -> bool {
        let nodes = self.known_losses.iter().filter(|(it, _)| machine.is_none_or(|at| at == **it));
        let mut known = nodes.flat_map(|(_, changes)| {
            &changes[changes.partition_point(|(since, _)| *since < began).saturating_sub(1)..]
        });
        known.any(|&(_, lost_through)| {
            let time = LeaderTime { lost_through, ..LeaderTime::default() };
            let context = Context { time, ..Context::default() };
            read_within(&record.state, request, context, &Meter::new(Cost::UNLIMITED))
                .is_ok_and(|it| it == *response)
        })
    }

    pub fn check_commit(&mut self, record: &Record, history: &History) -> Checked {
        if Effects::of(&record.entry).flatten().all(|effect| effect.table == Table::Keys)
            && self.leases.is_empty()
        {
            return Ok(());
        }
        let (position, before) = (record.entry.position(), &history.record(record.parent)?.state);
        let (live, keys) = (leases(&record.state), rows(&record.state, Table::Keys));
        let leased = || keys.iter().filter(|(_, meta)| meta.lease != 0);
        let attached: BTreeSet<_> =
            leased().map(|(key, it)| attachment_key(it.lease, key)).collect();
        let visible = rows(&Visible::of(&record.state), Table::Keys);
        let is_sound = visible.values().all(|meta| meta.lease == 0 || live.contains(&meta.lease))
            && attached.iter().eq(rows(&record.state, Table::Attachments).keys())
            && rows(&record.state, Table::Deadlines).len() == live.len();
        require!(is_sound, Leases, "{} leaves a key or a row without its lease", At(position));

        // Every other entry that changes a lease removes its deadline.
        let effects = || Effects::of(&record.entry).flatten();
        if effects().any(|it| it.table == Table::Leases) && effects().all(|it| it.content.is_some())
        {
            self.last_started_at = self.last_started_at.max(record.created_at);
        }
        // A client's entry always puts a key.
        if Effects::of(&record.entry).on_keys().flatten().all(|it| it.content.is_none()) {
            let mut kept = rows(&Visible::of(before), Table::Keys);
            kept.retain(|_, meta| meta.lease == 0 || live.contains(&meta.lease));
            require!(
                kept == visible,
                Leases,
                "{} deletes a key that has not expired",
                At(position)
            );
        }
        for &id in leases(before).difference(&live) {
            self.leases.entry(id).or_default().end = Some((position, record.created_at));
            self.check_end(id, history)?;
        }
        Ok(())
    }

    /// Checks the answer to a command that [changes leases](changes_leases), and that was sent at `began`.
    pub fn check_answer(
        &mut self,
        command: &Command,
        began: Time,
        reply: &EncodedResponse,
        history: &History,
    ) -> Checked {
        let ttls: Vec<(i64, i64)> = match command {
            Command::Grant(grant) => {
                vec![(grant.id, reply.decode_body::<LeaseGrantResponse>().expect("it is one").ttl)]
            }
            Command::Renew(renew) => {
                let Renewed { ttls } = reply.decode_body().expect("it is one");
                renew.ids.iter().copied().zip(ttls).collect()
            }
            Command::Revoke(revoke) => vec![(revoke.id, 0)],
            _ => Vec::new(),
        };
        for (id, ttl) in ttls {
            let lease = self.leases.entry(id).or_default();
            let may_be_closed =
                ttl == 0 && lease.is_given_up && matches!(command, Command::Renew(_));
            let mut states = history.committed_at(Index(reply.revision.cast_unsigned()));
            let is_true =
                states.any(|it| may_be_closed || leases(&it.state).contains(&id) == (ttl > 0));
            require!(is_true, Leases, "lease {id} has no TTL of {ttl} at {}", reply.revision);
            if ttl > 0 {
                lease.promised_until =
                    lease.promised_until.max(began + ttl.cast_unsigned() * SECOND);
                self.check_end(id, history)?;
            }
        }
        Ok(())
    }

    fn check_end(&self, id: i64, history: &History) -> Checked {
        let Lease { promised_until, is_given_up, end } = self.leases[&id];
        let Some((position, time)) = end.filter(|it| !is_given_up && history.is_committed(it.0))
        else {
            return Ok(());
        };
        let at = At(position);
        require!(
            time >= promised_until,
            Leases,
            "{at} ends lease {id} at {time}, before {promised_until}"
        );
        Ok(())
    }
}

/// The effects of such a command depend on a clock, so no serial evaluation can repeat them.
pub fn changes_leases(command: &Command) -> bool {
    matches!(
        command,
        Command::Grant(_) | Command::Renew(_) | Command::Revoke(_) | Command::Close(_)
    )
}

/// The ids of a state's leases.
pub fn leases(state: &MemoryState) -> BTreeSet<i64> {
    rows(state, Table::Leases).keys().map(|key| key.as_slice().get_i64()).collect()
}

fn rows(state: &impl Keys, table: Table) -> BTreeMap<Vec<u8>, Meta> {
    let mut rows = BTreeMap::new();
    let scanned = state.scan(table, Span::From(&[]), &mut |row| {
        rows.insert(row.key.to_vec(), row.meta);
        Ok(())
    });
    scanned.expect("memory can be read");
    rows
}
