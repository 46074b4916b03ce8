# The store's seeded test against a model. See docs/testing.md.
.PHONY: store-mutants store-soak

STORE_SOAK_SEEDS ?= 1000

# Activates each of the store's mutants in turn, and prints the failure that catches it.
# With `-p` in place of `--workspace`, the features of RocksDB's build would change, and it would be compiled again.
store-mutants:
	cargo test --release --locked --workspace --lib --features tidemark-store/mutants every_mutant_of_the_store -- --nocapture

store-soak:
	STORE_SEEDS=$(STORE_SOAK_SEEDS) cargo test --release --locked --workspace --lib every_state_is_the_model
