"""A backup beside a rotten object of an earlier one."""
from rig import (Prevented, Rig, control, fill, flip, require,
                 sell, still_shows)
from cases import case


@case("backup-shares-a-rotten-object")
def rotten_object(rig: Rig) -> str:
    """A bit flips in an object of an archive's base (disarmed: it does not), and `archive verify` names it. The cluster is sound, and a new
    backup is taken to that archive. If that succeeds, it must be restorable."""
    [n] = rig.cluster(1)
    fill(n, 40)
    backup = ["backup", url := rig.root / "archive", "--endpoints", n.address, "--work-dir", rig.root, "--archive-key-file", key := rig.root / "key"]
    key.write_text(rig.tool("archive", "new-key", keep=1000)[1])
    key.chmod(0o600)
    control(rig.attempt(*backup), "no backup")
    if rig.armed:
        flip(max((it for it in url.glob("bases/**/*") if it.is_file()), key=lambda it: it.stat().st_size), 5000)
        control(not rig.attempt("archive", "verify", url, "--archive-key-file", key), "the damage is not noticed")
    sold = sell(n)
    if not rig.attempt(*backup):
        raise Prevented("the backup fails")
    require(rig.restore(n, url, "--archive-key-file", key), lambda: f"the new backup has succeeded, and cannot be restored: {n.log.read_text()[-250:]}")
    still_shows(rig.boot([n]), sold)
    require(n.holds(40), "rows are missing")
    return "it is restored"
