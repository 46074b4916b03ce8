.PHONY: audit audit-licences audit-advisories

# Checks the dependencies against deny.toml. Needs `cargo install --locked cargo-deny`. It is not a
# part of `make test`, whose result must not depend on the network or on the day.
audit: audit-licences audit-advisories

audit-licences:
	cargo deny --locked check licenses bans sources

# Downloads the RustSec advisory database.
audit-advisories:
	cargo deny --locked check advisories
