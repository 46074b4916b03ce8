//! Prints a command's lines, whether or not anybody reads them.
//!
//! `println!` panics if its reader has gone, as `head` does. A command would then stop halfway through
//! its work, or hide its outcome behind the status of a panic. With these macros it does all of its work,
//! and [`finish`] says whether output that was wanted has been lost.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};

use parking_lot::Mutex;

/// The first failure to write to standard output.
static FAILURE: Mutex<Option<io::Error>> = Mutex::new(None);

/// Prints a line on standard output, and never panics.
#[macro_export]
macro_rules! outln {
    ($($words:tt)*) => { $crate::output::write_out(format_args!($($words)*)) };
}

/// Prints a line on standard error, and never panics.
#[macro_export]
macro_rules! errln {
    ($($words:tt)*) => { $crate::messages::say(&format!($($words)*)) };
}

/// What [`outln!`] calls.
pub fn write_out(line: Arguments<'_>) {
    if let Err(failure) = writeln!(io::stdout(), "{}", tidemark_disk::with_names(&line.to_string()))
    {
        FAILURE.lock().get_or_insert(failure);
    }
}

/// Flushes standard output. It fails if a line was lost, unless that is because the reader has gone.
pub fn finish() -> io::Result<()> {
    let failure = FAILURE.lock().take().or(io::stdout().flush().err());
    failure.filter(|it| it.kind() != ErrorKind::BrokenPipe).map_or(Ok(()), Err)
}
