"""A client of Paddock's admin API, which asks one node after another until one answers for the cluster."""

import http.client
import json
import socket
import ssl
import time
import uuid
from pathlib import Path
from typing import Any

import tomllib

from paddock_cinder import revocations
from paddock_cinder.revocations import Identity, Revocation

# Every node's certificate has this name.
NODE_NAME = "node.paddock"
# A node that is frozen accepts connections, so this covers the TLS handshake too.
CONNECT_SECONDS = 2
# Fencing a host that is cut off takes up to four leases.
ANSWER_SECONDS = 30
# Long enough for an election.
PATIENCE_SECONDS = 60
# A cluster with this many nodes has a quorum only while two run.
MIN_NODES_FOR_TWO_WITNESSES = 3


class Refused(Exception):
    """The cluster's refusal of a request. The code `unreachable` means that its outcome is unknown."""

    def __init__(self, problem: dict[str, Any]) -> None:
        super().__init__("; ".join(problem[part] for part in ("message", "cause", "next") if problem.get(part)))
        self.code: str = problem["code"]


class Api:
    """One cluster, as an `admin.toml` describes it. Threads may share this."""

    def __init__(self, config_path: str) -> None:
        path = Path(config_path)
        self._config = tomllib.loads(path.read_text())
        self._credential = path.parent / self._config["credential"]
        self._nodes: list[str] = self._config["nodes"]
        # The history that the configured nodes have shown. Any other node serves only if it has that too.
        self._anchor: str | None = None
        self._revoked: frozenset[Revocation] = frozenset()

    def socket_of(self, gateway: str) -> str | None:
        """Where the gateway serves NBD, if the configuration says."""
        path: str | None = self._config.get("sockets", {}).get(gateway, self._config.get("socket"))
        return path

    def portal_of(self, gateway: str) -> str | None:
        """Where the gateway serves NVMe/TCP, if the configuration says."""
        portal: str | None = self._config.get("portals", {}).get(gateway)
        return portal

    def get(self, path: str) -> Any:
        return self._ask("GET", path, None, {})

    def change(self, method: str, path: str, body: object = None) -> Any:
        """The change takes effect at most once, however often it is sent, and never on what is newer than this call."""
        headers = {"Idempotency-Key": uuid.uuid4().hex, "Paddock-Seen": str(self.get("/position"))}
        return self._ask(method, path, json.dumps(body), {**headers, "Content-Type": "application/json"})

    def _ask(self, method: str, path: str, body: str | None, headers: dict[str, str]) -> Any:
        # The file is read each time, so that a renewed credential needs no restart.
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(self._credential)
        tls.load_cert_chain(self._credential)
        deadline = time.monotonic() + PATIENCE_SECONDS
        failure = None
        while time.monotonic() < deadline:
            if failure := self._inquire(tls):
                time.sleep(0.2)
                continue
            for node in self._nodes:
                try:
                    _, status, answer = self._exchange(tls, node, method, path, body, headers)
                except (OSError, http.client.HTTPException) as error:
                    failure = f"{node}: {error}"
                    continue
                if status == http.HTTPStatus.OK:
                    return answer
                if status != http.HTTPStatus.SERVICE_UNAVAILABLE:
                    raise Refused(answer)
                failure = f"{node}: {answer['message']}"
            time.sleep(0.2)
        raise Refused({"code": "unreachable", "message": "no node answered for the cluster", "cause": failure})

    def _inquire(self, tls: ssl.SSLContext) -> str | None:
        """Asks nodes who is revoked, until two agree. Returns why no node can be believed, if none can."""
        heard: dict[str, frozenset[Revocation]] = {}
        failure = "one that answers alone may be revoked"
        for node in self._nodes:
            try:
                witness, status, answer = self._exchange(tls, node, "GET", "/self/credentials", None, {})
                if status != http.HTTPStatus.OK:
                    raise Refused(answer)
            except (OSError, http.client.HTTPException, Refused) as error:
                failure = f"{node}: {error}"
                continue
            heard[witness.name] = revoked = revocations.of_nodes(answer)
            if list(heard.values()).count(revoked) > 1:
                self._revoked |= revoked
                return None
        return f"no two nodes answer alike; {failure}" if len(self._nodes) >= MIN_NODES_FOR_TWO_WITNESSES else None

    def _exchange(
        self, tls: ssl.SSLContext, node: str, method: str, path: str, body: str | None, headers: dict[str, str]
    ) -> tuple[Identity, int, Any]:
        host, port = node.rsplit(":", 1)
        is_configured = node in self._config["nodes"]
        if self._anchor and not is_configured:
            headers = {**headers, "Paddock-Anchor": self._anchor}
        with (
            socket.create_connection((host.strip("[]"), int(port)), CONNECT_SECONDS) as plain,
            tls.wrap_socket(plain, server_hostname=NODE_NAME) as stream,
        ):
            identity = Identity.of(stream.getpeercert())
            if any(it.covers(identity) for it in self._revoked):
                raise ConnectionError(f"{identity.name} has been revoked")
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stream.settimeout(ANSWER_SECONDS)
            connection = http.client.HTTPConnection(NODE_NAME)
            connection.sock = stream
            connection.request(method, f"/v1{path}", body, headers)
            with connection.getresponse() as response:
                answer = json.loads(response.read() or "null")
        if response.status == http.HTTPStatus.OK:
            if is_configured:
                self._anchor = response.getheader("Paddock-Anchor", self._anchor)
            voters = response.getheader("Paddock-Nodes", "").split()
            # Those that have answered last come first, so that a node that is down delays only one request.
            wanted = [*voters, *self._config["nodes"]]
            self._nodes = list(dict.fromkeys([node, *self._nodes[:MIN_NODES_FOR_TWO_WITNESSES], *wanted]))
        return identity, response.status, answer
