.PHONY: build lint lint-sources clippy

build:
	scripts/setup build
	cargo build --release

lint: lint-sources clippy

lint-sources:
	scripts/setup test
	scripts/check-cycles
	scripts/check-python
	cargo fmt --all --check

clippy:
	scripts/setup build
	cargo clippy --release --workspace --all-targets --locked -- -D warnings

# A node keeps records in this folder, which is otherwise in the user's home. .cargo/config.toml
# sets it for the tests that Cargo starts.
export XDG_STATE_HOME := $(CURDIR)/target/state

# Tests, soaks and benchmarks, one file for each part.
include $(wildcard make/*.mk)
