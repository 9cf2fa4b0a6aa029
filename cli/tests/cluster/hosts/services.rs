//! A listener or a file that is not to be had keeps nothing else from being served, and a socket that is deleted comes back.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::{UnixListener, UnixStream};

use paddock_daemon::{Config, MetricsAddress, NbdTls};

use super::{Site, free_address, join_gateway};
use crate::rig::{WAIT_TIMEOUT, until};

impl Site {
    fn reconfigure(&self, file: &str, change: impl FnOnce(&mut Config)) {
        let mut config = Config::load(&self.path(file)).unwrap();
        change(&mut config);
        config.save(&self.path(file)).unwrap();
    }

    /// Waits until status names exactly these services, as in `g1 (metrics)`.
    #[track_caller]
    fn await_services_down(&self, expected: &str) {
        until(&format!("status names {expected:?}"), || {
            let exception = self.status().exceptions.into_iter().find(|it| it.code == "SERVICES_DOWN");
            exception.as_ref().map_or("", |it| it.message.split_once(": ").unwrap().1) == expected
        });
    }

    fn with_gateway(change: impl FnOnce(&Self, &mut Config)) -> Self {
        let mut site = Self::with_nodes(3);
        site.run("disk create vm 64M");
        site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
        site.reconfigure("g1/gateway.toml", |config| change(&site, config));
        site.start("gateway", "g1");
        site
    }

    fn is_socket(&self, relative: &str) -> bool {
        self.path(relative).metadata().is_ok_and(|it| it.file_type().is_socket())
    }
}

#[test]
fn a_gateway_serves_its_socket_while_its_ports_and_its_folder_are_taken_and_then_takes_those_up() {
    let [metrics, nbd] = [(); 2].map(|()| free_address());
    let squatters = [metrics, nbd].map(|address| TcpListener::bind(address).unwrap());
    let site = Site::with_gateway(|site, config| {
        fs::write(site.path("vhost"), "no folder").unwrap();
        config.metrics = Some(MetricsAddress::Full(metrics));
        (config.nbd.listen, config.nbd.vhost_folder) = (Some(nbd), Some(site.path("vhost")));
        config.nbd.nvme = Some("127.0.0.1:4420".parse().unwrap());
    });

    site.client("g1", "vm").write(0, &[7; 4096]).unwrap();
    site.await_services_down("g1 (listen, vhost_folder, nvme, metrics)");
    assert_eq!(site.log("g1").matches("going on without").count(), 4, "{}", site.log("g1"));

    drop(squatters);
    fs::remove_file(site.path("vhost")).unwrap();
    site.await_services_down("g1 (nvme)");
    let mut greeting = [0; 8];
    TcpStream::connect(nbd).unwrap().read_exact(&mut greeting).unwrap();
    assert_eq!(&greeting, b"NBDMAGIC");
    let (mut scrape, mut page) = (TcpStream::connect(metrics).unwrap(), String::new());
    scrape.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    scrape.read_to_string(&mut page).unwrap();
    assert!(page.contains(r#"paddock_service_down{key="nvme"} 1"#), "{page}");
}

#[test]
fn a_gateway_does_not_take_the_socket_or_the_folder_of_another_that_restarts() {
    let mut site = Site::with_gateway(|site, config| config.nbd.vhost_folder = Some(site.path("vhost")));
    site.client("g1", "vm").write(0, &[7; 4096]).unwrap();
    until("the folder is made", || site.path("vhost").exists());
    let first = Config::load(&site.path("g1/gateway.toml")).unwrap().nbd;
    site.run_with(&site.run("token create --role gateway"), &join_gateway("g2"));
    site.reconfigure("g2/gateway.toml", |config| {
        (config.nbd.socket, config.nbd.vhost_folder) = (first.socket, first.vhost_folder);
        config.nbd.listen = Some(free_address());
    });
    site.start("gateway", "g2");
    until("it has given both up", || site.log("g2").matches("trying no more").count() == 2);

    assert!(site.stop("g1").success());
    // Long enough for two more tries.
    std::thread::sleep(std::time::Duration::from_secs(2));
    site.start("gateway", "g1");

    site.client("g1", "vm").write(0, &[8; 4096]).unwrap();
    site.await_services_down("g2 (socket, vhost_folder)");
}

#[test]
fn a_port_whose_files_for_tls_are_missing_stays_closed_and_a_gateway_that_can_listen_nowhere_says_why() {
    let address = free_address();
    let mut site = Site::with_gateway(|site, config| {
        let [certificate, key, client_authority] = ["a.pem", "b.pem", "c.pem"].map(|it| site.path(it));
        (config.nbd.listen, config.nbd.tls) =
            (Some(address), Some(NbdTls { certificate, key, client_authority }));
    });

    site.client("g1", "vm").write(0, &[7; 4096]).unwrap();
    site.await_services_down("g1 (listen)");
    assert!(TcpStream::connect(address).is_err());

    assert!(site.stop("g1").success());
    site.reconfigure("g1/gateway.toml", |config| config.nbd.socket = None);
    assert!(site.refusal("", "gateway run g1/gateway.toml").contains("c.pem for NBD over TLS"));
}

#[test]
fn a_node_serves_without_its_authority_and_makes_tokens_once_that_is_back() {
    let mut site = Site::founded();
    fs::rename(site.path("n1/authority.pem"), site.path("elsewhere.pem")).unwrap();
    site.start("node", "n1");
    site.uri("n1", "vm");

    site.await_services_down("n1 (authority)");
    assert!(site.refusal("", "token create").contains("authority"));

    fs::rename(site.path("elsewhere.pem"), site.path("n1/authority.pem")).unwrap();
    site.await_services_down("");
    site.run("token create");
}

#[test]
fn a_deleted_socket_comes_back_with_its_folder_and_status_names_one_that_cannot() {
    let site = Site::with_gateway(|site, config| config.nbd.socket = Some(site.path("run/nbd.sock")));
    until("the gateway listens", || site.is_socket("run/nbd.sock"));
    let greets = || {
        UnixStream::connect(site.path("run/nbd.sock")).is_ok_and(|mut it| it.read_exact(&mut [0; 8]).is_ok())
    };

    fs::rename(site.path("run"), site.path("gone")).unwrap();
    until("it greets a new client", greets);

    fs::write(site.path("other"), "precious").unwrap();
    fs::rename(site.path("other"), site.path("run/nbd.sock")).unwrap();
    site.await_services_down("g1 (socket)");
    assert_eq!(fs::read(site.path("run/nbd.sock")).unwrap(), b"precious");

    fs::remove_file(site.path("run/nbd.sock")).unwrap();
    site.await_services_down("");
    assert!(greets());
}

#[test]
fn the_keeper_s_deleted_socket_comes_back() {
    let mut site = Site::founded();
    site.start_with("n1", site.command("gateway keep keeper.sock"));
    until("the keeper listens", || site.is_socket("keeper.sock"));

    fs::remove_file(site.path("keeper.sock")).unwrap();

    until("it listens again", || UnixStream::connect(site.path("keeper.sock")).is_ok());
}

#[test]
fn a_vhost_socket_that_is_in_use_comes_back_with_its_folder_and_an_unused_one_does_not() {
    let site = Site::with_gateway(|site, config| config.nbd.vhost_folder = Some(site.path("vhost")));
    until("the folder is made", || site.path("vhost").exists());
    for name in ["vhost/vm", "vhost/unused"] {
        File::create(site.path(name)).unwrap();
        until("it is a socket", || site.is_socket(name));
    }
    let ask_for_features = || {
        let mut hypervisor = UnixStream::connect(site.path("vhost/vm")).unwrap();
        hypervisor.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        hypervisor.write_all(&[1u32, 1, 0].map(u32::to_le_bytes).concat()).unwrap();
        hypervisor.read_exact(&mut [0; 20]).unwrap();
        hypervisor
    };
    let _connected = ask_for_features();

    fs::remove_file(site.path("vhost/vm")).unwrap();
    until("the socket is back", || site.is_socket("vhost/vm"));
    fs::rename(site.path("vhost"), site.path("gone")).unwrap();
    until("the folder is back", || site.is_socket("vhost/vm"));

    ask_for_features();
    assert!(!site.path("vhost/unused").exists());
    File::create(site.path("vhost/new")).unwrap();
    until("the new folder is watched", || site.is_socket("vhost/new"));
}

#[test]
fn another_program_s_socket_and_lock_in_the_vhost_folder_are_left_alone() {
    let mut others = None;
    let inodes =
        |site: &Site| ["vhost/monitor", "vhost/lock"].map(|it| site.path(it).metadata().unwrap().ino());
    let site = Site::with_gateway(|site, config| {
        fs::create_dir(site.path("vhost")).unwrap();
        let [lock, _] = ["vhost/lock", "vhost/vm"].map(|it| File::create(site.path(it)).unwrap());
        lock.lock().unwrap();
        others = Some((UnixListener::bind(site.path("vhost/monitor")).unwrap(), lock, inodes(site)));
        config.nbd.vhost_folder = Some(site.path("vhost"));
    });

    until("the disk's file is a socket", || site.is_socket("vhost/vm"));

    let (monitor, _lock, before) = others.unwrap();
    assert_eq!(inodes(&site), before);
    monitor.set_nonblocking(true).unwrap();
    assert!(monitor.accept().is_err(), "the gateway has connected to it");
}

#[test]
fn a_node_with_several_workers_measures_another_s_port() {
    let site = Site::founded();
    site.reconfigure("n1/node.toml", |config| config.nbd.workers = Some(4.try_into().unwrap()));
    let site = Site::grow(site, 2);

    until("it has a measurement", || site.log("n1").contains("a burst of probes has come back"));
}
