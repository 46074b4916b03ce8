"""Wrong passwords that cannot be told from their victim's logins."""

import time

from cases import case
from etcd import Client, Message, Refusal, encode, tally
from rig import Node, Rig, background, control, each, require, until

from .rights import set_up


def log_in(node: Node, user: str, password: str) -> Message | Refusal:
    client = Client(node.address)
    with client.channel:
        return client.call("Auth/Authenticate", encode((1, user), (2, password)), 30)


@case("reconnecting-guessers-keep-a-user-out")
def reconnecting_guessers(rig: Rig) -> str:
    """300 clients at Ada's address keep sending a wrong password for her (disarmed: for Ben), each time on a new connection.
    Ada must still log in."""
    [node] = rig.cluster(1)
    set_up(node)
    refusals: list[Message | Refusal] = []

    def guess() -> None:
        while True:
            refusals.append(log_in(node, "ada" if rig.armed else "ben", "wrong"))

    for _ in range(300):
        background(guess)
        time.sleep(10 / 300)  # Each waits for 10 s, so they would otherwise come in waves.
    control(until(lambda: len(refusals) > 300, 60), "the guesses get no answers")
    logins = each(lambda _: log_in(node, "ada", "secret"), range(5))
    require(all(logins), f"Ada cannot log in: {tally(logins)}")
    return "Ada logs in"
