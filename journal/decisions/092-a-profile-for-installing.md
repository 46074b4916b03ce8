# 92. A profile for installing

## The problem

The write path crosses a dozen crates, and the driver's profile is flat. Optimising across crates helps such code, but is slow to build.

## The figures

These are the same sources, with and without fat LTO and one codegen unit, in [three runs in turn](../runs/each-step-alone.md).

| | Without | With |
|---|---|---|
| The median write on fast disks, ms | 3.25, 3.33, 3.17 | 2.96, 3.17, 3.02 |
| Its p99, ms | 7.81, 7.93, 7.46 | 7.93, 7.97, 7.04 |
| Small writes served a second, of 200,000 offered | 68,000, 109,000, 93,000 | 85,000, 124,000, 113,000 |

The build took 5.4 minutes on 32 busy cores, without RocksDB. An earlier experiment with thin LTO and profile-guided optimisation gained nothing.

## The options

- **LTO in `release`.** Every test program would be linked that way too, after each edit.
- **LTO in `release`, and off in the checkout's Cargo settings.** An install from a path would then differ from one from a URL.
- **A profile of its own, `dist`.** Chosen. It compiles RocksDB again, and the tests do not run on it. The README's figures are from `release`.
