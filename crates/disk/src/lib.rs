//! The file seam under `tidemark-log`.
//!
//! - [`Disk`] and [`File`] are all that the log knows of a file system.
//! - [`RealDisk`] is Linux.
//! - [`FaultDisk`] is a seeded file system in memory that crashes, loses power, rots and fills up.
//!
//! ```
//! use std::path::Path;
//! use tidemark_disk::{Disk, FaultDisk, Mode};
//!
//! let disk = FaultDisk::new(7);
//! let file = disk.open(Path::new("/ledger"), Mode::Create)?;
//! file.write_at(0, b"kept")?;
//! file.flush()?;
//! disk.flush_dir(Path::new("/"))?; // without this line, some seeds lose the whole file
//! disk.power_loss();
//! assert_eq!(disk.read(Path::new("/ledger"))?, b"kept");
//! # std::io::Result::Ok(())
//! ```

mod aligned;
#[cfg(feature = "test-util")]
mod fault;
#[cfg_attr(target_os = "linux", path = "platform/linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "platform/macos.rs")]
mod platform;
mod real;
mod seam;

pub use aligned::{AlignedBuf, BLOCK};
#[cfg(feature = "test-util")]
pub use fault::{DirImage, Fault, FaultDisk, Restore};
pub use real::RealDisk;
pub use seam::{Disk, File, Lock, Mode, Stat};
