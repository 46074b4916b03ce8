//! Decides what a new base may take over from the last.
//!
//! One bit rots in an object that holds old bookings. If each base took that object over unread, none would ever be whole
//! again, and pruning would drop the last that is. So each looks for all of them, and reads a share, which goes round.

use std::collections::HashSet;

use bytes::Bytes;
use tidemark_core::archive::ObjectId;
use tidemark_store::StoredBackup;

use crate::archive::Archive;
use crate::error::ArchiveError;
use crate::format::{DAMAGED, base_object_name};

/// The objects fall into so many shares. It is a prime, so bases that are any fewer days apart come to each.
const SHARES: u64 = 31;
/// A base reads further shares until it has read this much, so a small one reads everything.
const READ_BYTES_MIN: u64 = if cfg!(test) { 1 } else { 256 << 20 };
/// A member reads beside its clients, in a little of its memory.
const AHEAD_BYTES_MAX: u64 = 32 << 20;

#[derive(Default)]
pub(crate) struct Inheritance {
    /// The last base, without the files that have a lost object.
    pub base: Option<StoredBackup>,
    pub lost: Vec<ObjectId>,
    unread: HashSet<[u8; 32]>,
}

impl Inheritance {
    /// The size of the objects that the `new` base has taken over without reading them.
    pub fn unread_bytes(&self, new: &StoredBackup) -> u64 {
        new.sized_objects().filter(|it| self.unread.contains(&it.0)).map(|it| it.1).sum()
    }
}

impl Archive {
    /// Checks the `earlier` base, for as long as the new one `goes_on`. The `turn` chooses the share that is read.
    pub(crate) fn inheritance(
        &self,
        earlier: Option<ObjectId>,
        turn: u64,
        goes_on: &dyn Fn() -> Result<(), ArchiveError>,
    ) -> Result<Inheritance, ArchiveError> {
        let Some(id) = earlier else { return Ok(Inheritance::default()) };
        let stored = match self.stored(id) {
            Err(why @ ArchiveError::Unavailable(_)) => return Err(why),
            Err(why) => {
                tracing::warn!("the new base sends everything: {why}");
                return Ok(Inheritance { lost: vec![id], ..Inheritance::default() });
            }
            Ok(stored) => stored,
        };
        let list = base_object_name(id);
        let mut lost = self.lost_objects(&stored)?;
        let gone: HashSet<_> = lost.iter().map(|it| it.0).collect();
        let mut objects: Vec<_> =
            stored.sized_objects().filter(|it| !gone.contains(&it.0)).collect();
        let distance = |id: &[u8; 32]| {
            (u64::from(u16::from_le_bytes([id[30], id[31]])) + SHARES - turn % SHARES) % SHARES
        };
        objects.sort_unstable_by_key(|it| (distance(&it.0), it.0));
        objects.dedup();
        let mut bytes = 0;
        let is_read = |(id, size): &&([u8; 32], u64)| {
            bytes += size;
            distance(id) == 0 || bytes - size < READ_BYTES_MIN
        };
        let unread = objects.split_off(objects.iter().take_while(is_read).count());
        let sized = objects.into_iter().map(|(id, size)| (size, ObjectId(id)));
        for (id, is_sound) in
            self.in_order((sized, AHEAD_BYTES_MAX), |it, id| (id, it.is_sound(id)))
        {
            goes_on()?;
            // A store may fail for one object alone. Sending that again is always safe.
            if !is_sound.or_else(|why| self.bucket.get(&list).map(|_| false).map_err(|_| why))? {
                // Whoever prunes must know that the bases which have it are broken.
                self.bucket.put(&format!("{}{DAMAGED}", base_object_name(id)), Bytes::new())?;
                lost.push(id);
            }
        }
        if let Some(first) = lost.first().copied().map(base_object_name) {
            let count = lost.len();
            tracing::warn!(
                "the new base replaces {count} missing or damaged objects, such as {first}"
            );
        }
        let base = stored.without(&lost.iter().map(|it| it.0).collect());
        Ok(Inheritance { base, lost, unread: unread.into_iter().map(|it| it.0).collect() })
    }
}
