.PHONY: package

LIBRARIES := disk log log-member log-raft-rs log-openraft

# Packs each library as it would be published, and builds it from the packages alone. The directory
# is new each time: Cargo takes a version that it has once unpacked from there to be unchanged.
package:
	dir=$$(mktemp -d) && trap 'rm -rf "$$dir"' EXIT && CARGO_PROFILE_DEV_DEBUG=0 \
	cargo package --quiet --locked --allow-dirty --target-dir "$$dir" $(LIBRARIES:%=--package tidemark-%)

test: package
