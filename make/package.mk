.PHONY: package

# Packs the libraries as they would be published, and runs each README's example from a new crate.
package:
	scripts/check-packages
