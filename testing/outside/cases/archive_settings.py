"""S3 stores and their settings, copies of an archive, and exports as people edit them."""
import contextlib
import datetime
import hashlib
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import urllib.parse
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from cases import case
from etcd import put_op, txn
from rig import Bystanders, Node, Rig, background, control, endpoints, insist, premise, require, sell, serving, sh, start, until

URL = "s3://ledger/prod"
Answer = tuple[int, bytes]
Done = subprocess.CompletedProcess[str]


def error(status: int, code: str, message: str) -> Answer:
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


class Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def serve(self) -> None:
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path, _, query = self.path.partition("?")
        self.key, self.query = urllib.parse.unquote(path).lstrip("/").partition("/")[2], dict(urllib.parse.parse_qsl(query, True))
        status, body = self.server.rule(self) or self.server.answer(self)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", f'"{hashlib.md5(self.body or body).hexdigest()}"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def log_message(self, *_: object) -> None:
        pass


class Bucket(ThreadingHTTPServer):
    """A small S3 server on loopback, with one bucket. `rule` may answer first. Every later program gets its address, and made-up keys."""

    def __init__(self, rule: Callable[[Request], Answer | None] = lambda _: None, certificate: tuple[Path, Path] | None = None) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.rule, self.objects = rule, dict[str, bytes]()
        if certificate:
            (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(*certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.url = f"http{'s' * bool(certificate)}://127.0.0.1:{self.server_port}"
        for name in [it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")]:
            del os.environ[name]
        os.environ |= dict(AWS_ENDPOINT_URL=self.url, AWS_ACCESS_KEY_ID="made-up-key", AWS_SECRET_ACCESS_KEY="made-up-secret")
        background(self.serve_forever)

    def handle_error(self, *_: object) -> None:
        pass

    def answer(self, it: Request) -> Answer:
        if "list-type" in it.query:
            prefix = it.query.get("prefix", "")
            names = sorted(name for name in list(self.objects) if name.startswith(prefix))
            folders = {name[:name.index("/", len(prefix)) + 1] for name in names if "delimiter" in it.query and "/" in name[len(prefix):]}
            rows = [f"<Contents><Key>{name}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                    for name in names if not name.startswith(tuple(folders))]
            rows += [f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>" for name in sorted(folders)]
            return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()
        if it.command in ("POST", "DELETE"):
            names = re.findall("<Key>(.*?)</Key>", it.body.decode()) or [it.key]
            for name in names:
                self.objects.pop(name, None)
            return 200, f"<DeleteResult>{''.join(f'<Deleted><Key>{name}</Key></Deleted>' for name in names)}</DeleteResult>".encode()
        if it.command == "PUT" and "If-None-Match" in it.headers:
            return (200, b"") if self.objects.setdefault(it.key, held := bytearray(it.body)) is held else error(412, "PreconditionFailed", "It exists.")
        if it.command == "PUT":
            self.objects[it.key] = it.body
            return 200, b""
        return (200, bytes(self.objects[it.key])) if it.key in self.objects else error(404, "NoSuchKey", "There is no such key.")


def run(rig: Rig, *argv: object, seconds: int = 60) -> Done:
    try:
        done = subprocess.run([rig.binary, *map(str, argv)], capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        done = subprocess.CompletedProcess(argv, 124, "", f"it has not ended after {seconds} s")
    print(*argv, "->", done.returncode, done.stdout[-600:], done.stderr[-900:])
    return done


def words(done: Done) -> str:
    return (done.stdout + done.stderr).strip()[-400:]


def back_up(rig: Rig, nodes: list[Node], url: object = URL, *more: object, seconds: int = 60) -> Done:
    return run(rig, "backup", url, "--endpoints", endpoints(nodes), "--work-dir", rig.root, *more, seconds=seconds)


def last_revision(rig: Rig, url: object = URL) -> int:
    done = run(rig, "archive", "status", url, "--json")
    return done.returncode == 0 and json.loads(done.stdout)["last_revision"] or 0


def is_archived(rig: Rig, node: Node, url: object = URL, seconds: int = 20) -> bool:
    revision = insist(node.etcd.put, "last", "x").revision()
    return until(lambda: last_revision(rig, url) >= revision, seconds, 0.5)


def alarm(node: Node) -> str:
    code, text = node.http("/status")
    return code == 200 and (json.loads(text)["archive"] or {}).get("alarm") or ""


def certificate(rig: Rig, name: str, *more: object) -> tuple[Path, Path]:
    files = rig.root / f"{name}.pem", rig.root / f"{name}.key"
    sh("openssl", "req", "-x509", "-nodes", "-days", 2, "-subj", f"/CN={name}", "-out", files[0], "-keyout", files[1], *more)
    return files


def export(rig: Rig, url: object, *more: object) -> Done:
    return run(rig, "export", url, "--prefix", "slot/", "--work-dir", rig.root, *more)


def deleted_slots(rig: Rig, count: int) -> tuple[Node, Path, int]:
    """A node whose slots have been deleted by mistake, its archive, and the revision before that."""
    [node] = rig.cluster(1, archive=(url := rig.root / "archive"))
    for first in range(0, count, 100):
        insist(node.etcd.call, "KV/Txn", txn(*(put_op(f"slot/{first + i:06}", "v" * 200) for i in range(100))))
    before = insist(node.etcd.delete, "slot/").revision() - 1
    control(is_archived(rig, node, url), "not archived")
    return node, url, before


def slots(node: Node) -> int:
    return len(insist(node.etcd.get, "slot/").rows())


@case("reports4-backup-to-a-store-that-lists-nothing")
def lists_nothing(rig: Rig) -> str:
    """The endpoint is pasted with the bucket's name in it (disarmed: without), so objects land under one more folder, and listings
    miss them. A backup that succeeds must be found with the same settings."""
    bucket, nodes = Bucket(), rig.cluster(1)
    sell(nodes[0])
    os.environ["AWS_ENDPOINT_URL"] = bucket.url + "/ledger" * rig.armed
    if (done := back_up(rig, nodes)).returncode in (1, 2) and rig.armed:
        return f"it is refused: {words(done)}"
    require(done.returncode == 0, words(done))
    read = export(rig, URL)
    require(len(read.stdout.splitlines()) == 50, f"`backup` said \"{done.stdout.strip()}\", but `export` says: {words(read)}")
    return "the backup is found"


@case("reports4-second-backup-to-a-store-that-lists-nothing")
def lists_nothing_twice(rig: Rig) -> str:
    """The same, on the next night. The backup of 50 keys must end, in one way or the other."""
    bucket, nodes = Bucket(), rig.cluster(1)
    sell(nodes[0])
    os.environ["AWS_ENDPOINT_URL"] = bucket.url + "/ledger" * rig.armed
    back_up(rig, nodes)
    require((done := back_up(rig, nodes, seconds=150)).returncode in (0, 1, 2), words(done))
    return "it ends"


@case("reports4-slow-copy-of-a-live-archive")
def slow_copy(rig: Rig) -> str:
    """An archive is copied to another site as rsync does it: all names first, and then the files. Its base takes 30 s on the link.
    Sales go on meanwhile (disarmed: not). The copy must restore what the archive had at the start."""
    url, copy = rig.root / "archive", rig.root / "copy"
    nodes = rig.cluster(3, archive=url)
    sell(nodes[0])
    control(back_up(rig, nodes, url).returncode == 0 and is_archived(rig, nodes[0], url), "not archived")
    time.sleep(2)
    names = sorted(it.relative_to(url) for it in url.rglob("*") if it.is_file())
    with Bystanders(nodes * rig.armed):
        time.sleep(30)
        for name in names:
            (copy / name).parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(url / name, copy / name)
    read = export(rig, copy)
    require(len(read.stdout.splitlines()) == 50, f"the copy has the base and the runs, but: {words(read)}")
    return "the copy restores"


@case("reports4-endpoint-with-one-slash")
def one_slash(rig: Rig) -> str:
    """The endpoint is typed as http:/HOST (disarmed: with two slashes). The node must archive, refuse to start, or raise its alarm, and not panic."""
    os.environ["AWS_ENDPOINT_URL"] = Bucket().url.replace("//", "/" if rig.armed else "//")
    [node] = start(rig.nodes(1, archive=URL))
    control(until(lambda: node.exited() or node.has_started(), 20), node.says)
    if node.exited():
        require(rig.armed and "AWS_ENDPOINT_URL" in node.log.read_text(), node.says)
        return "it is refused"
    rig.found([node])
    sell(serving([node])[0])
    require(is_archived(rig, node, seconds=15) or alarm(node), "nothing is archived, and there is no alarm")
    return "it archives, or says why not"


@case("reports4-put-back-of-a-cut-export")
def cut_export(rig: Rig) -> str:
    """An export of 30,000 keys to a file ends early, since its terminal hangs up (disarmed: not). `put-back` must not call that file a success."""
    node, url, before = deleted_slots(rig, count := 30_000)
    with open(file := rig.root / "deleted.jsonl", "wb") as out:
        printing = subprocess.Popen(["env", "--default-signal=HUP", rig.binary, "export", url, "--prefix", "slot/", "--until", str(before),
                                     "--work-dir", rig.root], stdout=out)
    control(until(lambda: file.stat().st_size > 100_000, 60, 0.001), "it prints nothing")
    if rig.armed:
        printing.send_signal(signal.SIGHUP)
    premise(printing.wait(60) or not rig.armed, "it had ended already")
    done = run(rig, "put-back", file, "--endpoints", node.address)
    require(slots(node) == count or (rig.armed and (done.returncode or done.stderr)), f"{slots(node)} of {count} are back, with exit status 0: {words(done)}")
    return words(done)


@case("reports4-store-with-a-self-signed-certificate")
def self_signed(rig: Rig) -> str:
    """The store's certificate is made by a plain `openssl req -x509` (disarmed: with CA:FALSE), and given in SSL_CERT_FILE.
    curl trusts it, and the members must too."""
    files = certificate(rig, "store", "-newkey", "rsa:2048", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-addext", f"basicConstraints=critical,CA:{'TRUE' if rig.armed else 'FALSE'}")
    bucket = Bucket(certificate=files)
    os.environ["SSL_CERT_FILE"] = str(files[0])
    sh("curl", "-fsS", "--cacert", files[0], f"{bucket.url}/ledger?list-type=2")
    [node] = rig.cluster(1, archive=URL)
    require(is_archived(rig, node, seconds=10), lambda: f"nothing is archived: {alarm(node)[-120:]}")
    return "it archives"


@case("reports4-empty-session-token")
def empty_token(rig: Rig) -> str:
    """A file of variables has `AWS_SESSION_TOKEN=` beside lasting keys (disarmed: not). The store refuses an empty token. The cluster must archive."""
    Bucket(lambda it: error(400, "InvalidArgument", "X-Amz-Security-Token") if it.headers.get("x-amz-security-token") == "" else None)
    os.environ |= {"AWS_SESSION_TOKEN": ""} if rig.armed else {}
    [node] = rig.cluster(1, archive=URL)
    require(is_archived(rig, node, seconds=10), lambda: f"nothing is archived: {alarm(node)[-120:]}")
    return "it archives"


@case("reports4-bucket-with-object-lock")
def object_lock(rig: Rig) -> str:
    """The bucket has a default retention (disarmed: none), so it takes a put only with a checksum. The cluster must archive,
    or its alarm must name the setting that helps."""
    def rule(it: Request) -> Answer | None:
        lacks_checksum = it.command == "PUT" and not any(name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in it.headers)
        return error(400, "InvalidRequest", "With Object Lock, a put needs Content-MD5 or x-amz-checksum-") if lacks_checksum and rig.armed else None
    Bucket(rule)
    [node] = rig.cluster(1, archive=URL)
    require(is_archived(rig, node, seconds=10) or "AWS_CHECKSUM_ALGORITHM" in alarm(node), lambda: f"nothing is archived: {alarm(node)[-120:]}")
    return "it archives, or says what to set"


@case("reports4-until-with-the-zone-of-strftime")
def strftime_zone(rig: Rig) -> str:
    """The time has its seconds and its zone, as `date +%FT%T%z` prints them: +0100 (disarmed: +01:00). It must be understood."""
    [node] = rig.cluster(1, archive=(url := rig.root / "archive"))
    sell(node)
    time.sleep(2)
    moment = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=1))).strftime("%Y-%m-%dT%H:%M:%S")
    time.sleep(1)
    insist(node.etcd.delete, "slot/")
    control(is_archived(rig, node, url) and is_archived(rig, node, url), "not archived")
    done = export(rig, url, "--until", moment + ("+0100" if rig.armed else "+01:00"))
    require(len(done.stdout.splitlines()) == 50, words(done))
    return "it is understood"


@case("reports4-export-saved-by-powershell")
def powershell(rig: Rig) -> str:
    """An export is saved as UTF-16 (disarmed: UTF-8), as `ssh ... > FILE` does in Windows PowerShell. It must be put back, or the error must say UTF-16."""
    node, url, before = deleted_slots(rig, 100)
    text = export(rig, url, "--until", before).stdout.replace("\n", "\r\n")
    (file := rig.root / "deleted.jsonl").write_bytes(text.encode("utf-16" if rig.armed else "utf-8"))
    done = run(rig, "put-back", file, "--endpoints", node.address)
    require(slots(node) == 100 or "UTF-16" in done.stderr, words(done))
    return words(done)
