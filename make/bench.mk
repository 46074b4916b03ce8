# Benchmarks of a whole cluster: see docs/benchmarks.md. They want 32 quiet cores and about 60 GB
# of disk. ARGS is passed on, as in `make scenario-main ARGS='--rate 4000'`.
.PHONY: floor sweep scenarios scenarios-large

SCENARIO := target/release/tidemark-perf scenario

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
	  follower-loss slow-disk rolling-restart restart-all catch-up memory $(ARGS)

# These take about an hour, and `restart` needs its 50 GB of log on top of the five states.
scenarios-large: build
	$(SCENARIO) trimming transfer large-state restart $(ARGS)
