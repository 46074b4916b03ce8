# Bugs

One file for each bug that was fixed, and for some that are open, which say so. Cases with one cause share a file. Each file says how the
bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. A *case* is a reproduction in
[testing/outside](../../testing/outside/README.md). The bugs that are still open are in [the known issues](../../docs/known-issues.md).
