//! What a standby does in the archive before a successor begins.
//!
//! The archive decides between runs that share no standby, by the rule that a standby has for [pledges](Pledge). Each run
//! stores its pledge there as a *reservation*. They are numbered for each old cluster, and a conditional create puts them in order.
//!
//! A reservation stops no cluster, so one that is late, or whose run has been killed, does no harm. The archive itself
//! passes to the successor only once that serves, by its [claim](Claim).

use tidemark_log::{Entry, Index};
use tidemark_mutant::mutant;

use super::{Findings, Pledge};
use crate::archive::{Claim, Manifest};
use crate::failure::Failure;

/// Each run adds at most one reservation.
const RESERVATIONS_MAX: usize = 1024;

/// The host's archive. These calls may block, and an error says why one has failed.
pub trait ArchiveAccess {
    /// The newest manifest, if there is any.
    fn manifest(&self) -> Result<Option<Manifest>, String>;

    /// The reservation with this number against that cluster, if there is one.
    fn reservation(&self, predecessor: u64, number: usize) -> Result<Option<Pledge>, String>;

    /// Stores the reservation with this number, unless there is one.
    fn reserve(&self, number: usize, pledge: &Pledge) -> Result<(), String>;

    /// The first few entries that the runs in `manifest` have beyond `after`.
    fn entries(&self, manifest: &Manifest, after: Index) -> Result<Vec<Entry>, String>;
}

/// One standby's visit to the archive, for one order.
#[derive(Clone, Debug)]
pub struct Inquiry {
    pub(crate) pledge: Pledge,
    /// What the successor would claim the archive with.
    pub(crate) claim: Claim,
    /// The standby's last entry, if it may take later ones.
    pub(crate) reads_after: Option<Index>,
}

impl Inquiry {
    /// Reserves the archive, and reads what it has beyond the standby. Nothing is written to a store that has not shown a
    /// manifest of this ledger: it may be an empty mount point, in which every rival would find room too.
    pub fn make(&self, archive: &impl ArchiveAccess) -> Result<Findings, Failure> {
        let manifest = match archive.manifest() {
            Ok(Some(manifest)) => manifest,
            Ok(None) => return Ok(unreserved("it is empty, or its volume is not mounted")),
            Err(why) => return self.fail(&why),
        };
        let (owner, root) = (manifest.cluster_id, self.claim.lineage.root);
        if owner == self.claim.cluster_id {
            return Ok(Findings::default());
        }
        if manifest.claimed_by(&self.claim, 0).is_none() {
            if manifest.claim.is_none_or(|it| it.lineage.root != root) {
                return self.fail(&format!("it belongs to cluster {owner:x}"));
            }
            return Err(Failure::Rejected(format!(
                "another promotion has claimed the archive for cluster {owner:x}. If that has never served, keep the old \
                 cluster stopped, and force its standbys again. If it is lost too, restart these standbys without --archive"
            )));
        }
        match self.find_rival(archive) {
            Ok(None) => Ok(self.read(archive, &manifest)),
            Ok(Some(rival)) => Err(Failure::Rejected(format!(
                "another promotion has claimed the archive for {}, and may win or have won. Name at least half of those \
                 standbys. If most of them are gone for good, or have joined a cluster that has never served, delete \
                 the archive's folder promotions/{:016x}",
                rival.successor.names(),
                rival.predecessor
            ))),
            Err(why) => self.fail(&why),
        }
    }

    /// The outcome if the archive cannot be used, for this reason. A planned promotion waits, since it can afford to. A forced one
    /// goes on, since the archive may have been lost with its region.
    pub fn fail(&self, why: &str) -> Result<Findings, Failure> {
        if self.pledge.is_forced {
            return Ok(unreserved(why));
        }
        Err(Failure::Unavailable(format!(
            "the new cluster could not use the archive ({why}). Correct --archive, or restart the standby without it"
        )))
    }

    /// Stores this run's reservation, unless an earlier one is a rival's.
    ///
    /// A, B and C are told of a move. D and E are cut off from the old cluster, and are forced. If only forced runs reserved the
    /// archive, both successors would serve.
    fn find_rival(&self, archive: &impl ArchiveAccess) -> Result<Option<Pledge>, String> {
        mutant!(MoveWithoutReservation => if !self.pledge.is_forced { return Ok(None) });
        let (own, mut open) = (&self.pledge, Vec::<Pledge>::new());
        // A command that is run again and again adds no planned one, which nothing ends.
        let stands_in = |it: &Pledge| it == own || !it.is_forced && it.stands_in_for(own);
        for number in 0..RESERVATIONS_MAX {
            let next = if let Some(stored) = archive.reservation(own.predecessor, number)? {
                stored
            } else {
                let mut rival = open.iter().find(|it| it.is_rival_of(own));
                mutant!(ClaimFromRival => rival = None);
                if rival.is_some() || open.iter().any(stands_in) {
                    return Ok(rival.take().cloned());
                }
                archive.reserve(number, own)?;
                archive
                    .reservation(own.predecessor, number)?
                    .ok_or("it does not keep what is stored")?
            };
            open.retain(|it| !next.has_ended(it));
            open.push(next);
        }
        Err(format!("it has {RESERVATIONS_MAX} reservations"))
    }

    /// A forced successor gives up no write that the archive can give it.
    fn read(&self, archive: &impl ArchiveAccess, manifest: &Manifest) -> Findings {
        mutant!(IgnoreArchivedWrites => return Findings::default());
        let last = manifest.spans.last().map(|it| it.last.index).unwrap_or_default();
        let after = self.reads_after.filter(|_| manifest.is_of(self.pledge.predecessor));
        let Some(after) = after.filter(|it| *it < last) else { return Findings::default() };
        let why = match archive.entries(manifest, after) {
            Ok(entries) if entries.first().is_some_and(|it| it.index == after + 1) => {
                return Findings { entries, warning: None };
            }
            Ok(_) => format!("it lacks revision {}", after + 1),
            Err(why) => why,
        };
        let warning = format!(
            "the archive has writes up to revision {last}, which the new cluster cannot take ({why}). `tidemark export` may show them"
        );
        Findings { entries: Vec::new(), warning: Some(warning) }
    }
}

fn unreserved(why: &str) -> Findings {
    let warning = format!(
        "cannot claim the archive ({why}). The new cluster keeps trying, but no rival has been ruled out"
    );
    Findings { entries: Vec::new(), warning: Some(warning) }
}
