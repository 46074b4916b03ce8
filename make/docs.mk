.PHONY: lint-docs

lint-docs:
	scripts/check-links

lint check: lint-docs
