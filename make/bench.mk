# Benchmarks of a whole cluster: see docs/benchmarks.md. They want 32 quiet cores and about 60 GB
# of disk. ARGS is passed on, as in `make scenario-main ARGS='--rate 4000'`.
.PHONY: compare floor sweep scenarios scenarios-large scenarios-network link-accuracy

SCENARIO := target/release/tidemark-perf scenario

# Compares this tree with the commit BASE, and fails if a figure got worse beyond the noise.
compare:
	@test -n "$(BASE)" || { echo "Name a commit, as in: make compare BASE=main"; exit 1; }
	scripts/setup build
	base=$$(scripts/build-commit $(BASE)) && cargo build --release && \
	  target/release/tidemark-perf compare $$base target/release/tidemark $(ARGS)

floor: build
	target/release/tidemark floor $(ARGS)

sweep: build
	scripts/setup test
	mkdir -p out
	target/release/tidemark sweep --plot out/sweep.svg $(ARGS)

scenario-%: build
	$(SCENARIO) $* $(ARGS)

scenarios: build
	$(SCENARIO) main harbor small quiet untuned overload hostile tls leader-kill leader-silent \
	  follower-loss slow-leader slow-follower slow-disk rolling-restart lagging-quorum replaced-disk \
	  restart-all catch-up memory $(ARGS)

# The usual load over emulated links, with the clients at the leader and at all nodes.
scenarios-network: build
	for round_trip in 250us 1ms 2ms; do for clients in leader all; do \
	  $(SCENARIO) harbor --round-trip $$round_trip --clients $$clients \
	    --out out/scenario/$$round_trip-$$clients $(ARGS) || exit 1; \
	done; done

# How closely the emulated links keep to their settings on this machine.
link-accuracy:
	cargo run --release -p tidemark-cluster --example link_accuracy

# These take about an hour, and `restart` needs its 50 GB of log on top of the five states.
scenarios-large: build
	$(SCENARIO) trimming transfer return large-state restart $(ARGS)
