# The store's first mutants

The store got 20 mutants and a seeded test against the serial model, `every_state_is_the_model_at_some_index_whatever_happens`. It catches all 20, which took 13 s.
It has no power cuts. The tests in `blobs/tests` have those, and already leave out each sync in turn.

**A mutant that broke nothing.** A 21st skipped our check of the MANIFEST, and survived 64 seeds that cut that file short. RocksDB refused the file by itself in all 26 cases that we looked at,
because the last edit has the next file's number. We dropped the mutant and kept the accident.

**A mistake in the test.** Seed 103 waited for ever for a lost value to be collected after its key had been put again. It did so in 10 of 200 runs. A broken transfer had left a checkpoint on the
donor, whose horizon stood at 2,689 beside a snapshot at 3,118. A server lets such a checkpoint expire after a minute, and the test never did. It now does, just before that wait.

**A second one.** Of 440 further runs, seed 10 panicked once in the helper that makes a state of version 2, on a corrupt value. We take that for the garbage of an earlier lost value, which stays until its file is collected.
The helper now carries a corrupt value over as corrupt. If one were live, the accident would still fail, since it requires exactly one unreadable key.
