"""The leader's network fails only in part."""
import subprocess, time
from cases import case
from rig import PEER, Bystanders, by_role, now, require, sh, until
from .record import Run


def rules(leader, kind):
    ports = [f"tcp sport {PEER}", f"tcp dport {PEER}"]
    if kind == "large-out":
        return "output", [f"{port} meta length > 1400 drop" for port in ports]
    if kind == "large-in":
        return "input", [f"{port} meta length > 1400 drop" for port in ports]
    if kind == "lossy":
        return "input", [f"{port} numgen random mod 100 < 30 drop" for port in ports]
    lines = subprocess.check_output([*leader.wrapper, "ss", "-tniOH"], text=True).splitlines()
    word = "bytes_sent:" if kind == "busy-out" else "bytes_received:"
    busy = [line.split()[3:5] for line in lines if f":{PEER}" in line and word in line and int(line.split(word)[1].split()[0]) > 200000]
    print(busy)
    return "input", [f"ip saddr {far.split(':')[0]} tcp sport {far.split(':')[1]} tcp dport {near.split(':')[1]} drop" for near, far in busy]


def half_dead(rig, kind):
    """The leader loses its large packets, three in ten of all, or those of its busiest connections. Or its link narrows in one direction.
    The other four must go on serving."""
    run = Run(rig, 5, "strict", megabytes=None, election_timeout=None, memory_limit="256MiB")
    leader, *others = by_role(rig.boot(run.nodes))
    with Bystanders(others * 4, "x" * (60000 if "slow" in kind else 4000)) as load:
        time.sleep(4)
        if rig.armed and kind == "slow-in":
            sh(*f"tc qdisc replace dev {leader} root tbf rate 2mbit burst 16k latency 50ms".split())
        elif rig.armed and kind == "slow-out":
            sh(*leader.wrapper, *"tc qdisc replace dev eth0 root tbf rate 2mbit burst 16k latency 50ms".split())
        elif rig.armed:
            hook, drops = rules(leader, kind)
            sh(*leader.wrapper, "nft", f"table ip t {{ chain c {{ type filter hook {hook} priority 0; {'; '.join(drops)}; }}; }}")
        began = now()
        def serves():
            return all(n.etcd.put("probe", "x", 0.3) for n in others * 10)
        require(until(serves, 60), lambda: f"no service for 60 s: {load.outcomes}, the leader was {leader} and is {by_role(run.nodes)[0]}. {[n.says() for n in run.nodes]}")
        return f"service after {now() - began:.1f} s"


for kind in ("large-out", "large-in", "lossy", "busy-out", "busy-in", "slow-in", "slow-out"):
    case(f"half-dead-link-{kind}", kind=kind)(half_dead)
