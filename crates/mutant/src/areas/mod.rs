//! The list of mutants, with a file for each area. Each file's macro adds its area to the others.

#[macro_use]
mod agreement;
#[macro_use]
mod archive;
#[macro_use]
mod calls;
#[macro_use]
mod deletes;
#[macro_use]
mod disks;
#[macro_use]
mod histories;
#[macro_use]
mod leases;
#[macro_use]
mod ledger;
#[macro_use]
mod locks;
#[macro_use]
mod members;
#[macro_use]
mod promotions;
#[macro_use]
mod rights;
#[macro_use]
mod standby;
#[macro_use]
mod store;
