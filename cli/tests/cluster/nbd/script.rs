//! An NBD client in a process of its own that goes by any program's name.

use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::path::Path;
use std::process::Command;

use super::raw;
use crate::rig::{Background, Rig};

/// Each line has the bytes to send, how many to await, and perhaps the socket of a new connection.
const PROGRAM: &str = "import pathlib, socket, sys
pathlib.Path('/proc/self/comm').write_text(sys.argv[1])
connections = []
for line in sys.stdin:
    request, length, *path = line.split()
    if path:
        connections.append(socket.socket(socket.AF_UNIX))
        connections[-1].connect(*path)
    connections[-1].sendall(bytes.fromhex(request))
    print(len(connections[-1].recv(int(length), socket.MSG_WAITALL)), flush=True)";

/// Dropping it kills the process.
pub(crate) struct Script {
    _process: Background,
    input: PipeWriter,
    output: BufReader<PipeReader>,
}

impl Script {
    pub(crate) fn start(program: &str, arguments: &[&str]) -> Self {
        let ((its_input, input), (output, its_output)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let mut python = Command::new("python3");
        python.args(["-c", PROGRAM, program]).args(arguments).stdin(its_input).stdout(its_output);
        Self { _process: Background::spawn(&mut python), input, output: BufReader::new(output) }
    }

    /// Its earlier connections stay open.
    pub(crate) fn opens(&mut self, rig: &Rig, gateway: &str, export: &str) -> bool {
        self.opens_at(&rig.process(gateway).socket, export)
    }

    pub(crate) fn opens_at(&mut self, socket: &Path, export: &str) -> bool {
        self.is_answered(&raw::export_name(export), 28, socket.to_str().unwrap())
    }

    #[track_caller]
    pub(crate) fn write(&mut self) {
        assert!(self.is_answered(&[raw::request(raw::WRITE, 0, 1), vec![1]].concat(), 16, ""));
    }

    /// Disconnects in good order, and waits until the gateway has hung up.
    pub(crate) fn close(mut self) {
        assert!(!self.is_answered(&raw::request(raw::DISCONNECT, 0, 0), 1, ""));
    }

    fn is_answered(&mut self, request: &[u8], length: usize, socket: &str) -> bool {
        let request = String::from_iter(request.iter().map(|byte| format!("{byte:02x}")));
        writeln!(self.input, "{request} {length} {socket}").unwrap();
        (&mut self.output).lines().next().unwrap().unwrap() == length.to_string()
    }
}
