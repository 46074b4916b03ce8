.PHONY: fuzz-targets request-fuzz batch-fuzz entry-fuzz challenge-fuzz record-fuzz archive-fuzz snapshot-fuzz standby-fuzz stored-fuzz block-fuzz adapter-fuzz

FUZZ_SECONDS ?= 600

# Only checks that they all compile.
fuzz-targets:
	scripts/check-fuzz-targets

# Requests from a client's bytes through a follower to the leader and back. Needs
# `cargo install cargo-fuzz`.
request-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none request -- -max_len=600 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# The bytes of a batched stream.
batch-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none batch -- -max_len=600 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# The payloads of entries.
entry-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none entry -- -max_len=600 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# The messages by which a recovered cluster proves itself outside TLS.
challenge-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none challenge -- -max_len=1024 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# What a machine remembers outside its volume.
record-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none record -- -max_len=600 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# An archive's manifests, pages and runs.
archive-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none archive -- -max_len=1024 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# A file of `etcdctl snapshot save`. `stored-fuzz` has the list in it.
snapshot-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none snapshot -- -max_len=600 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# What a standby and its source send each other.
standby-fuzz:
	cd crates/server && cargo fuzz run --sanitizer none standby -- -max_len=1024 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# The list of a base's files and objects. It builds RocksDB once more.
stored-fuzz:
	cd crates/store && cargo fuzz run --sanitizer none stored -- -max_len=600 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# The record that the raft-rs adapter keeps beside its vote.
adapter-fuzz:
	cd crates/adapters/raft-rs && cargo fuzz run --sanitizer none record -- -max_len=400 -timeout=5 -max_total_time=$(FUZZ_SECONDS)

# A block of a table, as a lookup or a rescue parses it. It builds RocksDB once more.
block-fuzz:
	cd crates/store && cargo fuzz run --sanitizer none block -- -max_len=300 -timeout=5 -max_total_time=$(FUZZ_SECONDS)
