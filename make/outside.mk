# The outside check: see testing/outside/README.md. It needs root, for namespaces and mounts.
.PHONY: outside outside-tools known-issues lint-known-issues

OUTSIDE := testing/outside/run --binary target/release/tidemark --known-issues

# Every case, with new seeds. It takes over 20 minutes on 32 cores, and 20 GB of memory.
# The cases about upgrades need OLD_BINARY, RELEASED_BINARY, PREVIOUS_BINARY, LAST_BINARY and NEXT_BINARY. Building those replaces target/release/tidemark, so they come first.
outside: build
	old=$${OLD_BINARY:-$$(scripts/build-commit e089171)} && released=$${RELEASED_BINARY:-$$(scripts/build-commit e78b4e9b)} && \
		previous=$${PREVIOUS_BINARY:-$$(scripts/build-commit $(PREVIOUS))} && last=$${LAST_BINARY:-$$(scripts/build-commit $(LAST))} && \
		$(MAKE) next-version && $(MAKE) build && \
		OLD_BINARY=$$old RELEASED_BINARY=$$released PREVIOUS_BINARY=$$previous LAST_BINARY=$$last NEXT_BINARY=$(CURDIR)/target/next-version/tidemark $(OUTSIDE) --out out/outside

CAN_ISOLATE := [ "$$(id -u)" = 0 ] && unshare --net --mount --pid --fork --mount-proc mount -t tmpfs tmpfs /run

# Installs and builds what the cases need, so that no case spends its time limit on that.
outside-tools:
	@if $(CAN_ISOLATE); then testing/outside/run --prepare; fi

# The cases that show an open bug or a documented exception every time. Each must still fail, and for its reason.
known-issues:
	@if $(CAN_ISOLATE); then \
		$(OUTSIDE) --out out/known-issues $$(cut -d' ' -f1 testing/outside/lists/open testing/outside/lists/exceptions); \
	else \
		echo "NOT RUN: the expected failures of the known issues, which need root and namespaces" | tee -a $${TESTS_NOT_RUN:-/dev/null}; \
	fi

lint-known-issues:
	@python3 testing/outside/expected.py

lint-sources: lint-known-issues
