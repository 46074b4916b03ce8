"""The recorder, with what a reboot can do to a disk: a block-level rollback, and a power cut in the middle of an election."""
import itertools, json, subprocess, time
from cases import case
from etcd import encode
from rig import background, each, now, sh, until
from .record import FS_FREEZE, FS_THAW, Machine, Run, ioctl, retry


class Rollbacks(Run):
    def snapshot(self, n):
        """Copies the blocks of a running node's disks at one instant. A rollback to it keeps every inode."""
        ioctl(drive := n.layers[0][1], FS_FREEZE)
        for image, _ in n.layers[1:]:
            sh("cp", "--sparse=always", image, self.rig.root / f"snapshot-{image.name}")
        ioctl(drive, FS_THAW)

    def roll_back(self, victims):
        n, = victims
        self.cut_power(victims)
        if not self.rig.armed:
            return
        for image, at in n.layers[1:]:
            retry("umount", at)
            sh("cp", "--sparse=always", self.rig.root / f"snapshot-{image.name}", image)
            sh("sync", image)
            n.mount(image, at)
        self.record.rollbacks.append((self.ids[n], now()))
        self.record.wipes.append((self.nodes.index(n), now()))
        self.crossed["rollbacks"] += 1

    def strike(self, fault, victims):
        with self.change(fault, victims):
            getattr(self, fault)(victims)
        self.crossed["faults"] += 1

    def must_wait(self, nodes, seconds):
        """They are a bare majority with a rebooted node among them, so they count as no majority."""
        since = now()
        time.sleep(seconds)
        self.check_exits()
        self.record.isolations += [(self.nodes.index(n), since, now()) for n in nodes]

    def forget(self):
        """A bare majority takes writes, and the disk of one of them is rolled back to before those. It then meets only the nodes
        that never saw them. Half of the time, the former leader is among these, and has been paused."""
        began, nodes, self.unpowered = now(), self.leader_first(), set()
        if self.rng.random() < 0.5:
            nodes.reverse()
        behind, holders = nodes[:self.majority - 1], nodes[self.majority - 1:]
        victim = holders.pop(self.rng.randrange(len(holders)))
        self.strike("cut_off", behind)
        self.strike(self.rng.choice(("pause", "pause", "kill")), behind)
        self.snapshot(victim)
        self.expect_service([victim, *holders])
        time.sleep(self.rng.uniform(0.2, 1.5))
        self.strike("cut_off", holders)
        self.strike("roll_back", [victim])
        with self.change("reconnect", victim, behind):
            self.blocked = {pair for pair in self.blocked if {*pair} & {*holders}}
            self.set_firewall()
        self.strike("revive", [victim, *behind])
        self.must_wait([victim, *behind], 3)
        self.end_episode(began)

    def adopt(self, nodes):
        self.require(until(lambda: any("--adopt" in n.http("/readyz")[1] for n in nodes), 30), lambda: f"no advice: {[n.says() for n in nodes]}")
        with self.change("adopt", nodes):
            for n in nodes:
                self.require(self.rig.recover(n, "--adopt"), f"recover --adopt refused {n}")
            self.revive(nodes)
        self.expect_service(nodes)
        self.crossed["adoptions"] += 1

    def black_out(self):
        """All lose power, and a bare majority returns. One more then does, or the operator adopts their disks.
        Or one of their disks has been rolled back, and all return."""
        began, nodes, self.unpowered = now(), self.rng.sample(self.nodes, len(self.nodes)), set()
        way_out, first, cluster = next(self.ways_out), nodes[:self.majority], until(nodes[0].status, 30)["cluster_id"]
        exposures = lambda: first[0].log.read_text(errors="replace").count("this disk is an old copy")
        exposures_before = exposures()
        if way_out == "all":
            self.snapshot(first[0])
            time.sleep(self.rng.uniform(0.2, 1.5))
        self.strike("cut_power", nodes)
        if way_out == "all":
            self.strike("roll_back", first[:1])
        self.strike("revive", first)
        self.must_wait(first, 3)
        if way_out == "one more":
            self.strike("revive", [nodes[self.majority]])
            self.expect_service(nodes[:self.majority + 1])
        elif way_out == "adopt" and not any(n.etcd.put("probe", "x", 1) for n in first):  # if they serve, the record shows it
            self.adopt(first)
        elif way_out == "all" and len(nodes) == 3:
            # A disk that has been exposed is no third voter, so the other two may have to be adopted. Nothing else excuses a wait.
            self.strike("revive", nodes[2:])
            if not until(lambda: all(n.serves() for n in nodes[1:]), 30) and exposures() > exposures_before:
                self.adopt(nodes[1:])
        self.end_episode(began)
        self.require(until(nodes[0].status, 30)["cluster_id"] == cluster, "the cluster has another id")


def rollbacks(rig, count, mode):
    """As record-3-strict, while one disk at a time is rolled back to a snapshot of its blocks, and all nodes lose power. No write may
    be lost. A bare majority with a rebooted node must answer nothing. It must serve with one node more, or after `recover --adopt`."""
    run = Rollbacks(rig, count, mode, megabytes=500, memory_limit="256MiB")
    run.ways_out = itertools.cycle(run.rng.sample(("one more", "adopt", "all"), 3))
    def reboot():
        run.forget()
        mode == "strict" and run.black_out()
    run.play([], "--rate=1000 --keys=5000 --connections=15", seconds=60, between=reboot, is_calm=False)
    return run.verdict()


for count, mode in ((3, "strict"), (5, "strict"), (5, "relaxed")):
    case(f"record-rollback-{count}-{mode}", count=count, mode=mode)(rollbacks)


class Elections(Run):
    def ask_all(self, nodes):
        statuses = [(now(), s.sub(1).one(2), s.one(6), s.one(4)) for s in each(lambda n: n.etcd.call("Maintenance/Status", b"", 0.05), nodes) if s]
        self.record.polls += statuses
        return statuses

    def interrupt_election(self):
        """Cuts all power as soon as a node names a new term, or leads it, and reads the terms and votes that the disks have kept."""
        began, (leader, *others), self.unpowered = now(), self.leader_first(), set()
        term, needs_winner = max(s[2] for s in until(lambda: self.ask_all(self.nodes), 30)), self.rng.random() < 0.7
        with self.change("election"):
            if self.rng.random() < 0.5:
                self.kill([leader])
            else:
                background(leader.etcd.call, "Maintenance/MoveLeader", encode((1, self.ids[others[0]])), 1)
            until(lambda: any(s[2] > term and (s[1] == s[3] or not needs_winner) for s in self.ask_all(others)), 5, 0)
        with self.change("cut_power", self.nodes):
            for n in self.nodes:
                n.proc and n.proc.kill()
            each(Machine.drop_unflushed_writes, self.nodes)
            each(Machine.reboot, self.nodes)
            self.unpowered = set(self.nodes)
        disks = {self.ids[n]: json.loads(subprocess.run([self.rig.binary, "inspect", n.dir, "--json"], capture_output=True).stdout) for n in self.nodes}
        self.record.ballots.append((now(), {member: (disk["term"], disk["vote"]) for member, disk in disks.items()}))
        self.note(self.record.ballots[-1][1])
        self.crossed["faults"] += 2
        self.end_episode(began)


def votes(rig, count, mode):
    """As record-3-strict, while all power is cut in the middle of elections. Each disk must hold every term that its node has named,
    and every vote that it held before. A majority of the disks must hold a vote for the last leader, or a later term."""
    run = Elections(rig, count, mode, megabytes=500, memory_limit="256MiB")
    run.record.voters = count
    run.play([], "--rate=500 --keys=5000 --connections=15", between=lambda: rig.armed and run.interrupt_election(), is_calm=False)
    return run.verdict()


for count, mode in ((5, "strict"), (3, "relaxed")):
    case(f"record-votes-{count}-{mode}", count=count, mode=mode)(votes)
