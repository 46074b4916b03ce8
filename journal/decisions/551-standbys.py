#!/usr/bin/env python3
"""Measures what standbys cost: 551-standbys.py PROGRAM DIR COUNT,COUNT,... [FLAGS OF BENCH]

For each count it starts three members and that many standbys, which all list the first three standbys and then the members.
It prints the CPU time that each kind of node takes while idle, and under a load at the standbys.
"""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

PORT = 27300
SMALL = "--segment-size 4MiB --log-retain 16MiB --memory-limit 256MiB".split()


def address(node: int, kind: int) -> str:
    return f"127.0.0.1:{PORT + 3 * node + kind}"


def status(node: int) -> dict[str, Any]:
    try:
        with urllib.request.urlopen(f"http://{address(node, 2)}/status", timeout=2) as reply:
            return dict(json.load(reply))
    except OSError:
        return {}


def cpu_seconds(nodes: list[subprocess.Popen[bytes]]) -> list[float]:
    fields = [Path(f"/proc/{it.pid}/stat").read_text().split() for it in nodes]
    return [(int(it[13]) + int(it[14])) / os.sysconf("SC_CLK_TCK") for it in fields]


def cores_during(nodes: list[subprocess.Popen[bytes]], command: list[str]) -> str:
    before, began = cpu_seconds(nodes), time.monotonic()
    output = subprocess.run(command, capture_output=True, text=True, check=False)
    seconds = time.monotonic() - began
    used = [(b - a) / seconds for a, b in zip(before, cpu_seconds(nodes), strict=True)]
    lag = max((status(it)["standby"]["lag_seconds"] for it in range(3, len(nodes))), default=0)
    return (
        f"members {sum(used[:3]):.3f} cores, standbys {sum(used[3:]):.3f} (the busiest "
        f"{max(used[3:], default=0):.3f}), lag {lag} s\n{output.stdout}{output.stderr}"
    )


def measure(program: str, root: Path, count: int, load: list[str]) -> None:
    members = ",".join(f"n{it}={address(it, 1)}" for it in range(3))
    sources = ",".join(address(it, 1) for it in [*range(3, 3 + min(count, 3)), 0, 1, 2])
    nodes: list[subprocess.Popen[bytes]] = []
    root.mkdir(parents=True)
    try:
        for node in range(3 + count):
            role = ["--initial-cluster", members] if node < 3 else ["--standby-of", sources]
            flags = f"serve --die-with-parent --name n{node} --data-dir {root}/{node} --runtime-dir {root}/run{node}"
            for kind, name in enumerate(["client", "peer", "http"]):
                flags += f" --listen-{name} {address(node, kind)}"
            small = SMALL if count > 16 and node >= 3 else []
            with (root / f"{node}.log").open("w") as log:
                nodes.append(subprocess.Popen([program, *flags.split(), *role, *small], stderr=log))
            if node == 2:
                subprocess.run([program, "init", "--endpoints", address(0, 0)], check=True)
        began = time.monotonic()
        while not all(status(it).get("ready") for it in range(len(nodes))):
            time.sleep(0.1)
        ready = time.monotonic() - began
        while sum(len(status(it)["feeds"]) for it in range(3)) > 1:
            time.sleep(0.1)
        print(f"== {count} standbys: ready in {ready:.1f} s, one feed in {time.monotonic() - began:.1f} s")
        print("idle:", cores_during(nodes, ["sleep", "4"]), end="")
        lines = Path(f"/proc/{nodes[-1].pid}/status").read_text().splitlines()
        print([it.split() for it in lines if it.startswith(("RssAnon", "Threads"))])
        targets = range(3, len(nodes)) if count and "AT_MEMBERS" not in os.environ else range(3)
        endpoints = ",".join(address(it, 0) for it in targets)
        print("load:", cores_during(nodes, [program, "bench", "--endpoints", endpoints, *load]), flush=True)
    finally:
        for it in nodes:
            it.kill()
            it.wait()
        shutil.rmtree(root)


for standbys in sys.argv[3].split(","):
    measure(sys.argv[1], Path(sys.argv[2]), int(standbys), sys.argv[4:])
