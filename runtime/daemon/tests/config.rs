//! The configuration file, as it is written by hand, by a program, and by accident.

use std::fs;
use std::path::Path;

use paddock_daemon::{Config, DaemonError, DriveConfig};

fn load(folder: &Path, text: impl AsRef<[u8]>) -> Result<Config, DaemonError> {
    fs::write(folder.join("node.toml"), text).unwrap();
    Config::load(&folder.join("node.toml"))
}

#[test]
fn the_example_loads_with_every_option_turned_on_and_is_saved_unchanged() {
    let folder = tempfile::tempdir().unwrap();
    let uncomment = |line: &'static str| match line.strip_prefix("# ") {
        Some(option) if option.contains(" = ") || option.starts_with('[') => option,
        _ => line,
    };
    let everything: Vec<&str> = Config::EXAMPLE.lines().map(uncomment).collect();
    let mut config = load(folder.path(), everything.join("\n")).unwrap();

    let node = config.node.as_mut().unwrap();
    assert_eq!(node.authority, Some(folder.path().join("authority.pem")));
    assert_eq!(node.data, Path::new("/var/lib/paddock"));
    assert_eq!(node.capacity_bytes, Some(10 << 40));

    node.capacity_bytes = Some((10 << 40) + 1);
    config.save(&folder.path().join("saved.toml")).unwrap();
    assert_eq!(Config::load(&folder.path().join("saved.toml")).unwrap(), config);
}

#[test]
fn a_capacity_means_what_it_means_on_the_command_line() {
    let folder = tempfile::tempdir().unwrap();
    let with = |capacity| load(folder.path(), Config::EXAMPLE.replace(r#""10 TiB""#, capacity));

    assert_eq!(with("'50G'").unwrap().node.unwrap().capacity_bytes, Some(50 << 30));
    assert!(with("'plenty'").unwrap_err().to_string().contains("not a size"));
}

#[test]
fn drives_are_added_to_and_removed_from_a_file_that_lists_none_and_its_comments_stay() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("node.toml");
    let drives = || Config::load(&file).unwrap().node.unwrap().all_drives();
    for text in [Config::EXAMPLE.to_owned(), Config::EXAMPLE.replace("# device =", "device =")] {
        let before = load(folder.path(), text).unwrap();
        let (first, second) =
            (drives().remove(0), DriveConfig::new(2.try_into().unwrap(), "/mnt/b/store".into()));

        Config::set_drive(&file, second.number, Some(&second), &[]).unwrap();
        assert_eq!(drives(), [first.clone(), second.clone()]);
        Config::set_drive(&file, first.number, None, &[]).unwrap();
        assert_eq!(drives(), [second]);

        assert_eq!(Config::load(&file).unwrap().nbd, before.nbd);
        assert!(fs::read_to_string(&file).unwrap().contains("# The one port on which this node listens"));
    }
}

#[test]
fn a_drive_that_is_listed_twice_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    for second in ["number = 1, path = 'b'", "number = 2, path = 'a'"] {
        let drives = format!("[node]\ndrives = [{{ number = 1, path = 'a' }}, {{ {second} }}]\n");
        let refusal = load(folder.path(), Config::EXAMPLE.replace("[node]\n", &drives)).unwrap_err();
        assert!(refusal.to_string().contains("is listed twice"), "{refusal}");
    }
}

#[test]
fn a_misspelt_option_is_refused_by_name_and_line() {
    let folder = tempfile::tempdir().unwrap();

    let refusal = load(folder.path(), "credential = 'a'\ncontact = []").unwrap_err().to_string();

    assert!(refusal.contains("line 2") && refusal.contains("unknown field `contact`"), "{refusal}");
}

#[test]
fn a_garbled_file_loads_or_is_refused_by_its_path() {
    let folder = tempfile::tempdir().unwrap();
    let options: Vec<&str> = Config::EXAMPLE.lines().filter(|line| !line.starts_with('#')).collect();
    let mut random = fastrand::Rng::with_seed(1);
    let mut refused = 0;
    for _ in 0..3000 {
        let mut text = options.join("\n").into_bytes();
        for _ in 0..random.usize(1..4) {
            let place = random.usize(..text.len());
            let noise = vec![random.choice(*b"09-e.:\"[]{=\n\0\xff").unwrap(); random.usize(..30)];
            text.splice(place..=place, noise);
        }
        if let Err(error) = load(folder.path(), text) {
            assert!(error.to_string().contains("node.toml"), "{error}");
            refused += 1;
        }
    }
    assert!(refused > 1500);
}

#[test]
fn a_value_that_makes_no_sense_is_refused_with_its_key_and_what_to_do() {
    let folder = tempfile::tempdir().unwrap();
    let cases = [
        ("# store_memory = ", "store_memory = 2", "that is only 2 B"),
        ("capacity = ", "capacity = '500'", "that is only 500 B"),
        ("data = ", "data = '~/data'", "only a shell expands"),
        ("data = ", "data = '$HOME/data'", "only a shell expands"),
        ("data = ", "data = '/var/lib/paddock '", "stray space"),
        ("data = ", r#"data = "data\new""#, "control character"),
        ("socket = ", "socket = ''", "is empty"),
        ("# vhost_folder = ", "vhost_folder = ''", "is empty"),
        ("# vhost_folder = ", "vhost_folder = '.'", "also the folder of `credential`"),
        ("# vhost_folder = ", "vhost_folder = '/run/paddock/'", "also the folder of `socket`"),
        ("# vhost_folder = ", "vhost_folder = '/run'", "also the folder of `keeper_socket`"),
        ("metrics = ", "metrics = 0", "port 0"),
        ("# listen = ", "listen = '127.0.0.1:0'", "port 0"),
        ("contacts = ", "contacts = ['0.0.0.0:7400']", "no node can be"),
        ("weight = ", "weight = 0", "at least 1"),
        ("zone = ", "zone = 'rack-2 '", "is no name"),
    ];
    for (start, line, reason) in cases {
        let lines = Config::EXAMPLE.lines().map(|it| if it.starts_with(start) { line } else { it });
        let refusal = load(folder.path(), Vec::from_iter(lines).join("\n")).expect_err(line).to_string();
        let key = line.split(' ').next().unwrap();
        assert!(refusal.contains(key) && refusal.contains(reason), "{line}: {refusal}");
    }
}

#[test]
fn an_odd_data_folder_that_a_node_already_has_stays_in_use() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder.path().join("~/data")).unwrap();

    let config = load(folder.path(), Config::EXAMPLE.replace("/var/lib/paddock", "~/data")).unwrap();

    assert_eq!(config.node.unwrap().data, folder.path().join("~/data"));
}

#[test]
fn a_file_from_windows_loads_or_its_encoding_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let text = format!("\u{feff}{}", Config::EXAMPLE.replace('\n', " \r\n"));
    assert_eq!(load(folder.path(), &text).unwrap(), load(folder.path(), Config::EXAMPLE).unwrap());

    let utf_16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    assert!(load(folder.path(), utf_16).unwrap_err().to_string().contains("not UTF-8"));
}
