#!/usr/bin/python3
"""A small booking service on the stock etcd3 client (Debian: python3-etcd3).

    examples/booking.py 127.0.0.1:2379,127.0.0.1:2389 berth/7 ada    books one slot
    examples/booking.py 127.0.0.1:2379,127.0.0.1:2389                sells a whole voyage

The second holds two slots, lets one hold lapse, confirms the other, books several legs at once, and pages the
manifest while sales go on.

A write that times out may have gone through, or may yet. So each booking is an order with a token of
its own, and is decided once: by the write that creates the key order/TOKEN. That is either the claim,
or the write that closes the order before its buyer is told no. A late try then changes nothing.
"""

import itertools
import json
import sys
import time
import uuid

import etcd3
import grpc
from etcd3 import etcdrpc
from etcd3.transactions import Create, Get, Put, Value

ATTEMPT_SECONDS = 1
PATIENCE_SECONDS = 60


class Ledger:
    def __init__(self, endpoints: str) -> None:
        addresses = [endpoint.rsplit(":", 1) for endpoint in endpoints.split(",")]
        self.clients = [etcd3.client(host, int(port), timeout=ATTEMPT_SECONDS) for host, port in addresses]

    def insist(self, call):
        """Tries each node in turn. `call` must be safe to repeat."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        for client in itertools.cycle(self.clients):
            try:
                return call(client)
            except (etcd3.Etcd3Exception, grpc.RpcError) as error:
                # A lease that has ended, or a revision that has been compacted, does not come back.
                if isinstance(error, grpc.RpcError) and error.code() in (grpc.StatusCode.NOT_FOUND, grpc.StatusCode.OUT_OF_RANGE):
                    raise
                if time.monotonic() > deadline:
                    raise TimeoutError("the request may or may not have taken effect") from error
                print(f"{type(error).__name__}; trying again", file=sys.stderr, flush=True)
                time.sleep(0.1)

    def claim(self, slots: list[str], ours: str, lease: int | None = None) -> str:
        """Takes all of the slots or none. Returns `ours`, or else the booking for which this order is refused for good."""
        order = f"order/{json.loads(ours)['token']}"
        were_free, replies = self.insist(lambda client: client.transaction(
            compare=[Create(key) == 0 for key in [order, *slots]],
            success=[Put(order, ours), *(Put(slot, ours, lease) for slot in slots)],
            failure=[Get(key) for key in [order, *slots]],
        ))
        return ours if were_free else self.close(order, first_value(replies))

    def close(self, order: str, holder: str) -> str:
        """Decides an order for `holder`, unless it is decided already, and returns the decision.

        Without this, a try that has timed out could still take the slots once they are free again.
        """
        was_open, replies = self.insist(lambda client: client.transaction([Create(order) == 0], [Put(order, holder)], [Get(order)]))
        return holder if was_open else first_value(replies)

    def hold(self, slot: str, ours: str, seconds: int) -> bool:
        """Takes the slot for at least so many seconds. The cluster frees it after that, even if we have crashed."""
        lease = self.insist(lambda client: client.lease(seconds))
        return self.claim([slot], ours, lease.id) == ours

    def confirm(self, slot: str, ours: str) -> bool:
        """Keeps a held slot for good, unless the hold has lapsed. A put without a lease takes the key off its lease."""
        is_ours, _ = self.insist(lambda client: client.transaction([Value(slot) == ours], [Put(slot, ours)], []))
        return is_ours

    def await_free(self, slot: str) -> None:
        """Watches from just after a read, so that no change can fall between the two."""
        def wait(client) -> None:
            now = client.get_response(slot)
            if now.kvs:
                events, cancel = client.watch(slot, start_revision=now.header.revision + 1)
                next(event for event in events if isinstance(event, etcd3.events.DeleteEvent))
                cancel()

        self.insist(wait)

    def manifest(self, prefix: str, page_size: int):
        """Yields pages of slots and their buyers, all as they were when the first was read."""
        # This client's own range methods drop `limit` and `revision`.
        end = etcd3.utils.increment_last_byte(prefix.encode())
        request = etcdrpc.RangeRequest(key=prefix.encode(), range_end=end, limit=page_size)
        while True:
            page = self.insist(lambda client: client.kvstub.Range(request, ATTEMPT_SECONDS))
            yield [(row.key.decode(), buyer_of(row.value)) for row in page.kvs]
            if not page.more:
                return
            request.key = page.kvs[-1].key + b"\0"
            request.revision = request.revision or page.header.revision


def first_value(replies) -> str:
    return next(value.decode() for rows in replies for value, _ in rows)


def booking(buyer: str) -> str:
    """Made once for all tries. A real service takes the token from its own caller's request."""
    return json.dumps({"buyer": buyer, "token": uuid.uuid4().hex})


def buyer_of(value: str | bytes) -> str:
    return json.loads(value)["buyer"]


def book(ledger: Ledger, slots: list[str], buyer: str) -> tuple[bool, str]:
    """Returns whether the slots are now the buyer's, and what to tell them."""
    ours, names = booking(buyer), " and ".join(slots)
    holder = ledger.claim(slots, ours)
    if holder == ours:
        return True, f"{names} is booked for {buyer}"
    return False, f"{names} is taken by {buyer_of(holder)}"


def sell_a_voyage(ledger: Ledger) -> None:
    voyage = f"voyage/{uuid.uuid4().hex[:6]}/"
    ada, ben = booking("ada"), booking("ben")
    print("ada holds leg 1:", ledger.hold(voyage + "leg-1", ada, seconds=5))
    print("ada confirms it:", ledger.confirm(voyage + "leg-1", ada))
    print("ben holds leg 2:", ledger.hold(voyage + "leg-2", ben, seconds=5))
    ledger.await_free(voyage + "leg-2")
    print("ben confirms it after his hold has lapsed:", ledger.confirm(voyage + "leg-2", ben))

    for buyer, legs in [("cy", [2, 3, 4]), ("dee", [4, 5]), ("eve", [5])]:
        print(book(ledger, [f"{voyage}leg-{leg}" for leg in legs], buyer)[1])

    for number, page in enumerate(ledger.manifest(voyage, page_size=2)):
        print(f"page {number + 1}:", ", ".join(f"{slot.removeprefix(voyage)} {buyer}" for slot, buyer in page))
        # This sale comes too late for the manifest.
        book(ledger, [f"{voyage}leg-{6 + number}"], "fay")


if __name__ == "__main__":
    if len(sys.argv) == 2:
        sell_a_voyage(Ledger(sys.argv[1]))
    elif len(sys.argv) == 4:
        is_booked, words = book(Ledger(sys.argv[1]), [sys.argv[2]], sys.argv[3])
        if not is_booked:
            sys.exit(words)
        print(words)
    else:
        sys.exit(__doc__)
