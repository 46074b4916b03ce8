//! Admits, removes or lists the [standbys](Standbys).

use prost::Message;
use tidemark_formats::ClusterVersion;

use super::kind::{Access, Kind, Right, Rows};
use crate::auth::{Admitted, ReservedKey, Standbys};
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
    /// The [unsettled](Standbys::unsettled) keys that the asking member has found to be their standbys' own.
    #[prost(message, repeated, tag = "4")]
    pub found_own: Vec<ReservedKey>,
    /// And those that it has found members to have too.
    #[prost(message, repeated, tag = "5")]
    pub found_shared: Vec<ReservedKey>,
    /// Whether a node has checked that no member has its keys. Without this or `is_shared`, they stay unsettled.
    ///
    /// A follower of an earlier program checks nothing, and passes the request on without both. If that reserved the
    /// members' own key, they would all refuse each other.
    #[prost(bool, tag = "6")]
    pub is_own: bool,
}

impl ChangeStandbys {
    /// Makes this change to the standbys.
    pub fn apply_to(&self, standbys: &mut Standbys) {
        // What root has said of a key meanwhile stands.
        for unsettled in standbys.unsettled() {
            if self.found_shared.contains(&unsettled) {
                standbys.share(&unsettled.key);
            } else if self.found_own.contains(&unsettled)
                && !standbys.shared.contains(&unsettled.key)
            {
                standbys.reserve(unsettled);
            }
        }
        let Some(standby) = &self.standby else { return };
        standbys.list.retain(|it| it.name != standby.name);
        if !self.is_removal {
            standbys.list.push(standby.clone());
            standbys.list.sort_by(|a, b| a.name.cmp(&b.name));
            for key in standby.named_keys() {
                if self.is_shared {
                    standbys.share(&key.key);
                } else if self.is_own {
                    standbys.reserve(key);
                }
            }
        }
        standbys.shared.retain(|key| standbys.list.iter().any(|it| it.keys.contains(key)));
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
        Standbys::ROWS.map(|key| (Table::Auth, Span::Key(key))).into()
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
        let mut before = Standbys::default();
        for key in Standbys::ROWS {
            before.set_row(key, rows.before.find_value(Table::Auth, key)?.as_deref());
        }
        let mut after = before.clone();
        self.apply_to(&mut after);
        if after.list.len() > Standbys::COUNT_MAX {
            return Err(Refusal::PolicyFull);
        }
        let changes = before.to_rows().into_iter().zip(after.to_rows());
        for (key, (old, new)) in Standbys::ROWS.into_iter().zip(changes) {
            if new != old {
                rows.set(Table::Auth, key.into(), new);
            }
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
            ChangeStandbys { standby, is_own: true, ..ChangeStandbys::default() }
                .apply_to(&mut standbys);
        }
        let kept = [0].into_iter().chain(2..=Standbys::RESERVED_MAX).map(key);
        assert!(standbys.reserved.into_iter().map(|it| it.key).eq(kept));
    }

    fn admitted(name: &str) -> Admitted {
        Admitted { name: name.to_owned(), keys: vec![format!("{name:>32}").into()] }
    }

    #[test]
    fn a_leader_that_knows_only_the_list_frees_no_key() {
        let mut standbys = Standbys::default();
        ChangeStandbys { standby: Some(admitted("s1")), is_own: true, ..Default::default() }
            .apply_to(&mut standbys);
        let rewritten = Standbys { list: vec![admitted("s2")], ..Standbys::default() };
        let mut read = Standbys::default();
        for (key, value) in Standbys::ROWS.into_iter().zip(standbys.to_rows()) {
            read.set_row(key, Some(&value));
        }
        read.set_row(Standbys::ROWS[0], Some(&rewritten.encode_to_vec()));
        assert!(admitted("s1").named_keys().eq(read.reserved.clone()));
        assert!(admitted("s2").named_keys().eq(read.unsettled()));
    }

    #[test]
    fn an_admission_that_an_earlier_program_has_passed_on_reserves_nothing() {
        let mut standbys = Standbys::default();
        ChangeStandbys { standby: Some(admitted("s1")), ..Default::default() }
            .apply_to(&mut standbys);
        assert_eq!(standbys.reserved, []);
        assert!(admitted("s1").named_keys().eq(standbys.unsettled()));
    }

    #[test]
    fn a_late_finding_neither_admits_a_standby_nor_overrules_root() {
        let list = ["s1", "s2", "s3"].map(admitted).into();
        let mut standbys = Standbys { list, ..Standbys::default() };
        let finding = ChangeStandbys { found_own: standbys.unsettled(), ..Default::default() };
        let of = |name| ChangeStandbys { standby: Some(admitted(name)), ..Default::default() };
        ChangeStandbys { is_shared: true, ..of("s1") }.apply_to(&mut standbys);
        ChangeStandbys { is_removal: true, ..of("s2") }.apply_to(&mut standbys);
        finding.apply_to(&mut standbys);
        assert_eq!(standbys.list, ["s1", "s3"].map(admitted));
        assert_eq!(standbys.unsettled(), []);
        assert!(admitted("s3").named_keys().eq(standbys.reserved));
    }
}
