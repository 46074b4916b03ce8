//! Tests of evaluation and sequencing as a whole, against the serial model and against etcd.

mod adds;
mod commands;
mod drafts;
mod effects;
mod etcd;
mod etcd_users;
mod large_policies;
mod leases;
mod limits;
mod overlay;
mod pages;
mod prefetch;
mod prepared;
mod quarantine;
mod range_tombstones;
mod recent;
mod rights;
mod stale_attachments;
