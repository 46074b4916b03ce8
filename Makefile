.PHONY: build check test lint

build:
	scripts/setup build
	cargo build --release

lint:
	scripts/setup test
	scripts/check-cycles
	scripts/check-python
	cargo fmt --all --check
	cargo clippy --release --workspace --all-targets --locked -- -D warnings

# The crates that do not depend on RocksDB: all of the logic that has no I/O, the simulator and the
# model that test it, and the log.
QUICK := $(addprefix -p tidemark-,kv replica core sim model mutant formats task scheduler dial \
	disk log log-member log-raft-rs log-openraft)

# Lints and tests those crates, with every mutant. It does not replace `make test`.
check:
	scripts/setup test
	scripts/check-cycles
	cargo fmt --all --check
	@if cargo tree --locked $(QUICK) --prefix none | grep rocksdb; then \
		echo "A crate in QUICK depends on RocksDB, which takes 40 CPU-minutes to compile."; exit 1; \
	fi
	cargo clippy --release --locked $(QUICK) --all-targets -- -D warnings
	cargo test --release --locked $(QUICK) --features tidemark-sim/mutants,tidemark-kv/mutants

# The fault tests in testing/faults run the `tidemark` binary, which is built for its own tests.
# Tests that need FUSE, root or namespaces pass where those are missing, and are listed last. With
# REQUIRE_FUSE=1, that is a failure.
# That is off by default, so that the other tests can pass on any machine. It keeps a skipped test
# from passing unseen. That gain was not measured. Turn it on wherever FUSE and root are at hand, as
# in journal/runs/fault-checks.md.
test: lint
	@export TESTS_NOT_RUN=$$(mktemp) && trap 'rm -f "$$TESTS_NOT_RUN"' EXIT && \
	(set -x && cargo test --release --workspace --locked && \
		cargo test --release --locked -p tidemark-sim -p tidemark-kv --features mutants && \
		$(MAKE) --no-print-directory store-mutants && \
		$(MAKE) --no-print-directory known-issues) && \
	if [ -s "$$TESTS_NOT_RUN" ]; then \
		echo && cat "$$TESTS_NOT_RUN" && echo && \
		echo "WARNING: INCOMPLETE. What ran has passed, but THE TESTS ABOVE DID NOT RUN. Without FUSE, power cuts are not tested under the state or the server." && \
		[ -z "$(REQUIRE_FUSE)" ]; \
	fi

# Soaks and benchmarks, one file for each part.
include $(wildcard make/*.mk)
