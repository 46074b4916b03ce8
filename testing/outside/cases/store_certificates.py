"""Which certificates of a store on loopback are accepted."""
import os, socket, ssl, subprocess
from rig import Rig, require, sh
from cases import case


@case("store-certificates")
def certificates(rig: Rig) -> str:
    """A TLS mock shows each certificate. A request must arrive only behind those that are trusted, current and for its name."""
    os.chdir(rig.root)
    sh("mount", "-ttmpfs", "tmpfs", "/dev/shm")  # faketime names its semaphore by its pid, which other cases have too
    def make(name, cn="x", san="IP:127.0.0.1", by=None, is_ca=False, at=None, more=()):
        sh(*(["faketime", at] if at else []), *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split(), "-subj", f"/CN={cn}",
           "-keyout", f"{name}.key", "-out", f"{name}.pem", "-addext", f"basicConstraints=critical,CA:{str(is_ca).upper()}",
           *(["-addext", f"subjectAltName={san}"] if san else []), *(["-CA", f"{by}.pem", "-CAkey", f"{by}.key"] if by else []), *(x for it in more for x in ("-addext", it)))
        return name
    def is_accepted(shown, trusted, chain, version):
        open("chain.pem", "w").write("".join(open(f"{it}.pem").read() for it in (shown, *chain)))
        context, got = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
        context.maximum_version = version
        context.load_cert_chain("chain.pem", f"{shown}.key")
        listener = socket.create_server(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        env = os.environ | dict(AWS_ENDPOINT_URL=url, AWS_ENDPOINT_URL_S3=url, AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up", NO_PROXY="127.0.0.1", AWS_CA_BUNDLE=f"{trusted}.pem")
        if rig.binary == os.environ.get("LAST_BINARY"):
            env["SSL_CERT_FILE"] = env["AWS_CA_BUNDLE"]
        tool = subprocess.Popen([rig.binary, "archive", "status", "s3://bucket/a"], env=env)
        listener.settimeout(20)
        connection = listener.accept()[0]
        try:
            got = context.wrap_socket(connection, server_side=True).recv(100)
        except OSError as e:
            print(shown, e)
        tool.kill(), tool.wait(), listener.close()
        return bool(got)
    make("ca", "ca", None, is_ca=True), make("ca2", "ca2", None, is_ca=True), make("oldca", "oldca", None, is_ca=True, at="2020-01-01")
    make("pinned", "elsewhere", "DNS:elsewhere.invalid"), make("leaf", "leaf", "DNS:elsewhere.invalid", by="ca")
    make("narrow", "narrow", None, is_ca=True, more=["nameConstraints=critical,permitted;IP:10.0.0.0/255.0.0.0"])
    make("oldmid", "oldmid", None, "ca", True, "2020-01-01")
    table = [(True, make("signed", by="ca"), "ca"), (True, make("own", is_ca=True), "own"), (True, make("own-cn", "127.0.0.1", None, is_ca=True), "own-cn"),
             (False, make("stranger", is_ca=True), "own"), (False, make("other-ca", by="ca2"), "ca", "ca2"), (False, "signed", "no-such-file"),
             (False, make("wrong-name", san="IP:127.0.0.2", by="ca"), "ca"), (False, make("signed-cn", "127.0.0.1", None, "ca"), "ca"),
             (False, make("expired", by="ca", at="2020-01-01"), "ca"), (False, make("own-expired", at="2020-01-01"), "own-expired"),
             (False, make("own-future", at="2035-01-01"), "own-future"), (False, make("own-wrong", san="IP:127.0.0.2"), "own-wrong"),
             (False, make("own-cn-beside-names", "127.0.0.1", "DNS:elsewhere.invalid"), "own-cn-beside-names"), (False, make("own-cn-wrong", "127.0.0.2", None), "own-cn-wrong"),
             (False, make("by-a-leaf", by="leaf"), "ca", "leaf"), (False, make("by-an-expired-intermediate", by="oldmid"), "ca", "oldmid"),
             (False, make("for-clients", by="ca", more=["extendedKeyUsage=clientAuth"]), "ca"), (False, make("outside-constraints", by="narrow"), "narrow"),
             (False, make("own-for-clients", more=["extendedKeyUsage=clientAuth"]), "own-for-clients"),
             (False, make("by-a-trusted-non-authority", by="pinned"), "pinned"), (False, make("by-an-expired-authority", by="oldca"), "oldca")]
    wrong = [f"{shown} {'refused' if wanted else 'accepted'} ({version.name})" for wanted, shown, trusted, *chain in table for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3)
             if is_accepted(shown, trusted, chain, version) != wanted]
    require(not wrong, wrong)
    return f"{len(table)} certificates"
