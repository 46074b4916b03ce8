"""Members that still run an earlier program, in a cluster of version 10. RELEASED_BINARY is version 0.1."""

import os
import random
import signal
import subprocess
import time

from cases import case
from cases.rights import set_up
from etcd import Client, encode
from rig import Rig, by_role, control, endpoints, insist, outrun, remove, require, sell, serving, start, still_shows, stop, until


@case("released-node-cannot-join", program="RELEASED_BINARY", words="0.1 cannot run beside")
@case("previous-node-holds-version-10", program="PREVIOUS_BINARY", words="still runs a program of version 11")
def earlier_program(rig: Rig, program: str, words: str) -> str:
    """Two nodes of version 0.1 get the new program, and the third keeps an earlier one (disarmed: it does not). The two must sell
    nothing and say why. All must then go back to 0.1, and serve again once all have the new program."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    *upgraded, last = nodes = by_role(rig.cluster(3))
    sold = sell(last)
    if rig.armed:
        stop(nodes, signal.SIGTERM)
        for node in upgraded:
            node.binary = new
        last.binary = os.environ[program]
        start(upgraded)
        control(until(lambda: all("nothing is served" in it.http("/readyz")[1] for it in upgraded), 30), upgraded[0].says)
        last.start()
        require(until(lambda: all(words in it.http("/status")[1] for it in upgraded), 30), lambda: upgraded[0].http("/status")[1])
        sellers = [it for it in nodes if it.etcd.claim("another", "bob")]
        require(not sellers, f"{sellers} sold a slot")
        stop(nodes, signal.SIGTERM)
        for node in nodes:
            node.binary = None
        still_shows(start(nodes), sold)
    stop(nodes, signal.SIGTERM)
    rig.binary = new
    still_shows(serving(start(nodes), 60, require), sold)
    return "nothing was sold beside it"


@case("leases-outlast-the-wait-at-version-10")
def waiting_leases(rig: Rig) -> str:
    """A lease has 8 s left when a cluster of version 0.1 stops. Two members wait 15 s for the third (disarmed: no time), which is then
    removed. The lease must still have its key, and then end."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    *kept, gone = nodes = rig.cluster(3)
    insist(gone.etcd.call, "Lease/LeaseGrant", encode((1, 8), (2, 7)))
    insist(gone.etcd.call, "KV/Put", encode((1, "hold"), (2, "ada"), (3, 7)))
    stop(nodes, signal.SIGTERM)
    rig.binary = new
    start(kept)
    time.sleep(15 * rig.armed)
    remove(gone, kept[0])
    require(insist(serving(kept, 60, require)[0].etcd.get, "hold").rows(), "the lease has ended while nobody could renew it")
    require(until(lambda: not insist(kept[0].etcd.get, "hold").rows(), 20), "the lease never ends")
    return "the lease waited"


@case("version-10-is-left-through-faults")
def leaving_through_faults(rig: Rig) -> str:
    """Five nodes of version 0.1 have users. At the full stop one is behind the log, and one is gone for good. Root must be able to
    remove that one with etcdctl. The others are then killed again and again (disarmed: never), and must end up serving every sale."""
    new, rig.binary = rig.binary, control(os.environ.get("RELEASED_BINARY"), "RELEASED_BINARY is not set")
    *kept, gone = nodes = rig.cluster(5)
    sold, gone_id = sell(gone), insist(gone.etcd.members)[gone.name][0]
    kept[-1].stop()
    outrun(kept[:-1])
    sold = sell(gone, 70)
    set_up(gone)
    stop(nodes)
    rig.binary = new
    start(kept)

    def etcdctl(*argv: str) -> subprocess.CompletedProcess[str]:
        argv = ("etcdctl", "--endpoints", endpoints(kept), *argv)
        return subprocess.run(argv, capture_output=True, text=True)

    control(until(lambda: "nothing is served" in kept[0].http("/readyz")[1], 30), kept[0].says)
    removal = "member", "remove", f"{gone_id:x}"
    require(etcdctl("--user", "ada:secret", *removal).returncode and etcdctl(*removal).returncode, "anybody may remove a member")
    require(until(lambda: etcdctl("--user", "root:secret", *removal).returncode == 0, 30, 1), "root cannot remove the member")
    for _ in range(8 * rig.armed):
        stop(victims := random.sample(kept, random.randint(1, 4)))
        start(victims)
        time.sleep(random.uniform(0, 0.8))
    require(until(lambda: all(it.http("/readyz")[0] == 200 for it in kept), 90), lambda: [it.says() for it in kept])
    os.environ["RECORD_TOKEN"] = insist(kept[0].etcd.call, "Auth/Authenticate", encode((1, "root"), (2, "secret"))).one(2).decode()
    for node in kept:
        node.etcd = Client(node.address)
    still_shows(kept, sold)
    return "the four serve every sale"
