"""The log that the sweep of a large delete takes."""

from cases import case
from etcd import Watch, put_op, txn
from rig import Rig, each, insist, require, restart, serving, until


@case("sweep-outruns-a-watcher")
@case("sweep-and-a-restart-outrun-a-watcher", restarts=True)
def sweep_outruns_a_watcher(rig: Rig, restarts: bool = False) -> str:
    """While a watcher is away, clients sell one slot, and delete 200,000 keys of 1 KB (disarmed: one) elsewhere. That is two small
    requests, so the watcher must be able to resume."""
    [node] = rig.cluster(1, log_retain="8MiB", memory_limit="256MiB")

    def put_keys(first: int) -> None:
        insist(node.etcd.call, "KV/Txn", txn(*(put_op(f"k/{first + i:09}".ljust(1000, "x"), "v") for i in range(125))))

    each(put_keys, range(0, 200_000, 125), 4)
    revision = insist(node.etcd.put, "slot/1", "alice").revision()
    insist(node.etcd.delete, "k/" if rig.armed else "k/000000000".ljust(1000, "x"), 30)
    until(lambda: node.has_trimmed(revision), 40)
    if restarts:
        serving(restart([node]))
        until(lambda: node.has_trimmed(revision), 10)
    watch = Watch(node.etcd, "slot/", revision)
    until(lambda: watch.events or watch.ended, 20)
    require(watch.events == [("slot/1", b"alice")], f"the watch has {watch.events}, and has ended as {watch.ended}")
    return "the watcher resumes"
