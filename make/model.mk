# The exhaustive model of the safety rules: see docs/testing.md. `make test` runs its short searches.
.PHONY: model

# Every search, the long ones too. ONLY selects those whose names contain it.
model:
	cargo run --release -p tidemark-model -- "$(ONLY)"
