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
        if let Some(standby) = &self.standby {
            after.list.retain(|it| it.name != standby.name);
            after.list.extend((!self.is_removal).then(|| standby.clone()));
            after.list.sort_by(|a, b| a.name.cmp(&b.name));
        }
        if after.list.len() > Standbys::COUNT_MAX {
            return Err(Refusal::PolicyFull);
        }
        if after != before {
            rows.set(table, key.into(), after.encode_to_vec().into());
        }
        Ok(before)
    }
}
