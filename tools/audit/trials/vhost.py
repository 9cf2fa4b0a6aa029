"""Usage: vhost.py CLUSTER DISK TOKEN SEED SECONDS. A guest with odd chains, and a hypervisor that pauses, resets and migrates it."""
import collections, ctypes, mmap, os, random, select, socket, struct, subprocess, sys, time
import numpy as np
from model import Model, Wrong, contents

DIR, DISK, TOKEN, SEED, SECONDS = sys.argv[1:4] + [int(it) for it in sys.argv[4:6]]
MIGRATES = SEED % 2 == 1
rng = random.Random(SEED)
SECTORS, POISON, QUEUES = (64 << 20) // 512, 0xA5, rng.choice([1, 2, 4])
SIZE, EVENT_IDX = rng.choice([128, 256, 1024]), rng.random() < 0.7
RING, AVAIL, USED = 0x8000, 0x4000, 0x5000
CLASSES = [(5 << 20, 6), (1200 << 10, 16), (96 << 10, 48)]
BYTES = 64 << 20
CUTS = [0, 0x100000 + 4096 * 77, 9 << 20, 33 << 20, 41 << 20, BYTES]
LOG_ALL = 1 << 26
FEATURES = 1 << 32 | 1 << 30 | 1 << 28 | 1 << 12 | EVENT_IDX << 29
swap = ctypes.CDLL("libatomic.so.1").__getattr__("__atomic_exchange_8")
swap.restype, swap.argtypes = ctypes.c_uint64, [ctypes.c_void_p, ctypes.c_uint64, ctypes.c_int]
count = collections.Counter()


class Shared:
    def __init__(self, size):
        self.fd = os.memfd_create("guest")
        os.ftruncate(self.fd, size)
        self.map = mmap.mmap(self.fd, size)
        self.b = np.frombuffer(self.map, np.uint8)
        self.h = self.b.view(np.uint16)

    def __del__(self):
        os.close(self.fd)


class Slot:
    def __init__(self, at, size, home):
        self.table, self.at, self.size, self.home = at, at + 4096, size - 4096, home


class Vm:
    def __init__(self):
        self.mem, self.copy, self.log, self.sock, self.host = Shared(BYTES), None, None, None, "g1"
        self.model, self.free, at = Model(SECTORS), [], 0x100000
        self.mem.b[at:] = POISON
        for size, n in CLASSES:
            self.free.append(collections.deque())
            for _ in range(n):
                self.free[-1].append(Slot(at, size, self.free[-1]))
                at += size
        self.clear_rings()
        self.collected, self.logged_since, self.longest = np.zeros(BYTES >> 12, np.int64), 0, 0

    def clear_rings(self):
        self.put(0, np.zeros(QUEUES * RING, np.uint8))
        self.descs = [rng.sample(range(SIZE), SIZE) for _ in range(QUEUES)]
        self.queued, self.seen, self.running = [0] * QUEUES, [0] * QUEUES, {}

    def put(self, at, data, size=None):
        data = np.frombuffer(data, np.uint8) if isinstance(data, bytes) else data
        for mem in (self.mem, self.copy):
            if mem:
                mem.b[at : at + (len(data) if size is None else size)] = data

    def put16(self, at, value):
        for mem in (self.mem, self.copy):
            if mem:
                mem.h[at >> 1] = value & 0xFFFF

    # The hypervisor.
    def send(self, code, body=b"", fds=()):
        socket.send_fds(self.sock, [struct.pack("III", code, 1, len(body)) + body], list(fds))

    def call(self, code, body=b"", fds=()):
        self.send(code, body, fds)
        head = self.sock.recv(12, socket.MSG_WAITALL)
        if len(head) < 12:
            raise ConnectionError("hung up")
        got, _, size = struct.unpack("III", head)
        if got != code:
            return None  # The keeper.
        return self.sock.recv(size, socket.MSG_WAITALL) if size else b""

    def connect(self, is_new):
        began = time.time()
        while True:
            try:
                self.sock = socket.socket(socket.AF_UNIX)
                self.sock.connect(f"{DIR}/{self.host}.vhost/{DISK}~{TOKEN}")
                self.kicks = [os.eventfd(0) for _ in range(QUEUES)] if not hasattr(self, "kicks") else self.kicks
                self.calls = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(QUEUES)] if not hasattr(self, "calls") else self.calls
                self.call(1)
                self.send(16, struct.pack("Q", 1 << 9 | 3))
                if is_new:
                    self.call(24, struct.pack("III", 0, 8, 0) + bytes(8))
                return self.start()
            except OSError as error:
                self.sock.close()
                if time.time() - began > 90:
                    raise Wrong(f"cannot connect to {self.host}: {error}")
                time.sleep(0.05)

    def addresses(self, q):
        base = q * RING
        self.send(9, struct.pack("IIQQQQ", q, bool(self.copy), base, base + USED, base + AVAIL, base + USED))

    def share_log(self):
        self.log = Shared(BYTES >> 15)
        self.call(6, struct.pack("QQ", BYTES >> 15, 0), [self.log.fd])

    def start(self):
        self.logged_since = 1 << 60
        self.send(2, struct.pack("Q", FEATURES | (LOG_ALL if self.copy else 0)))
        regions = [struct.pack("QQQQ", a, b - a, a, a) for a, b in zip(CUTS, CUTS[1:])]
        self.send(5, struct.pack("II", len(regions), 0) + b"".join(regions), [self.mem.fd] * len(regions))
        for q in range(QUEUES):
            self.send(8, struct.pack("II", q, SIZE))
            self.addresses(q)
            self.send(12, struct.pack("Q", q), [self.kicks[q]])
            self.send(13, struct.pack("Q", q), [self.calls[q]])
        if self.copy:
            self.share_log()
        for q in range(QUEUES):
            self.send(18, struct.pack("II", q, 1))
            if rng.random() < 0.3:
                time.sleep(0.01)
        self.call(1)
        self.logged_since = self.model.tick()

    def stop(self):
        """Returns whether the gateway itself has answered."""
        is_gateway = True
        for q in range(QUEUES):
            answer = self.call(11, struct.pack("II", q, 0))
            is_gateway &= answer is not None
            if answer and struct.unpack("II", answer)[1] != self.mem.h[(q * RING + USED + 2) >> 1]:
                raise Wrong("a stop has named another index than the used ring")
        before = self.mem.b.copy()
        time.sleep(rng.choice([0.02, 0.3]))
        self.same(before, "memory has changed after the stop")
        return is_gateway

    def same(self, other, what):
        differ = np.flatnonzero(self.mem.b != other)
        if len(differ):
            raise Wrong(f"{what}: {len(differ)} bytes from {differ[0]:#x}: {self.mem.b[differ[0]]:#x} {other[differ[0]]:#x}")

    def collect(self):
        words = self.log.b.view(np.uint64)
        taken = np.zeros_like(words)
        for n in np.flatnonzero(words.copy()):
            taken[n] = swap(words.ctypes.data + 8 * int(n), 0, 5)
        pages = np.flatnonzero(np.unpackbits(taken.view(np.uint8), bitorder="little"))
        self.collected[pages] = self.model.tick()
        self.copy.b.reshape(-1, 4096)[pages] = self.mem.b.reshape(-1, 4096)[pages]

    def lost(self):
        count["reconnections"] += 1
        self.sock.close()
        time.sleep(rng.choice([0, 0.1]))
        self.connect(False)

    def pause(self, resets):
        self.stop()
        if resets:
            self.reap()
            for request in self.running.values():
                if request["write"]:
                    self.model.end_write(request["write"], request["at"], request["kind"] != 1, False)
                self.release(request)
                count["given up"] += 1
            self.clear_rings()
        count["resets" if resets else "pauses"] += 1
        self.start()

    def migrate(self):
        other = "g2" if self.host == "g1" else "g1"
        command = subprocess.Popen([os.environ["P"], "disk", "migrate", DISK, "--from", self.host, "--to", other], stdout=subprocess.DEVNULL)
        while command.poll() is None:
            self.run(0.05)
        if command.returncode:
            count["migrations refused"] += 1
            return
        self.copy, self.logged_since = Shared(BYTES), 1 << 60
        try:
            self.share_log()
            self.send(2, struct.pack("Q", FEATURES | LOG_ALL))
            for q in range(QUEUES):
                self.addresses(q)
            self.call(1)
            self.logged_since = self.model.tick()
        except OSError:
            self.lost()
        self.copy.b[:] = self.mem.b
        while True:
            for _ in range(rng.randint(1, 12)):
                self.run(rng.random() / 5)
                self.collect()
            self.run(rng.random() / 10)
            try:
                count["switches with the gateway" if self.stop() else "switches with the keeper"] += 1
                break
            except OSError:
                self.lost()
        self.collect()
        for q in range(QUEUES):  # QEMU sends the used rings in any case.
            ring = slice(q * RING + USED, q * RING + USED + 8 * SIZE + 6)
            self.copy.b[ring] = self.mem.b[ring]
        self.same(self.copy.b, "a migration has missed")
        count["requests migrated"] += sum((self.queued[q] - int(self.mem.h[(q * RING + USED + 2) >> 1])) & 0xFFFF for q in range(QUEUES))
        if os.fork():
            time.sleep(rng.choice([0, 0.5]))
            os._exit(0)
        self.sock.close()
        self.mem, self.copy, self.host = self.copy, None, other
        self.connect(True)

    # The guest.
    def scatter(self, size, most, at):
        cuts = sorted(rng.choice([rng.randint(0, size), rng.randint(0, size) & ~4095, 0, size, size - 1, min(size, 16)]) for _ in range(rng.randint(0, most - 1)))
        lengths = [b - a for a, b in zip([0] + cuts, cuts + [size])]
        segments = [None] * len(lengths)
        for n in rng.sample(range(len(lengths)), len(lengths)):
            at += rng.choice([0, 1, 7, 64])
            segments[n] = (at, lengths[n])
            at += lengths[n]
        return segments, at

    def submit(self):
        which = rng.choices(range(3), [1, 3, 4])[0]
        q = rng.randrange(QUEUES)
        if len(self.free[which]) <= CLASSES[which][1] // 2 or len(self.descs[q]) < 10:
            return False
        slot = self.free[which].popleft()
        if (self.mem.b[slot.at : slot.at + slot.size] != POISON).any():
            raise Wrong("a buffer was written after its answer")
        kind = rng.choices([0, 1, 11, 13, 8, 99], [60, 28, 3, 3, 2, 2])[0]
        sectors = rng.randint(1, (slot.size - 16384) // 512)
        first = min(rng.choice([rng.randrange(SECTORS), rng.randrange(7000, 9000)]), SECTORS - sectors)
        if rng.random() < 0.5 and sectors >= 8:
            first, sectors = first & ~7, sectors & ~7
        at = slice(first, first + sectors)
        request = dict(kind=kind, at=at, slot=slot, write=0, began=time.time(), tick=self.model.tick())
        sent, wanted = struct.pack("IIQ", kind, 0, first), {0: sectors * 512, 8: 20}.get(kind, 0)
        if kind in (1, 11, 13):
            request["write"] = self.model.begin_write(at, kind != 1)
            sent += contents(request["write"], first, sectors).tobytes() if kind == 1 else struct.pack("QII", first, sectors, kind == 13 and rng.random() < 0.5)
        elif kind == 0:
            request["read"] = self.model.begin_read(at)
        style = rng.choice(["direct", "indirect", "mixed"])
        most = 4 if style == "direct" else rng.choice([2, 60])
        readable, end = self.scatter(len(sent), most, slot.at)
        writable, end = self.scatter(wanted + 1, most, end)
        done = 0
        for address, length in readable:
            self.put(address, sent[done : done + length])
            done += length
        chain = [(a, n, 0) for a, n in readable] + [(a, n, 2) for a, n in writable]
        direct = {"direct": len(chain), "indirect": 0, "mixed": min(len(chain) - 1, 3)}[style]
        if rest := chain[direct:]:
            self.link(slot.table, [0] + rng.sample(range(1, len(rest)), len(rest) - 1), rest)
            chain = chain[:direct] + [(slot.table, 16 * len(rest), 4)]
        places = [self.descs[q].pop() for _ in chain]
        self.link(q * RING, places, chain)
        request.update(places=places, readable=readable, writable=writable, end=end)
        self.running[q, places[0]] = request
        self.put16(q * RING + AVAIL + 4 + 2 * (self.queued[q] % SIZE), places[0])
        self.queued[q] += 1
        self.put16(q * RING + AVAIL + 2, self.queued[q])
        os.getpid(), swap(self.fence.ctypes.data, 0, 5)
        if not EVENT_IDX or self.mem.h[(q * RING + USED + 4 + 8 * SIZE) >> 1] == (self.queued[q] - 1) & 0xFFFF:
            os.eventfd_write(self.kicks[q], 1)
        return True

    fence = np.zeros(1, np.uint64)

    def link(self, table, places, chain):
        for n, (address, length, flags) in enumerate(chain):
            more = n + 1 < len(chain)
            self.put(table + 16 * places[n], struct.pack("QIHH", address, length, flags | more, places[n + 1] if more else 0))

    def release(self, request):
        for address, length in request["readable"] + request["writable"]:
            self.put(address, POISON, length)
        request["slot"].home.append(request["slot"])

    def reap(self, queues=range(QUEUES)):
        for q in queues:
            while True:
                self.put16(q * RING + AVAIL + 4 + 2 * SIZE, self.seen[q])
                swap(self.fence.ctypes.data, 0, 5)
                if self.mem.h[(q * RING + USED + 2) >> 1] == self.seen[q] & 0xFFFF:
                    break
                head, length = struct.unpack_from("II", self.mem.map, q * RING + USED + 4 + 8 * (self.seen[q] % SIZE))
                self.seen[q] += 1
                if (q, head) not in self.running:
                    raise Wrong(f"an answer to nothing: {head:#x}")
                count["out of order"] += next(it for it in self.running if it[0] == q)[1] != head
                request = self.running.pop((q, head))
                self.check(request, length)
                self.descs[q] += request["places"]
                self.release(request)

    def check(self, request, length):
        data = np.concatenate([self.mem.b[a : a + n] for a, n in request["writable"]])
        if data[-1] != (2 if request["kind"] == 99 else 0) or length != len(data):
            raise Wrong(f"status {data[-1]} and length {length} of {len(data)} for kind {request['kind']}")
        if request["write"]:
            self.model.end_write(request["write"], request["at"], request["kind"] != 1)
        elif request["kind"] == 0:
            self.model.end_read(request["read"], request["at"], data[:-1])
            count["MiB read"] += len(data) / (1 << 20)
        if self.copy and request["tick"] > self.logged_since:
            marked = np.unpackbits(self.log.b, bitorder="little").astype(bool) | (self.collected > request["tick"])
            if not all(marked[a >> 12 : (a + n + 4095) >> 12].all() for a, n in request["writable"] if n):
                raise Wrong("a page is not marked")
        count["requests"] += 1
        self.longest = max(self.longest, time.time() - request["began"])

    def run(self, seconds):
        end = time.time() + seconds
        while True:
            for _ in range(8):
                self.submit()
            if time.time() >= end:
                return
            if self.running and time.time() - min(it["began"] for it in self.running.values()) > 90:
                raise Wrong(f"{len(self.running)} requests hang")
            ready = select.select(self.calls + [self.sock], [], [], 0.02)[0]
            for q, call in enumerate(self.calls):
                if call in ready:
                    os.eventfd_read(call)
                    self.reap([q])
            if self.sock in ready:
                try:
                    is_over = not self.sock.recv(4096)
                except OSError:
                    is_over = True
                if is_over:
                    self.lost()


vm, end, verdict = Vm(), time.time() + SECONDS, "held"
try:
    vm.connect(True)
    while time.time() < end:
        vm.run(rng.random() * 3)
        try:
            vm.migrate() if MIGRATES and rng.random() < 0.6 else vm.pause(rng.random() < 0.4)
        except OSError:
            vm.lost()
except Wrong as wrong:
    verdict = f"WRONG {wrong}"
print(time.strftime("%T"), DISK, vm.host, verdict, f"queues={QUEUES} size={SIZE} event={EVENT_IDX} longest={vm.longest:.1f}", {k: int(v) for k, v in count.items()}, flush=True)
