"""Runs a real Kubernetes control plane on five nodes through faults, and times it. See README.md."""

import argparse
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from api import Api, Object, Refused
from processes import ControlPlane, Store, until

CORE = "/api/v1/namespaces"
DEPLOYMENTS = "/apis/apps/v1/namespaces/default/deployments"
WRITERS = 8
LARGE_BYTES = 1_000_000


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise AssertionError(otherwise)


def name_of(item: Object) -> str:
    return str(item["metadata"]["name"])


def spread(seconds: list[float]) -> str:
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    return f"{cuts[49] * 1000:.1f} ms at p50 and {cuts[98] * 1000:.1f} ms at p99"


class Feed:
    """Watches a collection from the present on, and notes when each object was added."""

    def __init__(self, api: Api, path: str) -> None:
        self.added: dict[str, float] = {}
        self.problems: list[str] = []
        self.events = api.watch(path, f"resourceVersion={api.call('GET', path)['metadata']['resourceVersion']}")
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        last = 0
        try:
            for event in self.events:
                version = int(event["object"]["metadata"].get("resourceVersion", 0))
                if event["type"] != "ADDED" or version <= last or name_of(event["object"]) in self.added:
                    self.problems.append(f"after {last} came {str(event)[:300]}")
                    return
                self.added[name_of(event["object"])], last = time.monotonic(), version
        finally:
            self.problems.append("the watch has ended")

    def await_exactly(self, names: set[str]) -> None:
        until("the watch's events", lambda: self.problems or len(self.added) >= len(names))
        require(not self.problems and set(self.added) == names, f"the watch had {len(self.added)} of {len(names)}: {self.problems}")


class Trial:
    """The steps, each of which returns what it has to report."""

    def __init__(self, store: Store, plane: ControlPlane, objects: int, large: int) -> None:
        self.store, self.plane, self.api, self.objects, self.large = store, plane, Api(plane), objects, large
        self.kept: dict[str, set[str]] = {}

    def create(self, path: str, item: Object) -> None:
        """Repeats a create through a fault. If an attempt that failed has gone through, the next one is told so."""
        attempts = 0

        def attempt() -> bool:
            nonlocal attempts
            attempts += 1
            try:
                self.api.raw("POST", path, item)
            except Refused as refusal:
                if refusal.status != 409:
                    raise
                require(attempts > 1, f"{name_of(item)} existed before it was created")
            return True

        until(f"the creation of {name_of(item)}", attempt)

    def new_maps(self, namespace: str) -> str:
        """Returns the path of an empty collection of config maps."""
        self.create(CORE, {"metadata": {"name": namespace}})
        path = f"{CORE}/{namespace}/configmaps"
        self.kept[path] = set()
        return path

    def create_map(self, path: str, name: str, size: int = 1000) -> None:
        self.create(path, {"metadata": {"name": name}, "data": {"filling": name.ljust(size, ".")}})
        self.kept[path].add(name)

    def check_list(self, path: str, query: str = "") -> None:
        items = self.api.items(path, query)
        require(sorted(map(name_of, items)) == sorted(self.kept[path]), f"{path}?{query} has {len(items)} of {len(self.kept[path])}")
        require(all(item["data"]["filling"].rstrip(".") == name_of(item) for item in items), f"{path} has a wrong object")

    def start_control_plane(self) -> None:
        self.plane.api_server.start()
        until("the API server's readiness", lambda: self.api.raw("GET", "/readyz"))
        for controller in self.plane.controllers:
            controller.start()

    def scale(self, replicas: int) -> None:
        def is_scheduled() -> bool:
            pods = [pod for pod in self.api.items(f"{CORE}/default/pods") if "deletionTimestamp" not in pod["metadata"]]
            return len(pods) == replicas and all(pod["spec"].get("nodeName") for pod in pods)

        until("a change of scale", lambda: self.api.raw("PATCH", f"{DEPLOYMENTS}/quay", {"spec": {"replicas": replicas}}))
        until(f"{replicas} scheduled pods", is_scheduled)

    def starts_and_schedules_pods(self) -> str:
        self.store.start()
        self.start_control_plane()
        room = {"cpu": "64", "memory": "256Gi", "pods": "110"}
        for node in range(3):
            self.create("/api/v1/nodes", {"metadata": {"name": f"node-{node}"}, "status": {"capacity": room, "allocatable": room}})
        labels = {"app": "quay"}
        pod = {"metadata": {"labels": labels}, "spec": {"containers": [{"name": "quay", "image": "none"}]}}
        self.create(DEPLOYMENTS, {"metadata": {"name": "quay"}, "spec": {"selector": {"matchLabels": labels}, "template": pod}})
        self.scale(20)
        until("events", lambda: self.api.items(f"{CORE}/default/events", "fieldSelector=reason=Scheduled"))
        return "20 pods are scheduled, and events are stored"

    def creates_and_watches(self) -> str:
        path = self.new_maps("timed")
        feed, names = Feed(self.api, path), [f"map-{number}" for number in range(self.objects)]

        def timed_create(name: str) -> tuple[float, float]:
            sent = time.monotonic()
            self.create_map(path, name)
            return sent, time.monotonic()

        with ThreadPoolExecutor(WRITERS) as pool:
            times = list(pool.map(timed_create, names))
        feed.await_exactly(set(names))
        rate = len(names) / (max(done for _, done in times) - times[0][0])
        creates = spread([done - sent for sent, done in times])
        events = spread([feed.added[name] - sent for name, (sent, _) in zip(names, times, strict=True)])
        total, count = (self.api.metric(f"etcd_request_duration_seconds_{it}", '"create"', "configmaps") for it in ("sum", "count"))
        return f"{rate:.0f} creates/s took {creates}, of which {total / count * 1000:.1f} ms in the store on average; events came after {events}"

    def lists(self) -> str:
        path, seconds = f"{CORE}/timed/configmaps", []
        for number in range(20):
            # The cache sees no event for this write, so only a report of progress shows that it is up to date.
            self.create(CORE, {"metadata": {"name": f"other-{number}"}})
            began = time.monotonic()
            self.api.raw("GET", path)
            seconds.append(time.monotonic() - began)
        self.check_list(path)
        self.check_list(path, "limit=100")
        if self.store.is_etcd:
            return f"a list of {self.objects} took {spread(seconds)}"
        reads = partial(self.api.metric, "apiserver_watch_cache_consistent_read_total", "configmaps")
        require(reads('success="true"', 'fallback="false"') >= 20 and not reads('fallback="true"'), "lists were not served from the cache")
        streamed = set()
        for event in self.api.watch(path, "sendInitialEvents=true&allowWatchBookmarks=true&resourceVersionMatch=NotOlderThan"):
            if event["type"] != "ADDED":
                break
            streamed.add(name_of(event["object"]))
        require(streamed == self.kept[path], f"a streamed list has {len(streamed)} objects")
        return f"a list of {self.objects} took {spread(seconds)}, from the cache; paged and streamed lists are whole"

    def survives_killed_leaders_and_compactions(self) -> str:
        path, is_over = self.new_maps("faults"), threading.Event()
        waits: list[float] = []
        loads = partial(self.api.metric, "apiserver_watch_cache_initializations_total")
        feed, loads_before = Feed(self.api, path), loads()
        old = self.api.call("GET", path)["metadata"]["resourceVersion"]

        def write(writer: int) -> None:
            while not is_over.wait(0.02):
                began = time.monotonic()
                self.create_map(path, f"map-{writer}-{len(waits)}")
                waits.append(time.monotonic() - began)

        with ThreadPoolExecutor(WRITERS) as pool:
            writers = [pool.submit(write, writer) for writer in range(WRITERS)]
            try:
                for replicas in (30, 10, 40):
                    (leader := self.store.leader()).kill()
                    self.scale(replicas)
                    leader.start()
                    self.store.await_health()
                until("a compaction", lambda: "has been compacted" in self.store.etcdctl("get", "key", "--rev", old).stderr)
            finally:
                is_over.set()
        for writer in writers:
            writer.result()
        feed.await_exactly(self.kept[path])
        self.check_list(path)
        # A cache is loaded again if its watch resumes from before a compaction. That happens with etcd too.
        return f"{len(waits)} creates were each watched once, and the slowest took {max(waits):.2f} s; {loads() - loads_before:.0f} caches were reloaded"

    def restarts_with_large_objects(self) -> str:
        path = self.new_maps("large")
        for number in range(self.large):
            self.create_map(path, f"map-{number}", LARGE_BYTES)
        for process in [*self.plane.controllers, self.plane.api_server, *self.store.nodes]:
            process.kill()
        began = time.monotonic()
        for node in self.store.nodes:
            node.start()
        self.start_control_plane()
        until("the cache of config maps", lambda: self.api.raw("GET", f"{CORE}/default/configmaps?resourceVersion=0"))
        took = time.monotonic() - began
        for kept in self.kept:
            self.check_list(kept)
        self.scale(25)
        return f"with {self.large} objects of 1 MB, lists were served again after {took:.1f} s, and all are whole"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, required=True, help="the directory that has kube-apiserver and its fellows")
    parser.add_argument("--store", type=Path, required=True, help="the program `tidemark`, or one that is called `etcd`")
    parser.add_argument("--out", type=Path, required=True, help="where the logs are kept, and the data while it runs")
    parser.add_argument("--objects", type=int, default=2000, help="how many objects of 1 KB are timed")
    parser.add_argument("--large", type=int, default=64, help="how many objects of 1 MB there are at the restart")
    parser.add_argument("--no-faults", action="store_true", help="only time creates, watches and lists")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    for log in args.out.glob("*.log"):
        log.unlink()
    with tempfile.TemporaryDirectory(dir=args.out.resolve()) as data, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        store = Store(args.store, Path(data), Path(memory), args.out)
        plane = ControlPlane(args.programs, store, Path(data), args.out)
        trial = Trial(store, plane, args.objects, args.large)
        steps: list[Callable[[], str]] = [trial.starts_and_schedules_pods, trial.creates_and_watches, trial.lists]
        if not args.no_faults:
            steps += [trial.survives_killed_leaders_and_compactions, trial.restarts_with_large_objects]
        try:
            for step in steps:
                print(f"{args.store.name} {step.__name__.replace('_', ' ')}: {step()}", flush=True)
        finally:
            for process in [*plane.controllers, plane.api_server, *store.nodes]:
                process.kill()


if __name__ == "__main__":
    main()
