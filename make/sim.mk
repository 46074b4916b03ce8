# The deterministic simulator: see docs/testing.md. `make test` runs the first 6,000 seeds.

SIM_SEED ?= 0
SIM_SEEDS ?= 100000

.PHONY: sim-soak sim-mutants

# About half an hour of one core. After a change to commits or reads, also run it with SIM_SEED=1000000.
sim-soak: build
	target/release/tidemark-sim --seed $(SIM_SEED) --seeds $(SIM_SEEDS)

# Activates each mutant in turn, and counts the seeds that notice.
sim-mutants:
	cargo run --release -p tidemark-sim --features mutants -- --each-mutant --seed $(SIM_SEED) --seeds 10000 --failures-max 20
