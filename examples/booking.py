#!/usr/bin/python3
"""Books a slot with the stock etcd3 client (Debian: python3-etcd3).

    examples/booking.py 127.0.0.1:2379,127.0.0.1:2389 berth/7 ada

A claim that times out may have gone through, or may yet. Sending it again is safe because it takes
the slot only if it is free, and because it carries a token that is ours alone: if the first try
went through, the second finds our own token in the slot.
"""

import itertools
import json
import sys
import time
import uuid

import etcd3
import grpc

ATTEMPT_SECONDS = 1
PATIENCE_SECONDS = 60


def book(clients, slot, buyer):
    """Returns the booking that holds the slot, and whether it is the one that this call made."""
    # Made once, outside the loop. A real service takes it from its own caller's request.
    ours = {"buyer": buyer, "token": uuid.uuid4().hex}
    deadline = time.monotonic() + PATIENCE_SECONDS
    for client in itertools.cycle(clients):
        try:
            was_free, replies = client.transaction(
                compare=[client.transactions.create(slot) == 0],
                success=[client.transactions.put(slot, json.dumps(ours))],
                failure=[client.transactions.get(slot)],
            )
        except (etcd3.Etcd3Exception, grpc.RpcError) as error:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{slot} may or may not be booked as {ours}") from error
            print(f"{type(error).__name__}; trying again", file=sys.stderr, flush=True)
            time.sleep(0.1)
            continue
        holder = ours if was_free else json.loads(replies[0][0][0])
        return holder, holder == ours


def main(endpoints, slot, buyer):
    addresses = [endpoint.rsplit(":", 1) for endpoint in endpoints.split(",")]
    clients = [etcd3.client(host, int(port), timeout=ATTEMPT_SECONDS) for host, port in addresses]
    holder, is_ours = book(clients, slot, buyer)
    if not is_ours:
        sys.exit(f"{slot} is taken by {holder['buyer']}")
    print(f"{slot} is booked for {buyer}")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
