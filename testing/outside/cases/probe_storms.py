"""Paths that lose large packets, in a cluster whose clients write only short values."""
import signal, time
from cases import case
from rig import PEER, Bystanders, by_role, control, require, sh, term
from .record import Run


@case("probes-stall-small-writes", affected=5)
@case("probes-stall-small-writes-of-two", affected=2)
@case("probes-stall-small-writes-of-one", affected=1)
@case("probes-outlast-one-long-write", affected=2, writes_long=True, share=0.8)
def probes_stall(rig, affected, writes_long=False, share=0.5):
    """The packets of over 1,400 bytes that some members send are lost. Short writes all succeed. Then one follower is stopped in good order, or gets one long put
    (disarmed: not). The short writes must go on, under the same leader."""
    run = Run(rig, 5, "strict", megabytes=None, election_timeout=None, memory_limit="256MiB")
    leader, *others, stopped = nodes = by_role(rig.boot(run.nodes))
    time.sleep(2)
    drops = "; ".join(f"tcp {port} {PEER} meta length > 1400 drop" for port in ("sport", "dport"))
    senders = ", ".join(n.ip for n in [*others, leader, stopped][:affected])
    for n in nodes:
        sh(*n.wrapper, "nft", f"table ip t {{ chain c {{ type filter hook input priority 0; ip saddr != {{ {senders} }} accept; {drops}; }}; }}")
    def write(seconds):
        with Bystanders([leader, *others]) as load:
            time.sleep(seconds)
        return load.outcomes
    before, first_term = write(5), term(nodes)
    control(set(before) == {"OK"}, f"short writes fail already: {before}")
    if rig.armed and writes_long:
        others[0].etcd.put("long", "x" * 4000, 5)
    elif rig.armed:
        stopped.stop(signal.SIGTERM)
    after = [dict(write(5)) for _ in range(5)]
    words = f"in 5 s before: {dict(before)}; after: {after}; {term(nodes) - first_term} elections"
    require(term(nodes) == first_term and all(set(it) == {"OK"} and it["OK"] > share * before["OK"] for it in after), words)
    return words
