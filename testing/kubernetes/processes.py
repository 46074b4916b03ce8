"""Starts and stops a store of five nodes, and Kubernetes' control plane on top of it. Everything listens on loopback."""

import json
import os
import secrets
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

# Each run has a loopback address of its own, so that its ports are nobody else's.
HOST = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"
FIRST_PORT = 7300
NODES = 5
PATIENCE_SECONDS = 120
COMPACTION_SECONDS = 5

T = TypeVar("T")


def until(what: str, attempt: Callable[[], T | None]) -> T:
    """Repeats `attempt` until it returns something true. A refused or broken connection counts as not yet."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        try:
            if outcome := attempt():
                return outcome
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"gave up on {what}")


class Process:
    """A program that can be killed and started again. Its output is appended to a file."""

    def __init__(self, log: Path, program: Sequence[str | Path], **flags: object) -> None:
        self.log = log
        self.command = [*map(str, program), *(f"--{flag.replace('_', '-')}={value}" for flag, value in flags.items())]
        self.running: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        with self.log.open("ab") as log:
            self.running = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)

    def kill(self) -> None:
        if self.running:
            self.running.kill()
            self.running.wait()
            self.running = None


class Store:
    """Five nodes of Tidemark, or of etcd."""

    def __init__(self, binary: Path, data: Path, memory: Path, logs: Path) -> None:
        self.binary, self.is_etcd = binary, binary.name == "etcd"
        ports = range(FIRST_PORT + 1, FIRST_PORT + 1 + 3 * NODES)
        self.clients, peers, probes = ([f"{HOST}:{port}" for port in ports[kind::3]] for kind in range(3))
        scheme = "http://" if self.is_etcd else ""
        members = ",".join(f"n{node}={scheme}{peer}" for node, peer in enumerate(peers))
        self.nodes = []
        for node, (client, peer, probe) in enumerate(zip(self.clients, peers, probes, strict=True)):
            flags: dict[str, object] = {"name": f"n{node}", "data_dir": data / f"n{node}", "initial_cluster": members}
            if self.is_etcd:
                flags |= dict.fromkeys(["listen_client_urls", "advertise_client_urls"], scheme + client)
                flags |= dict.fromkeys(["listen_peer_urls", "initial_advertise_peer_urls"], scheme + peer)
            else:
                flags |= {"listen_client": client, "listen_peer": peer, "listen_http": probe, "runtime_dir": memory / f"n{node}"}
            self.nodes.append(Process(logs / f"n{node}.log", [binary] if self.is_etcd else [binary, "serve"], **flags))

    def start(self) -> None:
        for node in self.nodes:
            node.start()
        if not self.is_etcd:
            subprocess.run([self.binary, "init", "--endpoints", ",".join(self.clients)], check=True, stdout=subprocess.DEVNULL)
        self.await_health()

    def etcdctl(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = ["etcdctl", "--endpoints", ",".join(self.clients), *arguments]
        return subprocess.run(command, capture_output=True, text=True, env=os.environ | {"ETCDCTL_API": "3"})

    def await_health(self) -> None:
        until("the store's health", lambda: self.etcdctl("endpoint", "health").returncode == 0)

    def leader(self) -> Process:
        def find() -> Process | None:
            for answer in json.loads(self.etcdctl("endpoint", "status", "-w", "json").stdout or "[]"):
                if answer["Status"].get("leader") == answer["Status"]["header"]["member_id"]:
                    return self.nodes[self.clients.index(answer["Endpoint"])]
            return None

        return until("a leader", find)


class ControlPlane:
    """An API server, a scheduler and a controller manager. There are no kubelets, so pods are scheduled and never run."""

    def __init__(self, programs: Path, store: Store, data: Path, logs: Path) -> None:
        self.port, self.token = FIRST_PORT, secrets.token_hex()
        self.certificate = data / "apiserver.crt"
        key, tokens, config = data / "accounts.key", data / "tokens.csv", data / "kubeconfig"
        subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True, capture_output=True)
        tokens.write_text(f"{self.token},admin,admin,system:masters\n")
        cluster = {"server": f"https://{HOST}:{self.port}", "certificate-authority": str(self.certificate)}
        config.write_text(json.dumps({
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "admin", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
            "current-context": "test",
        }))
        self.api_server = Process(
            logs / "kube-apiserver.log",
            [programs / "kube-apiserver"],
            etcd_servers=",".join(f"http://{client}" for client in store.clients),
            etcd_compaction_interval=f"{COMPACTION_SECONDS}s",
            bind_address=HOST,
            advertise_address=HOST,
            # Kubernetes refuses to publish a loopback address as an endpoint.
            endpoint_reconciler_type="none",
            secure_port=self.port,
            cert_dir=data,
            token_auth_file=tokens,
            authorization_mode="RBAC",
            service_account_issuer="https://kubernetes.default.svc",
            service_account_key_file=key,
            service_account_signing_key_file=key,
            service_cluster_ip_range="10.0.0.0/24",
            disable_admission_plugins="TaintNodesByCondition",
        )
        common = {"kubeconfig": config, "secure_port": 0}
        self.controllers = [
            Process(logs / "kube-scheduler.log", [programs / "kube-scheduler"], **common),
            Process(
                logs / "kube-controller-manager.log",
                [programs / "kube-controller-manager"],
                # The second would add a config map of its own to every namespace.
                controllers="*,-nodelifecycle,-root-ca-cert-publisher",
                flex_volume_plugin_dir=data / "volumes",
                **common,
            ),
        ]
