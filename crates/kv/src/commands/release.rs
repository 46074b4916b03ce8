//! Lists or releases the [quarantine](Quarantine).

use prost::Message;
use tidemark_formats::ClusterVersion;

use super::kind::{Access, Kind, Right, Rows};
use crate::{Keys, Quarantine, Refusal, Span, Table, lease};

/// Answers with the quarantine, as it was before it.
#[derive(Clone, PartialEq, Message)]
pub struct ReleaseSpans {
    /// Whether to serve all of it from now on. Otherwise it changes nothing.
    #[prost(bool, tag = "1")]
    pub is_confirmed: bool,
}

impl Kind for ReleaseSpans {
    const SINCE: ClusterVersion = ClusterVersion::SECOND;
    const ACCESS: Access = Access::Write;
    type Reply = Quarantine;

    fn right(&self) -> Right<'_> {
        Right::Operator
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        let (table, key) = Quarantine::ROW;
        vec![(table, Span::Key(key)), lease::CLOCK_ROW]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<Quarantine, Refusal> {
        let (table, key) = Quarantine::ROW;
        let value = rows.before.find_value(table, key)?;
        let quarantine = Quarantine::of_row(value.as_deref());
        if self.is_confirmed && value.is_some() {
            rows.remove(table, key.into());
            if quarantine.has_users() {
                lease::renew_all(rows)?;
            }
        }
        Ok(quarantine)
    }
}
