"""Checks deploy/compose.yaml and deploy/kubernetes.yaml as far as that can be done without a container engine.

Usage: containers.py TIDEMARK PROGRAMS. Run it through `make containers`, which gives it namespaces of its own.
"""

import json
import os
import re
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

import sandbox
from processes import ControlPlane, Store, until
from sandbox import Container, Spec, run, shell

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
AS_OPERATOR = "--cacert /tmp/client-ca.pem --cert /tmp/operator.pem --key /tmp/operator.key"
# The zone of each machine.
ZONES = "aaaaabbcc"


def volume(name: str, tmpfs_options: str) -> Path:
    path = Path("volumes", name).resolve()
    path.mkdir(parents=True)
    run("mount", "-t", "tmpfs", "-o", tmpfs_options, "tmpfs", path)
    return path


def compose_specs(programs: Path) -> list[Spec]:
    shell("""
        deploy/make-certificates certificates $(for n in {1..5}; do echo n$n=n$n,127.0.0.$n; done)
        chmod -R a+rX certificates/n?
    """)
    project = json.loads(run(programs / "docker-compose", "-f", "deploy/compose.yaml", "config", "--format", "json"))
    # A new named volume gets the owner of the image's directory.
    as_in_image = {"o": "mode=0700,uid=" + sandbox.USER.replace(":", ",gid=")}
    specs = []
    for name, service in project["services"].items():
        if name == "runtime":
            continue
        mounts = {path: volume(name + path, "mode=1777") for path in service["tmpfs"]}
        for mount in service["volumes"]:
            source = mount["source"]
            if mount["type"] == "volume":
                source = volume(source, project["volumes"][source].get("driver_opts", as_in_image)["o"])
            mounts[mount["target"]] = Path(source)
        specs.append(Spec(name, name, ["serve"], service["environment"], mounts, [service["healthcheck"]["test"][1:]]))
    return specs


def scheduled_pods(programs: Path, binary: Path, work: Path) -> list[Any]:
    """Applies the manifest to a control plane that has nine machines in three zones."""
    store = Store(binary, work / "store", work / "store-memory", work / "store")
    (work / "store").mkdir()
    plane = ControlPlane(programs, store, work, work)
    kubectl = f"{programs}/kubectl --kubeconfig kubeconfig --cache-dir cache -n tidemark"
    store.start()
    plane.api_server.start()
    until("the API server", lambda: shell(f"{kubectl} get --raw /readyz 2>&1 || true") == "ok")
    for controller in plane.controllers:
        controller.start()
    room = {"cpu": "16", "memory": "64Gi", "pods": "110"}
    for number, zone in enumerate(ZONES):
        labels = {"kubernetes.io/hostname": f"m{number}", "topology.kubernetes.io/zone": zone}
        machine = {"metadata": {"name": f"m{number}", "labels": labels}, "status": {"capacity": room}}
        shell(f"{kubectl} create -f - <<<'{json.dumps({'apiVersion': 'v1', 'kind': 'Node'} | machine)}'")
    shell(f"""
        {kubectl} apply --warnings-as-errors -f deploy/kubernetes.yaml
        for n in {{1..5}}; do
          deploy/make-certificates certificates n$n=n$n-0.peers.tidemark.svc,127.0.0.$n
          {kubectl} create secret generic n$n --from-file certificates/n$n
        done
    """)

    def all_five() -> list[Any] | None:
        pods = [pod for pod in json.loads(shell(f"{kubectl} get pods -o json"))["items"] if "nodeName" in pod["spec"]]
        return pods if len(pods) == 5 else None

    disk = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
    for number in range(10):
        offered = {"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": f"v{number}"}, "spec": disk}
        shell(f"{kubectl} create -f - <<<'{json.dumps(offered)}'")
    pods = until("five scheduled pods", all_five)
    machines = {int(pod["spec"]["nodeName"][1:]) for pod in pods}
    assert sorted(Counter(ZONES[number] for number in machines).values()) == [1, 2, 2], machines
    for process in [*plane.controllers, plane.api_server, *store.nodes]:
        process.kill()
    return pods


def pod_specs(pod: Any) -> Spec:
    """Does the kubelet's part: it expands the variables, and makes the volumes."""
    name, spec = pod["metadata"]["name"], pod["spec"]
    member = pod["metadata"]["labels"]["member"]
    (container,) = spec["containers"]
    variables: dict[str, str] = {}

    def expand(text: str) -> str:
        return re.sub(r"\$\((\w+)\)", lambda reference: variables[reference[1]], text)

    for variable in container["env"]:
        variables[variable["name"]] = expand(variable.get("value", member))
    group = spec["securityContext"]["fsGroup"]
    volumes = {}
    for wanted in spec["volumes"]:
        path = volumes[wanted["name"]] = volume(f"{name}/{wanted['name']}", f"mode=2775,gid={group}")
        if secret := wanted.get("secret"):
            shell(f"install -g {group} -m {secret['defaultMode']:o} certificates/{secret['secretName']}/* {path}")
    own = {key.read_text() for key in Path("certificates", member).glob("*.key")}
    assert {key.read_text() for path in volumes.values() for key in path.rglob("*.key")} == own
    return Spec(
        name,
        f"{spec['hostname']}.{spec['subdomain']}.{pod['metadata']['namespace']}.svc",
        [expand(argument) for argument in container["args"]],
        variables,
        {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]},
        [container[probe]["exec"]["command"] for probe in ["livenessProbe", "readinessProbe"]],
    )


def try_cluster(nodes: list[Container], *, is_scraped: bool) -> None:
    first = nodes[0]
    shell(f"install -m 644 certificates/{{client-ca.pem,operator.*}} {first.spec.mounts['/tmp']}")

    def as_operator(command: str, node: Container) -> str:
        done = first.execute(f"{command} --endpoints https://{node.spec.host}:2379 {AS_OPERATOR}".split())
        assert done.returncode == 0, done
        return done.stdout

    for node in nodes:
        node.process.start()
    assert not first.passes_probes()
    as_operator("tidemark init", first)
    until("ready nodes", lambda: all(node.passes_probes() for node in nodes))
    as_operator("etcdctl put slot/1 ada", first)
    members = as_operator("etcdctl member list", first)
    other = nodes[1].spec.host
    for command in [
        f"etcdctl --endpoints https://{other}:2379 --cacert /tmp/client-ca.pem get slot/1",
        f"etcdctl --endpoints http://{other}:2379 get slot/1",
    ]:
        assert first.execute(command.split()).returncode != 0, command
    metrics = first.execute(["curl", f"http://{other}:2381/metrics"])
    assert ("tidemark_" in metrics.stdout) == is_scraped, metrics

    for node in nodes:
        running = node.process.running
        assert running
        running.terminate()
        assert running.wait(60) == 0
        node.process.start()
        until("a start after a stop", node.passes_probes)
        node.process.kill()
        node.process.start()
        until("a start after a kill", node.passes_probes)
        assert as_operator("etcdctl get slot/1", node) == "slot/1\nada\n"
        assert any(node.spec.mounts["/run/tidemark"].rglob("*.mark")), "the runtime directory is not in use"
    assert as_operator("etcdctl member list", first) == members
    for node in nodes:
        node.process.kill()


def main() -> None:
    assert os.getpid() == 1, __doc__
    binary, programs = (Path(argument).resolve() for argument in sys.argv[1:])
    work = Path(tempfile.gettempdir(), "tidemark-containers")
    work.mkdir(exist_ok=True)
    # The mounts and the processes end with their namespaces.
    run("mount", "-t", "tmpfs", "tmpfs", work)
    os.chdir(work)
    shutil.copytree(DEPLOY, "deploy")
    sandbox.create_network()
    try:
        try_cluster(sandbox.create(compose_specs(programs), 10, binary, work), is_scraped=False)
        print("compose.yaml: five nodes serve only clients with certificates, and keep their ids through restarts")
        pods = scheduled_pods(programs, binary, work)
        print("kubernetes.yaml: five restricted pods are scheduled on five machines in three zones")
        nodes = sandbox.create([pod_specs(pod) for pod in pods], 20, binary, work)
        print("kubernetes.yaml: each pod has only its own keys")
        try_cluster(nodes, is_scraped=True)
        assert all(any(node.spec.mounts["/var/lib/tidemark-machine"].iterdir()) for node in nodes), "a record is missing"
        print("kubernetes.yaml: five nodes serve only clients with certificates, and keep their ids through restarts")
    except Exception:
        print(shell("tail -n 8 *.log || true"))
        raise


if __name__ == "__main__":
    main()
