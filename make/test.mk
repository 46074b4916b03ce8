# `make test` and `make check`: see docs/testing.md. .config/nextest.toml orders the tests, and
# shares the cores among them.
.PHONY: test check test-programs workspace-tests doc-tests mutants

# Each step is a target, which also runs alone. These need no RocksDB, so they begin at once.
EARLY_STEPS := lint-sources mutants log-prost package outside-tools
# These use the build of `test-programs`.
LATE_STEPS := workspace-tests known-issues store-mutants doc-tests clippy fuzz-targets
# These have time limits, or hold up those that do. The others take only the CPU time that is left over.
TIMED_STEPS := test-programs workspace-tests known-issues store-mutants log-prost

# On a small machine, the steps take turns. A count of jobs above one would also limit Cargo's.
STEPS_AT_ONCE = $(if $(shell [ $$(nproc) -ge 8 ] && echo many),--jobs,--jobs=1)

test:
	scripts/setup test
	cargo fetch --locked
	@rm -rf out/test $(XDG_STATE_HOME) && mkdir -p out/test
	@began=$$(date +%s); \
	TESTS_NOT_RUN=$(CURDIR)/out/test/not-run $(MAKE) --no-print-directory --keep-going $(STEPS_AT_ONCE) \
		$(addprefix step/,$(EARLY_STEPS) $(LATE_STEPS)); \
	scripts/test-report out/test $$began test-programs $(EARLY_STEPS) $(LATE_STEPS)

step/%:
	@scripts/test-step out/test/$* $(if $(filter $*,$(TIMED_STEPS)),,nice -n 19) $(MAKE) --no-print-directory $*

$(addprefix step/,$(LATE_STEPS)): step/test-programs
step/known-issues: step/outside-tools

# With this list, nextest does not wait for Cargo's lock on the target directory, which other steps hold.
TEST_PROGRAMS := target/test-programs.json

test-programs:
	mkdir -p target
	cargo nextest list --release --workspace --locked --list-type binaries-only --message-format json >$(TEST_PROGRAMS)

# As steps of `make test`, these find the programs built.
workspace-tests known-issues: $(if $(filter 0,$(MAKELEVEL)),test-programs)

workspace-tests:
	cargo nextest run --profile workspace --binaries-metadata $(TEST_PROGRAMS)

# nextest does not run these.
doc-tests:
	cargo test --release --workspace --locked --doc --no-fail-fast

# The simulator's scenarios, and every mutant but the store's.
mutants:
	cargo nextest run --profile mutants --release --locked --target-dir target/mutants \
		-p tidemark-sim -p tidemark-kv -p tidemark-mutant --features mutants

# The short tests of CRATES, as in `make check CRATES='kv store'`. Name a crate without `tidemark-`,
# and the program as `cli`. ONLY selects the tests whose names contain it, long ones too.
CHECKED = $(patsubst -p=tidemark-cli,-p=tidemark,$(addprefix -p=tidemark-,$(CRATES)))

check:
	@test -n "$(CRATES)" || { echo "Name the crates that you work on, as in: make check CRATES='kv store'"; exit 1; }
	scripts/setup test
	cargo fmt --all --check
	cargo clippy --release --locked $(CHECKED) --all-targets -- -D warnings
	cargo nextest run --profile check --release --locked $(CHECKED) $(if $(ONLY),--ignore-default-filter $(ONLY))
