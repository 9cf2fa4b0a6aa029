//! NBD over TCP, with and without TLS.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::prelude::*;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose};

use super::{complaint_of, reconfigure, small_cluster, tool};
use crate::rig::{Rig, succeed};

#[test]
fn a_disk_is_served_over_tcp_on_a_loopback_address() {
    let rig = small_cluster(1);
    let host = rig.process("g1").address;
    reconfigure(&rig, &format!("listen = '{host}:10809'"));
    round_trip(&rig, &format!("nbd://{host}/vm/copy"));

    // Connections that keep to their own parts of the disk need not be known as fio's.
    let job = "--rw=randwrite --iodepth=8 --verify=crc32c --verify_state_save=0";
    let spread = "--numjobs=3 --size=16M --offset_increment=16M";
    succeed(&mut tool(&format!("fio --name=check --ioengine=nbd --uri=nbd://{host}/vm/fio {job} {spread}")));
}

#[test]
fn with_tls_only_a_client_with_the_right_certificate_gets_in() {
    let rig = small_cluster(1);
    let host = rig.process("g1").address.to_string();
    let (ours, theirs) = (authority("ours"), authority("theirs"));
    let server = serve_tls(&rig, &host, &ours);
    let friend = certify(&rig.dir().join("friend"), "client", "friend", &ours, &ours);
    let stranger = certify(&rig.dir().join("stranger"), "client", "stranger", &theirs, &ours);
    let [server, friend, stranger] = [&server, &friend, &stranger].map(|folder| folder.display());

    round_trip(&rig, &format!("nbds://{host}/vm/copy?tls-certificates={friend}"));
    let qemu_img_as = |client| {
        let credentials = format!("--object tls-creds-x509,id=tls,endpoint=client,dir={client}");
        tool(&format!(
            "qemu-img map {credentials} --image-opts driver=nbd,host={host},export=vm/map,tls-creds=tls"
        ))
    };
    succeed(&mut qemu_img_as(&friend));

    complaint_of(&mut tool(&format!("nbdinfo nbds://{host}/vm/copy?tls-certificates={stranger}")));
    // The server's folder has the authority, but no client certificate.
    complaint_of(&mut qemu_img_as(&server));
    assert!(complaint_of(&mut tool(&format!("qemu-img info nbd://{host}/vm"))).contains("needs TLS"));
}

#[test]
fn a_restart_hangs_up_on_a_client_with_tls_and_qemu_reconnects() {
    let rig = small_cluster(1);
    let (host, ours) = (rig.process("g1").address.to_string(), authority("ours"));
    serve_tls(&rig, &host, &ours);
    let friend = certify(&rig.dir().join("friend"), "client", "friend", &ours, &ours);
    rig.run("disk create vm 4M");
    let mut qemu = tool(&format!(
        "qemu-io --object tls-creds-x509,id=tls,endpoint=client,dir={} \
         --image-opts driver=nbd,host={host},export=vm/guest,tls-creds=tls,reconnect-delay=120",
        friend.display()
    ));
    let mut qemu = qemu.stdin(std::process::Stdio::piped()).spawn().unwrap();
    crate::rig::until("QEMU has the disk", || !rig.admin().attachments(Some("vm"), None).unwrap().is_empty());

    let said = rig.run(&format!("gateway restart {}", rig.process("g1").command.pop().unwrap()));

    assert!(said.contains("1 could not be kept"), "{said}");
    std::io::Write::write_all(&mut qemu.stdin.take().unwrap(), b"write -P 7 0 1M\n").unwrap();
    assert!(qemu.wait().unwrap().success());
    assert_eq!(rig.reader("vm").read(0, 1).unwrap(), [7]);
}

#[test]
fn nbd_takes_tls_1_2_and_the_cluster_s_port_does_not() {
    let rig = small_cluster(1);
    let (host, ours) = (rig.process("g1").address.to_string(), authority("ours"));
    let server = serve_tls(&rig, &host, &ours);
    let friend = certify(&rig.dir().join("friend"), "client", "friend", &ours, &ours);
    rig.run("disk create vm 4M");
    let qemu_io_as = |client: &Path| {
        let credentials = format!("tls-creds-x509,id=tls,endpoint=client,dir={}", client.display());
        let mut command = tool(&format!(
            "qemu-io --object {credentials},priority=NORMAL:-VERS-TLS1.3 \
             --image-opts driver=nbd,host={host},export=vm/guest,tls-creds=tls"
        ));
        command.args(["-c", "write -P 7 0 1M", "-c", "read -P 7 0 1M"]);
        command
    };

    succeed(&mut qemu_io_as(&friend));

    complaint_of(&mut qemu_io_as(&server));
    assert!(
        tls_1_2_suite(&host, &friend).contains("CHACHA20"),
        "the connection would end after 2^24 records"
    );
    let admin_api = format!("https://{}:7400/v1/status", rig.process("n1").address);
    let said = complaint_of(&mut tool(&format!("curl -sSk --noproxy * --tls-max 1.2 {admin_api}")));
    assert!(said.contains("alert protocol version"), "{said}");
}

/// What the gateway agrees on with a client that prefers AES-GCM.
fn tls_1_2_suite(host: &str, client: &Path) -> String {
    const SCRIPT: &str = r#"
import socket, ssl, struct, sys
host, folder = sys.argv[1:]
plain = socket.create_connection((host, 10809))
plain.recv(18, socket.MSG_WAITALL)
plain.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 5, 0))
plain.recv(20, socket.MSG_WAITALL)
context = ssl.create_default_context()
context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
context.maximum_version = ssl.TLSVersion.TLSv1_2
context.set_ciphers("ECDHE+AESGCM:ECDHE+CHACHA20")
context.load_cert_chain(folder + "/client-cert.pem", folder + "/client-key.pem")
print(context.wrap_socket(plain).cipher()[0])
"#;
    succeed(Command::new("python3").args(["-c", SCRIPT, host]).arg(client))
}

/// Restarts the gateway with a certificate for `host`, and returns the folder of that.
pub(super) fn serve_tls(rig: &Rig, host: &str, authority: &Authority) -> PathBuf {
    let folder = certify(&rig.dir().join("server"), "server", host, authority, authority);
    let server = folder.display();
    reconfigure(
        rig,
        &format!(
            "listen = '{host}:10809'
             tls.certificate = '{server}/server-cert.pem'
             tls.key = '{server}/server-key.pem'
             tls.client_authority = '{server}/ca-cert.pem'"
        ),
    );
    folder
}

#[track_caller]
fn round_trip(rig: &Rig, uri: &str) {
    rig.run("disk create vm 48M");
    round_trip_with(rig, uri, tool);
}

/// Large requests on several connections, which fill the sockets both ways.
#[track_caller]
pub(super) fn round_trip_with(rig: &Rig, uri: &str, tool: impl Fn(&str) -> Command) {
    let (image, copy) = (rig.dir().join("image.raw"), rig.dir().join("copy.raw"));
    let mut data = vec![0; 48 << 20];
    StdRng::seed_from_u64(1).fill_bytes(&mut data);
    fs::write(&image, &data).unwrap();
    succeed(tool("nbdcopy").arg(&image).arg(uri));
    succeed(tool("nbdcopy --request-size=8388608").arg(uri).arg(&copy));
    assert!(fs::read(&copy).unwrap() == data, "the copy differs");
}

type Authority = CertifiedIssuer<'static, KeyPair>;

pub(super) fn authority(name: &str) -> Authority {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

/// Fills a folder with the files that QEMU and libnbd look for.
pub(super) fn certify(
    folder: &Path,
    role: &str,
    name: &str,
    signer: &Authority,
    trusted: &Authority,
) -> PathBuf {
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new([name.to_owned()]).unwrap().signed_by(&key, signer).unwrap();
    fs::create_dir(folder).unwrap();
    fs::write(folder.join("ca-cert.pem"), trusted.pem()).unwrap();
    fs::write(folder.join(format!("{role}-cert.pem")), certificate.pem()).unwrap();
    fs::write(folder.join(format!("{role}-key.pem")), key.serialize_pem()).unwrap();
    folder.to_owned()
}
