#!/usr/bin/python3
"""Sells freight from one shared capacity, with `Add` through the batched stream.

    examples/sales.py 127.0.0.1:2379,127.0.0.1:2389

It needs gRPC and protoc (Debian: python3-grpcio, python3-protobuf and protobuf-compiler).

An order is decided once, by the write that creates its key. That is either the sale, which takes the
tonnes too, or the write that closes the order before its buyer is told "sold out". So every request
can be sent again, and a late one changes nothing. To show that, all orders are placed twice.
"""

import importlib
import itertools
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import-untyped, unused-ignore]

PROTOS = Path(__file__).resolve().parent.parent / "crates/etcd/proto"
UNKNOWN, RESOURCE_EXHAUSTED, OUT_OF_RANGE, UNAVAILABLE = 2, 8, 11, 14
ATTEMPTS = 20
ATTEMPT_SECONDS = 5
REFUSED = b"refused"

with tempfile.TemporaryDirectory() as generated:
    subprocess.run(
        ["protoc", f"-I{PROTOS}", f"--python_out={generated}", "etcd.proto", "tidemark.proto"], check=True
    )
    sys.path.insert(0, generated)
    etcd, tidemark = map(importlib.import_module, ["etcd_pb2", "tidemark_pb2"])


class Ledger:
    def __init__(self, endpoints: str) -> None:
        self.channels = itertools.cycle([grpc.insecure_channel(it) for it in endpoints.split(",")])
        self.channel = next(self.channels)

    def exchange(self, requests: list[Any]) -> dict[int, Any]:
        """Sends the requests in one message of a stream. Returns the replies that have come, by their requests' numbers."""
        method = self.channel.stream_stream(
            "/tidemark.KV/Batch", tidemark.BatchRequest.SerializeToString, tidemark.BatchResponse.FromString
        )
        replies: dict[int, Any] = {}
        try:
            for response in method(iter([tidemark.BatchRequest(requests=requests)]), timeout=ATTEMPT_SECONDS):
                replies.update((reply.number, reply) for reply in response.replies)
        except grpc.RpcError as error:
            print(f"{error.code().name}; trying again", file=sys.stderr, flush=True)
        return replies

    def insist(self, requests: dict[bytes, Any]) -> dict[bytes, Any]:
        """Sends each request, at one node after another, until it has an answer. All must be safe to repeat."""
        answers: dict[bytes, Any] = {}
        for attempt in range(ATTEMPTS):
            names = [name for name in requests if name not in answers]
            for number, reply in self.exchange([requests[name] for name in names]).items():
                if not reply.HasField("error") or is_out_of_bounds(reply):
                    answers[names[number]] = reply
                elif reply.error.code not in (UNKNOWN, UNAVAILABLE, RESOURCE_EXHAUSTED):
                    sys.exit(reply.error.message)
            if len(answers) == len(requests):
                return answers
            self.channel = next(self.channels)
            time.sleep(0.05 * (attempt + 1))
        sys.exit(f"{len(requests) - len(answers)} requests may or may not have taken effect")


def is_out_of_bounds(reply: Any) -> bool:
    return reply.error.code == OUT_OF_RANGE and "out of bounds" in reply.error.message


def create(key: bytes, value: bytes, *others: Any) -> Any:
    """If the key does not exist, this puts it and makes the other operations. Otherwise it reads the key."""
    is_new = etcd.Compare(key=key, target=etcd.Compare.CREATE, create_revision=0)
    put = etcd.RequestOp(request_put=etcd.PutRequest(key=key, value=value))
    get = etcd.RequestOp(request_range=etcd.RangeRequest(key=key))
    return tidemark.Request(txn=etcd.TxnRequest(compare=[is_new], success=[put, *others], failure=[get]))


def outcome(reply: Any, if_created: str) -> str:
    if reply.txn.succeeded:
        return if_created
    return "sold out" if reply.txn.responses[0].response_range.kvs[0].value == REFUSED else "sold before"


def sell(ledger: Ledger, capacity: bytes, orders: dict[bytes, int]) -> dict[bytes, str]:
    """Decides each order, given with its tonnes, and returns what to tell its buyer."""

    def sale(order: bytes, tonnes: int) -> Any:
        return create(order, b"%d" % tonnes, etcd.RequestOp(request_add=etcd.AddRequest(key=capacity, delta=-tonnes)))

    replies = ledger.insist({order: sale(order, tonnes) for order, tonnes in orders.items()})
    # "Out of bounds" writes nothing. An earlier try that has timed out could still sell, after a refund.
    closed = ledger.insist({order: create(order, REFUSED) for order in orders if is_out_of_bounds(replies[order])})
    return {it: outcome(closed[it], "sold out") if it in closed else outcome(replies[it], "sold") for it in orders}


def main(endpoints: str) -> None:
    ledger, voyage = Ledger(endpoints), f"voyage/{uuid.uuid4().hex}/".encode()
    capacity = voyage + b"tonnes"
    # A plain put that landed late would fill the capacity again.
    ledger.insist({capacity: create(capacity, b"1000")})
    orders = {voyage + b"order-%d" % number: 3 for number in range(500)}
    for _ in range(2):
        counts = Counter(sell(ledger, capacity, orders).values())
        print(", ".join(f"{count} {words}" for words, count in sorted(counts.items())))
    left = ledger.insist({capacity: tidemark.Request(range=etcd.RangeRequest(key=capacity))})[capacity]
    print(f"tonnes left: {left.range.kvs[0].value.decode()}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
