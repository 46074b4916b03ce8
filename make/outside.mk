# The outside check: see testing/outside/README.md. It needs root, for namespaces and mounts.
.PHONY: outside known-issues lint-known-issues

OUTSIDE := testing/outside/run --binary target/release/tidemark --known-issues

# Every case, with new seeds. It takes over 20 minutes on 32 cores, and 20 GB of memory.
# The cases about upgrades need OLD_BINARY, RELEASED_BINARY and NEXT_BINARY. Building those replaces target/release/tidemark, so they come first.
outside: build
	old=$${OLD_BINARY:-$$(scripts/build-commit e089171)} && released=$${RELEASED_BINARY:-$$(scripts/build-commit e78b4e9b)} && \
		$(MAKE) next-version && $(MAKE) build && \
		OLD_BINARY=$$old RELEASED_BINARY=$$released NEXT_BINARY=$(CURDIR)/target/next-version/tidemark $(OUTSIDE) --out out/outside

# The case of every open bug, which must still fail. `make test` runs this once it has built the binary.
known-issues:
	@if [ ! -s testing/outside/lists/open ]; then \
		echo "No outside case shows an open bug."; \
	elif [ "$$(id -u)" = 0 ] && unshare --net --mount --pid --fork --mount-proc mount -t tmpfs tmpfs /run; then \
		$(OUTSIDE) --out out/known-issues $$(cat testing/outside/lists/open); \
	else \
		echo "NOT RUN: the expected failures of the known issues, which need root and namespaces" | tee -a $${TESTS_NOT_RUN:-/dev/null}; \
	fi

lint-known-issues:
	@for case in $$(cat testing/outside/lists/open); do \
		grep -qF "\`$$case\`" KNOWN-ISSUES.md || { echo "KNOWN-ISSUES.md does not describe $$case"; exit 1; }; \
	done

lint check: lint-known-issues
