.PHONY: log-soak log-adapters-soak log-fuzz log-bench log-bench-groups log-bench-alternatives log-bench-open log-bench-adapters log-prost

CRASH_POINTS ?= 20000000
HISTORIES ?= 500
FUZZ_SECONDS ?= 600
# Every measurement is also appended to out/logbench.jsonl.
LOGBENCH = target/release/tidemark-perf logbench --json out/logbench.jsonl

# Random histories with a crash at every file operation. CRASH_SEED sets the first seed.
log-soak:
	CRASH_POINTS=$(CRASH_POINTS) cargo test --release -p tidemark-log --test crash -- --nocapture
	CRASH_POINTS=$$(($(CRASH_POINTS) / 50)) cargo test --release -p tidemark-log-groups crash:: -- --nocapture

# Random histories of a cluster on each adapter. HISTORY_SEED sets the first seed.
log-adapters-soak:
	HISTORIES=$(HISTORIES) cargo test --release -p tidemark-log-raft-rs -p tidemark-log-openraft histories::

# Needs `cargo install cargo-fuzz`. The log has no unsafe code, so it runs without a sanitizer.
log-fuzz:
	cd crates/log && cargo fuzz run --sanitizer none open -- -max_len=120 -max_total_time=$(FUZZ_SECONDS)
	cd crates/groups && cargo fuzz run --sanitizer none records -- -max_len=32 -max_total_time=$(FUZZ_SECONDS)

# The figures of docs/log.md. Up to 12 GB of disk.
log-bench: build
	$(LOGBENCH) latency
	$(LOGBENCH) latency --sizes harbor --contenders tidemark-fresh,tidemark-relaxed
	$(LOGBENCH) throughput --seconds 2
	$(LOGBENCH) interference

# The figures of docs/groups.md, beside raft-engine and raft-log. Up to 4 GB of disk.
log-bench-groups:
	cp Cargo.lock testing/log-rivals/
	cargo build --release --manifest-path testing/log-rivals/Cargo.toml
	testing/log-rivals/run append target/log-rivals
	LOGS='plain groups raft-engine' COUNTS=1 testing/log-rivals/run old target/log-rivals
	LOGS='groups raft-engine' COUNTS=1000 testing/log-rivals/run old target/log-rivals

# The designs that the journal compares for the log.
log-bench-alternatives: build
	$(LOGBENCH) latency --sizes harbor --contenders bare,bare-growing,bare-fallocated,bare-direct
	$(LOGBENCH) latency --sizes harbor --contenders bare-linger,bare-mark-within,bare-mark-apart
	$(LOGBENCH) latency --sizes harbor --contenders tidemark,tidemark-fresh,tidemark-growing
	$(LOGBENCH) latency --sizes harbor --contenders bare,tidemark-fresh,tidemark-growing --logs 5

# Needs 52 GB of disk.
log-bench-open: build
	$(LOGBENCH) open | tee out/log-open.txt
	$(LOGBENCH) plot < out/log-open.txt > out/log-open.svg

# Each adapter beside what its users would pick instead, under the same Raft library.
RAFT_RS = raft-rs-tidemark,raft-rs-tidemark-one-sync,raft-rs-raft-engine
ADAPTERS = $(RAFT_RS),openraft-tidemark,openraft-tidemark-one-sync,openraft-rocksdb
log-bench-adapters: build
	$(LOGBENCH) latency --contenders $(ADAPTERS)
	$(LOGBENCH) throughput --seconds 2 --contenders $(ADAPTERS)

# The raft-rs adapter with prost. The two codecs exclude each other, so it needs a build of its own.
WITH_PROST := --release --locked --target-dir target/prost -p tidemark-log-raft-rs --no-default-features --features prost-codec
log-prost:
	cargo test $(WITH_PROST) --doc
	cargo nextest run $(WITH_PROST)
