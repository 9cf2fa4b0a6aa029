"""These tests need a `paddock dev` cluster in $PADDOCK_DEV, and the program in $PADDOCK.

`cargo xtask test cinder::` runs test_driver.py, and `cargo xtask platforms cinder::` runs test_services.py.
"""

import json
import os
import subprocess
from pathlib import Path

import pytest


class Cluster:
    def __init__(self):
        self.folder = Path(os.environ["PADDOCK_DEV"])
        self.driver_config = self.folder / "cinder.toml"
        credential, authority = self.folder / "cinder.pem", self.folder / "authority.pem"
        self.run(f"credential issue admin cinder {credential} --project openstack --authority {authority}")
        self.driver_config.write_text((self.folder / "admin.toml").read_text().replace("admin.pem", "cinder.pem"))

    def run(self, line):
        command = [os.environ["PADDOCK"], "--json", "--config", self.folder / "admin.toml", *line.split()]
        return json.loads(subprocess.check_output(command) or "null")

    def dev(self, line):
        self.run(f"dev {line} --dir {self.folder}")

    def uri(self, disk, gateway):
        """The way over NBD to the disk's token for that gateway."""
        [token] = [it["token"] for it in self.run(f"attachment list {disk}") if it["host"] == gateway]
        return f"nbd+unix:///{disk}~{token}?socket={self.folder / gateway / 'nbd.sock'}"


@pytest.fixture(scope="session")
def cluster():
    return Cluster()
