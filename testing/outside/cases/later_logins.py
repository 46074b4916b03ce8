"""A restore as of before a change of logins that the archive has only in a base."""
import json
import signal
import subprocess

from rig import Node, Rig, control, insist, outrun, require, restart, sell, serving, start, until

from cases import case

from .archives import archived, status


def etcdctl(n: Node, words: str) -> bytes:
    return subprocess.run(["etcdctl", "--endpoints", n.address, *words.split()], capture_output=True, check=True, timeout=30).stdout


@case("restore-undoes-auth-enable-of-a-later-backup", has_runs=False)
@case("restore-undoes-auth-enable-within-a-gap", has_runs=True)
def in_a_base(rig: Rig, has_runs: bool) -> str:
    """Users are turned on between two backups to one archive, or within an archive's gap. It is restored as of before that (disarmed: after
    that). The restore must refuse, or else no client may read without a login."""
    url = rig.root / "archive"
    [n] = rig.cluster(1, archive=url)
    sell(n)
    archived(rig, url, before := insist(n.etcd.get, "slot/").revision())
    n.flags["archive"] = None
    serving(restart([n]))
    if not has_runs:
        control(rig.attempt("backup", "--endpoints", n.address, url), "no first backup")
        before = status(rig, url)["last_revision"]
    outrun([n])
    for words in ("user add root:secret", "user grant-role root root", "auth enable"):
        etcdctl(n, words)
    after = json.loads(etcdctl(n, "--user root:secret put later x -w json"))["header"]["revision"]
    control(rig.attempt("backup", "--endpoints", n.address, "--user", "root:secret", url), "no later backup")
    print(archived(rig, url, after))
    n.stop(signal.SIGTERM)
    seen = len(n.log.read_text())
    if not rig.restore(n, url, "--until", before if rig.armed else status(rig, url)["last_revision"]):
        control(rig.armed and "--earlier-logins" in n.log.read_text()[seen:], n.says)
        return "the restore needs the operator's consent"
    said = n.log.read_text()[seen:]
    rig.found(start([n]))
    require(not until(lambda: n.etcd.get("slot/"), 5), f"the sales are shown without a login. The restore said: {said}")
    return "a login is needed"
