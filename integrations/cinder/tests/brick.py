"""Runs on a test's hypervisor, and calls os-brick as Nova does. It answers each line of JSON with another."""

import json
import sys

import os_brick
from os_brick import privileged
from os_brick.initiator import connector
from oslo_concurrency import lockutils
from oslo_config import cfg

privileged.default.set_client_mode(False)
lockutils.set_defaults("/run/lock")
os_brick.setup(cfg.CONF)
nvme = connector.InitiatorConnector.factory("NVMEOF", "")
for line in sys.stdin:
    method, *arguments = json.loads(line)
    call = connector.get_connector_properties if method == "get_connector_properties" else getattr(nvme, method)
    print(json.dumps(call(*arguments)), flush=True)
