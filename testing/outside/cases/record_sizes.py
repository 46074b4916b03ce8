"""The recorders with even numbers of voters, changes of members under power cuts, disks that lie, wrong clocks, threads that poll,
and kills during a large transfer. `RECORD_SEED` and `SOAK` work as in second_recorder.py.
`FLUSH_MILLIS=30` delays each flush by up to so long. `NEVER_YIELD=1` hides from the nodes that the machine is crowded, so that they go on polling."""
import functools, itertools, mmap, os, time
from cases import case
from etcd import encode
from rig import background, each, insist, now, sh, until
from .record import ALL_FAULTS, CRASHES, Machine
from .second_recorder import Soak
from .record_reboots import Rollbacks

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
int usleep(unsigned);
enum { DAY, MONOTONIC, BOOT, LIES, HONEST, POLLS };
static long none[6];
static volatile long *knobs = none;
__attribute__((constructor)) static void begin(void) { knobs = mmap(0, 48, 3, MAP_SHARED, open(getenv("KNOBS"), O_RDWR | O_CLOEXEC), 0); }
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
static struct timespec moved(struct timespec t, long by) {
    if (t.tv_sec > 9000000000) return t;
    long n = t.tv_sec * 1000000000 + t.tv_nsec + by;
    return n < 0 ? (struct timespec){0, 1} : (struct timespec){n / 1000000000, n % 1000000000};
}
int clock_gettime(clockid_t id, struct timespec *t) {
    REAL(clock_gettime);
    int result = real(id, t);
    *t = moved(*t, id == CLOCK_REALTIME ? knobs[DAY] : id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_RAW ? knobs[MONOTONIC]
                   : id == CLOCK_BOOTTIME ? knobs[MONOTONIC] + knobs[BOOT] : 0);
    return result;
}
int clock_nanosleep(clockid_t id, int flags, const struct timespec *t, struct timespec *left) {
    REAL(clock_nanosleep);
    struct timespec due = moved(*t, !flags ? 0 : -knobs[id == CLOCK_REALTIME ? DAY : MONOTONIC]);
    return real(id, flags, &due, left);
}
long syscall(long n, long a, long b, long c, long d, long e, long f) {
    REAL(syscall);
    struct timespec due;
    if (n == SYS_futex && (b & 127) == FUTEX_WAIT_BITSET && d)
        due = moved(*(struct timespec *)d, -knobs[b & FUTEX_CLOCK_REALTIME ? DAY : MONOTONIC]), d = (long)&due;
    return real(n, a, b, c, d, e, f);
}
int sched_yield(void) {
    REAL(sched_yield);
    static __thread char name[16];
    if (!name[0]) pthread_getname_np(pthread_self(), name, 16);
    knobs[POLLS] += !strcmp(name, "sender");
    return getenv("NEVER_YIELD") ? 0 : real();
}
/* After HONEST more flushes, it skips LIES in a hundred. */
static int lies(void) {
    if (getenv("FLUSH_MILLIS")) usleep(rand() % (1000 * atoi(getenv("FLUSH_MILLIS"))));
    return knobs[LIES] > rand() % 100 && __sync_fetch_and_sub(&knobs[HONEST], 1) <= 0;
}
int fsync(int fd) { REAL(fsync); return lies() ? 0 : real(fd); }
int fdatasync(int fd) { REAL(fdatasync); return lies() ? 0 : real(fd); }
"""
DAY, MONOTONIC, BOOT, LIES, HONEST, POLLS = range(6)


class OddMachine(Machine):
    """Its clocks can be moved while it runs, and its disk can skip a share of its flushes."""

    def __init__(self, rig, name, *args, **flags):
        if not (library := rig.root / "odd.so").exists():
            (rig.root / "odd.c").write_text(SHIM)
            sh("gcc", "-O1", "-shared", "-fPIC", "-o", library, rig.root / "odd.c", "-ldl")
        (path := rig.root / f"knobs-{name}").write_bytes(bytes(48))
        with open(path, "r+b") as file:
            self.knobs = memoryview(mmap.mmap(file.fileno(), 48)).cast("q")
        self.program = ["env", f"KNOBS={path}", f"LD_PRELOAD={library} {os.environ['SHIM']}"]
        super().__init__(rig, name, *args, **flags)

    def start(self, *command):
        plain, self.wrapper = self.wrapper, self.wrapper + self.program
        super().start(*command)
        self.wrapper = plain

    def power_off(self):
        super().power_off()
        self.knobs[LIES] = 0


class Odd(Soak):
    machine = OddMachine

    def harm(self):
        getattr(self, self.rng.choice(self.steps))()

    def compare_disks(self):
        super().compare_disks()
        self.compare_rows()
        if {"reshape", "scramble"} & {*self.steps}:  # they assume that every node votes
            self.record.isolations.clear()

    def anything(self):
        self.episode(ALL_FAULTS if self.nodes[0].layers else CRASHES)

    def power(self):
        began, self.unpowered = now(), set()
        for fault in self.rng.choices(CRASHES + ["cut_power"] * 8, k=self.rng.randint(1, 5)):
            nodes = self.leader_first()[::self.rng.choice((1, -1))]
            self.strike(fault, nodes[:self.rng.randint(1, len(nodes))])
            time.sleep(self.rng.choice((0, 0.05, 0.3, 0.8, 2)))
        self.end_episode(began)

    def lie(self):
        """A bare majority takes writes that one of its disks only pretends to flush, or loses in a rollback. That node then meets the others."""
        began, nodes, self.unpowered = now(), self.leader_first()[::self.rng.choice((1, -1))], set()
        holders, behind = nodes[:self.majority], nodes[self.majority:]
        victim, lies = holders.pop(self.rng.randrange(len(holders))), self.rng.random() < 0.7
        self.strike("cut_off", behind)
        self.strike(self.rng.choice(("pause", "pause", "kill", "revive")), behind)
        if lies:
            victim.knobs[LIES] = self.rng.choice((100, 100, 99, 70))
            self.damaged.add(victim)
            self.note(victim, "lies", victim.knobs[LIES])
            self.crossed["lies"] += 1
        else:
            self.snapshot(victim)
        self.expect_service([victim, *holders])
        time.sleep(self.rng.uniform(0.2, 4))
        if self.rng.random() < 0.3:
            self.strike(self.rng.choice(("restart", "move_leader")), [victim])
            time.sleep(1)
        self.strike("cut_off", holders)
        self.strike("cut_power" if lies else "roll_back", [victim])
        with self.change("reconnect", victim, behind):
            self.blocked = {pair for pair in self.blocked if {*pair} & {*holders}}
            self.set_firewall()
        self.strike("revive", [victim, *behind])
        self.must_wait([victim, *behind], 2)
        self.end_episode(began)

    def fib(self):
        """One disk skips some flushes, perhaps while its node starts or fetches a state, and then loses power. Its hash must be the others'."""
        n = self.rng.choice(self.nodes)
        if self.rng.random() < 0.4:
            self.strike(fault := self.rng.choice(("kill", "terminate", "wipe", "lose_state")), [n])
            time.sleep(self.rng.choice((0, 4)) * (fault == "kill"))
        n.knobs[LIES] = self.rng.choice((100, 99, 95, 70, 30))
        self.damaged.add(n)
        self.note(n, "lies", n.knobs[LIES])
        self.crossed["lies"] += 1
        self.lift_faults()
        time.sleep(self.rng.uniform(0.1, self.rng.choice((1, 5))))
        self.strike("cut_power", [n])
        self.heal()
        revision = insist(n.etcd.put, "probe", "x").revision()
        hashes = {it.one(2) for it in each(lambda it: it.etcd.call("Maintenance/HashKV", encode((1, revision))), self.nodes) if it}
        self.require(len(hashes) <= 1, "the hashes differ")

    def clocks(self):
        for _ in range(self.rng.randint(1, 4)):
            n = self.leader_first()[self.rng.choice((0, 0, 0, -1))]
            knob = self.rng.choice(self.knobs)
            seconds = self.rng.choice((0.26, 0.4, 0.9, 1.5, 5, 60, 3600, 86400 * 30))
            self.note("clock", knob, "of", n, "moves by", seconds)
            n.knobs[knob] += int(seconds * 1e9) * (self.rng.choice((1, -1, 100, -100)) if knob == DAY else 1)
            self.crossed["jumps"] += 1
            time.sleep(self.rng.choice((0.1, 0.5, 2)))
        self.crashes() if self.rng.random() < 0.4 else self.heal()

    def suspend(self):
        """Some machines stand still, and so do their monotonic clocks. Others may fail meanwhile."""
        nodes = self.leader_first()[::self.rng.choice((1, 1, -1))]
        count = self.rng.choice((1, 1, self.majority, len(nodes) - 1))
        self.rng.random() < 0.4 and self.strike(self.rng.choice(("cut_some_links", "cut_off", "move_leader")), nodes[:1])
        self.strike("pause", nodes[:count])
        began = now()
        self.rng.random() < 0.5 and self.strike(self.rng.choice(("restart", "cut_off", "stutter")), nodes[count:][:self.rng.randint(1, 4)])
        for n in nodes[:count]:
            time.sleep(self.rng.choice((0.2, 0.9, 1.1, 1.4)))
            n.knobs[MONOTONIC] -= (lost := int((now() - began) * 1e9))
            n.knobs[BOOT] += lost
            n.knobs[DAY] -= lost * self.rng.randrange(2)
            self.strike("revive", [n])
            self.crossed["suspensions"] += 1
        self.heal()

    def reshape(self):
        """Members come and go, and each change is under way when a fault strikes."""
        members, gone, self.listed = self.leader_first(), [], {}
        def amid(method, request):
            faults = self.rng.choices("restart kill pause cut_off cut_off cut_some_links move_leader cut_power cut_power".split(), k=self.rng.randint(1, 3))
            faults.insert(self.rng.choice((0, 0, 1)), None)
            leader = next(n for n in self.leader_first() if n in members)
            for fault in faults:
                if fault:
                    self.strike(fault, list({*self.rng.sample(members, self.rng.choice((1, 1, len(members) // 2, len(members)))), *[leader] * self.rng.randrange(2)}))
                    time.sleep(self.rng.choice((0, 0, 0.1, 0.7)))
                else:
                    call = background(method) if callable(method) else background(leader.etcd.call, f"Cluster/{method}", request, 1)
                    time.sleep(self.rng.choice((0, 0.002, 0.01, 0.05)) if request else self.rng.uniform(0.1, 1.5))
            call.join()
            self.blocked.clear()
            self.set_firewall()
            self.revive(members)
        def settle():
            self.require(until(lambda: self.check_exits() or all((s := n.status()).get("ready") and not s["doubt"] for n in members), 60),
                         lambda: f"not settled: {[n.says() for n in members]}")
            self.ids |= {n: n.status().get("member_id") for n in members}
        self.change_members(members, "MemberList", bytes, lambda: True)
        for step in itertools.count():
            if step < 5 and len(members) > self.fewest and (not gone or self.rng.random() < 0.65):
                n = next(it for it in self.leader_first()[::self.rng.choice((1, -1))] if it in members)
                self.note("remove", n, "of", members)
                amid("MemberRemove", request := encode((1, self.listed[n.peer].one(1))))
                members.remove(n)
                gone.append(n)
                self.change_members(members, "MemberRemove", lambda: request, lambda: n.peer not in self.listed)
                settle()
                self.rng.random() < 0.5 and self.strike("kill", [n])
            elif gone:
                n = gone.pop(self.rng.randrange(len(gone)))
                self.note("add", n, "to", members, "empty:", is_empty := self.rng.random() < 0.5)
                n.wipe() if is_empty else n.stop()
                amid("MemberAdd", request := encode((1, f"http://{n.peer}")))
                self.change_members(members, "MemberAdd", lambda: request, lambda: n.peer in self.listed)
                n.flags["join"] = "true"
                n.start()
                members.append(n)
                amid(lambda: None, None)
                self.change_members(members, "MemberList", bytes, lambda: n.peer in self.listed and not self.listed[n.peer].one(5))
                settle()
            else:
                return self.heal()

    def seats(self):
        """{peer address: (id, is a learner)}, as the node that has applied most knows them."""
        statuses = each(Machine.status, [n for n in self.nodes if n.proc and not n.is_paused])
        latest = max(statuses, key=lambda s: s.get("committed_index", 0), default={})
        return {m["peer_address"]: (m["id"], m["learner"]) for m in latest.get("members") or []}

    def scramble(self):
        """Changes of members and faults, in any order and without waiting for any. Removed nodes run on. One disk may be emptied or rolled back.
        Once all nodes run and reach each other, every member must serve."""
        loser, loss = self.rng.choice(self.nodes), self.rng.choice(self.losses)
        kept = self.rng.sample([n for n in self.nodes if n.peer in self.seats()], self.fewest)
        loss == "roll_back" and self.snapshot(loser)
        faults = "restart kill terminate pause cut_off cut_some_links move_leader cut_power cut_power".split()
        steps = self.rng.choices(["change"] * 12 + ["lift"] * 3 + faults, k=self.rng.randint(4, 16))
        steps.insert(self.rng.randint(0, len(steps)), loss)
        for step in filter(None, steps):
            if step == "change":
                n, seats = self.rng.choice([n for n in self.nodes if n not in kept]), self.seats()
                method = "MemberAdd" if n.peer not in seats else "MemberPromote" if seats[n.peer][1] and self.rng.random() < 0.6 else "MemberRemove"
                request = encode((1, seats[n.peer][0])) if n.peer in seats else encode((1, f"http://{n.peer}"), (2, int(self.rng.random() < 0.2)))
                via = self.rng.choice([it for it in self.nodes if it.peer in seats] or self.nodes)
                self.note(method, n, "through", via, "of", len(seats))
                def change(via, method, request):
                    reply = via.etcd.call(f"Cluster/{method}", request, 1)
                    self.crossed["changes of members"] += bool(reply)
                    self.note(method, "->", reply and "done")
                background(change, via, method, request)
            elif step == "lift":
                self.lift_faults()
            else:
                nodes = self.leader_first() if self.rng.random() < 0.5 else self.rng.sample(self.nodes, len(self.nodes))
                self.strike(step, [loser] if step == loss else nodes[:self.rng.choice((1, 1, 1, 2, 3, len(nodes)))])
            time.sleep(self.rng.choice((0, 0.003, 0.02, 0.1, 0.3, 0.7)))
        self.lift_faults()
        def unwell():
            self.check_exits()
            seats = self.seats()
            members = [n for n in self.nodes if n.peer in seats]
            for n in members:
                seats[n.peer][1] and self.rng.choice(members).etcd.call("Cluster/MemberPromote", encode((1, seats[n.peer][0])), 1)
            def is_well(n):
                self.ids[n] = (s := n.status()).get("member_id")
                return s.get("ready") and not s["doubt"] and not any(m["learner"] for m in s["members"]) and n.etcd.put("probe", "x", 1)
            return [n for n in members if not is_well(n)] if members else self.nodes
        began = now()
        self.require(until(lambda: not unwell(), 40), lambda: self.note(*(f"\n{n.says()} {n.status()}" for n in self.nodes)) or f"stuck: {[n.says() for n in unwell()]}")
        self.crossed["slowest scramble, s"] = max(self.crossed["slowest scramble, s"], round(now() - began))
        self.note("all is well:", [*self.seats()])
        for loss in self.losses_at(kept[0]):
            if loss[1] > (known := max((last for _, last in self.record.losses), default=0)):
                self.record.losses.append(loss := (max(loss[0], known + 1), loss[1]))
                self.require(self.mode == "relaxed", f"a strict cluster reports the loss of {loss}")
                self.order("loss", *loss)
                self.told += 1

    def order(self, *words):
        """Before the load stops, every node becomes a member again."""
        if words == ("stop",) and "scramble" in self.steps:
            time.sleep(6)  # a change that timed out may still take effect
            self.listed = {}
            for n in self.nodes:
                members = [it for it in self.nodes if it.peer in self.seats()]
                self.change_members(members, "MemberAdd", lambda: encode((1, f"http://{n.peer}")), lambda: n.peer in self.listed)
                self.change_members(members, "MemberPromote", functools.partial(encode, (1, self.listed[n.peer].one(1))),
                                    lambda: n.peer in self.listed and not self.listed[n.peer].one(5))
        super().order(*words)


@case("soak-scrambled-strict", mode="strict", fewest=1, losses=[None])
@case("soak-scrambled-relaxed", mode="relaxed", fewest=1, losses=[None])
@case("soak-scrambled-disks-strict", mode="strict", fewest=5, losses=["wipe", "roll_back", "roll_back"], count=7)
@case("soak-scrambled-disks-relaxed", mode="relaxed", fewest=5, losses=["wipe", "roll_back", "roll_back"], count=7)
def scrambled(rig, fewest, losses, **fixed):
    """As soak, under a light load, while members are added, promoted and removed amid faults and without any waiting."""
    run = Odd(rig, **dict(users=False, faults="all", count=4, load=dict(callers=4, bulk=120, watchers=2, long=0, big=0)) | fixed)
    run.steps, run.fewest, run.losses, run.back_up = ["scramble"], fewest, losses, lambda: None
    return run.soak(seconds())


def seconds():
    return int(os.environ.get("RECORD_SECONDS", 60))


def odd(rig, steps, knobs=(), **fixed):
    """As soak, with an even number of voters, changes of members amid faults, disks that lie, or clocks that jump."""
    rig.has_wrong_clocks = DAY in knobs
    run = Odd(rig, **dict(users=False, faults="all") | fixed)
    run.steps, run.knobs, run.fewest = steps.split(), knobs, 2
    return run.soak(seconds())


for mode in ("strict", "relaxed"):
    case(f"soak-2-{mode}", count=2, mode=mode, steps="power")(odd)
    for count in (4, 6):
        case(f"soak-{count}-{mode}", count=count, mode=mode, steps="power power lie rebuild")(odd)
        case(f"soak-members-{count}-{mode}", count=count, mode=mode, steps="reshape")(odd)
    case(f"soak-skipped-flushes-{mode}", count=3, mode=mode, steps="fib")(odd)
    case(f"soak-suspended-{mode}", mode=mode, faults="crashes", steps="suspend suspend suspend clocks", knobs=[DAY, MONOTONIC])(odd)
    for count in (3, 5):
        case(f"soak-lies-{count}-{mode}", count=count, mode=mode, steps="lie lie lie power")(odd)
case("soak-time-of-day", faults="crashes", steps="clocks clocks rebuild", knobs=[DAY])(odd)
case("soak-jumping-clocks", faults="crashes", steps="clocks clocks clocks rebuild", knobs=[DAY, MONOTONIC, MONOTONIC, BOOT])(odd)


class Polling(Rollbacks):
    machine = OddMachine


@case("record-polling-strict", mode="strict")
@case("record-polling-relaxed", mode="relaxed")
def polling(rig, mode):
    """As record-rollback-5-strict, at a rate at which the threads poll, and with all other faults. It needs ten cores."""
    run = Polling(rig, 5, mode, megabytes=900, segment_size="16MiB", log_retain="64MiB", background_rate=None, memory_limit="768MiB", history_retention="5s")
    run.ways_out = itertools.cycle(run.rng.sample(("one more", "adopt", "all"), 3))
    def reboot():
        time.sleep(2)
        run.forget()
        time.sleep(2)
        mode == "strict" and run.black_out()
    run.play(ALL_FAULTS, "--rate=21000 --workload=small --keys=50000 --connections=30 --threads=2", between=reboot)
    run.crossed["polls by senders"] = sum(n.knobs[POLLS] for n in run.nodes)
    return run.verdict()


@case("record-large-transfer")
def large_transfer(rig):
    """As record-3-strict, while a node fetches a state of 400 MB, and it, its donors and the leader are killed or lose power."""
    run = Rollbacks(rig, 3, "strict", megabytes=1800, memory_limit="256MiB", history_retention="5s")
    run.back_up = lambda: None
    def fetch():
        until(lambda: "/s" in run.benches[0][0].read_text(), 30)
        n, *others = run.rng.sample(run.nodes, 3)
        run.strike(fault := run.rng.choice(("wipe", "lose_state", "kill", "pause")), [n])
        time.sleep(6 * (fault in ("kill", "pause")))
        run.lift_faults()
        for _ in range(8):
            if until(lambda: n.status().get("transfer"), 2, 0.02):
                time.sleep(run.rng.uniform(0, run.rng.choice((0.1, 1))))
                run.crossed["faults in a transfer"] += 1
                if run.rng.random() < 0.6:
                    run.strike(run.rng.choice(("kill", "cut_power", "cut_power")), [n])
                else:
                    run.strike(run.rng.choice(("kill", "kill", "reset_connections", "move_leader")), run.rng.sample(others, run.rng.randint(1, 2)))
                run.lift_faults()
            else:
                break
        run.heal()
        revision = insist(n.etcd.put, "probe", "x").revision()
        hashes = {it.one(2) for it in each(lambda it: it.etcd.call("Maintenance/HashKV", encode((1, revision)), 20), run.nodes) if it}
        run.require(len(hashes) <= 1, "the hashes differ")
    run.play([], "--rate=2500 --big=0.03 --keys=100000 --cold-keys=150000 --preload=150000 --connections=9", between=lambda: rig.armed and fetch(), is_calm=False)
    return run.verdict()
