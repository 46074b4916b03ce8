//! Admits, removes or lists the [standbys](Standbys).

use prost::Message;
use tidemark_formats::ClusterVersion;

use super::kind::{Access, Kind, Right, Rows};
use crate::auth::{Admitted, Standbys};
use crate::{Keys, Refusal, Span, Table};

/// Answers with the list as it was before it.
#[derive(Clone, PartialEq, Message)]
pub struct ChangeStandbys {
    /// It replaces any of that name. Without one, nothing changes.
    #[prost(message, optional, tag = "1")]
    pub standby: Option<Admitted>,
    /// Whether that name is only removed.
    #[prost(bool, tag = "2")]
    pub is_removal: bool,
    /// Whether members have its keys too. They are then not [reserved](Standbys::reserved), for it or for any other standby.
    #[prost(bool, tag = "3")]
    pub is_shared: bool,
}

impl ChangeStandbys {
    /// Makes this change to the standbys.
    pub fn apply_to(&self, standbys: &mut Standbys) {
        let Some(standby) = &self.standby else { return };
        standbys.list.retain(|it| it.name != standby.name);
        if self.is_removal {
            return;
        }
        standbys.list.push(standby.clone());
        standbys.list.sort_by(|a, b| a.name.cmp(&b.name));
        if self.is_shared {
            standbys.reserved.retain(|it| !standby.keys.contains(&it.key));
        } else {
            standbys.reserve(standby);
        }
    }
}

impl Kind for ChangeStandbys {
    const SINCE: ClusterVersion = ClusterVersion::THIRD;
    const ACCESS: Access = Access::Write;
    type Reply = Standbys;

    fn right(&self) -> Right<'_> {
        Right::Operator
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![(Standbys::ROW.0, Span::Key(Standbys::ROW.1))]
    }

    fn validate(&self) -> Result<(), Refusal> {
        let is_sound = |it: &Admitted| {
            (1..=Admitted::NAME_BYTES_MAX).contains(&it.name.len())
                && it.keys.len() <= Admitted::KEYS_MAX
                && it.keys.iter().all(|key| key.len() == 32)
        };
        if self.standby.as_ref().is_none_or(is_sound) { Ok(()) } else { Err(Refusal::Malformed) }
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Standbys, Refusal> {
        let (table, key) = Standbys::ROW;
        let before = Standbys::of_row(rows.before.find_value(table, key)?.as_deref());
        let mut after = before.clone();
        self.apply_to(&mut after);
        if after.list.len() > Standbys::COUNT_MAX {
            return Err(Refusal::PolicyFull);
        }
        if after != before {
            rows.set(table, key.into(), after.encode_to_vec().into());
        }
        Ok(before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_new_keys_displaces_only_the_oldest_that_are_no_longer_admitted() {
        let mut standbys = Standbys::default();
        let key = |number: usize| bytes::Bytes::from(format!("{number:032}"));
        for number in 0..=Standbys::RESERVED_MAX {
            let name = if number == 0 { "steady" } else { "renewed" }.to_owned();
            let standby = Some(Admitted { name, keys: vec![key(number)] });
            ChangeStandbys { standby, ..ChangeStandbys::default() }.apply_to(&mut standbys);
        }
        let kept = [0].into_iter().chain(2..=Standbys::RESERVED_MAX).map(key);
        assert!(standbys.reserved.into_iter().map(|it| it.key).eq(kept));
    }
}
