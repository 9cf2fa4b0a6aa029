"""Unauthorized clients, roles, tokens and revocation (docs/security.md), while the guests go on."""

import http.client
import json
import random
import re
import shutil
import socket
import time
from contextlib import suppress
from pathlib import Path

import nbd
from cluster import in_background, require, until
from history import History
from layers import read_at_destination, switch_over, zone_absent
from record import OBJECT_BYTES, now
from scenarios import fault_round, scenario
from transports import certify, tls_context
from trial import DISKS

PORT = 7400
REQUESTS = (("GET", "/v1/status", None), ("POST", "/v1/disks", '{"name": "stolen", "size": 4096}'))


def serves_api(connection, method="GET", path="/v1/status", body=None):
    try:
        connection.request(method, path, body, {"Content-Type": "application/json"})
        answer = connection.getresponse()
        answer.read()
        return answer.status < 400
    except (OSError, http.client.HTTPException):
        return False


def calling(t, node, *credentials):
    context = tls_context(*credentials)
    context.set_alpn_protocols(["http/1.1"])
    return http.client.HTTPSConnection(t[node]["address"], PORT, context=context, timeout=10)


def admitting(t, *credentials):
    return [node for node in t.nodes() if serves_api(calling(t, node, *credentials))]


def credential(t, name):
    return next((t.dir / name).glob("*.pem"))


def token(t, *options):
    return t.run("token", "create", *options).strip()


def joins(t, secret, role, name):
    shutil.rmtree(t.dir / "joined", ignore_errors=True)
    options = {"admin": (), "gateway": ("--no-start",), "node": ("--no-start", "--address", "127.0.0.1:1")}[role]
    options += ("--data", t.dir / "joined/data") * (role == "node")
    return t.attempt("join", role, "--name", name, "--dir", t.dir / "joined", *options, typed=secret).returncode == 0


@scenario()
def unauthorized_clients_get_nothing(t):
    require(admitting(t, t.dir / "admin.pem") == t.nodes(), "the admin itself is refused, so this shows nothing")
    certify(t, "other")
    certify(t, "impostor", "other")
    t.run("init", "--address", "127.0.0.1", "--dir", t.dir / "foreign", "--data", t.dir / "foreign/data", "--no-start")
    strangers = [(), (t.dir / "impostor.crt", t.dir / "impostor.key"), (t.dir / "foreign/admin.pem",)]
    for credentials in strangers + [(credential(t, "g1"),)]:
        for node in t.nodes():
            for request in REQUESTS:
                require(not serves_api(calling(t, node, *credentials), *request), f"{node} took {request} from {credentials}")
    for port in (PORT, PORT + 1):
        for request in REQUESTS:
            plain = http.client.HTTPConnection(t["n1"]["address"], port, timeout=10)
            require(not serves_api(plain, *request), f"port {port} took {request} in the clear")
    require(t.attempt("disk", "info", "stolen").returncode == 5, "a refused request was carried out")

    addresses, held = [(t[node]["address"], port) for node in t.nodes() for port in (PORT, PORT + 1)], []

    def make_noise():
        with suppress(OSError):
            held.append(socket.create_connection(random.choice(addresses), timeout=1))
            opening = random.choice((b"", b"\x16\x03\x01\x3f\xff", b"GET /"))
            held[-1].sendall(opening + random.randbytes(random.choice((0, 9, 900))))
        if len(held) > 600:
            held.pop(0).close()
        time.sleep(0.002)

    with in_background(make_noise), t.prompt():
        with t.down("kill", t.nodes("z2")):
            t.serves(6)
        t.settle()
    for link in held:
        link.close()


@scenario()
def tokens_allow_only_what_they_say(t):
    brief, for_gateways = token(t, "--role", "admin", "--expires", "1s"), token(t, "--role", "gateway")
    for_nodes, for_alice = token(t), token(t, "--role", "admin", "--name", "alice")
    require(joins(t, for_gateways, "gateway", "hv1") and joins(t, for_nodes, "node", "n99"), "a sound token is refused")
    time.sleep(3)
    attempts = [(brief, "admin", "late"), (for_gateways, "admin", "eve"), (for_gateways, "node", "eve")]
    attempts += [(for_gateways, "gateway", "g1"), (for_gateways, "gateway", "n2"), (for_nodes, "node", "n2")]
    attempts += [(for_nodes, "node", "g1"), (for_alice, "admin", "bob")]
    for secret, role, name in attempts:
        require(not joins(t, secret, role, name), f"a token that does not allow it admitted {role} {name}")
    t.run("token", "withdraw", "--all")
    with t.down("kill", ["n1"]):
        pass
    t.settle()
    require(not joins(t, for_gateways, "gateway", "hv2"), "a withdrawn token admitted a host")
    for_alice = token(t, "--role", "admin", "--name", "alice")
    require(joins(t, for_alice, "admin", "alice"), "a sound token is refused")
    t.run("credential", "revoke", "admin", "alice", "--yes")
    is_back = joins(t, for_alice, "admin", "alice") and admitting(t, credential(t, "joined"))
    require(not is_back, "a token undid a revocation")
    keys = [path for path in t.dir.rglob("*.pem") if "PRIVATE KEY" in path.read_text()]
    require(keys and all(path.stat().st_mode & 0o077 == 0 for path in keys), "others may read a key")
    secrets = [re.search("PRIVATE KEY-----\n.*\n(.*)", path.read_text())[1] for path in keys] + [a[0] for a in attempts]
    for name in t.everybody():
        public = (t.dir / name / "log").read_text() + Path(f"/proc/{t[name]['pid']}/cmdline").read_text()
        require(not any(secret in public for secret in secrets), f"{name} shows a secret")


@scenario("--gateways 2 --lease 2s --hold 3s")
def revoked_subjects_stay_out(t):
    t.allowed_errors.add("hangup")
    alice = t.dir / "alice.pem"
    t.run("credential", "issue", "admin", "alice", alice, "--authority", t.dir / "authority.pem")
    sessions = [calling(t, node, alice) for node in t.nodes("z1", "z2")]
    require(all(map(serves_api, sessions)), "alice is refused too early")
    t.back_up("n6")
    with t.down("kill", t.nodes("z3")):
        t.run("credential", "revoke", "admin", "alice", "--yes")
        until("alice's connections are cut", lambda: not any([serves_api(session) for session in sessions]), 5)
        t.put_back("n6")
    t.settle()
    require(not admitting(t, alice), "a node that slept through a revocation does not heed it")
    renewal = t.attempt("credential", "renew", alice, "--issuer", f"{t['n1']['address']}:{PORT}")
    require(renewal.returncode != 0, "a revoked credential was renewed")

    t.may_fail(t.guests)
    t.run("credential", "revoke", "gateway", "g1", "--yes")
    time.sleep(1)
    since = now()
    time.sleep(2)
    late = [r for r in History(t.record.path).requests if r.began > since and r.error == 0]
    require(not late, f"a revoked gateway was served: {late[:2]}")
    revoked = t.guests
    t.load("g2")
    t.serves(1)
    t.dev("kill", "g1")

    t.run("credential", "revoke", "node", t.voters()[0], "--yes")
    t.await_count("away", 1)
    t.serves(2)
    revoked_node = next(node["name"] for node in t.ask("node", "list") if node["state"] == "away")
    t.crash(t.everybody())
    t.dev("start", *t.everybody())
    t.serves(5)
    t.await_count("up", len(t.nodes()) - 1)
    require(set(admitting(t, alice)) <= {revoked_node}, "a restart undid a revocation")
    for role, name in (("node", revoked_node), ("gateway", "g1")):
        with t.down("kill", [name]):
            credential(t, name).unlink()
            t.run("credential", "issue", role, name, t.dir / name / f"{role}.pem", "--authority", t.dir / "authority.pem")
    t.await_count("up", len(t.nodes()))
    t.keep_out(revoked, "g1", "g2")


@scenario()
def keys_change_without_downtime(t):
    epoch = t.ask("status")["epoch"]
    with t.prompt():
        for name in t.everybody():
            t.run("credential", "renew", credential(t, name), "--issuer", f"{t['n1']['address']}:{PORT}")
        t.serves(3)
        require(t.ask("status")["epoch"] == epoch, "a renewal made a node go away")
        for name in t.everybody():
            role, old = credential(t, name).stem, shutil.copy(credential(t, name), t.dir / "old.pem")
            serial = json.loads(t.run("credential", "show", old, "--json"))["serial"]
            t.run("credential", "replace", credential(t, name), typed=token(t, "--role", role, "--name", name))
            t.serves(2.5)
            t.run("credential", "revoke", role, name, "--through", serial, "--yes")
            t.settle()


def can_read(t, gateway, name):
    with suppress(OSError):
        connection = nbd.Connection(t[gateway]["socket"], name)
        try:
            return connection.request(nbd.READ, OBJECT_BYTES, 4096)[0] == 0
        finally:
            connection.close()
    return False


@scenario("--gateways 3 --lease 1s --grace 5s")
def attached_disks_stay_private(t):
    """The disks go from g1 to g2 and back, while g3 keeps trying to read them, a snapshot or a clone."""
    t.allowed_errors.add("hangup")
    require(can_read(t, "g3", t.ask("disk", "create", "public", "8M")["name"]), "g3 reads nothing, so this shows nothing")
    for disk in DISKS:
        t.run("disk", "attach", disk, "--to", "g1")
    t.run("disk", "snapshot", "hot-1", "kept")
    t.run("disk", "clone", "hot-1@kept", "copy")
    private = [*DISKS, "hot-1@kept", "copy"]

    def intrude(gateway="g3"):
        for name in private:
            require(not can_read(t, gateway, name), f"{gateway} has read {name}")
        time.sleep(0.05)

    with in_background(intrude):
        fault_round(t)
        with t.down("kill", ["g1"]):
            time.sleep(3)
            intrude("g2")
        t.serves()
        with zone_absent(t, "kill"):
            t.unload()
            for disk in DISKS:
                until(f"{disk} is detached", lambda: t.attempt("disk", "detach", disk).returncode == 0)
                t.run("disk", "attach", disk, "--to", "g2")
        intrude("g1")
        t.load("g2")
        fault_round(t)
        readers = read_at_destination(t, "g1")
        with zone_absent(t, "kill"):
            t.unload()
            switch_over(t, readers, "g1")
        intrude("g2")
        t.settle()
        t.may_fail(t.guests)
        for disk in DISKS:
            t.run("disk", "take-over", disk, "--yes")
        time.sleep(1)
        intrude("g1")
        t.await_failure_of(t.guests)
        t.unload()
        for disk in DISKS:
            t.run("disk", "attach", disk, "--to", "g1")
        t.load("g1")
