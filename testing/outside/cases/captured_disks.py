"""A replaced disk beside a test cluster, while its own cluster has no majority."""

import signal

from cases import case
from rig import Node, Rig, add, never_forgets, remove, sell, start, stop

from .old_disks import lead
from .staging import newcomer, stage


@case("staging-captures-a-disk-in-an-outage")
def captured_in_an_outage(rig: Rig) -> str:
    """Copies of four disks claim their originals' addresses, and replace three of themselves by new members. Production then stops, and D returns
    first, on an empty disk. It must show no sold slot as free. Disarmed, the test cluster is stopped before."""
    rig.disguises_copies = True
    nodes = a, b, c, d, e = rig.cluster(5, election_timeout=None)
    sell(a, 20)
    clones = stage(rig, [a, b, c, e, d], 4)
    added = newcomer(rig, clones, [d])
    members = [*clones, added]
    lead(added, members)
    for name in "s7", "s8":
        members.append(Node(rig, name, election_timeout=None))
        add(members[-1].among([*members, d]), added)
    for original in a, b, e:
        remove(original, added)
    sold = sell(a, 70)
    stop(nodes if rig.armed else [*nodes, *members], signal.SIGTERM)
    d.wipe()
    never_forgets(start([d]), sold, 20)
    return "the empty disk waits for its own cluster"
