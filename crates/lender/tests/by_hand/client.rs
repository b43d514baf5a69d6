//! A client that speaks the protocol one frame at a time, and so can also get it wrong.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use farside_lender::{Config, Lender};
use farside_wire::control::{self, Answer, Command, MAX_MESSAGE_BYTES, Outcome};
use farside_wire::data::{Header, Request, Shape, Status, Trailer};
use farside_wire::handshake::{Challenge, Role, Verdict, Welcome};
use farside_wire::{Checksum, Class, Epoch, JobId, SLAB_UNIT_BYTES, Secret, SlabId, Version};
use zerocopy::{FromBytes, IntoBytes};

pub const JOB: JobId = JobId(1);
pub const SLAB: SlabId = SlabId(1);
pub const SLAB_BYTES: u32 = 2 << 20;

pub fn secret() -> Secret {
    Secret::from_bytes(b"only for tests")
}

pub fn config() -> Config {
    Config::new(4 * SLAB_UNIT_BYTES, secret())
}

/// A lender on which `JOB` has `SLAB`.
pub fn start(config: Config) -> Lender {
    let lender = farside_lender::start(config).unwrap();
    reserve(&lender, JOB, SLAB);
    lender
}

pub fn reserve(lender: &Lender, job: JobId, slab: SlabId) {
    let mut control = Client::connect(lender, Role::Control(job, 1));
    assert_eq!(
        control.command(Command::Reserve { slab, bytes: SLAB_UNIT_BYTES, replaces: None }),
        Outcome::Reserved(slab)
    );
}

/// A request to `SLAB`, with the right checksums.
pub fn frame(shape: Shape, body: &[u8]) -> Vec<u8> {
    let header =
        Header::new(&Request { slab: SLAB, epoch: Epoch(0), version: Version(0), tag: 0, class: Class::Demand, shape });
    let sum = Checksum::of(body).value().to_le_bytes();
    [header.as_bytes(), body, if body.is_empty() { &[] } else { &sum }].concat()
}

pub struct Client(pub TcpStream);

impl Client {
    pub fn greet(lender: &Lender, role: Role) -> (Self, Verdict) {
        let mut client = Self(TcpStream::connect(lender.address()).unwrap());
        client.0.set_nodelay(true).unwrap();
        let challenge: Challenge = client.receive().unwrap();
        let hello = challenge.answer(&secret(), role).unwrap();
        client.send(hello.as_bytes());
        let welcome: Welcome = client.receive().unwrap();
        (client, challenge.verify(&secret(), &hello, &welcome).unwrap().1)
    }

    pub fn connect(lender: &Lender, role: Role) -> Self {
        let (client, verdict) = Self::greet(lender, role);
        assert_eq!(verdict, Verdict::Accepted);
        client
    }

    pub fn data(lender: &Lender, job: JobId) -> Self {
        Self::connect(lender, Role::Data(job, Class::Demand))
    }

    /// The lender is free to hang up meanwhile.
    pub fn send(&mut self, bytes: &[u8]) {
        let _ = self.0.write_all(bytes);
    }

    pub fn receive<T: FromBytes + IntoBytes>(&mut self) -> io::Result<T> {
        let mut message = T::new_zeroed();
        self.0.read_exact(message.as_mut_bytes()).map(|()| message)
    }

    pub fn command(&mut self, command: Command) -> Outcome {
        self.send(&control::encode(&command));
        self.outcome()
    }

    /// That of the session's next answer.
    pub fn outcome(&mut self) -> Outcome {
        let mut received = Vec::new();
        loop {
            received.push(self.receive().unwrap());
            if let Some((answer, _)) = control::decode::<Answer>(&received, MAX_MESSAGE_BYTES).unwrap() {
                return answer.outcome;
            }
        }
    }

    pub fn reply(&mut self, shape: Shape) -> io::Result<(Status, Vec<u8>)> {
        let mut data = vec![0; shape.reply_data_bytes()];
        self.0.read_exact(&mut data)?;
        Ok((self.receive::<Trailer>()?.decode(0, Checksum::of(&data)).unwrap().status, data))
    }

    pub fn read(&mut self, offset: u32, bytes: u32) -> (Status, Vec<u8>) {
        let shape = Shape::range(false, offset, bytes);
        self.send(&frame(shape, &[]));
        self.reply(shape).unwrap()
    }

    pub fn write(&mut self, offset: u32, data: &[u8]) -> Status {
        let shape = Shape::range(true, offset, data.len().try_into().unwrap());
        self.send(&frame(shape, data));
        self.reply(shape).unwrap().0
    }

    /// Returns when the lender has closed the connection.
    pub fn wait_for_the_end(mut self) {
        let _ = io::copy(&mut self.0, &mut io::sink());
    }
}
