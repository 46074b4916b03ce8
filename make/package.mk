.PHONY: package

LIBRARIES := disk log log-member log-raft-rs log-openraft

# Packs each library as it would be published, and builds it from that package alone.
package:
	cargo package --locked --allow-dirty $(LIBRARIES:%=--package tidemark-%)

test: package
