//! How a guardian's [notes](super::notes) pass to its agent and on to a successor: as a *bundle* of files, one in each message.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use farside_shelter::passing;
use rustix::io::Errno;
use rustix::net::RecvFlags;

/// What comes with each file.
#[derive(Clone, Copy)]
pub struct Label {
    /// Of the guardian's knowledge.
    pub version: u64,
    pub index: u64,
    /// How many files the bundle has.
    pub count: u64,
}

impl Label {
    pub fn send(self, socket: impl AsFd, file: BorrowedFd) -> io::Result<()> {
        let words = [self.version, self.index, self.count].map(u64::to_ne_bytes);
        passing::send_message(socket, words.as_flattened(), Some(file))
    }

    /// It never waits. The file is missing if there was no room for it.
    fn receive(socket: impl AsFd) -> Result<(Self, Option<OwnedFd>), Errno> {
        let mut words = [[0; size_of::<u64>()]; 3];
        let received = passing::receive_message(socket, words.as_flattened_mut(), RecvFlags::DONTWAIT)?;
        let [version, index, count] = words.map(u64::from_ne_bytes);
        if received.bytes == 0 { Err(Errno::PIPE) } else { Ok((Self { version, index, count }, received.file)) }
    }
}

/// The latest bundle, or as much as has come of it.
#[derive(Default)]
pub struct Bundle {
    version: u64,
    count: u64,
    files: Vec<OwnedFd>,
}

impl Bundle {
    /// Takes in all that has come.
    pub fn receive(&mut self, socket: &OwnedFd) {
        while let Ok((Label { version, index, count }, file)) = Label::receive(socket) {
            if index == 0 {
                *self = Self { version, count, files: Vec::new() };
            }
            match file.filter(|_| (version, index) == (self.version, self.files.len() as u64)) {
                Some(file) => self.files.push(file),
                None => *self = Self::default(),
            }
        }
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// `None` unless all have come.
    pub fn files(&self) -> Option<&[OwnedFd]> {
        (self.count > 0 && self.files.len() as u64 == self.count).then_some(&self.files)
    }
}
