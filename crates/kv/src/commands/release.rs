//! Lists or releases the [missing spans](MissingSpans).

use prost::Message;
use tidemark_formats::ClusterVersion;

use super::kind::{Access, Kind, Right, Rows};
use crate::{Keys, MissingSpans, Refusal, Span, Table};

/// Answers with the missing spans, as they were before it.
#[derive(Clone, PartialEq, Message)]
pub struct ReleaseSpans {
    /// Whether to serve their keys from now on. Otherwise it changes nothing.
    #[prost(bool, tag = "1")]
    pub is_confirmed: bool,
}

impl Kind for ReleaseSpans {
    const SINCE: ClusterVersion = ClusterVersion::SECOND;
    const ACCESS: Access = Access::Write;
    type Reply = MissingSpans;

    fn right(&self) -> Right<'_> {
        Right::Operator
    }

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        let (table, key) = MissingSpans::ROW;
        vec![(table, Span::Key(key))]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<MissingSpans, Refusal> {
        let (table, key) = MissingSpans::ROW;
        let value = rows.before.find_value(table, key)?;
        if self.is_confirmed && value.is_some() {
            rows.remove(table, key.into());
        }
        Ok(MissingSpans::of_row(value.as_deref()))
    }
}
