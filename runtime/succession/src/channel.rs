//! Messages with open files, over a unix socket.
//!
//! A message is its version, its length and its number of files, then one byte for each batch of files, and then its bytes.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use bytes::{Buf, BufMut};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{VERSION, descriptor};

/// Linux passes no more at once.
const BATCH: usize = 253;
const HEADER_BYTES: usize = 16;

#[derive(Debug)]
pub struct Channel(UnixStream);

impl From<OwnedFd> for Channel {
    fn from(socket: OwnedFd) -> Self {
        Self(socket.into())
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Channel {
    pub fn new(socket: UnixStream) -> Self {
        Self(socket)
    }

    /// Fails if the other side takes nothing for the `timeout`.
    pub fn send(&self, message: &impl Serialize, timeout: Duration) -> io::Result<()> {
        self.0.set_write_timeout(Some(timeout))?;
        let (bytes, files) = descriptor::encode(message);
        let mut header = Vec::new();
        header.put_u32(VERSION);
        header.put_u64(bytes.len() as u64);
        header.put_u32(files.len().try_into().map_err(io::Error::other)?);
        (&self.0).write_all(&header)?;
        for batch in files.chunks(BATCH) {
            let batch = Vec::from_iter(batch.iter().map(AsFd::as_fd));
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(BATCH))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&batch));
            sendmsg(&self.0, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
        }
        (&self.0).write_all(&bytes)
    }

    /// Fails with [`ErrorKind::WouldBlock`] if nothing comes for the `timeout`.
    pub fn receive<T: DeserializeOwned>(&self, timeout: Option<Duration>) -> io::Result<T> {
        self.0.set_read_timeout(timeout)?;
        let mut header = [0; HEADER_BYTES];
        (&self.0).read_exact(&mut header)?;
        let mut header = &header[..];
        let (version, length, count) = (header.get_u32(), header.get_u64(), header.get_u32() as usize);
        if version != VERSION {
            let problem =
                format!("the other program's messages have version {version}, and this one reads {VERSION}");
            return Err(io::Error::new(ErrorKind::InvalidData, problem));
        }
        let mut files = Vec::new();
        for _ in 0..count.div_ceil(BATCH) {
            files.extend(self.receive_batch()?);
        }
        if files.len() != count {
            return Err(io::Error::other("this process may not open so many files"));
        }
        let mut bytes = Vec::new();
        if (&self.0).take(length).read_to_end(&mut bytes)? as u64 != length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        descriptor::decode(&bytes, files)
            .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "a message is malformed"))
    }

    fn receive_batch(&self) -> io::Result<Vec<OwnedFd>> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(BATCH))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        if recvmsg(&self.0, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes
            == 0
        {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let files = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(files) => Some(files.collect()),
            _ => None,
        });
        Ok(files.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::MetadataExt;

    use super::*;
    use crate::Descriptor;

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[test]
    fn each_of_more_files_than_one_call_passes_arrives_in_its_own_field() {
        let (sender, receiver) = UnixStream::pair().unwrap();
        let file = |number: usize| File::open(["/dev/null", "/dev/zero", "/"][number % 3]).unwrap();
        let sent = Vec::from_iter((0..BATCH + 2).map(|it| (it, Descriptor::copy_of(file(it)).unwrap())));

        Channel(sender).send(&sent, TIMEOUT).unwrap();

        let received: Vec<(usize, Descriptor)> = Channel(receiver).receive(Some(TIMEOUT)).unwrap();
        assert_eq!(received.len(), sent.len());
        for (number, descriptor) in received {
            assert_eq!(
                descriptor.open::<File>().metadata().unwrap().ino(),
                file(number).metadata().unwrap().ino()
            );
        }
    }

    #[test]
    fn a_message_of_another_version_is_refused_by_its_number() {
        let (mut sender, receiver) = UnixStream::pair().unwrap();
        sender.write_all(&[&7_u32.to_be_bytes()[..], &[0; 12]].concat()).unwrap();

        let error = Channel(receiver).receive::<()>(Some(TIMEOUT)).unwrap_err();

        assert!(error.to_string().contains("version 7"), "{error}");
    }
}
