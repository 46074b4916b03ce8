.PHONY: build test lint

build:
	scripts/setup build
	cargo build --release

lint:
	scripts/setup test
	cargo fmt --all --check
	cargo clippy --release --workspace --all-targets --locked -- -D warnings

# The fault tests in crates/lab run the `tidemark` binary, which is built for its own tests.
test: lint
	cargo test --release --workspace --locked

# Soaks and benchmarks, one file for each part.
include $(wildcard make/*.mk)
