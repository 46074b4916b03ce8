"""What the tools say of a cluster whose missing spans have not been released."""

import signal

from cases import case
from rig import Rig, control, insist, require

from .guarded_spans import SOLD, look, rescued


@case("backup-with-unreleased-spans-is-called-whole")
def backup_is_called_whole(rig: Rig) -> str:
    """A rescued cluster refuses a span of keys, and the nightly backup runs. `backup`, `verify`, `restore` and the preview of `recover`
    must each name the missing rows, if the restored cluster cannot read them. Disarmed, the span is released first."""
    [node] = rescued(rig)
    if not rig.armed:
        rig.release_spans([node])
    insist(node.etcd.put, "later", "sale")
    backup, copy = rig.root / "backup", rig.nodes(1)[0]
    said = {"backup": rig.tool("backup", "--endpoints", node.address, backup, keep=4000)[1], "verify": rig.tool("verify", backup, keep=4000)[1]}
    node.stop(signal.SIGTERM)
    said["recover"] = look(rig, node)
    control(rig.restore_rescued(copy, backup), copy.says)
    said["restore"] = copy.log.read_text()
    rig.boot([copy], releases_spans=False)
    read = copy.etcd.get(SOLD)
    silent = [tool for tool, words in said.items() if "span" not in words.lower()]
    require(read or not silent, f"{silent} name no span, `verify` says {said['verify'].split(',')[0]!r}, and a read gets {read}")
    return "no tool hid a span"
