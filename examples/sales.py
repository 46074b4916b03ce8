#!/usr/bin/python3
"""Sells freight from one shared capacity, with `Add` through the batched stream.

    examples/sales.py 127.0.0.1:2379

It needs gRPC and protoc (Debian: python3-grpcio, python3-protobuf and protobuf-compiler).

Each sale is a claim: if its order does not exist, it takes the tonnes and records the order. So an
order whose outcome is unknown can be sent again, and is sold once. To show that, all are sent twice.
"""

import importlib
import queue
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

with tempfile.TemporaryDirectory() as generated:
    subprocess.run(
        ["protoc", f"-I{PROTOS}", f"--python_out={generated}", "etcd.proto", "tidemark.proto"], check=True
    )
    sys.path.insert(0, generated)
    etcd, tidemark = map(importlib.import_module, ["etcd_pb2", "tidemark_pb2"])


class Stream:
    """One batched stream. Its requests are numbered from 0, and are answered in any order."""

    def __init__(self, channel: Any) -> None:
        method = channel.stream_stream(
            "/tidemark.KV/Batch", tidemark.BatchRequest.SerializeToString, tidemark.BatchResponse.FromString
        )
        self.outgoing: queue.Queue[Any] = queue.Queue()
        self.responses = method(iter(self.outgoing.get, None))
        self.sent = 0

    def exchange(self, requests: list[Any]) -> list[Any]:
        """Sends the requests in one message, and returns their replies. A broken stream raises."""
        numbers = range(self.sent, self.sent + len(requests))
        self.sent = numbers.stop
        self.outgoing.put(tidemark.BatchRequest(requests=requests))
        replies: dict[int, Any] = {}
        while len(replies) < len(requests):
            replies.update((reply.number, reply) for reply in next(self.responses).replies)
        return [replies[number] for number in numbers]

    def close(self) -> None:
        self.outgoing.put(None)


def sale(capacity: bytes, order: bytes, tonnes: int) -> Any:
    is_new = etcd.Compare(key=order, target=etcd.Compare.CREATE, create_revision=0)
    take = etcd.RequestOp(request_add=etcd.AddRequest(key=capacity, delta=-tonnes))
    record = etcd.RequestOp(request_put=etcd.PutRequest(key=order, value=b"%d" % tonnes))
    return tidemark.Request(txn=etcd.TxnRequest(compare=[is_new], success=[take, record]), timeout_ms=5000)


def sell(stream: Stream, sales: list[Any]) -> Counter[str]:
    """Sends each sale until it is decided, and counts the outcomes."""
    outcomes: Counter[str] = Counter()
    for attempt in range(ATTEMPTS):
        undecided = []
        for request, reply in zip(sales, stream.exchange(sales), strict=True):
            if not reply.HasField("error"):
                outcomes["sold" if reply.txn.succeeded else "sold before"] += 1
            elif reply.error.code == OUT_OF_RANGE:
                outcomes["sold out"] += 1
            elif reply.error.code in (UNKNOWN, UNAVAILABLE, RESOURCE_EXHAUSTED):
                undecided.append(request)
            else:
                sys.exit(reply.error.message)
        if not (sales := undecided):
            return outcomes
        time.sleep(0.05 * (attempt + 1))
    sys.exit(f"{len(sales)} orders are undecided")


def main(endpoint: str) -> None:
    voyage = f"voyage/{uuid.uuid4().hex}/".encode()
    capacity = voyage + b"tonnes"
    with grpc.insecure_channel(endpoint) as channel:
        stream = Stream(channel)
        [opened] = stream.exchange([tidemark.Request(put=etcd.PutRequest(key=capacity, value=b"1000"))])
        if opened.HasField("error"):
            sys.exit(opened.error.message)
        sales = [sale(capacity, voyage + b"order-%d" % number, 3) for number in range(500)]
        for _ in range(2):
            print(", ".join(f"{count} {outcome}" for outcome, count in sorted(sell(stream, sales).items())))
        [left] = stream.exchange([tidemark.Request(range=etcd.RangeRequest(key=capacity))])
        print(f"tonnes left: {left.range.kvs[0].value.decode()}")
        stream.close()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
