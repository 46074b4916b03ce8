# The deterministic simulator: see docs/testing.md. `make test` runs the first 6,000 seeds, and 1,024 that mix all features.

# From this seed on, any 512 seeds in a row have every mix of features.
SIM_SEED ?= 20000000000
SIM_SEEDS ?= 100000

.PHONY: sim-soak sim-mutants

# About three hours of one core.
sim-soak: build
	target/release/tidemark-sim --seed $(SIM_SEED) --seeds $(SIM_SEEDS)

# Activates each mutant in turn, and counts the seeds that notice.
sim-mutants:
	cargo run --release -p tidemark-sim --features mutants -- --each-mutant --seed $(SIM_SEED) --seeds 10000 --failures-max 20
