"""The Rust client while users are turned on, a disk is replaced, or its cluster ends."""
import shutil
import subprocess
import time
from pathlib import Path
from etcd import encode
from rig import Node, Rig, by_role, control, endpoints, insist, require, serving, sh, start, stop, until
from cases import case
from cases.rights_and_audit import add_user, call, cluster_with_certificates
from cases.standbys import standby_of
from cases.misled_buyers import MARKED, REPOSITORY, cut_off


class Caller:
    """Runs rust_client.rs. A case has no network, so run `cargo fetch` first."""

    @staticmethod
    def build() -> Path:
        (folder := REPOSITORY / "target/rust-client").mkdir(parents=True, exist_ok=True)
        if not (folder / "Cargo.lock").exists():
            shutil.copy(REPOSITORY / "Cargo.lock", folder)
        (folder / "Cargo.toml").write_text(f"""
            package = {{ name = "caller", edition = "2024" }}
            bin = [{{ name = "caller", path = "{Path(__file__).absolute().with_name("rust_client.rs")}" }}]
            workspace = {{}}
            profile.dev.debug = false
            dependencies.tidemark-client.path = "{REPOSITORY}/crates/client"
            dependencies.tokio = {{ version = "1", features = ["rt-multi-thread"] }}""")
        done = subprocess.run(["cargo", "build", "--offline", "--target-dir", folder], cwd=folder, capture_output=True, text=True)
        control(done.returncode == 0, f"the caller does not build: {done.stderr[-400:]}")
        return folder / "debug/caller"

    def __init__(self, program: Path, nodes: list[Node], **settings: str) -> None:
        self.process = subprocess.Popen([program], env=dict(settings, ENDPOINTS=endpoints(nodes)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        control(until(lambda: self.put("slot/1").startswith("OK"), 30), "its first put fails")

    def put(self, key: str) -> str:
        assert self.process.stdin and self.process.stdout
        print(key, file=self.process.stdin, flush=True)
        return self.process.stdout.readline().strip()

    def must_go_on(self, seconds: int) -> str:
        require(until(lambda: self.put("slot/1").startswith("OK"), seconds), lambda: f"every put has failed for {seconds} s: {self.put('slot/1')}")
        return "it goes on"


def as_app(folder: Path) -> dict[str, str]:
    """The certificate of `sales`, which is no user, and the password of `app`."""
    return dict(LOGIN="app:secret", CA=f"{folder}/client-ca.pem", CERT=f"{folder}/sales.pem", KEY=f"{folder}/sales.key")


def add_users(n: Node) -> None:
    add_user(n.etcd, None, "root")
    add_user(n.etcd, None, "app", (2, "slot/", "slot0"))


@case("rust-client-never-logs-in-after-auth-enable", waits=300)
def login_after_enable(rig: Rig) -> str:
    """The Rust client has a certificate, as the cluster requires, and a password. Users are turned on while it runs. It must go on, as
    the user of its password. Disarmed, users are turned on before it starts."""
    program = Caller.build()
    (n,), folder = cluster_with_certificates(rig, 1)
    add_users(n)
    if not rig.armed:
        insist(call, n.etcd, None, "Auth/AuthEnable")
    caller = Caller(program, [n], **as_app(folder))
    insist(call, n.etcd, None, "Auth/AuthEnable")
    return caller.must_go_on(10)


@case("rust-client-never-logs-in-at-a-new-disk", waits=300)
def login_at_new_disk(rig: Rig) -> str:
    """Users are on throughout. The same client starts while a member with a new disk has yet to reach the others. That member later
    leads. The client must go on, as the user of its password. Disarmed, it starts once the member has caught up."""
    program = Caller.build()
    (leader, other, replaced), folder = cluster_with_certificates(rig, 3)
    nodes = [leader, other, replaced]
    add_users(leader)
    insist(call, leader.etcd, None, "Auth/AuthEnable")
    replaced.wipe()
    replaced.wrapper = MARKED
    cut_off(replaced)
    replaced.start()
    control(until(replaced.has_started, 30), replaced.says)
    def mend() -> None:
        sh("nft", "flush ruleset")
        serving(nodes)
    if not rig.armed:
        mend()
    caller = Caller(program, nodes, **as_app(folder))
    mend()
    def hand_over() -> bool:
        call(by_role(nodes)[0].etcd, None, "Maintenance/MoveLeader", encode((1, insist(replaced.etcd.status).sub(1).one(2))))
        return by_role(nodes)[0] is replaced
    control(until(hand_over, 40, 0.5), "the new member does not come to lead")
    for _ in range(30):
        caller.put("slot/1")
        time.sleep(0.1)
    return caller.must_go_on(10)


@case("rust-client-stays-with-the-ended-cluster", waits=300, follows_leader=False)
@case("rust-client-stays-with-the-ended-leader", waits=300, follows_leader=True)
def ended_cluster(rig: Rig, follows_leader: bool) -> str:
    """The Rust client has addresses of both regions, as the runbook asks, and a planned promotion moves the ledger. It must go on within
    20 s. Either it has `follows_leader` off and all addresses, or it has the defaults and all addresses but one, whose node comes to
    lead. Disarmed, the old members are stopped after the promotion."""
    program = Caller.build()
    old = rig.cluster(3)
    new = serving(start([standby_of(rig, old, f"s{i}") for i in (1, 2, 3)]))
    if follows_leader:
        callers = {unlisted: Caller(program, [n for n in old + new if n is not unlisted]) for unlisted in new}
    else:
        callers = dict.fromkeys(new, Caller(program, old + new, STAYS="1"))
    control(rig.attempt("promote", "--endpoints", endpoints(new)), "the promotion has failed")
    if not rig.armed:
        stop(old)
    return callers[by_role(serving(new))[0]].must_go_on(20)
