//! A client for each transport. They have the same buffers and make the same system calls, so that a difference
//! between their rates is the gateway's or the socket's.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use paddock_nvme_client::{BUFFER_BYTES, Command, Controller};

pub(super) trait Client {
    fn write(&mut self, id: u16, offset: u64, data: &[u8]) -> io::Result<()>;

    fn read(&mut self, id: u16, offset: u64, length: u32) -> io::Result<()>;

    /// Waits for any answer, which must have so much data. Returns its id and that data.
    fn complete(&mut self, data_bytes: usize) -> io::Result<(u16, &[u8])>;
}

impl Client for Controller {
    fn write(&mut self, id: u16, offset: u64, data: &[u8]) -> io::Result<()> {
        self.io.submit(&Command::write(offset, data).with_id(id))
    }

    fn read(&mut self, id: u16, offset: u64, length: u32) -> io::Result<()> {
        self.io.submit(&Command::read(offset, length).with_id(id))
    }

    fn complete(&mut self, data_bytes: usize) -> io::Result<(u16, &[u8])> {
        Ok((self.io.complete().map_err(io::Error::other)?.id, &self.io.data[..data_bytes]))
    }
}

pub(super) struct Nbd {
    reader: BufReader<UnixStream>,
    writer: BufWriter<UnixStream>,
    data: Vec<u8>,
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
        Ok(Self { reader, writer: BufWriter::with_capacity(BUFFER_BYTES, stream), data: Vec::new() })
    }

    fn request(&mut self, kind: u8, id: u16, offset: u64, length: u32) -> io::Result<()> {
        self.writer.write_all(&[0x25, 0x60, 0x95, 0x13, 0, 0, 0, kind])?;
        self.writer.write_all(&u64::from(id).to_be_bytes())?;
        self.writer.write_all(&offset.to_be_bytes())?;
        self.writer.write_all(&length.to_be_bytes())
    }
}

impl Client for Nbd {
    fn write(&mut self, id: u16, offset: u64, data: &[u8]) -> io::Result<()> {
        self.request(1, id, offset, data.len().try_into().map_err(io::Error::other)?)?;
        self.writer.write_all(data)
    }

    fn read(&mut self, id: u16, offset: u64, length: u32) -> io::Result<()> {
        self.request(0, id, offset, length)
    }

    fn complete(&mut self, data_bytes: usize) -> io::Result<(u16, &[u8])> {
        if self.reader.buffer().is_empty() {
            self.writer.flush()?;
        }
        let mut header = [0; 16];
        self.reader.read_exact(&mut header)?;
        if header[4..8] != [0; 4] {
            return Err(io::Error::from_raw_os_error(header[7].into()));
        }
        self.data.resize(data_bytes, 0);
        self.reader.read_exact(&mut self.data)?;
        Ok((u16::from_be_bytes([header[14], header[15]]), &self.data))
    }
}
