.PHONY: settings

# Generates the table of settings in docs/operating.md. `make test` fails while that is out of date.
settings:
	REWRITE_SETTINGS=1 cargo test --release --workspace --locked --test e2e manual::
