//! A service's HTTP answers, through the trimmer and the real HTTP client.

#[path = "../../crates/host/src/service/trim.rs"]
#[allow(dead_code, reason = "only a connection that is still writing asks whether the answer has ended")]
mod trim;

use std::collections::VecDeque;

use statite_protocol::MAX_HEADER_BYTES;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};
use ureq::{Agent, Error};

use self::trim::Answer;
use crate::{SEPARATOR, pieces};

/// Each piece is what one read returns. Where the reads end must not change what the app is told.
pub fn answer(data: &[u8]) {
    let reads: Vec<_> = pieces(data).filter(|piece| !piece.is_empty()).map(<[u8]>::to_vec).collect();
    for room in [0, MAX_HEADER_BYTES] {
        if let (Ok(whole), Ok(in_pieces)) = (call(vec![reads.concat()], room), call(reads.clone(), room)) {
            assert_eq!(whole, in_pieces);
        }
    }
}

fn call(reads: Vec<Vec<u8>>, header_room: usize) -> Result<(u16, Vec<u8>), Error> {
    let config = Agent::config_builder().http_status_as_error(false).max_redirects(0).proxy(None).build();
    let agent = Agent::with_parts(config, Service(reads, header_room), DefaultResolver::default());
    let mut response = agent.post("http://127.0.0.1/").send("effect")?;
    Ok((response.status().as_u16(), response.body_mut().read_to_vec()?))
}

pub fn answers() -> Vec<Vec<u8>> {
    let answers = [
        "HTTP/1.1 200 OK\r\nServer: a\r\n b\r\nContent-|Length: 2\r\n\r\no|k",
        "HTTP/1.1 100 Continue\r\n\r\n|HTTP/1.1 409 No\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r|\nok\r\n0\r\nA: b\r\n\r\n",
        "HTTP/1.0 200 OK\nConnection: close\nContent-Encoding: identity\n\nuntil| the end",
    ];
    answers.map(|answer| answer.split('|').map(str::as_bytes).collect::<Vec<_>>().join(SEPARATOR)).into()
}

#[derive(Debug)]
struct Service(Vec<Vec<u8>>, usize);

impl Connector for Service {
    type Out = Connection;

    fn connect(&self, _: &ConnectionDetails, _: Option<()>) -> Result<Option<Connection>, Error> {
        let buffers = LazyBuffers::new(128 << 10, 4 << 10);
        Ok(Some(Connection { reads: self.0.clone().into(), answer: Answer::new(self.1), buffers }))
    }
}

#[derive(Debug)]
struct Connection {
    reads: VecDeque<Vec<u8>>,
    answer: Answer,
    buffers: LazyBuffers,
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, _: usize, _: NextTimeout) -> Result<(), Error> {
        self.answer.begin_next();
        Ok(())
    }

    fn await_input(&mut self, _: NextTimeout) -> Result<bool, Error> {
        while self.answer.kept.is_empty() {
            let Some(read) = self.reads.pop_front() else { return Ok(false) };
            self.answer.extend(read.into_iter());
        }
        Ok(trim::append(&mut self.buffers, &mut self.answer.kept) > 0)
    }

    fn is_open(&mut self) -> bool {
        !self.reads.is_empty()
    }
}
