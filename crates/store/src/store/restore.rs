//! Makes a backup the state.

use super::Store;
use crate::error::StoreError;
use crate::transfer::{Backup, BackupDonor, FetchPlan, copy_files};

impl Store {
    /// Replaces an empty state by `backup`, and keeps what an interrupted try with that backup has copied.
    /// `on_bytes` is told the size of each piece.
    pub fn restore(
        &self,
        backup: &Backup,
        on_bytes: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), StoreError> {
        self.check_rows_agree()?;
        let listing = backup.listing();
        if self.progress().position.index >= listing.progress.position.index {
            on_bytes(listing.bytes() as usize);
            return Ok(());
        }
        let staged = if let Some(donor) = BackupDonor::if_needed(backup, on_bytes)? {
            let plan = FetchPlan { history: listing.id, ..FetchPlan::default() };
            self.fetch(&donor, plan).map_err(|error| donor.into_failure().unwrap_or(error))?
        } else {
            let incoming = self.receive(listing.clone())?;
            copy_files(backup, &incoming, on_bytes)?;
            self.stage(incoming)?
        };
        if self.install(staged)? {
            return Ok(());
        }
        let refusal =
            std::io::Error::other("it takes no other state while it has a file DIFFERENCES");
        Err(StoreError::io(self.directory.root(), &refusal))
    }
}
