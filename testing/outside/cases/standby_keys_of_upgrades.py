"""Standbys' keys in a cluster that has also run the last release, 5ba7ec97, which LAST_BINARY names."""
import os
import shutil

from etcd import LOCAL, encode
from rig import Node, Rig, by_role, control, endpoints, insist, require, restart, serving, start, until

from cases import case
from cases.standbys import standby_of


def roll(nodes: list[Node], binary: str | None) -> None:
    for n in nodes:
        n.binary = binary
        serving(restart([n]))


def lead(nodes: list[Node], n: Node) -> None:
    def leads() -> bool:
        by_role(nodes)[0].etcd.call("Maintenance/MoveLeader", encode((1, insist(n.etcd.status).sub(1).one(2))))
        return by_role(nodes)[0] is n
    control(until(leads, 30, 0.5), f"{n} does not lead")


@case("standby-key-admitted-by-the-last-release", when="before")
@case("standby-key-is-freed-by-an-old-leader", when="between")
def standby_key(rig: Rig, when: str) -> str:
    """A standby's certificate is valid for a member's host too. It was admitted before the upgrade. Or it is admitted by the new program,
    and a member of the last release leads while another standby is admitted. With the new program everywhere, it is then removed. An empty
    node with its certificate must not get that member's seat. Disarmed, the new program runs throughout."""
    last = os.environ.get("LAST_BINARY") if rig.armed else rig.binary
    control(last, "LAST_BINARY is not set")
    nodes = rig.nodes(3, tls=True)
    for n in nodes:
        n.binary = last
    rig.boot(nodes)
    if when == "between":
        roll(nodes, None)
    member, standby = nodes[2], standby_of(rig, nodes)
    own_ip, standby.ip = standby.ip, "127.0.0.13"
    control(member.ip == standby.ip, "the addresses have changed")
    member.flags |= {it: shutil.copy(member.flags[it], f"{member.flags[it]}.own") for it in ("peer_cert_file", "peer_key_file")}
    serving(restart([member]))
    certificate = rig.certificate(standby)
    standby.ip, standby.flags, at = own_ip, standby.flags | certificate, ["--endpoints", endpoints(nodes[:2])]
    control(rig.attempt("standby", "add", standby, "--peer-cert", certificate["peer_cert_file"], *at), "it is not admitted")
    serving(start([standby]))
    if when == "between":
        roll(nodes[:1], last)
        lead(nodes, nodes[0])
        other = rig.certificate(standby_of(rig, nodes, "s2"))
        control(rig.attempt("standby", "add", "s2", "--peer-cert", other["peer_cert_file"], "--endpoints", nodes[1].address), "s2 is not admitted")
    roll(nodes, None)
    print(rig.tool("upgrade", "finish", "--endpoints", endpoints(nodes)))
    control(rig.attempt("standby", "remove", standby, *at), "it is not removed")
    member.wipe()
    insist(nodes[0].etcd.put, "secret", "x")
    member.flags |= certificate
    member.start()
    require(not until(lambda: member.etcd.get("secret", LOCAL, timeout=2), 25), "a removed standby's certificate has taken a member's seat, and reads a later write")
    return "it got nothing"
