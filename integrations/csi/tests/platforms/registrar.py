"""Plays the sidecar that tells the kubelet of the node plugin's socket."""

from concurrent.futures import ThreadPoolExecutor

import grpc

FIELDS = [b"CSIPlugin", b"csi.paddock", b"/var/lib/kubelet/plugins/csi.paddock/socket", b"1.0.0"]
INFO = b"".join(bytes([number << 3 | 2, len(text)]) + text for number, text in enumerate(FIELDS, 1))
CALLS = {
    "GetInfo": grpc.unary_unary_rpc_method_handler(lambda *_: INFO),
    "NotifyRegistrationStatus": grpc.unary_unary_rpc_method_handler(lambda *_: b""),
}

service = grpc.method_handlers_generic_handler("pluginregistration.Registration", CALLS)
server = grpc.server(ThreadPoolExecutor(), [service])
server.add_insecure_port("unix:/var/lib/kubelet/plugins_registry/csi.paddock-reg.sock")
server.start()
server.wait_for_termination()
