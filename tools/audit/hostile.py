"""A hypervisor that was broken into, and a guest whose kernel is hostile. Neither may harm the guests of the load.

Of the servers' own protocol this knows only the framing: a length, a version byte, and then numbers of varying length.
It learns the rest by keeping the messages that a node has answered, and changing those.
"""

import itertools
import multiprocessing
import os
import random
import re
import socket
import struct
import subprocess
import time
from contextlib import ExitStack, closing, contextmanager, suppress

import nbd
import vhost
from cluster import require, retry, until
from interface import first_block
from process import Process
from record import now
from scenarios import scenario
from security import PORT, credential, token
from transports import tls_context
from trial import DISKS
from vhost_scenarios import machines

EXTREMES = [2**bits + step for bits in (7, 8, 10, 16, 22, 31, 32, 63) for step in (-1, 0)] + [2**64 - 2] + [2**64 - 1] * 8
DATA_VERSION = 4
CONTROL_VERSION = 9  # under an earlier one, a node reads only requests without a provenance
SECRET = b"another tenant's secret".ljust(4096, b"!")


def frame(lane, numbers):
    body = bytearray([CONTROL_VERSION if lane == "control" else DATA_VERSION])
    for number in numbers:
        while number > 127:
            body.append(number & 127 | 128)
            number >>= 7
        body.append(number)
    return struct.pack("<I", len(body)) + body


def dial(address, lane, pem):
    context = tls_context(pem)
    context.set_alpn_protocols([f"paddock/{lane}/1"])
    link = context.wrap_socket(socket.create_connection((address, PORT), 5))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def draw(known, epoch):
    """A random new message, or a message that was answered before with one number changed."""

    def number():
        return random.choice((0, 0, 1, random.randrange(8), random.randrange(32), epoch, random.choice(EXTREMES)))

    if not known or random.random() < 0.3:
        return [number() for _ in range(random.choice((2, 3, 4, 4, 4, 6, 6, random.randint(5, 22))))]
    numbers = list(random.choice(known))
    numbers[random.randrange(len(numbers))] = random.choice((number(), random.choice(EXTREMES)))
    return numbers + [number() for _ in range(random.choice((0, 0, 0, 1, 3)))]


def attack(addresses, lane, pem, epoch, seed, answered, stolen):
    """Runs in a process of its own until it is ended. A node hangs up on a message that it cannot decode."""
    random.seed(seed)
    known = []
    while True:
        with suppress(OSError), closing(dial(random.choice(addresses), lane, pem)) as link:
            link.settimeout(0.05)
            while True:
                numbers = draw(known, epoch)
                link.sendall(frame(lane, numbers))
                with suppress(TimeoutError):
                    answer = link.recv(1 << 16)
                    if not answer:
                        break
                    answered.value += 1
                    stolen.value += SECRET[:32] in answer
                known = known[-999:] + [numbers]
                if random.random() < 0.05:
                    link.sendall(frame(lane, numbers) * 2000)
                    break
        time.sleep(0.001)


@contextmanager
def attackers(t, gateway):
    """Yields how many messages were answered on each lane, and how many answers held the secret."""
    context, addresses = multiprocessing.get_context("spawn"), [t[name]["address"] for name in t.nodes()]
    answered = {lane: context.Value("q", lock=False) for lane in ("data", "control")}
    stolen, epoch = context.Value("q", lock=False), t.ask("status")["epoch"]
    with ExitStack() as stack:
        for lane in ("data", "data", "control"):
            arguments = (addresses, lane, credential(t, gateway), epoch, random.getrandbits(32), answered[lane], stolen)
            attacker = context.Process(target=attack, args=arguments, daemon=True)
            attacker.start()
            stack.callback(attacker.join)
            stack.callback(attacker.kill)
        yield answered, stolen


def answers(answered):
    return {lane: count.value for lane, count in answered.items()}


def keep_a_secret(t):
    t.run("disk", "create", "secret", "8M")
    t.run("disk", "attach", "secret", "--to", "g1")
    first_block(t, "g1", "secret", SECRET)


@scenario("--nodes 3 --gateways 2")
def hostile_gateway(t):
    """Attacks with g2's credential, while g1's disks are written, coalesced and opened. Then g2 is revoked."""
    keep_a_secret(t)
    for disk in DISKS:
        t.run("disk", "attach", disk, "--to", "g1")
    t.run("disk", "create", "own", "8M")
    first_block(t, "g2", "own", b"o" * 4096)
    with attackers(t, "g2") as (answered, stolen), t.prompt():
        for turn in range(15):
            time.sleep(2)
            require(all(map(t.is_running, t.everybody())), "a gateway's message has ended a process")
            t.serves()
            t.run("disk", "snapshot", "secret", f"s{turn}")
            if turn:
                t.run("disk", "remove", f"secret@s{turn - 1}", "--yes")
            for name in ("secret", f"secret@s{turn}"):
                require(first_block(t, "g1", name) == SECRET, f"{name} was changed")
        counts = answers(answered)
        t.say(counts, "messages were answered")
        require(sum(counts.values()) > 100, "hardly a message was understood, so this shows nothing")
        require(not stolen.value, "a gateway has read a disk that is attached to another")
        # A replica may refuse a write of the generation before a snapshot. The honest g1 then owes a hint, and says so.
        status = t.ask("status")
        is_honest = all(
            exception["code"] == "WRITES_MISSED"
            and re.search(r"slots?; reported by (g1|n\d+)((, | and )(g1|n\d+))*$", exception["message"])
            for exception in status["exceptions"]
        )
        is_explained = status["health"] == "ok" or status["exceptions"]
        require(status["used_bytes"] < 2 << 30 and is_honest and is_explained, f"status believes a gateway: {status}")
        t.settle()
        # The wait has picked a healthy moment. These are not picked, and nothing is coalesced in them.
        for _ in range(10):
            t.serves(0.5)
            status = t.ask("status")
            require(status["used_bytes"] < 2 << 30 and status["health"] == "ok", f"status believes a gateway: {status}")
        # The counts vary widely, so a lane that has been unlucky gets more time.
        until("each lane has answered ten messages", lambda: min(answers(answered).values()) >= 10)
        t.run("credential", "revoke", "gateway", "g2", "--yes")
        t.serves(2)
        counts = answers(answered)
        t.serves(2)
        require(answers(answered) == counts, "a revoked gateway is still answered")
    with t.down("kill", ["g2"]):
        credential(t, "g2").unlink()
        t.run("credential", "issue", "gateway", "g2", t.dir / "g2/gateway.pem", "--authority", t.dir / "authority.pem")


@scenario("--nodes 3")
def gateway_named_like_a_node(t):
    """A gateway's token takes the name of a node that is yet to join. It must not gain that node's right to read."""
    keep_a_secret(t)
    t.run("disk", "snapshot", "secret", "kept")
    t.run("disk", "create", "public", "8M")
    folder, path = t.dir / "impostor", t.dir / "impostor.sock"
    t.run("join", "gateway", "--name", "n4", "--no-start", "--dir", folder, "--socket", path, typed=token(t, "--role", "gateway"))
    t.dev("add", "--nodes", 1)
    with open(t.dir / "impostor.log", "w") as log:
        impostor = subprocess.Popen([t.program, "gateway", "run", folder / "gateway.toml"], stderr=log)

    def steals(name):
        with suppress(OSError), closing(nbd.Connection(path, name)) as connection:
            connection.link.settimeout(5)
            return connection.request(nbd.READ, 0, 4096)[1] == SECRET

    try:
        until("the impostor listens or gives up", lambda: path.exists() or impostor.poll() is not None)
        for _ in range(10):
            require(not any(map(steals, ("secret", "secret@kept"))), "a gateway has read a disk that is attached to another")
            t.serves(0.5)
    finally:
        impostor.kill()
        impostor.wait()
    with t.down("kill", ["n4"]):
        pass


def usual_wait(t, since, until):
    """The median latency weighted by time: half of all waiting went to requests at least this slow.

    A plain median would hide a few long stalls.
    """
    waits = sorted((r.ended - r.began) / 1e9 for r in t.history().requests if since < r.began < until)
    half = sum(waits) / 2
    return next(wait for wait, total in zip(waits, itertools.accumulate(waits)) if total >= half)


def queue_long_chains(path, seconds):
    """Fills a queue with flushes that each have an indirect table of 65,535 descriptors, and reconnects if it is cut off."""
    depth, available, used, header, table, length = 128, 4096, 8192, 12288, 1 << 20, 65535
    file, memory = vhost.guest_memory(4 << 20)
    struct.pack_into("<IIQ", memory, header, 4, 0, 0)
    vhost.DESCRIPTOR.pack_into(memory, table, header, 16, vhost.NEXT, 1)
    for index in range(1, length):
        flags = vhost.DEVICE_WRITES | vhost.NEXT * (index < length - 1)
        vhost.DESCRIPTOR.pack_into(memory, table + 16 * index, header + 64, 1, flags, (index + 1) % length)
    words, kick, process = memoryview(memory).cast("H"), os.eventfd(0), Process()
    for index in range(depth):
        vhost.DESCRIPTOR.pack_into(memory, 16 * index, table, 16 * length, vhost.INDIRECT, 0)
        words[available // 2 + 2 + index] = index
    for _ in range(seconds):
        link = retry("the guest has its disk", lambda: vhost.dial(path, process, vhost.FEATURES | vhost.INDIRECT_TABLES))
        with closing(link):
            vhost.tell(link, vhost.SET_MEM_TABLE, struct.pack("<IIQQQQ", 1, 0, 0, len(memory), 0, 0), file)
            vhost.tell(link, vhost.SET_VRING_NUM, struct.pack("<II", 0, depth))
            vhost.tell(link, vhost.SET_VRING_BASE, struct.pack("<II", 0, words[used // 2 + 1]))
            vhost.tell(link, vhost.SET_VRING_ADDR, struct.pack("<IIQQQQ", 0, 0, 0, used, available, 0))
            vhost.tell(link, vhost.SET_VRING_KICK, struct.pack("<Q", 0), kick)
            for _ in range(50):
                words[available // 2 + 1] = (words[used // 2 + 1] + depth) & 0xFFFF
                os.eventfd_write(kick, 1)
                time.sleep(0.02)
    process.end()


@scenario("--nodes 3")
def hostile_guest(t):
    """The gateway has one worker, so the guests of the load share it with the hostile one."""
    t.run("disk", "create", "evil", "8M")
    with machines(t, "workers = 1"):
        began = now()
        t.serves(3)
        baseline = (began, now())
        queue_long_chains(vhost.plug(t.dir / "g1/vhost", "evil"), 8)
        attacked = (baseline[1], now())
    before, during = usual_wait(t, *baseline), usual_wait(t, *attacked)
    figures = f"the neighbours' usual wait went from {before * 1e3:.2f} ms to {during * 1e3:.2f} ms"
    t.say(figures)
    require(during < max(0.02, 5 * before), figures)
