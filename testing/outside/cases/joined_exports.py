"""One file with the lines of two exports."""

from cases import case
from cases.archives import archived, run
from rig import Rig, control, insist, require


@case("put-back-of-two-exports-of-one-length")
def two_exports(rig: Rig) -> str:
    """Two voyages have 40 slots each (disarmed: 40 and 41), and are deleted. Their exports go to one file, and the second is cut short.
    `put-back` must not succeed."""
    url, file = rig.root / "archive", rig.root / "deleted.jsonl"
    [node] = rig.cluster(1, archive=url)
    for voyage, slots in (("a", 40), ("b", 40 if rig.armed else 41)):
        for slot in range(slots):
            revision = insist(node.etcd.put, f"voyage/{voyage}/{slot:02}", "ada").revision()
    archived(rig, url, insist(node.etcd.delete, "voyage/").revision())
    first, second = (run(rig, "export", url, "--prefix", f"voyage/{it}/", "--until", revision, "--work-dir", rig.root).stdout for it in "ab")
    control(first and second, "no export")
    file.write_text(first + "".join(second.splitlines(keepends=True)[:10]))
    done = run(rig, "put-back", file, "--endpoints", node.address)
    require(done.returncode == 1, f"30 slots are still missing, and it exits with {done.returncode}: {done.stdout}{done.stderr}")
    return done.stderr
