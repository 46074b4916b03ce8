"""Certificates from common tools, small cloud volumes, volumes without hard links or direct I/O, and tools that run as containers."""

import contextlib
import os
import re
import signal
import ssl
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from cases import case
from cases.surroundings import AUTHORITY, container_limit, for_host, messages
from etcd import COUNT_ONLY, encode
from rig import *

TWO_UNITS = "/C=NO+C=NO/O=Example+O=Example/OU=Ops+OU=Sales"  # what cfssl makes of two entries in "names"
ONE_UNIT = "/C=NO/O=Example/OU=Ops"
NO_HARD_LINKS = """#include <errno.h>
int link(const char *from, const char *to) { errno = EOPNOTSUPP; return -1; }
int linkat(int a, const char *from, int b, const char *to, int flags) { errno = EOPNOTSUPP; return -1; }
"""
NO_DIRECT_IO = """#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int open(const char *path, int flags, int mode) {
    if (flags & O_DIRECT) { errno = EINVAL; return -1; }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open64(const char *path, int flags, int mode) { return open(path, flags, mode); }
"""


class Issued:
    """A certificate with exactly this subject. A + joins attributes in one part of the name, as Go's library and cfssl do."""

    def __init__(self, rig: Rig, subject: str, *extensions: str, by: "Issued | None" = None, days: int = 90, mask: str = "utf8only") -> None:
        stem = rig.root / f"issued-{next(rig.numbers)}"
        self.pem, self.key, settings = (Path(f"{stem}.{it}") for it in ("pem", "key", "cnf"))
        settings.write_text(f"[req]\ndistinguished_name=name\nstring_mask={mask}\n[name]\n")
        sh(*"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -multivalue-rdn -utf8".split(), "-config", settings,
           "-subj", subject, "-days", days, "-keyout", self.key, "-out", self.pem, *(word for it in extensions for word in ("-addext", it)),
           *(["-CA", by.pem, "-CAkey", by.key] if by else []))

    def change(self, old: bytes, new: bytes, by: "Issued") -> None:
        """Replaces some bytes with as many others, and signs it again."""
        def element(tag: int, body: bytes) -> bytes:
            return bytes([tag, *([len(body)] if len(body) < 128 else [0x82, *len(body).to_bytes(2, "big")])]) + body
        der = ssl.PEM_cert_to_DER_cert(self.pem.read_text())
        end = 8 + int.from_bytes(der[6:8], "big")
        control(der[5] == 0x82 and old in der and len(old) == len(new), "it cannot be changed")
        signed, algorithm = der[4:end].replace(old, new), der[end:end + 2 + der[end + 1]]
        signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", by.key], input=signed)
        self.pem.write_text(ssl.DER_cert_to_PEM_cert(element(0x30, signed + algorithm + element(3, b"\0" + signature))))


def restart_with_tls(rig: Rig, n: Node, authority_names: str = ONE_UNIT, own_names: str = ONE_UNIT, days: int = 90) -> Issued:
    authority = Issued(rig, f"{authority_names}/CN=clients", *AUTHORITY.split())
    own = Issued(rig, f"{own_names}/CN=node", *for_host(n.ip).split(), by=authority, days=days)
    n.flags |= dict(cert_file=own.pem, key_file=own.key, client_ca_file=authority.pem)
    restart([n])
    control(until(lambda: n.exited() or n.http("/readyz")[0] == 200, 30), n.says)
    return authority


def put_as(n: Node, authority: Issued, client: Issued) -> str:
    done = subprocess.run(["etcdctl", f"--endpoints=https://{n.address}", f"--cacert={authority.pem}", f"--cert={client.pem}", f"--key={client.key}",
                           "--command-timeout=15s", "put", "slot/1", "ada"], capture_output=True, text=True)
    return (done.stdout + done.stderr).strip().splitlines()[-1]


@case("certificate-of-an-authority-with-two-units")
def authority_with_two_units(rig: Rig) -> str:
    """The clients' authority names two units, and its country and organisation with each. etcd and OpenSSL accept it. So must the node."""
    n, = rig.cluster(1)
    authority = restart_with_tls(rig, n, authority_names=TWO_UNITS if rig.armed else ONE_UNIT)
    require(not n.exited(), n.says)
    require((answer := put_as(n, authority, Issued(rig, "/CN=sales", "extendedKeyUsage=clientAuth", by=authority))) == "OK", answer)
    return "it serves"


@case("certificate-of-a-client-with-two-units", names=TWO_UNITS, mask="utf8only")
@case("certificate-with-a-name-in-bmp", names=ONE_UNIT, mask="MASK:0x802")
def client_is_its_common_name(rig: Rig, names: str, mask: str) -> str:
    """Users are on. The certificate of the user sales_app names two units, or has its common name as a BMPString. The handshake
    succeeds, and the client must be that user, as in etcd."""
    n, = rig.cluster(1)
    for words in ["user add root:secret", "user grant-role root root", "role add seller", "role grant-permission seller readwrite slot/ --prefix",
                  "user add sales_app --no-password", "user grant-role sales_app seller", "auth enable"]:
        sh("etcdctl", f"--endpoints={n.address}", "--command-timeout=30s", *words.split())
    authority = restart_with_tls(rig, n)
    if not rig.armed:
        names, mask = ONE_UNIT, "utf8only"
    client = Issued(rig, f"{names}/CN=sales_app", "extendedKeyUsage=clientAuth", by=authority, mask=mask)
    require((answer := put_as(n, authority, client)) == "OK", answer)
    return "it is sales_app"


@case("certificate-names-nobody-else")
def names_nobody_else(rig: Rig) -> str:
    """Users are on, and only the user café may write. Subjects that merely resemble that name, or have it in another place than their
    last common name, must not be that user."""
    n, = rig.cluster(1)
    for words in ["user add root:secret", "user grant-role root root", "user add café --no-password", "user grant-role café root", "auth enable"]:
        sh("etcdctl", f"--endpoints={n.address}", "--command-timeout=30s", *words.split())
    authority = restart_with_tls(rig, n)
    def is_allowed(subject: str, mask: str) -> bool:
        return put_as(n, authority, Issued(rig, subject, "extendedKeyUsage=clientAuth", by=authority, mask=mask)) == "OK"
    for mask in "utf8only", "MASK:0x802":
        for subject in "/CN=café", "/CN=other/CN=café", "/CN=café/OU=Ops", "/OU=Ops+CN=café":
            require(is_allowed(subject, mask), f"{subject} is refused as {mask}")
        # In UTF-16, the last has the bytes of "root".
        for subject in "/CN=café/CN=other", "/OU=café", "/OU=root/CN=other", "/CN=café ", "/CN=Café", "/CN=other,CN=root", "/CN=\u726f\u6f74":
            require(not is_allowed(subject, mask), f"{subject} is allowed as {mask}")
    # The unit becomes an empty part and a shorter unit. For etcd, and for an authority in Go that checks what it signs, this is "other".
    client = Issued(rig, "/CN=root/OU=xxxx/CN=other", "extendedKeyUsage=clientAuth", by=authority)
    client.change(bytes.fromhex("310d 300b 060355040b 0c04 78787878"), bytes.fromhex("3100 310b 3009 060355040b 0c02 7878"), authority)
    require(put_as(n, authority, client) != "OK", "a name with an empty part is taken for its first common name")
    client.change(bytes.fromhex("3100 310b 3009 060355040b 0c02 7878"), bytes.fromhex("310d 300b 060355040b 0c04 78787878"), authority)
    client.change(b"other", "café".encode(), authority)
    control(put_as(n, authority, client) == "OK", "no changed certificate is accepted")
    return "only its last common name counts"


@case("certificate-with-two-units-expires")
def expiry_with_two_units(rig: Rig) -> str:
    """The node's own certificate names two units, and expires in three days. The node must warn, and have the metric for the alert."""
    n, = rig.cluster(1)
    restart_with_tls(rig, n, own_names=TWO_UNITS if rig.armed else ONE_UNIT, days=3)
    control(not n.exited(), n.says)
    warns = bool(until(lambda: re.search("WARN.*expires", messages(n)), 20))
    has_metric = 'expiry_timestamp_seconds{file="cert-file"}' in n.http("/metrics")[1]
    require(warns and has_metric, f"it warns: {warns}; it has the metric: {has_metric}")
    return "it warns"


@contextlib.contextmanager
def cloud_volumes(rig: Rig, nodes: list[Node]) -> Iterator[Callable[[int], None]]:
    """Puts each node on an ext4 volume and in a cgroup of its own. Yields a function that caps each volume's writes a second."""
    own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    parent = Path("/sys/fs/cgroup/blkio" + own["blkio"]) if "blkio" in own else Path("/sys/fs/cgroup" + own[""])
    file, line = ("blkio.throttle.write_iops_device", "{} {}") if "blkio" in own else ("io.max", "{} wiops={}")
    groups = {n: parent / f"case-{os.urandom(4).hex()}" for n in nodes}

    def cap(iops: int) -> None:
        for n, group in groups.items():
            device = n.disk.stat().st_dev
            (group / file).write_text(line.format(f"{os.major(device)}:{os.minor(device)}", iops))

    try:
        for n, group in groups.items():
            group.mkdir()
            control((group / file).exists(), f"this machine's cgroups have no {file}")
            sh("truncate", "-s", "1500M", image := rig.root / f"{n}.img")
            sh("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
            sh("mount", "-oloop", image, n.disk)
            n.wrapper = ["sh", "-c", f'echo $$ >{group}/cgroup.procs && exec "$@"', "-"]
        yield cap
    finally:
        stop(nodes)
        for group in groups.values():
            with contextlib.suppress(OSError):
                group.rmdir()


@case("leaders-go-round-on-small-volumes")
def leaders_go_round(rig: Rig) -> str:
    """Three nodes with the default settings have equal volumes of 100 writes a second, and no limit on bytes. Clients put 100 values of
    60 KB a second for 25 s, which etcd serves there without an election. No leader may be told over and over that its disk has stopped."""
    nodes = rig.nodes(3, segment_size=None, log_retain=None, election_timeout=None)
    with cloud_volumes(rig, nodes) as cap:
        before = term(rig.boot(nodes))
        cap(100 if rig.armed else 100_000)
        answers = offer([n.etcd for n in nodes], [encode((1, f"scan/{i}"), (2, os.urandom(60_000))) for i in range(2500)], 100)
        given_way = sum(messages(n).count("disk has stopped syncing") for n in nodes)
        times = sorted(it[1] - it[0] for it in answers)
        words = (f"leaders gave way {given_way} times, in {term(nodes) - before} elections; {dict(Counter(it[2] for it in answers))}; "
                 f"p50 {times[1250]:.2f} s, p99 {times[2475]:.2f} s")
    require(given_way <= 1, words)
    return words


@case("first-process-is-status", command=["status", "--watch"], sig=signal.SIGINT)
@case("first-process-is-init", command=["init"], sig=signal.SIGINT)
@case("first-process-is-backup", command=["backup", "/run/backup"], sig=signal.SIGTERM)
def first_process(rig: Rig, command: list[str], sig: signal.Signals) -> str:
    """A tool is process 1 of a container, as the image's entry point makes it. It gets Ctrl-C, or the SIGTERM of a deleted pod. It must end
    within 8 s, and not by a crash. `init` waits for a member meanwhile, and the backup is slow. Disarmed, it is an ordinary process."""
    nodes = rig.nodes(2 if command == ["init"] else 1, background_rate="1MiB")
    n = nodes[0]
    if command == ["init"]:
        control(until(start([n])[0].has_started, 20), n.says)
    else:
        fill(rig.boot(nodes)[0], 32)

    def tools_connections() -> str:
        return subprocess.check_output(["ss", "-Htp", "dst", n.address], text=True)

    container = subprocess.Popen(["unshare", *["--pid"] * rig.armed, "--kill-child", "env", "--default-signal", rig.binary, *command, "--endpoints", n.address])
    children = Path(f"/proc/{container.pid}/task/{container.pid}/children")
    tool = int(control(until(lambda: children.read_text().strip(), 20), "the tool has not started"))
    control(until(lambda: f"pid={tool}," in tools_connections(), 20), "the tool has not connected")
    os.kill(tool, sig)
    require(until(lambda: container.poll() is not None, 8), f"it still runs 8 s after {sig.name}")
    require(container.returncode in (128 + sig, -sig), f"it ended with {container.returncode}")
    require(not list(Path("/run").glob("*backup*")), "it has left its files")
    return f"it ended with {container.returncode}"


def peak_mib(rig: Rig, *argv: object) -> int:
    """The most memory that a tool was seen to have. It must succeed."""
    with open(said := rig.root / "said", "w") as output:
        tool, peak = subprocess.Popen([rig.binary, *map(str, argv)], stdout=output, stderr=output), 0
    while tool.poll() is None:
        if found := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{tool.pid}/status").read_text()):
            peak = int(found[1]) >> 10
        time.sleep(0.005)
    require(tool.returncode == 0, lambda: said.read_text()[-200:])
    return peak


@case("tools-keep-to-their-cgroup")
def tools_keep_to_their_cgroup(rig: Rig) -> str:
    """Jobs with the least memory that the manual asks for back up, export and restore a ledger of 512 MB (disarmed: 16 MB). Each must
    stay below its limit. With less, `backup` must refuse at once, and speak of memory."""
    n, = rig.cluster(1, segment_size=None, log_retain=None)
    fill(n, 512 if rig.armed else 16)
    backup, archive, seed = (rig.root / it for it in ("backup", "archive", "seed"))
    settings = "--data-dir", seed, "--runtime-dir", rig.root / "seed-run", "--name", "seed", "--initial-cluster", "seed=127.0.0.1:1"
    peaks = []
    for limit, argv in [
        (128, ["backup", "--endpoints", n.address, backup]),
        (256, ["restore", backup, *settings]),
        (256, ["backup", "--endpoints", n.address, archive, "--archive-keep", "30d", "--work-dir", rig.root]),
        (256, ["export", archive, "--prefix", "none/", "--work-dir", rig.root]),
    ]:
        container_limit(limit)
        peaks.append((argv[0], peak_mib(rig, *argv), limit))
        if argv[0] == "restore":
            sh("rm", "-r", backup, seed)
    words = "; ".join(f"{command} took {peak} of {limit} MiB" for command, peak, limit in peaks)
    require(all(peak < limit for _, peak, limit in peaks), words)
    container_limit(64)
    status, said = rig.tool("backup", "--endpoints", n.address, backup)
    require(status == 1 and "MiB of memory" in said, f"with 64 MiB: {said}")
    return words


def refusing(rig: Rig, refusals: str) -> list[str]:
    (source := rig.root / "refusals.c").write_text(refusals)
    sh("gcc", "-shared", "-fPIC", "-o", library := rig.root / "refusals.so", source)
    return ["env", f"LD_PRELOAD={library}"] * rig.armed


@case("volumes-without-hard-links", refusals=NO_HARD_LINKS)
@case("volumes-without-direct-io", refusals=NO_DIRECT_IO)
def plain_volumes(rig: Rig, refusals: str) -> str:
    """No node's volume has hard links, like a share of Azure Files, or none has direct I/O, like tmpfs before Linux 6.6. Both kinds of backup,
    a return from behind the log, a new disk and a recovery must all work, and keep every sale."""
    nodes = first, away, new = rig.nodes(3)
    wrapper = refusing(rig, refusals)
    for n in nodes:
        n.wrapper = wrapper
    fill(rig.boot(nodes)[0], 8)
    sold = sell(first)
    for name, flags in ("backup", []), ("local", ["--local"]):
        status, words = rig.tool("backup", *flags, "--endpoints", first.address, rig.root / name, wrapper=wrapper)
        require(status == 0, words)
    away.stop()
    outrun([first, new])
    serving(start([away]), check=require)
    new.stop()
    new.wipe()
    serving(start([new]), check=require)
    still_shows(nodes, sold)
    stop(nodes)
    status, words = rig.tool("recover", away.dir, "--runtime-dir", away.runtime, "--accept-loss", wrapper=wrapper)
    require(status == 0, words)
    require(rig.restore(first, rig.root / "backup"), first.says)
    still_shows(rig.boot([first.among([first])]), sold)
    return "it was backed up, copied, recovered and restored"


@case("bench-reads-the-variables")
def bench_reads_the_variables(rig: Rig) -> str:
    """`tidemark bench` must go to the nodes in TIDEMARK_ENDPOINTS (disarmed: in its flag), as the other tools do."""
    n, = rig.cluster(1)
    where = [] if rig.armed else ["--endpoints", n.address]
    status, words = rig.tool("bench", "--rate", 50, "--seconds", 1, *where, wrapper=["env", f"TIDEMARK_ENDPOINTS={n.address}"])
    require(insist(n.etcd.put, "after", "x").revision() > 40, f"it ended with {status}, and has not written there: {words}")
    return "it has written there"


@case("snapshot-beside-writes")
def snapshot_beside_writes(rig: Rig) -> str:
    """`etcdctl snapshot save` copies 400 MB (disarmed: 16) and 100,000 short keys from a follower with the least memory, while clients
    overwrite values. The node must keep to its limit, and the file must restore every key."""
    nodes = rig.cluster(3, memory_limit="256MiB", segment_size=None, log_retain="64MiB")
    leader, follower, _ = by_role(nodes)
    fill(leader, 400 if rig.armed else 16)
    fill_small(leader, 100_000)
    sold, file = sell(leader), rig.root / "snapshot.db"
    revision = insist(leader.etcd.put, "mark", "x").revision()
    saving = subprocess.Popen(["etcdctl", f"--endpoints={follower.address}", "snapshot", "save", file], stderr=subprocess.PIPE, text=True)
    while saving.poll() is None:
        churn(leader, 2)
    require(saving.returncode == 0, saving.communicate()[1][-300:])
    peak = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{follower.proc.pid}/status").read_text())[0]) >> 10
    require(peak < 256, f"the node took {peak} MiB")
    stop(nodes)
    require(rig.restore(leader, file), leader.says)
    require(int(re.findall(r"as of revision (\d+)", messages(leader))[-1]) >= revision, "it lacks an acknowledged write")
    still_shows(rig.boot([leader.among([leader])]), sold)
    require(insist(leader.etcd.get, "k/", COUNT_ONLY).one(4) == 100_000, "keys are missing")
    return f"{file.stat().st_size >> 20} MiB were restored, and the node took {peak} MiB"
