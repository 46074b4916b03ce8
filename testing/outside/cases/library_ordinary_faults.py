"""Ordinary faults under the adapters, by the real clock. None may need the operator, or stop a member as diverged."""

import signal
import time
from collections.abc import Callable
from typing import Any

from cases import case
from cases.library_embedding import Network, found_openraft, write
from rig import Rig, require, until

BEYOND_THE_LEASE = 35


def endure(members: list[Any], sell: Callable[[list[Any], str], bool]) -> str:
    """`sell` says whether all of these members have come to apply a text."""
    texts = []

    def require_sale(among: list[Any], text: str) -> None:
        texts.append(text)
        require(sell(among, text), f"no sale after {text}")

    *pair, third = members
    require_sale(members, "the-start")
    third.stop()
    for member in pair:
        member.proc.send_signal(signal.SIGSTOP)
    time.sleep(BEYOND_THE_LEASE)
    for member in pair:
        member.proc.send_signal(signal.SIGCONT)
    require_sale(pair, "a-pause-of-a-bare-majority")
    time.sleep(2)  # The log records once a second that it runs.
    for member in pair:
        member.stop()
        member.start()
    require_sale(pair, "a-restart-after-that-pause")
    third.start()
    require_sale(members, "a-long-stop")
    for member in members:
        member.reboot()
    for member in members:
        member.start()
    require_sale(members, "a-power-cut")
    for member in members:
        member.reboot()
        member.start()
        require_sale(members, f"a-reboot-of-{member.id}")
    require(all(set(texts) <= set(member.state().values()) for member in members), "a sale is lost")
    return "nobody had to vouch"


@case("raft-rs-ordinary-faults", waits=200)
def raft_rs_ordinary_faults(rig: Rig) -> str:
    """Two members pause for over 30 s while the third is down, and restart. Then all lose power, and each reboots in turn."""
    network = Network(rig)

    def has_sold(among: list[Any], text: str) -> bool:
        network.tick(5)
        for member in among:
            if member.said.get("leads") and text not in member.state().values():
                member.do("propose", text)
        return all(text in member.state().values() and not member.said["awaited"] for member in among)

    return endure(network.found(patient=1), lambda among, text: until(lambda: has_sold(among, text), 90, 0.2))


@case("openraft-ordinary-faults", waits=200)
def openraft_ordinary_faults(rig: Rig) -> str:
    """The same under openraft."""

    def has_applied(member: Any, text: str) -> bool:
        return text in member.state().values() and not member.status().get("awaited")

    def sell(among: list[Any], text: str) -> bool:
        return write(among, text, 90) and until(lambda: all(has_applied(member, text) for member in among), 90)

    return endure(found_openraft(rig, patient=1), sell)
