# A closed standard output changed a command's outcome

**Cases** None.

**How it showed** `backup` panicked with status 101 after its work was done. `recover --accept-loss` would panic before its work. `status` and `bench` had the opposite fault: they exited with 0 without giving their verdict.

**Cause** `println!` and `eprintln!` panic when a write fails, and a broken pipe that was returned as an error counted as success.

**Fix** Commands print with `outln!` and `errln!`, which never panic, and Clippy forbids the others in the program. Only a command that does nothing but print ends with its reader. Output that is lost for another reason, such as a full disk, gives status 1 once the work is done.

**Tests** `a_command_whose_reader_has_gone_does_its_work_and_keeps_its_exit_code`.

**Cost** None.
