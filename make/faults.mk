# Fault runs on real processes, judged from outside: see docs/testing.md.
# Each takes SEED, and leaves timelines and reports under out/.

SEED ?= 0
API ?= etcd
FAULTS := target/release/tidemark-faults

.PHONY: drill faults faults-peak faults-large faults-churn faults-soak fleet many-files upgrade-test

# Two regions of five nodes and an archive, under load. A prefix is deleted and brought back, the region moves and moves
# back, and then it is lost. DRILL takes more flags, such as `--rate 40000 --tier relaxed`.
drill: build
	$(FAULTS) drill --seed $(SEED) $(DRILL)

# Every scenario in both modes, four times each, and then with an archive.
faults: build
	$(FAULTS) run --seed $(SEED) --runs 8 --jobs 4
	$(FAULTS) run --seed $(SEED) --runs 8 --jobs 4 --scenario old-majority-wakes,tables-rot-everywhere --out out/faults-extra
	$(FAULTS) run --seed $(SEED) --runs 4 --jobs 4 --archive --out out/faults-archive

# Every scenario in both modes at 40,000 writes/s. It needs 12 idle cores and 50 GB, because the
# runner holds the five disks in memory. A cluster is judged and replaced once it has 4 million writes.
# With API=extended, the clients also use the batched stream and Add.
faults-peak: build
	$(FAULTS) run --seed $(SEED) --runs 2 --jobs 1 --rate 40000 --api $(API) --cluster-writes 4000000 --out out/faults-peak

# Five nodes at 40,000 writes/s grow to two million keys, go through three returns and a replaced
# disk, and must then hold the same rows. An odd SEED runs the relaxed mode. It takes seven minutes,
# 12 cores and 32 GB.
faults-large: build
	$(FAULTS) run --seed $(SEED) --runs 1 --rate 40000 --scenario large-ledger --out out/faults-large

# Every scenario in both modes, with large values that are soon replaced, and three more about those.
faults-churn: build
	$(FAULTS) run --seed $(SEED) --runs 4 --jobs 4 --rate 1000 --sizes churn --out out/faults-churn

# Upgrades five nodes that the commit BASE wrote under load. With STORE_AS=NAME, it also stores
# three smaller ones as a sample: see docs/formats.md.
upgrade-test:
	@test -n "$(BASE)" || { echo "Name a commit, as in: make upgrade-test BASE=main"; exit 1; }
	scripts/setup test
	base=$$(scripts/build-commit $(BASE)) && \
	  OLD_BINARY=$$base cargo test --release --workspace --test e2e upgrade::a_cluster_that_ends
	cargo test --release --workspace --test e2e -- upgrade::a_stored upgrade::features

# The program with a made-up next version. This builds our own crates a second time, but not RocksDB.
.PHONY: next-version next-version-test rolling-upgrade-test
next-version:
	scripts/setup test
	cargo build --release --workspace --locked --bin tidemark --features tidemark-formats/next-version
	install -D target/release/tidemark target/next-version/tidemark
	rm target/release/tidemark

# The releases from which a cluster can roll to this program, the last one first.
LAST := 5ba7ec97
PREVIOUS := 5eeee02e
ROLL := cargo test --release --workspace --locked --test e2e upgrade::rolling -- --include-ignored --nocapture

# Rolls five nodes under load from each of those, or from PREVIOUS_BINARY, to this program, back, and on to the finish.
rolling-upgrade-test:
	scripts/setup test
ifdef PREVIOUS_BINARY
	$(ROLL)
else
	last=$$(scripts/build-commit $(LAST)) && PREVIOUS_BINARY=$$last $(ROLL)
	previous=$$(scripts/build-commit $(PREVIOUS)) && PREVIOUS_BINARY=$$previous PREVIOUS_VERSION=11 $(ROLL)
endif

# Does the same from this program to the made-up one, to show that the next release can be reached.
next-version-test: next-version
	env -u PREVIOUS_BINARY NEXT_BINARY=$(CURDIR)/target/next-version/tidemark $(ROLL)

faults-soak: build
	$(FAULTS) run --seed $(SEED) --runs 200 --jobs 8 --out out/faults-soak

# A thousand nodes, for two and a half minutes. It ran on 32 cores, in 22 GB. A node and its disk have about 30 threads, so they just fit in the usual 32,768 thread ids.
fleet: build
	$(FAULTS) fleet --seed $(SEED) --clusters 200 --seconds 120 --rate 5

# A state of 400,000 files goes through a backup and a transfer. It takes 8 GB of memory.
many-files:
	TMPDIR=/dev/shm cargo test --release --workspace --test e2e many_files -- --ignored --nocapture
