use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::sync::atomic::AtomicI64;

use paddock_credentials::{Authority, Role};
use tempfile::TempDir;

use super::*;
use crate::data_folder::DataFolder;

const LOG: consensus::Note = consensus::Note {
    watermark: LogWatermark { term: 7, last: LogId { term: 6, position: Position(40) } },
    boot: (5 << 64) + 8,
    newcomers: BTreeMap::new(),
    absent: BTreeSet::new(),
};
const COMMITS: Watermark = Watermark { boot: Epoch(3), commits: 12, store: StoreId(9) };
const NOBODY: u32 = 65534;

struct Host {
    memory: TempDir,
    credential: Credential,
    /// How many milliseconds its hardware clock is ahead of its kernel's.
    lead: Arc<AtomicI64>,
}

const UNREADABLE_CLOCK: i64 = i64::MIN;

impl Host {
    fn new() -> Self {
        let memory = TempDir::new_in("/dev/shm").unwrap();
        set_mode(memory.path(), 0o1777);
        let credential = Authority::generate().unwrap().issue(Role::Node, "n1").unwrap();
        Self { memory, credential, lead: Arc::default() }
    }

    fn folder(&self) -> PathBuf {
        self.memory.path().join("notes")
    }

    fn start(&self) -> Result<Notes, DaemonError> {
        let lead = self.lead.clone();
        Notes::open_with(
            Some(&self.folder()),
            &self.credential,
            Box::new(move || host_clocks::Reading {
                lead: Some(lead.load(Ordering::Relaxed)).filter(|&it| it != UNREADABLE_CLOCK),
                marker: None,
            }),
        )
    }

    fn shift_hardware_clock(&self, millis: i64) {
        self.lead.fetch_add(millis, Ordering::Relaxed);
    }

    fn run_and_crash(&self) {
        let mut notes = self.start().unwrap();
        notes.stores.open(1).unwrap().write(Some(COMMITS));
        notes.voter.write(Some(LOG)).unwrap();
    }

    fn finds(&self) -> (Option<Watermark>, Option<consensus::Note>) {
        let notes = self.start().unwrap();
        (notes.stores.open(1).unwrap().read(COMMITS.store), notes.voter.read())
    }
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

#[test]
fn notes_outlive_the_process_but_not_the_host() {
    let host = Host::new();
    host.run_and_crash();
    assert_eq!(host.finds(), (Some(COMMITS), Some(LOG)));
    remove(&host.folder());
    assert!(!host.folder().exists());
    assert_eq!(host.finds(), (None, None));
}

#[test]
fn each_drive_has_a_note_of_its_own_which_is_forgotten_with_the_others() {
    let forgetting: [fn(&Host); 3] = [
        |host| fs::remove_file(&paths(&host.folder())[0]).unwrap(),
        |host| remove(&host.folder()),
        |host| host.shift_hardware_clock(5000),
    ];
    for forget in forgetting {
        let (host, later) = (Host::new(), Watermark { commits: 99, ..COMMITS });
        let finds = || [1, 7, 8].map(|it| host.start().unwrap().stores.open(it).unwrap().read(COMMITS.store));
        host.run_and_crash();
        host.start().unwrap().stores.open(7).unwrap().write(Some(later));
        assert_eq!(finds(), [Some(COMMITS), Some(later), None]);

        forget(&host);
        assert_eq!(finds(), [None; 3]);
    }
}

#[test]
fn notes_are_not_believed_once_the_hardware_clock_has_jumped_whether_or_not_a_process_saw_that() {
    for (jump, is_seen) in [(2000, true), (2000, false), (-2000, true), (86_400_000, false)] {
        let host = Host::new();
        host.run_and_crash();
        let running = host.start().unwrap();
        host.shift_hardware_clock(jump);
        if is_seen {
            assert!(running.clock.has_jumped() && running.clock.has_jumped());
        }
        drop(running);
        assert_eq!(host.finds(), (None, None));

        host.run_and_crash();
        assert_eq!(host.finds(), (Some(COMMITS), Some(LOG)), "one jump costs the notes twice");
    }
}

#[test]
fn a_hardware_clock_that_drifts_has_not_jumped() {
    let host = Host::new();
    host.run_and_crash();
    let running = host.start().unwrap();
    for _ in 0..100 {
        host.shift_hardware_clock(1100);
        assert!(!running.clock.has_jumped());
    }
    drop(running);
    assert_eq!(host.finds(), (Some(COMMITS), Some(LOG)));
}

#[test]
fn a_voter_s_note_has_all_of_its_newcomers_or_is_empty() {
    let host = Host::new();
    for count in [MAX_NEWCOMERS, 1, MAX_NEWCOMERS + 1] {
        let boot = |index| VoterBoot { serial: 2, number: u128::MAX - index as u128 };
        let newcomers = (0..count).map(|index| (NodeId::of(&format!("n{index}")), boot(index))).collect();
        let note = consensus::Note { newcomers, ..LOG };
        host.start().unwrap().voter.write(Some(note.clone())).unwrap();
        assert_eq!(host.finds().1, (count <= MAX_NEWCOMERS).then_some(note));
    }
}

#[test]
fn notes_are_not_believed_after_the_node_has_run_with_another_folder_or_with_none() {
    let (host, data) = (Host::new(), TempDir::new().unwrap());
    if rustix::fs::setxattr(data.path(), "user.probe", b"", rustix::fs::XattrFlags::empty()).is_err() {
        return eprintln!("skipped: the temporary folder has no extended attributes");
    }
    let data = DataFolder::lock(data.path()).unwrap();
    let start = |notes: Option<&Path>| data.open_notes(notes, &host.credential, None).unwrap().voter;
    for meanwhile in [Some(host.memory.path().join("other")), None] {
        start(Some(&host.folder())).write(Some(LOG)).unwrap();
        assert_eq!(start(Some(&host.folder())).read(), Some(LOG));
        start(meanwhile.as_deref());
        assert_eq!(start(Some(&host.folder())).read(), None);
    }
}

#[test]
fn notes_are_not_believed_after_a_run_with_none_although_the_data_folder_keeps_no_attributes() {
    let (host, state) = (Host::new(), TempDir::new().unwrap());
    // Each start has a new data folder, and so finds no attribute.
    let start = |notes: Option<&Path>| {
        let data = TempDir::new().unwrap();
        let data = DataFolder::lock(data.path()).unwrap();
        data.open_notes(notes, &host.credential, Some(state.path())).unwrap().voter
    };
    start(Some(&host.folder())).write(Some(LOG)).unwrap();
    start(None);

    let found = start(Some(&host.folder())).read();
    assert_eq!(found, None, "a stale note is believed");
}

#[test]
fn a_note_counts_only_for_its_store_or_its_credential() {
    let mut host = Host::new();
    host.run_and_crash();
    host.credential = Host::new().credential;
    let notes = host.start().unwrap();
    assert_eq!((notes.stores.open(1).unwrap().read(StoreId(10)), notes.voter.read()), (None, None));
}

#[test]
fn notes_that_others_could_have_written_are_neither_believed_nor_left_to_go_stale() {
    let host = Host::new();
    for (path, open, closed) in [(host.folder(), 0o777, 0o700), (host.memory.path().into(), 0o777, 0o1777)] {
        host.run_and_crash();
        set_mode(&path, open);
        assert_eq!(host.finds(), (None, None));
        set_mode(&path, closed);
        assert_eq!(host.finds(), (None, None));
    }
}

#[test]
fn no_link_is_followed() {
    let host = Host::new();
    host.run_and_crash();
    let elsewhere = host.memory.path().join("elsewhere");
    fs::rename(host.folder(), &elsewhere).unwrap();
    symlink(&elsewhere, host.folder()).unwrap();
    assert_eq!(host.finds(), (None, None));

    fs::remove_file(host.folder()).unwrap();
    drop(host.start());
    for (link, target) in paths(&host.folder()).iter().zip(paths(&elsewhere)) {
        fs::remove_file(link).unwrap();
        symlink(target, link).unwrap();
    }
    assert_eq!(host.finds(), (None, None));
}

#[test]
fn a_folder_on_a_drive_keeps_no_notes() {
    let mut host = Host::new();
    host.memory = TempDir::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    fs::create_dir(host.folder()).unwrap();
    set_mode(&host.folder(), 0o700);
    host.run_and_crash();
    assert_eq!(host.finds() == (None, None), !is_in_memory(host.memory.path()));
}

#[test]
fn a_second_process_of_the_node_does_not_start() {
    let host = Host::new();
    let _running = host.start().unwrap();
    assert!(matches!(host.start(), Err(DaemonError::NotesInUse(_))));
}

#[test]
fn a_note_that_cannot_be_written_is_emptied() {
    let host = Host::new();
    let mut notes = host.start().unwrap();
    notes.voter.write(Some(LOG)).unwrap();
    // Like a full tmpfs, this file can shrink but not grow.
    let flags = rustix::fs::MemfdFlags::ALLOW_SEALING;
    let file = File::from(rustix::fs::memfd_create("note", flags).unwrap());
    file.set_len(8).unwrap();
    rustix::fs::fcntl_add_seals(&file, rustix::fs::SealFlags::GROW).unwrap();
    drop(notes.trail);
    Arc::get_mut(&mut notes.stores.first).unwrap().file = Some((file.try_clone().unwrap(), PathBuf::new()));
    notes.stores.open(1).unwrap().write(Some(COMMITS));
    assert_eq!(file.metadata().unwrap().len(), 0);
}

#[test]
fn as_root_a_process_removes_the_notes_of_the_user_who_usually_runs_the_node() {
    let host = Host::new();
    host.run_and_crash();
    give_to(&host.folder(), NOBODY).unwrap();
    assert_eq!(host.finds(), (None, None));
    chown(host.folder(), Some(0), None).unwrap();
    assert_eq!(host.finds(), (None, None));
}

#[test]
fn notes_are_not_believed_once_the_hardware_clock_can_no_longer_be_read() {
    let host = Host::new();
    host.run_and_crash();
    let running = host.start().unwrap();
    host.lead.store(UNREADABLE_CLOCK, Ordering::Relaxed);
    assert!(running.clock.has_jumped());
    drop(running);
    assert_eq!(host.finds(), (None, None));

    host.run_and_crash();
    assert_eq!(host.finds(), (Some(COMMITS), Some(LOG)), "a host without the clock never keeps its notes");
}

#[test]
fn a_virtual_machine_is_recognised_without_the_flag_of_x86() {
    for (file, text, is_virtual) in [
        ("proc/device-tree/compatible", "linux,dummy-virt\0", true),
        ("sys/class/dmi/id/sys_vendor", "QEMU\n", true),
        ("sys/class/dmi/id/sys_vendor", "Supermicro\n", false),
    ] {
        let root = TempDir::new().unwrap();
        let path = root.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
        assert_eq!(crate::virtual_host::is_virtual(root.path()), is_virtual, "{text}");
    }
}
