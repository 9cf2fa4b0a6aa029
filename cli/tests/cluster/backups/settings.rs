//! A restored disk has its project, labels, limits and privacy, and no backup gives a project more than it has.

use std::io::Write;

use paddock_admin_types::Disk;
use paddock_diff::{Full, Header, Privacy, Settings, Writer};
use paddock_nbd_client::{Client, Uri};

use super::{Guest, MIB, bash, begin_feeding, contents, export, feed};
use crate::nbd::small_cluster;
use crate::rig::{Rig, WAIT_TIMEOUT, succeed, until};

/// Of release 0.3.0. Its disk was in the project `shop`, and began with 12 KiB of ones.
const BARE_BACKUP: &[u8] = include_bytes!("5d420f22.full");

/// Makes the credential of the project `shop`, for `--config shop/admin.toml`. The project trusts `g1`.
pub(super) fn found_shop(rig: &Rig) {
    let script =
        "paddock token create --role admin --project shop | paddock join admin --name shop --dir shop
        sed -i '/^socket/d' shop/admin.toml; grep ^socket admin.toml >> shop/admin.toml
        paddock project trust g1 --project shop";
    succeed(&mut bash(rig, script));
}

pub(super) fn opens_at(rig: &Rig, gateway: &str, disk: &str) -> bool {
    Client::open(&Uri::unix(rig.process(gateway).socket, disk), WAIT_TIMEOUT).is_ok()
}

#[test]
fn a_private_disk_comes_back_with_its_project_labels_and_limits_and_is_never_open() {
    let rig = small_cluster(2);
    found_shop(&rig);
    succeed(&mut bash(&rig, "paddock --config shop/admin.toml disk create db 4M --label tier=gold"));
    rig.client("db").write(0, &[7; 8192]).unwrap();
    rig.run("disk limit db --operations 500");
    rig.run("disk snapshot db night");
    let (backup, before) = (export(&rig, "db@night -"), rig.admin().disk("db").unwrap());
    rig.run("disk remove db --with-snapshots --purge --yes");

    let (start, rest) = backup.split_at(1000);
    let mut import = begin_feeding(&rig, "import - db", start);
    until("the import has its disk", || rig.admin().disk("db").inspect(|it| assert!(it.private)).is_ok());
    import.stdin.take().unwrap().write_all(rest).unwrap();
    assert!(import.wait().unwrap().success());

    let after = rig.admin().disk("db").unwrap();
    assert_eq!((after.private, &after.labels, &after.limits), (true, &before.labels, &before.limits));
    assert!(!opens_at(&rig, "g2", "db") && !opens_at(&rig, "g2", "db@night"));
    assert_eq!(contents(&rig, "db")[..8192], [7; 8192]);
    succeed(&mut bash(&rig, "paddock --config shop/admin.toml disk limit db --operations 9000"));
    assert_eq!(rig.admin().disk("db").unwrap().limits, before.limits, "the project has raised its limit");
}

#[test]
fn a_disk_that_was_attached_to_one_gateway_comes_back_attached_to_none() {
    let rig = small_cluster(2);
    found_shop(&rig);
    let mut guest = Guest::new(&rig, MIB);
    guest.write(0, 5000);
    rig.run("disk label vm project=shop");
    rig.run("disk attach vm --to g1");

    feed(&rig, "import - copy --label origin=vm", &guest.back_up("night", "")).unwrap();

    let Disk { restricted, attached_to, labels, .. } = rig.admin().disk("copy").unwrap();
    assert_eq!((restricted, attached_to), (true, None));
    assert_eq!(Vec::from_iter(labels.values()), ["vm", "shop"]);
    rig.run("disk attach copy --to g1");
    assert!(contents(&rig, "copy") == guest.image);
}

#[test]
fn a_backup_of_an_earlier_release_comes_back_private() {
    let rig = small_cluster(1);

    feed(&rig, "import - vm", BARE_BACKUP).unwrap();

    assert!(rig.admin().disk("vm").unwrap().private && !opens_at(&rig, "g1", "vm"));
    let refusal = feed(&rig, "apply - vm", include_bytes!("d397aac3.diff")).unwrap_err();
    assert!(format!("{refusal:?}").contains("paddock disk detach vm --to-anyone"), "{refusal:?}");
    rig.run("disk detach vm --to-anyone");
    assert_eq!(contents(&rig, "vm")[..12 << 10], [1; 12 << 10]);
}

#[test]
fn a_crafted_backup_gives_a_project_no_open_disk_and_none_in_another_project() {
    let rig = small_cluster(2);
    found_shop(&rig);
    let labels = [("project".to_owned(), "bank".to_owned())].into();
    let settings = Some(Settings { labels, privacy: Privacy::Open, ..Settings::default() });
    let full =
        Full { source: "vm".into(), snapshot: None, size: 8 << 20, settings, may_have_lost_data: false };
    let file = std::fs::File::create(rig.dir().join("crafted")).unwrap();
    Writer::new(file, Header::Full(full)).unwrap().finish().unwrap();
    let import = |rest| bash(&rig, &format!("paddock --config shop/admin.toml disk import crafted {rest}"));

    succeed(&mut import("own"));
    rig.run("project quota shop 10M");

    let own = rig.admin().disk("own").unwrap();
    assert!(own.private && own.labels["project"] == "shop" && !opens_at(&rig, "g2", "own"));
    for rest in ["beyond-the-quota", "foreign --label project=bank"] {
        assert!(!import(rest).output().unwrap().status.success(), "{rest}");
    }
    assert_eq!(rig.admin().disks().unwrap().len(), 1);
}

#[test]
fn a_disk_comes_back_in_its_pool_or_the_one_that_is_named_and_in_no_other() {
    let rig = small_cluster(1);
    rig.run(&format!("dev add --nodes 3 --pool slow --dir {}", rig.dir().display()));
    let script = "paddock disk create db 4M --pool slow; paddock disk export db - | cat > db.full
        paddock disk import db.full same; paddock disk import db.full named --pool default
        ! paddock disk import db.full mistyped --pool slwo || exit 1
        head -c 1M /dev/zero > image.raw; paddock disk import --raw image.raw image --pool slow";
    succeed(&mut bash(&rig, script));
    let pool_of = |rig: &Rig, name| rig.admin().disk(name).unwrap().pool;
    assert_eq!(["same", "named", "image"].map(|name| pool_of(&rig, name)), ["slow", "default", "slow"]);

    let other = small_cluster(1);
    let import = format!("disk import {} db", rig.dir().join("db.full").display());
    super::points::refused(&other, &import, "no_such_pool");
    other.run(&format!("{import} --pool default"));
    assert_eq!(pool_of(&other, "db"), "default");
}
