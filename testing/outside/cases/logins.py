"""Logins that wait in a node's queue."""
import threading

from etcd import Client, encode, span
from rig import background, control, insist, require, until

from cases import case
from cases.rights import call, set_up


@case("logins-beside-guesses")
def logins_beside_guesses(rig):
    """Forty connections guess ben's password and give up each call early, and eight keep logging in as ada, whose password is then
    changed. No guess may succeed, cy must get in, and no token from ada's old password may work after the change."""
    n, other, _ = rig.cluster(3)
    root, over, tokens = set_up(n)["root"], threading.Event(), {"ada": set(), "ben": set()}

    def log_in(client, user, password, timeout):
        reply = client.call("Auth/Authenticate", encode((1, user), (2, password)), timeout)
        return reply and reply.one(2).decode()

    def keep_trying(user, password, timeout):
        client = Client(n.address)
        while not over.wait(0.02):
            if token := log_in(client, user, password, timeout):
                tokens[user].add(token)

    insist(call, n.etcd, root, "Auth/RoleGrantPermission", encode((1, "ada"), (2, encode((1, 2), (2, "slot")))))
    threads = [background(keep_trying, "ben", f"guess {i}", 0.5) for i in range(40 * rig.armed)]
    threads += [background(keep_trying, "ada", "secret", 10) for _ in range(8)]
    require(until(lambda: tokens["ada"], 30), "ada cannot log in")
    control(call(n.etcd, min(tokens["ada"].copy()), "KV/Range", span("slot"), 10), "ada's token does not work")
    insist(call, other.etcd, root, "Auth/UserChangePassword", encode((1, "ada"), (2, "new")), 30)
    require(not log_in(Client(n.address), "ada", "secret", 10), "the old password still works")
    for _ in range(5):
        require(reply := log_in(Client(n.address), "cy", "secret", 30), f"cy cannot log in: {reply}")
    over.set()
    for thread in threads:
        thread.join()
    require(not tokens["ben"], "a guess succeeded")
    require(not any(call(n.etcd, token, "KV/Range", span("slot"), 10) for token in tokens["ada"]), "an old token still works")
    require(reply := log_in(Client(n.address), "ben", "secret", 30), f"guesses that were given up keep ben out: {reply}")
    return "the others got in, and no old token works"
