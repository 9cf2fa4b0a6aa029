"""Usage: nvme.py PORTAL NQN SEED SECONDS. A host that sends in odd pieces, reads slowly at times, and repeats as Linux does."""
import collections, random, select, socket, struct, sys, time
import numpy as np
from model import Model, Wrong, contents

(HOST, PORT), NQN, SEED, SECONDS = sys.argv[1].split(":"), sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
rng, SECTORS, count = random.Random(SEED), (64 << 20) // 512, collections.Counter()
model, running, longest = Model(SECTORS), {}, 0


def capsule(opcode, id, words, data=b"", expects=0):
    dwords = [opcode | 1 << 14 | id << 16, 1] + [0] * 14
    dwords[8:10] = (len(data), 1 << 24) if data else (expects, 0x5A << 24)
    for n, value in words.items():
        dwords[n] = value
    return struct.pack("<BBBBI16I", 4, 0, 72, 72 if data else 0, 72 + len(data), *dwords) + data


def call(sock, command):
    sock.sendall(command)
    answer = sock.recv(24, socket.MSG_WAITALL)
    if len(answer) < 24 or answer[0] != 5 or struct.unpack_from("H", answer, 22)[0] >> 1:
        if len(answer) == 24 and struct.unpack_from("H", answer, 22)[0] >> 15:
            raise Wrong(f"a lasting refusal: {answer.hex()}")
        raise ConnectionError(answer)
    return struct.unpack_from("H", answer, 8)[0]


def dial(controller):
    sock = socket.create_connection((HOST, int(PORT)))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.sendall(bytes([0, 0, 128, 0, 128]).ljust(128, b"\0"))
    sock.recv(128, socket.MSG_WAITALL)
    data = (bytes([1] * 16) + struct.pack("H", controller)).ljust(256, b"\0") + NQN.encode().ljust(256, b"\0") + b"nqn.2027-01.localhost:test".ljust(512, b"\0")
    return sock, call(sock, capsule(0x7F, 0, {10: (controller != 0xFFFF) << 16, 11: 1023}, data))


def connect():
    began = time.time()
    while time.time() - began < 90:
        try:
            admin, id = dial(0xFFFF)
            call(admin, capsule(0x7F, 0, {1: 0, 11: 0x14, 12: 0x460001}))
            io = dial(id)[0]
            io.setblocking(False)
            return admin, io
        except OSError:
            time.sleep(0.02)
    raise Wrong("cannot connect")


def submit():
    id = rng.choice([it for it in range(64) if it not in running])
    kind, sectors = rng.choices([2, 1, 8, 9], [55, 35, 5, 5])[0], rng.randint(1, rng.choice([16, 256, 2048]))
    first = min(rng.choice([rng.randrange(SECTORS), rng.randrange(7000, 9000)]), SECTORS - sectors)
    at, words = slice(first, first + sectors), {10: first, 12: sectors - 1}
    if kind == 2:
        begun, command = model.begin_read(at), capsule(2, id, words, expects=sectors * 512)
    else:
        begun = model.begin_write(at, kind != 1)
        if kind == 9:
            command = capsule(9, id, {11: 4}, struct.pack("IIQ", 0, sectors, first))
        else:
            command = capsule(kind, id, words, contents(begun, first, sectors).tobytes() if kind == 1 else b"")
    running[id] = dict(kind=kind, at=at, begun=begun, command=command, began=time.time(), data=b"")
    return command


def serve(admin, io, end):
    global longest
    out, got, deaf_until, alive_at = bytearray(), bytearray(), 0, time.time()
    for request in running.values():
        out += request["command"]
        request["data"] = b""
    while time.time() < end:
        while len(running) < 24:
            out += submit()
        if time.time() - min(it["began"] for it in running.values()) > 90:
            raise Wrong("requests hang")
        if time.time() > alive_at + 0.2:
            call(admin, capsule(0x18, 1, {}))
            alive_at = time.time()
        if SEED % 2 and rng.random() < 0.002:
            deaf_until = time.time() + rng.random() * 0.7
        readable, writable, _ = select.select([io] * (time.time() > deaf_until), [io] * bool(out), [], 0.02)
        if writable:
            del out[: io.send(out[: rng.choice([1, 7, 71, 73, 5000, 1 << 20, 1 << 20])])]
        if readable:
            more = io.recv(1 << 20)
            if not more:
                raise ConnectionError("hung up")
            got += more
        while len(got) >= 24 and len(got) >= (length := struct.unpack_from("I", got, 4)[0]):
            if got[0] == 7:
                running[struct.unpack_from("H", got, 8)[0]]["data"] += got[got[3] : length]
            elif got[0] == 5:
                id, status = struct.unpack_from("HH", got, 20)
                if status >> 1 or id not in running:
                    raise Wrong(f"status {status >> 1:#x} for {id}")
                request = running.pop(id)
                if request["kind"] == 2:
                    model.end_read(request["begun"], request["at"], np.frombuffer(request["data"], np.uint8))
                else:
                    model.end_write(request["begun"], request["at"], request["kind"] != 1)
                count["requests"] += 1
                longest = max(longest, time.time() - request["began"])
            else:
                raise Wrong(f"a PDU {got[:24].hex()}")
            del got[:length]


end, verdict = time.time() + SECONDS, "held"
try:
    while time.time() < end:
        admin, io = connect()
        count["connections"] += 1
        try:
            serve(admin, io, end)
        except OSError as error:
            print(time.strftime("%T"), SEED, repr(error), flush=True)
        admin.close(), io.close()
except Wrong as wrong:
    verdict = f"WRONG {wrong}"
print(time.strftime("%T"), "nvme", SEED, verdict, f"longest={longest:.1f}", dict(count), flush=True)
