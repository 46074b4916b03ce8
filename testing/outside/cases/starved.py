"""Nodes that have far too little CPU for their load."""
import os, re, subprocess
from cases import case
from rig import control, endpoints, require


@case("starved-nodes-let-writes-time-out")
def starved_nodes(rig):
    """Five nodes share one core, and are offered 40,000 writes/s with deadlines of 2 s. They may refuse those, but after the first 5 s at most one in a hundred
    may time out. Disarmed, they are offered 100 writes/s."""
    nodes, core = rig.cluster(5, election_timeout=None, buffer_memory=None, memory_limit="2GiB"), max(os.sched_getaffinity(0))
    for n in nodes:
        subprocess.run(["taskset", "--all-tasks", "--pid", "--cpu-list", str(core), str(n.proc.pid)], stdout=subprocess.DEVNULL)
    options = f"--rate={40000 if rig.armed else 100} --warm-up=5 --seconds=8 --read-back=0 --threads=2"
    report = subprocess.run([rig.binary, "bench", f"--endpoints={endpoints(nodes)}", *options.split()], capture_output=True, text=True).stdout
    control(writes := re.search(r"  writes .*\n(?: +of (\d+), \d+ were refused and (\d+) are unknown)?", report), report)
    offered, unknown = map(int, writes.groups("0"))
    require(100 * unknown <= offered, f"{unknown} of {offered} writes timed out")
    return f"{unknown} writes timed out"
