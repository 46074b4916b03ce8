//! All that the store knows of the state's earlier versions. It presents their data in the present form.
//!
//! | Written by | What differs | How it is read | How it ends |
//! |---|---|---|---|
//! | Version 1 | Values are in RocksDB's own blob files | It is refused | |
//! | Version 2 | A slot has 24 bytes, and a CRC in place of a hash | [`translate_slots`] hashes its value | Opening the state writes all slots again |
//! | Version 2 | The blob list has no sizes of slots, and the MANIFEST was appended to | [`translate_list`], [`may_have_torn_manifest`] | Opening the state writes both again |
//! | Version 2 | Values may have been dropped for a transfer | [`settle_pruning`] | Opening the state removes the mark |
//! | Versions 3 and 4 | A value that was damaged when its state left version 2 has kept its CRC | [`translate_slots`] | Its file is repaired or collected |
//! | Versions 2 and 3 | A row has no hash of its value | Its check is [`NO_CHECK`](crate::slot::NO_CHECK) | The [backfill](crate::database::backfill) adds it while the node serves |
//!
//! Reading changes nothing, so `verify`, a preview and a backup's base need no conversion.

mod files;
mod slots;

pub(crate) use self::files::{
    PRUNED_FILE, is_version_1, may_have_torn_manifest, settle_pruning, translate_list,
    version_of_unversioned_backup,
};
#[cfg(test)]
pub(crate) use self::slots::{OLD_SLOT_BYTES, crc};
pub(crate) use self::slots::{guess_slot_bytes, is_slot_size, translate_slots};
