"""One file of a sole voter's log goes back in time."""

import time

from cases import case
from rig import control, require, sell, until


@case("sole-voter-gets-an-old-last-segment")
def old_last_segment(rig):
    """A cluster of one loses power, and its last segment is put back as it was twenty sales earlier (disarmed: it is left alone). It must not
    sell those slots again."""
    [a] = rig.cluster(1, log_retain=None, election_timeout=None, segment_size=None)
    time.sleep(4)  # A young log leaves its first segment once the second is filled with zeroes.
    sell(a, 20)
    old = {file: data for file, data in a.log_files().items() if b"slot/19" in data}
    sell(a, 40)
    a.power_off()
    control(any(b"slot/39" in file.read_bytes() for file in old), "the later sales are in another segment")
    for file in old if rig.armed else []:
        file.write_bytes(old[file])
    a.start()
    answer = until(lambda: a.etcd.claim("slot/39", "bob", 1), 10)
    require(not (answer and answer.one(2)), "alice's slot was sold to bob")
    require(answer or "on no disk" in a.says(), a.says)
    return a.says()
