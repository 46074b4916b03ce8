"""The recorder with users on, and with leases, past revisions and changing rights in one run."""
import copy
import itertools
import math
import os
import re

from etcd import Client
from rig import Failed, background, control, insist

from cases import case

from . import rights
from .record import ALL_FAULTS
from .record_leases import Leases
from .record_past import PastReaders
from .record_profiles import full_rate


class AllFeatures(Leases, PastReaders):
    """The recorded clients, the load and the backups are root's. Three more users lose and regain their rights."""

    def start_clients(self, *options):
        self.tokens, self.anonymous, self.tenures = rights.set_up(self.nodes[0]), [n.etcd for n in self.nodes], []
        os.environ.update(RECORD_TOKEN=self.tokens["root"], TIDEMARK_USER="root:secret")
        for n in self.nodes:
            n.etcd = Client(n.address)
            insist(n.etcd.get, "any")
        super().start_clients(*options)
        self.users = [background(self.be_user, user) for user in rights.USERS]

    def be_user(self, user):
        """A change whose outcome is unknown could take effect at any time, so the user then goes on with other keys."""
        for number in itertools.takewhile(lambda _: not self.stopping.wait(0.5), itertools.count()):
            keys = f"user/{user}-{number}"
            record = rights.Record(self.anonymous, self.tokens | {keys: self.tokens[user]})
            background(lambda it: self.stopping.wait() and it.over.set(), record)
            callers = [background(record.use, keys, n) for n in self.nodes]
            callers.append(background(record.use, "nobody", self.nodes[(len(user) + number) % len(self.nodes)]))
            for n in self.nodes:
                background(record.watch, keys, n)
            record.change_rights(keys, user)
            record.over.set()
            for thread in callers:
                thread.join()
            self.tenures.append(record)

    def read_everything(self):
        control(all(thread.is_alive() for thread in self.users), "a user failed: see case.log")
        super().read_everything()
        for thread in self.users:
            thread.join()
        self.stored = insist(self.nodes[0].etcd.get, "user/").rows() | insist(self.nodes[0].etcd.get, "nobody/").rows()

    def judge_rights(self, tenures):
        return [sum(counts) for counts in zip(*(rights.judge(it, self.stored, self.seed) for it in tenures))]

    def notices(self, field, forge):
        """Whether the record of the rights fails once that field is forged."""
        forgeries = [copy.copy(it) for it in self.tenures]
        for it in forgeries:
            setattr(it, field, forge(it))
        try:
            self.judge_rights(forgeries)
        except Failed:
            return True
        return False

    def verdict(self):
        without, with_right = self.judge_rights(self.tenures)
        events = sum(len(it.events) for it in self.tenures)
        self.crossed.update({"changes of rights": sum(len(it.periods) for it in self.tenures), "calls without the right": without,
                             "calls with it": with_right, "users' events": events})
        summary = super().verdict()
        control(min(without, with_right) > 200 and events, f"too few rights were judged: {summary}")
        for right in (False, True):
            control(self.notices("periods", lambda it: [(user, right, 0, math.inf) for user, *_ in it.periods]), "forged rights pass")
        control(self.notices("denied_puts", lambda _: list(self.stored)), "a forged denial passes")
        return summary


@case("record-all-features")
def all_features(rig):
    """As record-5-strict, with users on, and with the clients and checks of record-leases-5-strict, record-past-5-strict and
    rights-under-faults all at once."""
    run = AllFeatures(rig, 5, "strict", memory_limit="256MiB")
    run.play(ALL_FAULTS, "--rate=1000 --keys=5000 --connections=15")
    return run.verdict()


@case("record-all-features-full-rate", runs_alone=True)
def all_features_at_full_rate(rig):
    """As record-all-features, with the load and the machines of record-full-rate: 40,000 writes/s, 16 idle cores and 30 GB.
    It says nothing unless the load was sent on time, and the cluster kept up with it for some seconds."""
    verdict, report = full_rate(rig, AllFeatures), (rig.out / "bench-0.log").read_text()
    seconds = sum(int(writes) > 39000 for writes in re.findall(r" s +(\d+) writes", report))
    verdict = f"{seconds} s had the full rate acknowledged, and {verdict}"
    control(seconds > 1, f"the machine is too slow: {verdict}")
    return verdict
