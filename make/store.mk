# The store's seeded test against a model. See docs/testing.md.
.PHONY: store-mutants store-soak

STORE_SOAK_SEEDS ?= 1000

# Activates each of the store's mutants, and prints the failure that catches it.
# The other two packages have no library. They give the dependencies the features that they have in the workspace's build.
store-mutants:
	cargo nextest run --release --locked -p tidemark-store -p tidemark -p tidemark-perf --lib \
		--features tidemark-store/mutants --success-output final safety::mutants::

store-soak:
	STORE_SEEDS=$(STORE_SOAK_SEEDS) cargo test --release --locked --workspace --lib every_state_is_the_model
