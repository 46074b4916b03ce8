"""Logins through the upgrade from the last release (PREVIOUS_BINARY), and a seed's first span."""

import os
import signal
import time

from cases import case
from etcd import Client, encode
from rig import Rig, control, each, endpoints, flip, insist, require, start, stop, until

from .repair import find_ticket, stopped_with_tickets
from .rescue import make_seed
from .rights_and_audit import add_user, call, log_in, turn_users_on


@case("kept-logins-end-as-others-do", first="PREVIOUS_BINARY")
@case("kept-logins-of-version-0.1-last-until-the-finish", first="RELEASED_BINARY")
def kept_logins(rig: Rig, first: str) -> str:
    """140 users log in under the last release, and its upgrade is finished (disarmed: not). Or they log in under version 0.1, and the
    cluster stays at version 11. All nodes are killed. Their tokens must work, but only until a change of password, a new user of the
    same name, or `auth disable`."""
    new, rig.binary = rig.binary, os.environ[first]
    a, *_ = nodes = rig.cluster(3)
    root, rig.binary = turn_users_on(a.etcd), new
    def join(i):
        add_user(a.etcd, root, f"u{i}", (2, "k"))
        return insist(log_in, Client(a.address), f"u{i}")
    tokens = each(join, range(140), 3)
    def come_back(some):
        for n in start(some):
            control(until(lambda n=n: call(n.etcd, root, "KV/Range", encode((1, "k"))), 30), n.says)
    def roll(program: str, finishes: bool) -> None:
        rig.binary = program
        for n in nodes:
            n.stop(signal.SIGTERM)
            come_back([n])
        control(not finishes or rig.attempt("upgrade", "finish", "--endpoints", endpoints(nodes), "--user", "root:secret"), "not finished")
    if is_old := first == "RELEASED_BINARY":
        roll(os.environ["PREVIOUS_BINARY"], True)
        control(until(lambda: any("ReplaceHashes" in n.log.read_text() for n in nodes), 30), "no hash was replaced")
    roll(new, rig.armed and not is_old)
    def works(token):
        return [bool(call(n.etcd, token, method, encode((1, "k")))) for n in nodes for method in ("KV/Put", "KV/Range")]
    for _ in range(4):
        require(all(map(all, each(works, tokens))), "a token ended at the finish")
        time.sleep(1)
    stop(nodes)
    come_back(nodes)
    for user in ("u0", "u3"):
        insist(call, a.etcd, root, "Auth/UserGrantRole", encode((1, user), (2, "u9")))
    insist(call, a.etcd, root, "Auth/RoleDelete", encode((1, "u9")))
    require(all(map(all, each(works, tokens[:9] + tokens[10:]))), "a token ended at a restart or a change of roles")
    insist(call, a.etcd, root, "Auth/UserChangePassword", encode((1, "u0"), (2, "secret")))
    insist(call, a.etcd, root, "Auth/UserDelete", encode((1, "u1")))
    insist(call, a.etcd, root, "Auth/RoleDelete", encode((1, "u1")))
    add_user(a.etcd, root, "u1", (2, "k"))
    require(not any(works(tokens[0]) + works(tokens[1]) + works(tokens[9])), "a token outlasts its password, its user or its role")
    insist(call, a.etcd, root, "Auth/AuthDisable")
    insist(call, a.etcd, None, "Auth/AuthEnable")
    require(not any(works(tokens[2]) + works(root)), "a token outlasts `auth disable`")
    return "they lasted, and ended"


@case("span-from-the-first-key-stops-backups")
def span_from_the_first_key(rig: Rig) -> str:
    """One bit flips among the first tickets (disarmed: in the middle), and the disk is rescued. While the operator enters those keys
    again, calls that read none of them must be served."""
    [n] = stopped_with_tickets(rig, 1)
    flip(*find_ticket(n, 0 if rig.armed else 5000))
    make_seed(rig, n)
    control(rig.attempt("init", "--endpoints", endpoints(start([n]))), "no init")
    insist(n.etcd.put, "zone", "x")
    spans = rig.tool("release-spans", "--endpoints", n.address, keep=500)[1].splitlines()[0]
    status, words = rig.tool("backup", "--endpoints", n.address, rig.root / "backup", keep=300)
    members = n.etcd.call("Cluster/MemberList", encode((1, 1)))
    require(status == 0 and members, f"with the span {spans}, MemberList gives {members and 'OK'}, and backup says: {words}")
    return f"both are served with the span {spans}"
