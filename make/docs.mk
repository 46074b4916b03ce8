.PHONY: lint-docs

lint-docs:
	scripts/check-links

lint-sources: lint-docs
