//! Says in words what a recovery would keep, and what it would lose.

use std::fmt;

use tidemark_kv::Quarantine;
use tidemark_log::{Index, Position, Terms};
use tidemark_replica::Identity;
use tidemark_server::seed::UNNAMED;
use tidemark_store::{ReadableState, list_of_differences};

use crate::remains::Remains;

use super::{Consent, Preview, Recovery};

/// A preview names only so many ended leases, and spans of their keys. A thousand would push its first line off the screen.
const EXAMPLES_MAX: usize = 3;

/// What the operator must know of a seed with this quarantine, unless that is empty.
pub fn explain(quarantine: &Quarantine) -> Option<String> {
    (!quarantine.is_empty()).then(|| {
        format!(
            "UNTIL YOU RUN `tidemark release-spans --confirm`, the new cluster refuses {quarantine}. \
             Without --confirm, that command lists what to check."
        )
    })
}

impl Preview {
    /// Names the leases whose ends are in doubt, and says what the new cluster will refuse.
    fn describe_quarantine(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ended = &self.remains.ended_leases;
        if !ended.is_empty() {
            writeln!(
                f,
                "Some leases end in entries that are not known to have committed. Their holders may have \
                 renewed them since, or others may have taken their keys. The first are:"
            )?;
            let mut leases = ended.listed_leases().iter().take(EXAMPLES_MAX);
            leases.try_for_each(|id| writeln!(f, "- lease {id:016x}"))?;
            ended.spans().take(EXAMPLES_MAX).try_for_each(|it| writeln!(f, "- the keys {it}"))?;
        }
        explain(&self.remains.quarantine()).map_or(Ok(()), |words| writeln!(f, "{words}"))
    }

    /// Says what is damaged, and names each key that is lost with it.
    fn describe_damage(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Remains { faults, lost_values, log_damage, kept, .. } = &self.remains;
        if let Some(foreign) = self.remains.describe_foreign() {
            writeln!(f, "{foreign}. It would be set aside, and nothing of it kept.")?;
        }
        if self.remains.is_unproven {
            writeln!(
                f,
                "Its state is too damaged to say which cluster it is of. CHECK THAT NOBODY HAS PUT \
                 ANOTHER CLUSTER'S STATE THERE."
            )?;
        }
        if let Some(fault) = faults.first() {
            writeln!(
                f,
                "Its state would be set aside, and rebuilt from its log and from what can be read: {}",
                fault.cause()
            )?;
        }
        let base = self.log.as_ref().map(|log| log.terms.base());
        match (log_damage, base) {
            (Some(damage), _) => writeln!(f, "Its log cannot be read beyond that: {damage}")?,
            (None, _) if !self.remains.sequels.is_empty() => {}
            (None, None) => writeln!(f, "Its log is gone, so only its state would be kept.")?,
            (None, Some(base)) if base.index > kept.index => {
                writeln!(f, "Its log begins only after {base}, so only its state would be kept.")?;
            }
            (None, Some(_)) => {}
        }
        if self.gives_up_entries() {
            writeln!(f, "Its log would be set aside.")?;
        }
        if !self.is_cluster_known {
            writeln!(
                f,
                "It no longer says which cluster it was of, so a node of ANY cluster halts if it finds the new one at a member's address."
            )?;
            writeln!(f, "{}", tidemark_server::seed::clock::COUNTS_FROM_1970)?;
        }
        if !lost_values.is_empty() {
            writeln!(
                f,
                "EXCEPT {} DAMAGED VALUES. Reads of these keys will fail until they are put again:",
                lost_values.len()
            )?;
            lost_values.iter().try_for_each(|value| writeln!(f, "- {value}"))?;
        }
        if self.remains.loses_users() {
            writeln!(
                f,
                "EXCEPT ALL USERS AND ROLES, since some cannot be read. Only the operator's certificate will be admitted."
            )?;
        }
        if self.remains.state.as_ref().is_some_and(ReadableState::may_lack_leases) {
            writeln!(
                f,
                "Some leases may be unreadable. Each gets the longest TTL that it can have had, or is gone if nothing names it."
            )?;
        }
        let spans = self.remains.refused_spans();
        if !spans.is_empty() {
            writeln!(
                f,
                "EXCEPT {} MISSING SPANS OF KEYS. A key in them may be gone, may have an older value, \
                 or may be back although it was deleted. A SLOT THAT WAS SOLD MAY LOOK FREE:",
                spans.len()
            )?;
            spans.iter().try_for_each(|span| writeln!(f, "- {span}"))?;
        }
        Ok(())
    }
}

/// The flags of `tidemark recover` that give this consent, each after a space.
impl fmt::Display for Consent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(after) = self.after {
            write!(f, " --after {after}")?;
        }
        if self.missing_spans > 0 {
            write!(f, " --missing-spans {}", self.missing_spans)?;
        }
        Ok(())
    }
}

/// What the disk holds, and what going on from it would lose.
impl fmt::Display for Preview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { recovery: Recovery { found, identity, .. }, seed, .. } = self;
        let last = seed.last.index;
        writeln!(f, "{}", describe(identity, seed.last))?;
        if identity.mode().is_some()
            && identity.first_uncertain(&Terms::new(seed.last), seed.last, seed.last) == Index(1)
        {
            writeln!(
                f,
                "IT HAS MET ANOTHER HISTORY OF ITS CLUSTER. One side was rolled back, or is a test \
                 cluster's volume. Find out which, since the higher term proves nothing."
            )?;
        }
        if let Some(list) = list_of_differences(&self.recovery.dirs.state) {
            writeln!(
                f,
                "SOME OF ITS ROWS DIFFER FROM ANOTHER MEMBER'S, and may be wrong: see {}.",
                list.display()
            )?;
        }
        self.describe_damage(f)?;
        self.describe_quarantine(f)?;
        if identity.former.is_some() || found.as_ref().is_some_and(|it| it.copied.is_some()) {
            writeln!(
                f,
                "It is taken for a copy, and may be an old one. If it was moved on purpose, \
                 --adopt loses nothing."
            )?;
        }

        writeln!(f, "Accepting the loss gives up every write after revision {last}:")?;
        match self.reached() {
            Some(Position { term, index: Index(u64::MAX) }) => {
                writeln!(f, "- this node may have acknowledged any number more in term {term}")?;
            }
            Some(mark) => writeln!(f, "- this node had reached {mark}")?,
            None if identity.seed.is_some() && identity.mode().is_none() => {
                writeln!(
                    f,
                    "- this disk is a seed already, and no longer knows how far it had got"
                )?;
            }
            None if *identity.name == *UNNAMED => {
                writeln!(f, "- this disk no longer knows how far it had got")?;
            }
            None => writeln!(f, "- this node knows of none that it held itself")?,
        }
        for member in &identity.membership.members {
            if let Some(seen) = identity.seen_committed(member.disk).filter(|it| *it > last) {
                writeln!(f, "- {} was seen to have committed revision {seen}", member.name)?;
            }
        }
        if seed.first_lost <= last && self.remains.missing_spans().is_empty() {
            writeln!(
                f,
                "- revisions {} to {last} are kept, but are not known to have committed. Another \
                 leader may have acknowledged other writes there",
                seed.first_lost
            )?;
        }
        if self.contested.is_some() {
            writeln!(
                f,
                "- each kept write that is not known to have committed gets a new revision"
            )?;
        }
        write!(f, "The new cluster will report a possible loss from revision {}.", seed.first_lost)
    }
}

/// Says what a disk holds whose log ends at `last`, and how much of that the seed lacks.
pub(crate) fn describe(identity: &Identity, last: Position) -> String {
    let last = identity.seed.as_ref().map_or(last, |seed| seed.last.max(last));
    let comparison = match identity.seed_heard {
        // That seed may come from a later cluster, which was itself made without this disk's writes.
        Some(seed) if seed >= last => format!(
            "The latest seed that it has heard of ends at {seed}. Any write of this disk within the \
             new cluster's possible loss may still exist only here."
        ),
        Some(seed) => format!(
            "The seed ends at {seed}, so THIS DISK HOLDS WRITES THAT THE SEED LACKS, up to \
             revision {}.",
            last.index
        ),
        None => {
            "It has heard of no other seed. One that ends earlier lacks some of this.".to_owned()
        }
    };
    let cluster_id =
        identity.membership.cluster_id().or(identity.seed.as_ref().map(|it| it.cluster_id));
    let cluster = cluster_id.map_or_else(String::new, |id| format!(" Its cluster is {id:x}."));
    format!("{} holds everything up to {last}.{cluster} {comparison}", identity.name)
}
