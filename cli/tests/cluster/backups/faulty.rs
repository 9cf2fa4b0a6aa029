//! A small S3 server that misbehaves as real ones and their proxies do.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use percent_encoding::percent_decode_str;

use crate::rig::Rig;

/// Each object's contents, and when it was written.
pub(super) type Objects = BTreeMap<String, (Vec<u8>, SystemTime)>;

/// The first six spoil every second answer to the same request, beginning with the first.
#[derive(Clone, Debug)]
pub(super) enum Fault {
    Slow,
    Throttles,
    /// It carries the request out, and then hangs up.
    LosesAnswers,
    /// A load balancer's page, with the status 200.
    MaintenancePage,
    /// An error in a document with the status 200.
    ErrorAsSuccess,
    /// A proxy's 404.
    NoRoute,
    /// It throttles every request for data.
    BusyUntil(Instant),
    /// A page has two objects, and no token.
    CutsListings,
    /// The same, and each page is the first.
    CannotPage,
    /// Listings show these objects.
    ListsOld(Objects),
    /// As a bucket with Object Lock does.
    DemandsChecksums,
    Archives(Vec<String>),
    RefusesDeletions,
    RefusesWrites,
    /// It refuses to write a manifest, and leaves an empty one.
    LeavesEmptyManifests,
}

/// The bucket `b`.
pub(super) struct FaultyStore {
    endpoint: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub(super) struct State {
    pub(super) objects: Objects,
    /// What a bucket with versions could bring back.
    pub(super) deleted: Objects,
    fault: Option<Fault>,
    spoilt: BTreeSet<String>,
    /// If the objects are files, their folder, and the number of requests so far.
    folder: Option<(PathBuf, usize)>,
}

type Answer = (u16, &'static str, Vec<u8>);

impl FaultyStore {
    pub(super) fn start() -> Self {
        let (listener, state) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<State>>::default());
        let this = Self {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            state: Arc::clone(&state),
        };
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let state = Arc::clone(&state);
                thread::spawn(move || serve(&client, &state));
            }
        });
        this
    }

    /// One whose objects are the folder's files. It cuts every listing, and spoils every fifth answer, each in another way.
    /// Returns a command's words for it, and the variables that those need.
    pub(super) fn over(folder: &Path) -> (String, &'static str) {
        let this = Self::start();
        *this.state() = State {
            folder: Some((folder.to_owned(), 0)),
            fault: Some(Fault::CutsListings),
            ..State::default()
        };
        (
            format!("s3://b/p --endpoint {}", this.endpoint),
            "export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test;",
        )
    }

    /// Runs a command that takes a store as its last argument.
    pub(super) fn prepare(&self, rig: &Rig, line: &str) {
        let mut command = rig.command(&format!("{line} s3://b/p --endpoint {}", self.endpoint));
        crate::rig::succeed(command.env("AWS_ACCESS_KEY_ID", "test").env("AWS_SECRET_ACCESS_KEY", "test"));
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub(super) fn during<T>(&self, fault: &Fault, work: impl FnOnce() -> T) -> T {
        self.state().fault = Some(fault.clone());
        let outcome = work();
        let mut state = self.state();
        (state.fault, state.spoilt) = (None, BTreeSet::new());
        outcome
    }
}

fn serve(mut client: &TcpStream, state: &Mutex<State>) -> io::Result<()> {
    client.set_nodelay(true)?;
    let mut input = BufReader::new(client);
    loop {
        let head = (&mut input).lines().take_while(|it| it.as_ref().map_or(true, |line| !line.is_empty()));
        let head = head.collect::<io::Result<Vec<_>>>()?;
        let Some(request) = head.first() else { return Ok(()) };
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        input.read_exact(&mut body)?;
        let has_checksum = head.iter().any(|it| it.starts_with("x-amz-checksum-"));
        let (fault, (status, kind, body)) =
            state.lock().unwrap().answer_from_anywhere(request, has_checksum, body);
        match fault {
            Some(Fault::Slow) => thread::sleep(Duration::from_millis(50)),
            Some(Fault::LosesAnswers) => return Ok(()),
            _ => {}
        }
        let head = format!(
            "HTTP/1.1 {status} -\r\netag: \"1\"\r\ncontent-type: {kind}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        client.write_all(&[head.as_bytes(), &body].concat())?;
    }
}

fn xml(status: u16, text: &str) -> Answer {
    (status, "application/xml", text.into())
}

fn error(status: u16, code: &str) -> Answer {
    xml(status, &format!("<Error><Code>{code}</Code></Error>"))
}

/// The words for the store that is this folder, and the variables that those need. If `PADDOCK_FAULTY_STORE` is set, a faulty
/// server stands before it.
pub(super) fn store_in(folder: &Path) -> (String, &'static str) {
    // These put a pipe or a file in the way, or read ranges.
    const NEED_A_FOLDER: [&str; 4] = [
        "a_group_keeps_its_last_whole_moment_while_one_disk_s_uploads_fail",
        "a_group_restores_only_from_a_moment_that_all_its_disks_have",
        "a_restore_that_is_killed_or_fails_is_no_policy_s_business_and_leaves_its_name_to_others",
        "what_the_scripts_have_stored_restores_as_private_and_only_if_it_is_whole",
    ];
    let needs_a_folder =
        thread::current().name().is_some_and(|test| NEED_A_FOLDER.iter().any(|it| test.ends_with(it)));
    match std::env::var_os("PADDOCK_FAULTY_STORE").filter(|_| !needs_a_folder) {
        Some(_) => FaultyStore::over(folder),
        None => (folder.display().to_string(), ""),
    }
}

/// It reads only the files that `known` lacks, or that have changed.
fn read_folder(folder: &Path, key: &str, known: &mut Objects, found: &mut Objects) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let key = format!("{key}/{}", entry.file_name().display());
        match entry.metadata() {
            Ok(file) if file.is_file() => {
                let written = file.modified().unwrap();
                let same = known.remove(&key).filter(|it| it.1 == written && it.0.len() > 1 << 20);
                found.insert(
                    key,
                    same.unwrap_or_else(|| (fs::read(entry.path()).unwrap_or_default(), written)),
                );
            }
            _ => read_folder(&entry.path(), &key, known, found),
        }
    }
}

impl State {
    fn answer_from_anywhere(
        &mut self,
        request: &str,
        has_checksum: bool,
        body: Vec<u8>,
    ) -> (Option<Fault>, Answer) {
        use Fault::{ErrorAsSuccess, LosesAnswers, MaintenancePage, NoRoute, Slow, Throttles};
        let Some((folder, count)) = self.folder.take() else {
            return self.answer(request, has_checksum, body);
        };
        let mut known = std::mem::take(&mut self.objects);
        read_folder(&folder, "p", &mut known, &mut self.objects);
        let faults = [Throttles, LosesAnswers, MaintenancePage, ErrorAsSuccess, NoRoute, Slow];
        let spoiling = (count % 5 == 4).then(|| faults[count / 5 % faults.len()].clone());
        (self.fault, self.spoilt) = (spoiling.or(Some(Fault::CutsListings)), BTreeSet::new());
        let answer = self.answer(request, has_checksum, body.clone());
        let path_of = |key: &str| folder.join(key.strip_prefix("p/").unwrap());
        for key in std::mem::take(&mut self.deleted).into_keys() {
            _ = fs::remove_file(path_of(&key));
            path_of(&key)
                .ancestors()
                .skip(1)
                .take_while(|it| *it != folder)
                .for_each(|it| _ = fs::remove_dir(it));
        }
        let key = request.strip_prefix("PUT /b/").and_then(|it| it.split(' ').next());
        if let Some(key) = key.filter(|&it| self.objects.get(it).is_some_and(|it| it.0 == body)) {
            let path = path_of(key);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, body)).unwrap();
        }
        self.folder = Some((folder, count + 1));
        answer
    }

    fn answer(&mut self, request: &str, has_checksum: bool, body: Vec<u8>) -> (Option<Fault>, Answer) {
        let [method, target, _] = Vec::from_iter(request.split(' '))[..] else { panic!("{request}") };
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let key = path.trim_start_matches("/b/").to_owned();
        let is_due = self.spoilt.insert(request.to_owned()) || !self.spoilt.remove(request);
        let fault = self.fault.clone().filter(|_| is_due);
        let answer = match (&fault, &self.fault, method) {
            (Some(Fault::Throttles), ..) => error(503, "SlowDown"),
            (Some(Fault::MaintenancePage), ..) => {
                (200, "text/html", b"<html><h1>Back soon</h1></html>".into())
            }
            (Some(Fault::ErrorAsSuccess), ..) if method != "GET" || !query.is_empty() => {
                error(200, "InternalError")
            }
            (Some(Fault::NoRoute), ..) => (404, "text/plain", b"no such route".into()),
            (_, Some(Fault::BusyUntil(end)), _) if key.contains("/_data/") && Instant::now() < *end => {
                error(503, "SlowDown")
            }
            (_, Some(Fault::DemandsChecksums), "PUT") if !has_checksum => error(400, "InvalidRequest"),
            (_, Some(Fault::Archives(keys)), "GET") if keys.contains(&key) => {
                error(403, "InvalidObjectState")
            }
            (_, Some(Fault::RefusesDeletions), "POST") => error(403, "AccessDenied"),
            (_, Some(Fault::RefusesWrites), "PUT") => error(403, "QuotaExceeded"),
            (_, Some(Fault::LeavesEmptyManifests), "PUT") if key.contains("/_points/") => {
                self.objects.insert(key, (Vec::new(), SystemTime::now()));
                error(403, "QuotaExceeded")
            }
            (.., "PUT") => {
                self.objects.insert(key, (body, SystemTime::now()));
                xml(200, "")
            }
            (.., "POST") => {
                for key in String::from_utf8(body).unwrap().split("<Key>").skip(1) {
                    self.deleted.extend(self.objects.remove_entry(key.split('<').next().unwrap()));
                }
                xml(200, "<DeleteResult><Deleted><Key>-</Key></Deleted></DeleteResult>")
            }
            _ if query.is_empty() => match self.objects.get(&key) {
                Some((data, _)) => (200, "application/octet-stream", data.clone()),
                None => error(404, "NoSuchKey"),
            },
            _ => self.list(query),
        };
        (fault, answer)
    }

    fn list(&self, query: &str) -> Answer {
        let argument = |name| {
            let value = query.split('&').find_map(|it: &str| it.strip_prefix(name)).unwrap_or_default();
            percent_decode_str(value).decode_utf8().unwrap().into_owned()
        };
        let (objects, after, most) = match &self.fault {
            Some(Fault::ListsOld(objects)) => (objects, String::new(), usize::MAX),
            Some(Fault::CutsListings) => (&self.objects, argument("start-after="), 2),
            Some(Fault::CannotPage) => (&self.objects, String::new(), 2),
            _ => (&self.objects, argument("start-after="), usize::MAX),
        };
        let prefix = argument("prefix=");
        let mut found = objects.iter().filter(|(key, _)| key.starts_with(&prefix) && **key > after);
        let rows = Vec::from_iter(found.by_ref().take(most).map(|(key, (data, written))| {
            let (size, time) = (data.len(), humantime::format_rfc3339_seconds(*written));
            format!(
                "<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>{time}</LastModified></Contents>"
            )
        }));
        let is_cut = found.next().is_some();
        xml(
            200,
            &format!(
                "<ListBucketResult><IsTruncated>{is_cut}</IsTruncated>{}</ListBucketResult>",
                rows.concat()
            ),
        )
    }
}
