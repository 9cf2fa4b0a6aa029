"""A `paddock dev` cluster, touched only as an outsider can: commands, signals, files and a packet filter."""

import fcntl
import json
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

TIMEOUT_SECONDS = 150
# The exit code of a command that is refused because a disk is in use or a name is taken.
CONFLICT = 6


class Violation(Exception):
    """A promise was not kept."""


def require(holds, promise):
    """Raises a violation with the text `promise`, unless the condition holds."""
    if not holds:
        raise Violation(promise)


def until(what, holds, timeout=60):
    """Polls until `holds()` is true. Raises a violation that names `what` after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not holds():
        require(time.monotonic() < deadline, f"not within {timeout} s: {what}")
        time.sleep(0.05)


def retry(what, attempt):
    """Returns the first result of `attempt` that is true. It also tries again after a connection error."""
    deadline, trouble = time.monotonic() + TIMEOUT_SECONDS, None
    while time.monotonic() < deadline:
        try:
            if result := attempt():
                return result
        except OSError as error:
            trouble = error
        time.sleep(0.2)
    raise Violation(f"not within {TIMEOUT_SECONDS} s: {what}: {trouble}")


@contextmanager
def in_background(*steps):
    """Repeats each step on a thread of its own. Yields a function that raises what any of them has raised."""
    over, failures = threading.Event(), []

    def repeat(step):
        try:
            while not over.is_set():
                step()
        except Exception as failure:
            failures.append(failure)

    def check():
        if failures:
            raise failures[0]

    threads = [threading.Thread(target=repeat, args=[step], daemon=True) for step in steps]
    for thread in threads:
        thread.start()
    try:
        yield check
    finally:
        over.set()
    until("what ran meanwhile has ended", lambda: not any(thread.is_alive() for thread in threads), 180)
    check()


class Cluster:
    def __init__(self, program, folder):
        self.program, self.dir = str(program), Path(folder)
        self.table = f"paddock_audit_{os.getpid()}"
        self.digests, self.devices, self.cleanups = {}, {}, ExitStack()

    def say(self, *words):
        print(" ".join(map(str, (time.strftime("%T", time.gmtime()), *words))) + "\n", end="", flush=True)

    def attempt(self, *words, config="admin.toml", typed=""):
        """Runs a `paddock` command that may fail. `typed` is its standard input."""
        environment = {**os.environ, "PADDOCK_CONFIG": str(self.dir / config)}
        environment["PADDOCK_DIRECT_CLIENTS"] = f"python3,{Path(sys.executable).name}"
        if words[0] in ("init", "join"):  # These hosts' notes then go away with the folder.
            environment["PADDOCK_VOLATILE"] = str(self.dir)
        command = [self.program, *map(str, words)]
        return subprocess.run(command, env=environment, input=typed, capture_output=True, text=True)

    def run(self, *words, **how):
        """Runs a `paddock` command that must succeed, and returns its output."""
        done = self.attempt(*words, **how)
        require(done.returncode == 0, f"paddock {' '.join(map(str, words))}: {done.stdout}{done.stderr}")
        return done.stdout

    def ask(self, *words):
        """Runs a `paddock` command with `--json`, and returns the parsed output."""
        return json.loads(self.run(*words, "--json"))

    def dev(self, verb, *words):
        self.say(verb, *words)
        self.run("dev", verb, "--dir", self.dir, *words)

    def manifest(self):
        return json.loads((self.dir / "cluster.json").read_text())

    def __getitem__(self, name):
        manifest = self.manifest()
        return next(each for each in manifest["nodes"] + manifest["gateways"] if each["name"] == name)

    def nodes(self, *zones):
        return [node["name"] for node in self.manifest()["nodes"] if not zones or node["zone"] in zones]

    def gateways(self):
        return [gateway["name"] for gateway in self.manifest()["gateways"]]

    def socket(self, name):
        """A node is a gateway too, though the manifest does not say where."""
        return self[name].get("socket") or str(self.dir / name / "nbd.sock")

    def everybody(self, but=()):
        return [name for name in self.nodes() + self.gateways() if name not in but]

    def is_running(self, name):
        """A process that has ended has no descriptors, even before anybody has waited for it."""
        return os.path.exists(f"/proc/{self[name]['pid']}/fd/2")

    def members(self):
        return [node["name"] for node in self.ask("node", "list") if node["state"] != "out"]

    def voters(self):
        """The names of the voters, the leader first."""
        return [voter["node"] for voter in sorted(self.ask("status")["voters"], key=lambda s: s["state"] != "leading")]

    def await_count(self, state, count):
        def holds():
            status = json.loads(self.attempt("status", "--json").stdout)
            return status.get("quorum") and status["nodes"][state] == count

        until(f"{count} nodes are {state}", holds)

    def metrics(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(self[name]["metrics"], timeout=30).read().decode().splitlines()

    def metric(self, name, key):
        return float(next(line for line in self.metrics(name) if line.startswith(key + " ")).split()[-1])

    def resynced(self, reason, names):
        """How many bytes these nodes have received in resyncs for this reason."""
        return sum(self.metric(name, f'paddock_resync_received_bytes_total{{reason="{reason}"}}') for name in names)

    def settle(self, has_lost_blocks=False):
        """Waits until the cluster is healthy, and compares every node's epochs with all those seen so far (promise
        3).
        """
        self.say("wait")
        if has_lost_blocks:
            until("status names a lost block", lambda: "BLOCKS_LOST" in self.run("status"))
            done = self.attempt("wait", "--timeout", "90s")
            require("has settled, but blocks are lost" in done.stderr, f"paddock wait gave {done}")
        else:
            self.run("wait", "--timeout", "90s")
        for name in self.members():
            epochs = self.ask("epochs", "--node", name)
            numbers = [epoch["epoch"] for epoch in epochs]
            require(numbers and numbers == list(range(numbers[0], numbers[-1] + 1)), f"{name} has epochs {numbers}")
            for epoch in epochs:
                agreed = self.digests.setdefault(epoch["epoch"], epoch["digest"])
                require(agreed == epoch["digest"], f"{name} disagrees on {epoch}")

    def signal(self, number, names):
        self.say(number.name, *names)
        for pid in [self[name]["pid"] for name in names]:
            if pid:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    def crash(self, names):
        """Kills the processes at nearly the same instant, and then waits until they are gone."""
        self.signal(signal.SIGKILL, names)
        self.dev("kill", *names)

    @contextmanager
    def down(self, verb, names):
        """Stops, kills, wipes or pauses the processes for the duration of the block."""
        self.dev(verb, *names)
        yield
        self.dev("resume" if verb == "pause" else "start", *names)

    @contextmanager
    def limping(self, names):
        """Lets the processes run for only a tenth of the time, in pauses too short for the failure detector."""
        self.say("limp", *names)
        pids, over = [self[name]["pid"] for name in names], threading.Event()

        def limp():
            while not over.is_set():
                for number, seconds in ((signal.SIGSTOP, 0.45), (signal.SIGCONT, 0.05)):
                    for pid in pids:
                        with suppress(ProcessLookupError):
                            os.kill(pid, number)
                    time.sleep(seconds)

        thread = threading.Thread(target=limp)
        thread.start()
        try:
            yield
        finally:
            over.set()
            thread.join()

    @contextmanager
    def cut(self, names, others=None, ways=("out", "in"), verdict="drop"):
        """Filters what `names` send to `others` (out), and what they get from them (in)."""
        others = others or self.everybody(but=names)
        self.say("cut", names, "from", others, ways, verdict)
        ours, theirs = ("{" + ",".join(self[name]["address"] for name in side) + "}" for side in (names, others))
        pairs = [{"out": (ours, theirs), "in": (theirs, ours)}[way] for way in ways]
        rules = "".join(f"ip saddr {source} ip daddr {target} {verdict}\n" for source, target in pairs)
        table = f"{self.table}_{random.getrandbits(32)}"
        script = f"table ip {table} {{\nchain cut {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete", "table", "ip", table], check=True)
            self.say("mended", names)

    def back_up(self, name):
        """Copies a node's data folder, and waits until the cluster knows a later watermark than the copy has."""
        with self.down("stop", [name]):
            self.copy_folder(name)
        self.settle()

    def copy_folder(self, name):
        self._copy(self[name]["data"], self.dir / f"{name}.old")

    def put_back(self, name):
        """Rolls a node's drive back to the copy that `copy_folder` made."""
        self.say("put back", name)
        self._copy(self.dir / f"{name}.old", self[name]["data"])

    @staticmethod
    def _copy(source, target):
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)

    def corrupt(self, name, count, length=1):
        """Inverts `length` bytes at `count` random places in each of the node's files that hold something."""
        self.say("corrupt", name, count, length)
        for path in Path(self[name]["data"]).iterdir():
            with open(path, "r+b", buffering=0) as file:
                pages = list(written_pages(file.fileno()))
                if path.name.startswith("store"):
                    # The node writes it directly. Should a cached write collide with that, Linux fails the node's next sync.
                    with suppress(OSError):
                        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
                for page in random.sample(pages, min(count, (len(pages) + 3) // 4)):
                    invert(file.fileno(), page + random.randrange(4097 - length), length)

    def copies(self, disk, offset):
        """What `paddock inspect` finds of one block in the stopped nodes' stores."""
        stores = [(self[name]["data"], "--device", device) for name, device in self.devices.items()]
        for node in self.manifest()["nodes"]:
            if len(node["drives"]) > 1:
                stores.append((node["data"], *(f"--device={drive['path']}" for drive in node["drives"])))
        stores = stores or [[self[name]["data"] for name in self.nodes()]]
        return [copy for store in stores for copy in self.ask("inspect", *store, "--disk", disk, "--offset", offset)]


def written_pages(file):
    end = 0
    with suppress(OSError):
        while True:
            start = os.lseek(file, end, os.SEEK_DATA)
            end = os.lseek(file, start, os.SEEK_HOLE)
            yield from range(start, end, 4096)


def invert(file, offset, length):
    """Inverts bytes within one page. The page is read and written whole, as direct I/O requires."""
    page, start = mmap.mmap(-1, 4096), offset % 4096
    size = os.preadv(file, [page], offset - start)
    page[start : start + length] = bytes(byte ^ 0xFF for byte in page[start : start + length])
    os.pwrite(file, memoryview(page)[:size], offset - start)
