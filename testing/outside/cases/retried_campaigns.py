"""Campaigns that are given up and repeated. With CONTROL_ETCD=PROGRAM, they go to a real etcd."""

import os
import subprocess
import time

import grpc
from cases import case
from cases.locks_and_streams import ELECTION, build_go, call, grant, three
from cases.stale_campaigns import Link
from etcd import Client, Message, encode
from rig import Node, Rig, control, insist, require, until

ELECTOR = """package main

import ("context"; "fmt"; "os"; "strconv"; "time"; "go.etcd.io/etcd/clientv3"; "go.etcd.io/etcd/clientv3/concurrency")

func main() {
	client, _ := clientv3.New(clientv3.Config{Endpoints: os.Args[1:2], DialTimeout: time.Minute})
	lease, _ := strconv.ParseInt(os.Args[2], 10, 64)
	session, _ := concurrency.NewSession(client, concurrency.WithLease(clientv3.LeaseID(lease)))
	fmt.Println("ready")
	fmt.Scanln()
	fmt.Println(concurrency.NewElection(session, os.Args[3]).Campaign(context.Background(), "new"))
}
"""


def campaign(client: Client, lease: int, value: str, timeout: float | None = None) -> grpc.Future:
    return client.channel.unary_unary(ELECTION + "Campaign").future(encode((1, "e"), (2, lease), (3, value)), timeout=timeout)


def freeze(n: Node) -> None:
    """Pauses it, and waits until all its threads stand still. The signal alone lets them answer a call that follows at once."""
    n.pause()
    os.waitid(os.P_PID, n.proc.pid, os.WSTOPPED)


def require_own_value(n: Node, holder: grpc.Future, last: grpc.Future) -> str:
    insist(call, n, ELECTION + "Resign", encode((1, Message(holder.result()).one(2))))
    last.result(20)
    time.sleep(1)
    reply = call(n, ELECTION + "Leader", encode((1, "e")))
    shown = reply and reply.sub(2).one(5)
    require(shown == b"new", f"the campaign with b'new' has won, and Leader shows {shown!r}")
    return "Leader shows the winner's value"


@case("late-campaign-replaces-the-retrys-value")
def late_campaign(rig: Rig) -> str:
    """A call with "old" times out at a paused node, and its cancellation is lost. The retry with "new" waits at another node.
    The first node resumes (disarmed: it is killed). When the retry wins, the election must show "new"."""
    leader, first, second = three(rig)
    (holder := campaign(leader.etcd, grant(leader, 600), "holder")).result(10)
    lease, link = grant(leader, 600), Link(first.ip)
    insist((far := Client(link.address)).get, "nothing")
    freeze(first)
    old = campaign(far, lease, "old", 1)
    time.sleep(0.5)
    link.down.set()
    control(old.exception(), "the first call has won")
    last = campaign(second.etcd, lease, "new")
    time.sleep(1)
    first.resume() if rig.armed else first.stop()
    time.sleep(4)
    return require_own_value(second, holder, last)


@case("late-campaign-arrives-after-the-win")
def later_campaign(rig: Rig) -> str:
    """A call with "old" reaches a paused node, and its cancellation is lost. The retry with "new" wins at another node.
    The first node resumes (disarmed: it is killed). The election must go on showing "new"."""
    leader, first, second = three(rig)
    lease, link = grant(leader, 600), Link(first.ip)
    insist((far := Client(link.address)).get, "nothing")
    freeze(first)
    old = campaign(far, lease, "old")
    time.sleep(2)
    link.down.set()
    control(old.cancel(), "the first call has ended")
    insist(call, second, ELECTION + "Campaign", encode((1, "e"), (2, lease), (3, "new")))
    first.resume() if rig.armed else first.stop()
    require(not until(lambda: b"old" in insist(second.etcd.get, "e/").rows().values(), 20), "the call that was given up has replaced the winner's value")
    return "the winner's value stays"


@case("stale-guest-writes-its-value-again")
def stale_guest(rig: Rig) -> str:
    """Two calls with "old" wait. The node of the second is paused, and the client cancels both, of which that node never hears.
    It campaigns with "new". The node resumes (disarmed: it is killed). When the last call wins, the election must show "new"."""
    leader, first, second = three(rig)
    (holder := campaign(leader.etcd, grant(leader, 600), "holder")).result(10)
    lease, link = grant(leader, 600), Link(first.ip)
    creator = campaign(leader.etcd, lease, "old")
    time.sleep(1)
    guest = campaign(Client(link.address), lease, "old")
    time.sleep(1)
    first.pause()
    link.down.set()
    control(creator.cancel() and guest.cancel(), "a call has ended")
    time.sleep(1)
    last = campaign(second.etcd, lease, "new")
    time.sleep(1)
    first.resume() if rig.armed else first.stop()
    time.sleep(4)
    return require_own_value(second, holder, last)


@case("cancelled-retry-stays-in-the-election")
def cancelled_retry(rig: Rig) -> str:
    """Nothing fails. Each of 40 candidates cancels its call, at once campaigns with another value (disarmed: the same), and later cancels that
    too. None may stay in the queue."""
    leader, first, _ = three(rig)
    campaign(leader.etcd, grant(leader, 600), "holder").result(10)
    for i in range(40):
        lease = grant(leader, 600)
        old = campaign(first.etcd, lease, "old")
        time.sleep(0.1)
        old.cancel()
        node, value = ((first, "same node"), (leader, "other node"))[i % 2]
        new = campaign(node.etcd, lease, value if rig.armed else "old")
        time.sleep(0.1)
        new.cancel()
    time.sleep(3)
    left = sorted(insist(leader.etcd.get, "e/").rows().values())[1:]
    require(not left, f"{len(left)} of 40 candidates have cancelled all their calls, and are still queued: {left}")
    return "all have left"


@case("cancelled-campaign-beside-gos-election")
def cancelled_beside_go(rig: Rig) -> str:
    """A `Campaign` waits, and Go's own election joins with its lease and another value. The call is cancelled up to 12 ms after that
    begins, or long after. The key of that election must stay, unless the election is told of an error."""
    program, (leader, near, far), errors = build_go(rig, "elector", ELECTOR), three(rig), 0
    join = near.etcd.channel.unary_unary(ELECTION + "Campaign").future
    for turn in range(40):
        name, lease = f"e{turn}", grant(near, 600)
        join(encode((1, name), (2, grant(near, 600)), (3, "holder"))).result(10)
        old = join(encode((1, name), (2, lease), (3, "old")))
        control(until(lambda name=name: len(insist(near.etcd.get, f"{name}/").rows()) == 2, 10, 0.01), "the call has not joined")
        go = subprocess.Popen([program, far.address, str(lease), name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        go.stdout.readline()
        time.sleep(0.1)
        go.stdin.write(b"\n")
        time.sleep(0.5 if turn < 4 else (turn - 4) / 3000)
        old.cancel()
        time.sleep(0.7)
        errors += (has_ended := go.poll() is not None)
        require(has_ended or b"new" in insist(leader.etcd.get, f"{name}/").rows().values(), f"in turn {turn}, the key of the waiting election is gone")
        require(not has_ended or b"<nil>" not in go.stdout.read(), f"in turn {turn}, it won beside the holder")
        go.kill()
        go.wait()
    return f"the key stayed in 40 turns, of which {errors} ended with an error"


@case("three-cancelled-values-stay-in-the-election")
def three_values(rig: Rig) -> str:
    """A candidate has three calls open with different values (disarmed: two), and cancels them in turn. It must leave the queue."""
    n = three(rig)[0]
    campaign(n.etcd, grant(n, 600), "holder").result(10)
    lease, calls = grant(n, 600), []
    for value in ["first", "second", "third"][: 2 + rig.armed]:
        calls.append(campaign(n.etcd, lease, value))
        control(until(lambda value=value: value.encode() in insist(n.etcd.get, "e/").rows().values(), 10), "the call has not joined")
    for it in calls:
        time.sleep(0.5)
        it.cancel()
    require(until(lambda: len(insist(n.etcd.get, "e/").rows()) == 1, 5), "it has cancelled all its calls, and is still queued")
    return "it has left"
