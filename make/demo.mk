.PHONY: run stop

# Five nodes, a race for slots and a killed leader. The cluster stays up until `make stop`.
run: build
	@scripts/demo

stop:
	@scripts/demo stop
