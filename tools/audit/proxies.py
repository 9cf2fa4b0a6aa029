"""Guests behind a proxy that gives up their connections, and delivers their last requests long afterwards."""

import random
import socket
import threading
import time
from contextlib import closing, suppress

import nbd
from cluster import require
from scenarios import fault_round, scenario
from transports import listen_on_tcp

CHUNK_BYTES = 1 << 20


def spawn(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Proxy:
    """Forwards TCP to `target` for as long as the audit runs. It delays requests only while `is_faulty` is set."""

    def __init__(self, target):
        self.target, self.is_faulty, self.late_deliveries = (target.host, target.port), False, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = nbd.Tcp(*self.listener.getsockname())
        spawn(self._accept)

    def _accept(self):
        while True:
            spawn(self._serve, self.listener.accept()[0])

    def _serve(self, client):
        with suppress(OSError), closing(client), closing(socket.create_connection(self.target)) as server:
            for link in (client, server):
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(self._pass_replies, server, client)
            try:
                self._pass_requests(client, server)
            finally:
                server.shutdown(socket.SHUT_RDWR)

    def _pass_requests(self, client, server):
        ends = time.monotonic() + random.uniform(0.5, 3)
        while data := client.recv(CHUNK_BYTES):
            if self.is_faulty and time.monotonic() > ends:
                return self._deliver_late(data, client, server)
            server.sendall(data)

    def _deliver_late(self, data, client, server):
        """The guest reconnects and goes on, while the gateway takes the old connection for a live one."""
        time.sleep(0.1)
        with suppress(BlockingIOError):
            data += client.recv(CHUNK_BYTES, socket.MSG_DONTWAIT)
        client.shutdown(socket.SHUT_RDWR)
        time.sleep(random.uniform(0, 3))
        server.sendall(data)
        self.late_deliveries += 1
        time.sleep(1)

    @staticmethod
    def _pass_replies(server, client):
        with suppress(OSError):
            while data := server.recv(CHUNK_BYTES):
                with suppress(OSError):
                    client.sendall(data)
        with suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)


@scenario("--lease 1s --grace 5s")
def late_writes_through_a_proxy(t):
    t.allowed_errors.add("hangup")
    proxy = Proxy(listen_on_tcp(t, tls=False))
    t.unload()
    t.load("g1", endpoint=proxy.endpoint)
    proxy.is_faulty = True
    t.serves(20)
    fault_round(t, max_nodes=0)
    proxy.is_faulty = False
    t.say(proxy.late_deliveries, "connections delivered requests late")
    require(proxy.late_deliveries > 10, "hardly a request was late, so this shows nothing")
