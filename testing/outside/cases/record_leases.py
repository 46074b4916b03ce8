"""The recorder, with clients that hold slots under leases. All of their times are from this machine's monotonic clock."""
import dataclasses, itertools, math, random, threading, time
from cases import case
from etcd import encode, span, txn
from rig import background, control, now, until
from . import record_clients as clients
from .record import ALL_FAULTS, CRASHES, SERVICE_LIMIT, Run

HOLDERS, SLOTS = 16, 12


@dataclasses.dataclass
class Hold:
    """One lease whose grant was acknowledged. It has a slot if its claim won, and two keys of its own."""
    id: int
    ttl: int
    promised: float  # it must last until then
    revoked: float = math.inf  # when a revocation was first sent
    alive: list = dataclasses.field(default_factory=list)  # when each call was sent that showed it alive
    gone: list = dataclasses.field(default_factory=list)  # (when it returned, what it was) for each call that showed it gone
    attached: float = math.inf  # when the put of its keys was acknowledged
    claim: tuple = None  # (slot, revision, when that was acknowledged)
    confirmed: bool = False  # a put has taken its booking off the lease


def put(key, lease=0):
    return encode((1, key), (2, "held"), (3, lease))


def violations(holds, listings, bookings):
    """`listings` has (sent, returned, {key: lease}) for each read of the leases' own keys. `bookings` are those at the end."""
    claims = sorted((h.claim, i) for i, h in enumerate(holds) if h.claim)
    taken = {i: later[2] for (earlier, i), (later, _) in itertools.pairwise(claims) if earlier[0] == later[0]}
    for i, h in enumerate(holds):
        alive, gone = list(h.alive), h.gone + [(taken.get(i), "another claim of its slot")] * (i in taken)
        for sent, returned, rows in listings:
            leases = [rows.get(f"own/{h.id}/{name}") for name in "ab"]
            if leases == [h.id, h.id]:
                alive.append(sent)
            elif leases != [None, None]:
                yield f"the keys of {h.id} have the leases {leases}"
            elif sent > h.attached:
                gone.append((returned, "a listing"))
        ended, witness = min(gone, default=(math.inf, None))
        if ended < min(h.promised, h.revoked):
            yield f"{witness} shows that {h.id} ended {h.promised - ended:.3f} s early"
        if max(alive, default=0) > ended:
            yield f"{h.id} is alive after {witness} showed it gone"
        if h.confirmed and f"booking/{h.id}" not in bookings:
            yield f"the confirmed booking {h.id} went with its lease"


class Leases(Run):
    def start_clients(self, *options):
        super().start_clients(*options)
        self.holds, self.listings, self.stopping = [], [], threading.Event()
        self.etcds = [clients.connect(n.address) for n in self.nodes]
        self.holders = [background(self.repeat, step, i) for i, step in enumerate([self.hold] * HOLDERS + [self.list_keys] * 2)]

    def repeat(self, step, number):
        rng = random.Random(f"{self.seed}.leases.{number}")
        while not self.stopping.wait(0.05):
            step(rng)

    def list_keys(self, rng):
        sent = now()
        if reply := rng.choice(self.etcds).get("own/", timeout=1):
            self.listings.append((sent, now(), {kv.one(1).decode(): kv.one(6) for kv in reply.subs(2)}))

    def hold(self, rng):
        def call(method, request):
            sent, reply = now(), rng.choice(self.etcds).call(method, request, 1)
            if not reply and reply.code == "NOT_FOUND":
                h.gone.append((now(), method))
            return sent, reply
        sent, granted = call("Lease/LeaseGrant", encode((1, ttl := rng.randint(2, 4))))
        if not granted:
            return
        self.holds.append(h := Hold(granted.one(2), ttl, sent + ttl))
        keys = f"own/{h.id}/a", f"own/{h.id}/b", f"booking/{h.id}"
        if call("KV/Txn", txn(*(encode((2, put(key, h.id))) for key in keys)))[1]:
            h.attached = now()
        slot = f"berth/{rng.randrange(SLOTS)}"
        if (reply := call("KV/Txn", txn(encode((2, put(slot, h.id))), if_absent=slot))[1]) and reply.one(2):
            h.claim = slot, reply.revision(), now()
        for _ in range(rng.randrange(4)):
            self.stopping.wait(rng.uniform(0, rng.choice((0.3, 0.3, ttl + 0.5))))
            sent, reply = call("Lease/LeaseKeepAlive", encode((1, h.id)))
            if reply and reply.one(3):
                h.promised = sent + ttl
                h.alive.append(sent)
            elif reply:
                h.gone.append((now(), "a renewal"))
        if rng.random() < 0.3 and h.attached < math.inf:
            h.confirmed = bool(call("KV/Put", put(keys[2]))[1])
        if rng.random() < 0.3:
            h.revoked = now()
            if call("Lease/LeaseRevoke", encode((1, h.id)))[1]:
                h.gone.append((now(), "its revocation"))

    def read_everything(self):
        control(all(thread.is_alive() for thread in self.holders), "a holder failed: see case.log")
        self.stopping.set()
        for thread in self.holders:
            thread.join()
        def has_none(method, request):
            return (reply := self.etcds[0].call(method, request)) and not reply.subs(2)
        self.require(until(lambda: has_none("Lease/LeaseLeases", b""), SERVICE_LIMIT), "some leases never end")
        for prefix in ("own/", "berth/"):
            self.require(until(lambda: has_none("KV/Range", span(prefix)), SERVICE_LIMIT), f"keys in {prefix} outlive their leases")
        self.bookings = self.require(until(lambda: self.etcds[0].get("booking/"), SERVICE_LIMIT), "a last read keeps failing").rows()
        super().read_everything()

    def verdict(self):
        found = list(violations(self.holds, self.listings, self.bookings))
        self.require(not found, lambda: f"{len(found)} violations: {found[:3]}")
        forgeries = [([dataclasses.replace(h, promised=h.promised + 1.5) for h in self.holds], self.listings, self.bookings),
                     ([dataclasses.replace(h, alive=[now()]) for h in self.holds], self.listings, self.bookings),
                     (self.holds, [(a, b, {k: v for k, v in rows.items() if k.endswith("a")}) for a, b, rows in self.listings], self.bookings),
                     (self.holds, self.listings, {})]
        control(all(any(violations(*forgery)) for forgery in forgeries), "a forged record of the leases passes")
        self.crossed.update({"leases": len(self.holds), "renewals": sum(len(h.alive) for h in self.holds),
                             "held slots": sum(bool(h.claim) for h in self.holds), "listings": len(self.listings)})
        return super().verdict()


def leases(rig, count, mode):
    """As record-3-strict, while clients hold slots under leases, and renew, confirm, revoke or leave them. No lease may end before its
    TTL has passed since its last acknowledged renewal was sent, and none may return. Its keys go together, a key that was taken off it
    stays, and every lease ends. A relaxed cluster keeps its power, because it could lose a grant."""
    run = Leases(rig, count, mode, megabytes=500, memory_limit="256MiB")
    run.play(ALL_FAULTS if mode == "strict" else [it for it in CRASHES if it != "crash_loop"], "--rate=1000 --keys=5000 --connections=15",
             between=lambda: time.sleep(2))
    return run.verdict()


for count, mode in ((3, "strict"), (5, "strict"), (3, "relaxed")):
    case(f"record-leases-{count}-{mode}", count=count, mode=mode)(leases)
