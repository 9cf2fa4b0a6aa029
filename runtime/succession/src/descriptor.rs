//! An open file as a field of a message. Its bytes are only an index into the files that travel beside them.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use paddock_types::encoding;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

thread_local! {
    /// The files of the message that this thread is encoding or decoding. Serde has no other place for them.
    static SENT: RefCell<Vec<Arc<OwnedFd>>> = RefCell::default();
    static RECEIVED: RefCell<Vec<Option<OwnedFd>>> = RefCell::default();
}

#[derive(Debug)]
pub struct Descriptor(Arc<OwnedFd>);

impl Descriptor {
    pub fn copy_of(file: impl AsFd) -> io::Result<Self> {
        Ok(Self(Arc::new(file.as_fd().try_clone_to_owned()?)))
    }

    pub fn open<T: From<OwnedFd>>(self) -> T {
        Arc::into_inner(self.0).expect("it is shared only while it is sent").into()
    }
}

impl AsFd for Descriptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Serialize for Descriptor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        SENT.with_borrow_mut(|files| {
            files.push(self.0.clone());
            files.len() - 1
        })
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Descriptor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let index = usize::deserialize(deserializer)?;
        let file = RECEIVED.with_borrow_mut(|files| files.get_mut(index)?.take());
        file.map(|it| Self(Arc::new(it))).ok_or_else(|| D::Error::custom("a file is missing"))
    }
}

pub(crate) fn encode(message: &impl Serialize) -> (Vec<u8>, Vec<Arc<OwnedFd>>) {
    let mut bytes = Vec::new();
    encoding::append_numbered(message, &mut bytes);
    (bytes, SENT.take())
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8], files: Vec<OwnedFd>) -> Option<T> {
    RECEIVED.set(files.into_iter().map(Some).collect());
    let message = encoding::read_numbered(bytes);
    RECEIVED.take();
    message
}
