//! QEMU's monitor.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use serde_json::{Value, json};

use super::Guest;
use crate::rig::{Rig, WAIT_TIMEOUT, until};

pub(crate) struct Monitor(BufReader<UnixStream>);

impl Monitor {
    /// Boots a guest that has one. No other may be running on the same host.
    pub(super) fn boot(rig: &Rig, host: &str, arguments: &str) -> (Guest, Self) {
        Self::boot_in(rig.dir(), host, arguments)
    }

    pub(super) fn boot_in(folder: &Path, host: &str, arguments: &str) -> (Guest, Self) {
        let path = folder.join(format!("{host}.monitor"));
        let guest =
            Guest::boot_in(folder, &format!("-qmp unix:{},server=on,wait=off {arguments}", path.display()));
        (guest, Self::connect(&path))
    }

    pub(crate) fn connect(path: &Path) -> Self {
        let mut stream = None;
        until("QEMU's monitor listens", || {
            stream = UnixStream::connect(path).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let mut monitor = Self(BufReader::new(stream));
        monitor.ask("qmp_capabilities", &json!({}));
        monitor
    }

    /// Saves the guest in the node `state`, or loads it from there.
    #[track_caller]
    pub(crate) fn run_snapshot_job(&mut self, job: &str) {
        self.ask(job, &json!({ "job-id": "j", "tag": "t", "vmstate": "state", "devices": ["state"] }));
        until("the job ends", || self.ask("query-jobs", &json!({}))[0]["status"] == "concluded");
        assert_eq!(self.ask("query-jobs", &json!({}))[0].get("error"), None);
        self.ask("job-dismiss", &json!({ "id": "j" }));
    }

    #[track_caller]
    pub(crate) fn ask(&mut self, command: &str, arguments: &Value) -> Value {
        self.send(command, arguments);
        self.answer_to(command)
    }

    #[track_caller]
    pub(crate) fn send(&mut self, command: &str, arguments: &Value) {
        let request = json!({ "execute": command, "arguments": arguments }).to_string();
        let unanswered = format!("QEMU did not answer {command}");
        self.0.get_mut().write_all(request.as_bytes()).expect(&unanswered);
    }

    /// Skips the greeting and any events before the answer.
    #[track_caller]
    pub(crate) fn answer_to(&mut self, command: &str) -> Value {
        let unanswered = format!("QEMU did not answer {command}");
        for line in (&mut self.0).lines() {
            let mut message: Value = serde_json::from_str(&line.expect(&unanswered)).unwrap();
            assert!(message.get("error").is_none(), "{command}: {message}");
            if let Some(answer) = message.get_mut("return") {
                return answer.take();
            }
        }
        panic!("{unanswered}, and has ended");
    }
}
