"""A large delete among rows that version 0.1 has missed. RELEASED_BINARY is that version."""

import signal
import time

from cases import case
from cases.known_differences import damaged_by_the_release
from cases.returns_and_full_disks import busy_slots, hand_over, slot
from etcd import encode
from rig import Rig, control, insist, require, serving, start, until


@case("wrong-leader-ends-a-sweep")
def wrong_sweep(rig: Rig) -> str:
    """A node that lacks rows (disarmed: none) leads during a large delete, under the previous program, which compares nothing. A sound node
    then applies that with the new program. No deleted key may come back."""
    sound, _, wrong = nodes = damaged_by_the_release(rig, 1)[0]
    hand_over(nodes, wrong)
    sound.stop(signal.SIGTERM)
    insist(wrong.etcd.call, "KV/DeleteRange", encode((1, slot(20_000)), (2, slot(100_000))), 30)
    time.sleep(10)
    serving(start([sound]), 60)
    control("fetching the state" not in sound.log.read_text(), "it has not applied the sweep itself")
    back = until(lambda: len(busy_slots(sound)), 40, 1)
    require(not back, f"{back} deleted keys are back on a sound node")
    return "no key came back"
