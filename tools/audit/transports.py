"""NBD over TCP and TLS, and clients that make impossible requests or vanish in the middle of one."""

import random
import socket
import ssl
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import nbd
from cluster import require, until
from layers import zone_absent
from process import Process
from record import DISK_BYTES, MIB
from scenarios import scenario

PORT = 10809


def certify(t, name, issuer=None, *extensions):
    """Makes NAME.key and NAME.crt."""
    command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}".split()
    command += ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
    if issuer:
        command += ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"]
        extensions += ("basicConstraints=CA:FALSE",)
    subprocess.run(command + [f"-addext={text}" for text in extensions], cwd=t.dir, check=True, capture_output=True)


def tls_context(*certificate_and_key):
    """A client that accepts any server's certificate, so that only the server can refuse the connection."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if certificate_and_key:
        context.load_cert_chain(*certificate_and_key)
    return context


def listen_on_tcp(t, tls):
    """Restarts g1 with a TCP listener, moves the load to that, and returns its endpoint."""
    host, context = t["g1"]["address"], None
    lines = [f'listen = "{host}:{PORT}"']
    if tls:
        certify(t, "ca")
        certify(t, "server", "ca", f"subjectAltName=IP:{host}")
        certify(t, "client", "ca")
        lines += ["[nbd.tls]", 'certificate = "../server.crt"', 'key = "../server.key"', 'client_authority = "../ca.crt"']
        context = tls_context(t.dir / "client.crt", t.dir / "client.key")
    t.unload()
    with t.down("stop", ["g1"]), open(t["g1"]["command"][-1], "a") as configuration:
        print(*lines, sep="\n", file=configuration)
    endpoint = nbd.Tcp(host, PORT, context)
    t.load("g1", endpoint=endpoint)
    t.serves(1)
    return endpoint


def is_refused(action):
    try:
        action()
    except OSError:
        return True
    return False


def vanishing_client(t, endpoint, disk):
    """A client hangs up with writes unanswered and the last one half sent. None may land on what it writes next."""
    t.run("disk", "create", disk, "8M")
    for turn in range(1, 120):
        dying = nbd.Connection(endpoint, disk)
        for _ in range(random.randint(1, 40)):
            dying.send(nbd.WRITE, 0, 8192, b"\xff" * 8192)
        dying.send(nbd.WRITE, 4 * MIB, 8192, b"\xff" * random.choice((1, 4096, 8191)))
        if turn % 2:
            dying.link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        dying.link.close()
        successor, data = nbd.Connection(endpoint, disk), bytes([turn]) * 8192
        require(successor.request(nbd.WRITE, 0, 8192, data)[0] == 0, "a write failed")
        time.sleep(0.02)
        require(successor.request(nbd.READ, 0, 8192) == (0, data), "a dead connection's write landed on newer data")
        require(successor.request(nbd.READ, 4 * MIB, 8192) == (0, bytes(8192)), "half a request was carried out")
        successor.close()


def inject_faults_with_load_on(t, endpoint):
    t.allowed_errors.add("hangup")
    for word, ending in (("kill", "stop"), ("pause", "kill"), ("cut", "kill")):
        with zone_absent(t, word):
            t.serves(2)
            with t.down(ending, ["g1"]):
                pass
            t.serves(1)
            vanishing_client(t, endpoint, f"left-{word}")
        t.settle()


@scenario("--gateways 2 --lease 2s")
def nbd_over_tcp(t):
    inject_faults_with_load_on(t, listen_on_tcp(t, tls=False))
    exposed = t.dir / "exposed.toml"
    exposed.write_text(Path(t["g2"]["command"][-1]).read_text() + f'listen = "0.0.0.0:{PORT + 1}"\n')
    with t.down("stop", ["g2"]):
        refusal = subprocess.run([t.program, "gateway", "run", exposed], capture_output=True, text=True, timeout=30)
    says_why = all(words in refusal.stderr for words in (f"cannot serve NBD on 0.0.0.0:{PORT + 1}", "[nbd.tls]"))
    require(refusal.returncode != 0 and says_why, f"listening to the world without TLS gave {refusal}")


@scenario("--lease 2s")
def nbd_over_tls(t):
    endpoint = listen_on_tcp(t, tls=True)
    plain = nbd.Tcp(endpoint.host, PORT)
    certify(t, "other")
    certify(t, "impostor", "other")
    for credentials in ((), (t.dir / "impostor.crt", t.dir / "impostor.key"), (t.dir / "admin.pem",)):
        stranger = nbd.Tcp(endpoint.host, PORT, tls_context(*credentials))
        require(is_refused(lambda: nbd.Connection(stranger, "hot-1")), f"a disk was opened by showing {credentials}")
    for kind, body in ((nbd.LIST, b""), (nbd.INFO, nbd.naming("hot-1")), (nbd.GO, nbd.naming("hot-1"))):
        connection = nbd.Connection(plain, None)
        require(is_refused(lambda: connection.negotiate(nbd.option(kind, body))), f"option {kind} needs no TLS")
    connection = nbd.Connection(plain, None)
    connection.link.sendall(nbd.option(nbd.EXPORT_NAME, b"hot-1"))
    with suppress(OSError):
        require(nbd.receive(connection.link, 8) != struct.pack(">Q", DISK_BYTES), "EXPORT_NAME needs no TLS")

    def smuggle():
        """What is sent in the clear behind STARTTLS must not count as sent inside it."""
        connection = nbd.Connection(plain, None)
        connection.link.settimeout(2)
        connection.negotiate(nbd.option(nbd.STARTTLS) + nbd.option(nbd.GO, nbd.naming("hot-1")))
        nbd.receive(endpoint.tls.wrap_socket(connection.link), nbd.OPTION_REPLY.size)

    require(is_refused(smuggle), "an option was smuggled into TLS")
    inject_faults_with_load_on(t, endpoint)


@scenario()
def impossible_requests(t):
    """Each gets the error that docs/nbd.md names, changes nothing, and leaves the connection usable."""
    size, socket_path = 40 * MIB - 512, t["g1"]["socket"]
    t.run("disk", "create", "odd", size)
    disk, data = nbd.Connection(socket_path, "odd"), random.randbytes(size)
    for start, end in ((0, 1), (1, 32 * MIB + 1), (32 * MIB + 1, size)):
        require(disk.request(nbd.WRITE, start, end - start, data[start:end])[0] == 0, "a write failed")
    t.run("disk", "snapshot", "odd", "kept")
    snapshot = nbd.Connection(socket_path, "odd@kept")
    refusals = [(disk, 99, 0, 4096, nbd.EINVAL), (disk, nbd.READ, 0, 32 * MIB + 1, nbd.EINVAL)]
    for command, error in ((nbd.READ, nbd.EINVAL), (nbd.TRIM, nbd.EINVAL), (nbd.WRITE, nbd.ENOSPC)):
        refusals += [(disk, command, offset, 512, error) for offset in (size - 511, size, 1 << 63, (1 << 64) - 1)]
        refusals += [(disk, command, 0, 0, nbd.EINVAL)]
    refusals += [(snapshot, command, 0, 4096, nbd.EPERM) for command in (nbd.WRITE, nbd.TRIM, nbd.WRITE_ZEROES)]
    for connection, command, offset, length, expected in refusals:
        error, _ = connection.request(command, offset, length, b"x" * length * (command == nbd.WRITE))
        require(error == expected, f"command {command} for {length} bytes at {offset} gave {error}, not {expected}")
    with t.prompt():
        vanishing_client(t, socket_path, "left")
    with zone_absent(t, "kill"):
        for connection in (disk, snapshot):
            read = connection.request(nbd.READ, 0, 32 * MIB)[1] + connection.request(nbd.READ, 32 * MIB, size - 32 * MIB)[1]
            require(read == data, "a refused request changed the disk")
    t.run("disk", "remove", "odd@kept", "--yes")
    t.run("disk", "remove", "odd", "--yes", "--purge", "--force")
    t.run("disk", "create", "odd", size)
    for connection, expected in ((snapshot, data[:4096]), (disk, data[:4096])):

        def fails():
            try:
                error, read = connection.request(nbd.READ, 0, 4096)
            except OSError:
                return True
            require(error or read == expected, "a client of what was removed got wrong data")
            return error

        until("a client of what was removed is told so", fails, 20)
    with suppress(OSError):
        require(disk.request(nbd.WRITE, 0, 4096, b"x" * 4096)[0] == nbd.EIO, "a removed disk was written")
    require(is_refused(lambda: nbd.Connection(socket_path, "odd")), "a client of a removed disk reached its namesake")
    successor = nbd.Connection(socket_path, "odd", Process())
    require(successor.request(nbd.READ, 0, 8 * MIB) == (0, bytes(8 * MIB)), "a new disk shows what its namesake held")
