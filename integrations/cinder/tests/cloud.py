"""A small OpenStack on this machine's loopback address: MySQL, RabbitMQ, Keystone, Glance and Cinder."""

import configparser
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from keystoneauth1 import adapter, session
from keystoneauth1.identity import v3

PREFIX = Path(sys.prefix)
ADMIN = {
    "username": "admin",
    "password": "test",
    "project_name": "admin",
    "user_domain_name": "Default",
    "project_domain_name": "Default",
}


def until(what, ask):
    deadline = time.monotonic() + 600
    while not (answer := ask()):
        assert time.monotonic() < deadline, f"timed out until {what}"
        time.sleep(0.2)
    return answer


class Cloud(ExitStack):
    """Leaving it ends all its processes."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.processes = folder, {}
        with ExitStack() as sockets:
            names = ("mysql", "epmd", "erlang", "rabbitmq", "keystone", "glance", "cinder")
            servers = {name: sockets.enter_context(socket.create_server(("127.0.0.1", 0))) for name in names}
            self.ports = {name: server.getsockname()[1] for name, server in servers.items()}
        self.urls = {name: f"http://127.0.0.1:{port}" for name, port in self.ports.items()}
        self.login = {"auth_url": self.urls["keystone"] + "/v3", **ADMIN}
        self.session = session.Session(auth=v3.Password(**self.login))
        self.cinder = adapter.Adapter(self.session, "block-storage", interface="public", default_microversion="3.70")

    def start(self, backend):
        self.start_rabbitmq()
        self.start_mysql()
        self.start_keystone()
        self.start_glance()
        self.start_cinder(backend)
        for name in ("rabbitmq", "glance", "cinder"):
            self.await_port(name)
        until("the scheduler knows the back end", lambda: self.cinder.get("/scheduler-stats/get_pools").json()["pools"])

    def start_rabbitmq(self):
        prefix = Path(os.environ["RABBITMQ"])
        variables = {
            "PATH": f"{prefix / 'bin'}:{os.environ['PATH']}",
            "HOME": str(self.folder),
            "ERL_EPMD_ADDRESS": "127.0.0.1",
            "ERL_EPMD_PORT": str(self.ports["epmd"]),
            "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS": "+S 1 +sbwt none -kernel inet_dist_use_interface {127,0,0,1}",
            "RABBITMQ_NODENAME": "rabbit@localhost",
            "RABBITMQ_NODE_IP_ADDRESS": "127.0.0.1",
            "RABBITMQ_NODE_PORT": str(self.ports["rabbitmq"]),
            "RABBITMQ_DIST_PORT": str(self.ports["erlang"]),
            "RABBITMQ_MNESIA_BASE": str(self.folder),
            "RABBITMQ_LOG_BASE": str(self.folder),
        }
        self.launch("epmd", [prefix / "bin/epmd"], variables)
        self.await_port("epmd")
        self.launch("rabbitmq", [prefix / "lib/rabbitmq/sbin/rabbitmq-server"], variables)

    def start_mysql(self):
        """SQLite would fail some of Tempest's concurrent requests."""
        server = [Path(os.environ["MYSQL"]) / "bin/mysqld", "--no-defaults", f"--datadir={self.folder}/mysql"]
        server += ["--user=root", "--skip-log-bin", "--mysqlx=OFF", "--performance-schema=OFF", "--socket=socket"]
        subprocess.run([*server, "--initialize-insecure"], check=True)
        script = self.folder / "databases.sql"
        script.write_text("".join(f"CREATE DATABASE `{name}`;\n" for name in ("keystone", "glance-api", "cinder")))
        address = ["--bind-address=127.0.0.1", f"--port={self.ports['mysql']}"]
        self.launch("mysql", [*server, *address, f"--init-file={script}", "--character-set-server=utf8mb3"], {})
        self.await_port("mysql")

    def start_keystone(self):
        keys = {"key_repository": self.folder / "keys"}
        identity = {"password_hash_rounds": 4}
        self.configure_service("keystone", fernet_tokens=keys, fernet_receipts=keys, credential=keys, identity=identity)
        self.manage("keystone", "db_sync")
        self.manage("keystone", f"fernet_setup --keystone-user {os.getuid()} --keystone-group {os.getgid()}")
        self.manage("keystone", f"bootstrap --bootstrap-password test --bootstrap-public-url {self.login['auth_url']}")
        self.serve("keystone")
        self.await_port("keystone")
        keystone = adapter.Adapter(self.session, endpoint_override=self.login["auth_url"])
        for kind, url in [("image", self.urls["glance"]), ("block-storage", self.urls["cinder"] + "/v3")]:
            service = keystone.post("/services", json={"service": {"type": kind, "name": kind}}).json()["service"]
            endpoint = {"service_id": service["id"], "interface": "public", "url": url}
            keystone.post("/endpoints", json={"endpoint": endpoint})
        # A token lists the endpoints.
        self.session.invalidate()

    def start_glance(self):
        stores = ("files", "os_glance_staging_store", "os_glance_tasks_store")
        self.configure_service(
            "glance-api",
            DEFAULT={"enabled_backends": "files:file", "worker_self_reference_url": self.urls["glance"]},
            glance_store={"default_backend": "files"},
            paste_deploy={"flavor": "keystone", "config_file": PREFIX / "etc/glance/glance-api-paste.ini"},
            image_format={"require_image_format_match": False},
            **{store: {"filesystem_store_datadir": self.folder / store} for store in stores},
        )
        self.manage("glance", "db_sync", config="glance-api")
        self.serve("glance")

    def start_cinder(self, backend):
        default = {
            "my_ip": "127.0.0.1",
            "state_path": self.folder,
            "transport_url": f"rabbit://guest:guest@127.0.0.1:{self.ports['rabbitmq']}/",
            "api_paste_config": PREFIX / "etc/cinder/api-paste.ini",
            "glance_api_servers": self.urls["glance"],
            "enabled_backends": "paddock",
        }
        # The helper that inspects images needs no privileges here, since the files are the tests' own.
        helper = f"{PREFIX}/bin/privsep-helper --config-file {self.folder}/cinder.conf"
        unprivileged = {"helper_command": helper, "capabilities": ""}
        self.configure_service("cinder", DEFAULT=default, paddock=backend, cinder_sys_admin=unprivileged)
        self.manage("cinder", "db sync")
        self.await_port("rabbitmq")
        self.serve("cinder")
        for name in ("cinder-scheduler", "cinder-volume"):
            self.launch(name, [PREFIX / "bin" / name, "--config-file", self.folder / "cinder.conf"], {})

    def tempest(self, *tests):
        """Runs tests of Tempest's, and returns their report."""
        image = adapter.Adapter(self.session, endpoint_override=self.urls["glance"] + "/v2/images")
        fields = {"name": "noise", "disk_format": "raw", "container_format": "bare", "visibility": "public"}
        image_id = image.post(image.endpoint_override, json=fields).json()["id"]
        image.put(f"/{image_id}/file", data=os.urandom(1 << 20), headers={"Content-Type": "application/octet-stream"})
        self.configure(
            "tempest",
            auth={f"admin_{key}": value for key, value in ADMIN.items()} | {"admin_domain_name": "Default"},
            identity={"uri_v3": self.login["auth_url"], "region": ""},
            service_available={"cinder": True, "glance": True, "nova": False, "neutron": False, "swift": False},
            compute={"image_ref": image_id},
            volume={"min_microversion": "3.0", "max_microversion": "latest"},
            oslo_concurrency={"lock_path": self.folder},
            **{"volume-feature-enabled": {"volume_revert": True, "backup": False}},
        )
        command = [sys.executable, "-m", "unittest", "--verbose", *tests]
        variables = {**os.environ, "TEMPEST_CONFIG_DIR": str(self.folder)}
        return subprocess.run(command, env=variables, cwd=self.folder, stderr=subprocess.PIPE, text=True).stderr

    def configure_service(self, name, **sections):
        # The admin plays Nova too, and only a service may end the attachment of an instance.
        tokens = {"auth_type": "password", "interface": "public", "service_token_roles": "admin", **self.login}
        database = {"connection": f"mysql+pymysql://root@127.0.0.1:{self.ports['mysql']}/{name}"}
        locks = {"lock_path": self.folder}
        self.configure(name, database=database, oslo_concurrency=locks, keystone_authtoken=tokens, **sections)

    def configure(self, name, **sections):
        config = configparser.RawConfigParser(default_section="unused")
        config.read_dict(sections)
        with open(self.folder / f"{name}.conf", "w") as file:
            config.write(file)

    def manage(self, name, line, config=None):
        command = [PREFIX / f"bin/{name}-manage", "--config-file", self.folder / f"{config or name}.conf"]
        subprocess.run([*command, *line.split()], check=True)

    def serve(self, name):
        # The application would take gunicorn's arguments for its own.
        module = f"import sys\ndel sys.argv[1:]\nfrom {name}.wsgi.api import application\n"
        (self.folder / f"{name}_application.py").write_text(module)
        command = [PREFIX / "bin/gunicorn", "--threads=4", "--timeout=0", f"--bind=127.0.0.1:{self.ports[name]}"]
        # Cinder has no such variable, and looks in the home folder.
        variables = {f"OS_{name.upper()}_CONFIG_DIR": str(self.folder), "HOME": str(self.folder)}
        self.launch(name, [*command, f"{name}_application"], variables)

    def launch(self, name, command, variables):
        with open(self.folder / f"{name}.log", "w") as log:
            process = subprocess.Popen(
                command,
                env={**os.environ, **variables},
                cwd=self.folder,
                stdout=log,
                stderr=log,
                process_group=0,
                close_fds=False,
            )
        self.processes[name] = process
        self.callback(self.end, process)

    @staticmethod
    def end(process):
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def await_port(self, name):
        def is_open():
            assert self.processes[name].poll() is None, (self.folder / f"{name}.log").read_text()
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.ports[name])) == 0

        until(f"{name} listens", is_open)
