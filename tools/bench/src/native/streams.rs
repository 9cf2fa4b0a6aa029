//! The clients for NBD and NVMe/TCP. They have the same buffers and make the same system calls, so that a difference
//! between their rates is the gateway's or the socket's.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use paddock_nvme_client::{BUFFER_BYTES, Command, Controller};

use super::{Client, Request};

const MAX_REQUEST_BYTES: usize = 1 << 20;

pub(super) struct Nvme {
    controller: Controller,
    data: Vec<u8>,
}

pub(super) struct Nbd {
    reader: BufReader<UnixStream>,
    writer: BufWriter<UnixStream>,
    data: Vec<u8>,
}

impl Nvme {
    pub(super) fn open(portal: &str, nqn: &str) -> io::Result<Self> {
        let controller = Controller::connect(portal, nqn).map_err(io::Error::other)?;
        Ok(Self { controller, data: vec![1; MAX_REQUEST_BYTES] })
    }
}

impl Client for Nvme {
    fn submit(&mut self, id: u16, request: Request) -> io::Result<()> {
        let command = if request.writes {
            Command::write(request.offset, request.mark(&mut self.data))
        } else {
            Command::read(request.offset, request.length)
        };
        self.controller.io.submit(&command.with_id(id))
    }

    fn complete(&mut self, requests: &[Request]) -> io::Result<(u16, &[u8])> {
        let id = self.controller.io.complete().map_err(io::Error::other)?.id;
        Ok((id, &self.controller.io.data[..requests[usize::from(id)].read_bytes()]))
    }
}

impl Nbd {
    pub(super) fn open(socket: &Path, export: &str) -> io::Result<Self> {
        let mut stream = UnixStream::connect(socket)?;
        let name_bytes = u32::try_from(export.len()).map_err(io::Error::other)?;
        stream.read_exact(&mut [0; 18])?;
        stream.write_all(
            &[&b"\0\0\0\x03IHAVEOPT\0\0\0\x01"[..], &name_bytes.to_be_bytes(), export.as_bytes()].concat(),
        )?;
        stream.read_exact(&mut [0; 10])?;
        let reader = BufReader::with_capacity(BUFFER_BYTES, stream.try_clone()?);
        let writer = BufWriter::with_capacity(BUFFER_BYTES, stream);
        Ok(Self { reader, writer, data: vec![1; MAX_REQUEST_BYTES] })
    }
}

impl Client for Nbd {
    fn submit(&mut self, id: u16, request: Request) -> io::Result<()> {
        self.writer.write_all(&[0x25, 0x60, 0x95, 0x13, 0, 0, 0, request.writes.into()])?;
        self.writer.write_all(&u64::from(id).to_be_bytes())?;
        self.writer.write_all(&request.offset.to_be_bytes())?;
        self.writer.write_all(&request.length.to_be_bytes())?;
        self.writer.write_all(if request.writes { request.mark(&mut self.data) } else { &[] })
    }

    fn complete(&mut self, requests: &[Request]) -> io::Result<(u16, &[u8])> {
        if self.reader.buffer().is_empty() {
            self.writer.flush()?;
        }
        let mut header = [0; 16];
        self.reader.read_exact(&mut header)?;
        if header[4..8] != [0; 4] {
            return Err(io::Error::from_raw_os_error(header[7].into()));
        }
        let id = u16::from_be_bytes([header[14], header[15]]);
        let data = &mut self.data[..requests[usize::from(id)].read_bytes()];
        if self.reader.buffer().len() < data.len() {
            self.writer.flush()?;
        }
        self.reader.read_exact(data)?;
        Ok((id, data))
    }
}
