//! Builds a state from whichever base can still give it.

use tidemark_core::archive::{Flaw, Manifest};
use tidemark_log::Index;

use crate::archive::Archive;
use crate::error::ArchiveError;
use crate::format;
use crate::target::Target;
use crate::until::Until;

impl Archive {
    /// Has `build` make the state as of `until`, or else the last that there is. If that meets a missing or damaged object, it
    /// is called again with an earlier base, and `on_setback` is told why.
    ///
    /// It never gives an earlier revision in silence, since that would lack sales. Its error names the last that is left.
    pub fn build<T, E: From<ArchiveError> + std::fmt::Display>(
        &self,
        (manifest, until): (&Manifest, Option<Until>),
        on_setback: &mut dyn FnMut(&str),
        mut build: impl FnMut(&Target) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut target = self.target(manifest, until)?;
        let (index, mut manifest) = (target.index, manifest.clone());
        loop {
            let flaw = self.flaw_of(&target.base)?;
            let is_last_resort = manifest.flaw_of(&target.base) == flaw.as_ref().map(|it| it.0);
            let why = if let Some(((flaw, why), id)) =
                flaw.clone().zip(target.base.object).filter(|_| !is_last_resort)
            {
                manifest.holes.add_base(id.born(), flaw);
                why
            } else {
                target.lack_of_values = flaw.map(|it| it.1);
                self.take_lost_names();
                match build(&target) {
                    Err(why) if self.note_losses(&mut manifest, &target) => format!("{why:#}"),
                    outcome => return outcome,
                }
            };
            let tried = target.base;
            target =
                Target::of(&manifest, index).ok_or_else(|| beyond_reach(&manifest, index, &why))?;
            if target.base != tried {
                on_setback(&format!("the base of revision {} will not do: {why}", tried.index.0));
            }
        }
    }

    /// Adds to the holes what a try has failed to read. Returns whether any of that is new.
    fn note_losses(&self, manifest: &mut Manifest, target: &Target) -> bool {
        let before = manifest.holes.clone();
        for name in self.take_lost_names() {
            match (format::span_of(&name), target.base.object) {
                (Some((entries, _)), _) if *entries.start() > target.index => {}
                (Some((entries, _)), _) => manifest.holes.add_entries(entries),
                (None, Some(id)) => manifest.holes.add_base(id.born(), Flaw::Broken),
                (None, None) => {}
            }
        }
        manifest.holes != before
    }
}

fn beyond_reach(manifest: &Manifest, index: Index, why: &str) -> ArchiveError {
    let advice = match manifest.last_up_to(index) {
        Some(Index(last)) => {
            format!(
                "The last revision before it that is within reach is {last}. For that, give --until {last}"
            )
        }
        None => "Nor can any before it".to_owned(),
    };
    ArchiveError::Refused(format!("{why}, so revision {} cannot be restored. {advice}", index.0))
}
