.PHONY: build test lint

build:
	scripts/setup build
	cargo build --release

# The crates whose modules are free of import cycles so far.
ACYCLIC := $(addprefix crates/,cli core disk etcd formats kv mutant store task)

lint:
	scripts/setup test
	scripts/check-cycles $(ACYCLIC)
	cargo fmt --all --check
	cargo clippy --release --workspace --all-targets --locked -- -D warnings

# The fault tests in testing/faults run the `tidemark` binary, which is built for its own tests.
# Tests that need FUSE pass where it cannot be mounted, and are listed last. With
# REQUIRE_FUSE=1, that is a failure.
test: lint
	@export TIDEMARK_NOT_RUN=$$(mktemp) && trap 'rm -f "$$TIDEMARK_NOT_RUN"' EXIT && \
	(set -x && cargo test --release --workspace --locked && \
		cargo test --release --locked -p tidemark-sim -p tidemark-kv --features mutants) && \
	if [ -s "$$TIDEMARK_NOT_RUN" ]; then \
		echo && cat "$$TIDEMARK_NOT_RUN" && echo && \
		echo "WARNING: INCOMPLETE. What ran has passed, but POWER CUTS WERE NOT TESTED under the state or the server." && \
		[ -z "$(REQUIRE_FUSE)" ]; \
	fi

# Soaks and benchmarks, one file for each part.
include $(wildcard make/*.mk)
