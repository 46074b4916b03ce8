.PHONY: results lint-docs

# Generates results/README.md from the JSON in results/. With FROM=DIR,
# the measurements in DIR replace those in results/ first. `scripts/results` describes the layout.
results:
	scripts/results $(if $(FROM),--import $(FROM))

lint-docs:
	scripts/check-links
	scripts/results --check

lint check: lint-docs
