"""Runs a container's command as a process, with the user, the mounts and the network that the container would have.

The image's files are this machine's /usr and the `tidemark` under test. The caller must be root, in mount and network
namespaces of its own.
"""

import os
import re
import shlex
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from processes import Process

DOCKERFILE = (Path(__file__).parents[2] / "Dockerfile").read_text()
USER = re.findall(r"^USER (.*)", DOCKERFILE, re.M)[0]
IMAGE_VARIABLES = dict(re.findall(r"^ENV (\w+)=(.*)", DOCKERFILE, re.M))
NETWORK = "10.99.0"


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def shell(script: str) -> str:
    return run("bash", "-euc", script)


@dataclass
class Spec:
    """What a compose file or a manifest says of one container."""

    name: str
    host: str
    arguments: list[str]
    variables: dict[str, str]
    # From the path in the container to the directory outside.
    mounts: dict[str, Path]
    probes: list[list[str]]


class Container:
    def __init__(self, spec: Spec, number: int, hosts: str, binary: Path, root: Path) -> None:
        self.spec = spec
        for name in ["etc", "opt"]:
            (root / name).mkdir(parents=True)
        for name in ["bin", "lib", "lib64"]:
            (root / name).symlink_to(f"usr/{name}")
        shutil.copy(binary, root / "opt/tidemark")
        (root / "etc/hosts").write_text(hosts)
        run("mount", "--bind", root, root)
        for inside, outside in ({name: Path(name) for name in ["/usr", "/proc", "/sys", "/dev"]} | spec.mounts).items():
            os.makedirs(f"{root}{inside}")
            run("mount", "--bind", outside, f"{root}{inside}")
        run("mount", "-o", "remount,bind,ro", root)

        network = root.with_suffix(".net")
        network.touch()
        shell(f"""
            unshare --net={network} ip link add name eth0 type veth peer name node{number} netns {os.getpid()}
            ip link set node{number} master switch up
            nsenter --net={network} ip address add {NETWORK}.{number}/24 dev eth0
            nsenter --net={network} ip link set eth0 up
            nsenter --net={network} ip link set lo up
        """)
        variables = {"PATH": "/opt:/usr/bin"} | IMAGE_VARIABLES | spec.variables
        self.enter = shlex.split(f"nsenter --net={network} setpriv --no-new-privs chroot --userspec={USER} {root} env -i")
        self.enter += [f"{name}={value}" for name, value in variables.items()]
        self.process = Process(root.with_suffix(".log"), [*self.enter, "tidemark", *spec.arguments])

    def execute(self, command: list[str]) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.enter + command, capture_output=True, text=True)

    def passes_probes(self) -> bool:
        return all(self.execute(probe).returncode == 0 for probe in self.spec.probes)


def create_network() -> None:
    shell("ip link set lo up; ip link add name switch up type bridge")


def create(specs: list[Spec], first_number: int, binary: Path, work: Path) -> list[Container]:
    numbered = list(enumerate(specs, first_number))
    hosts = "127.0.0.1 localhost\n" + "".join(f"{NETWORK}.{number} {spec.host}\n" for number, spec in numbered)
    return [Container(spec, number, hosts, binary, work / spec.name) for number, spec in numbered]
