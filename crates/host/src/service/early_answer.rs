//! A server may refuse a long body by answering at once and hanging up. The HTTP client would see only that it cannot
//! write, and the call's outcome would be unknown although the answer has come.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};

use ureq::Error;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, NextTimeout, Transport};

/// Makes connections that drop what can no longer be written, so that the client goes on to read. It belongs beneath TLS.
#[derive(Debug)]
pub(super) struct HearingOut;

impl<In: Transport> Connector<In> for HearingOut {
    type Out = HeardOut<In>;

    fn connect(&self, _: &ConnectionDetails, inner: Option<In>) -> Result<Option<Self::Out>, Error> {
        Ok(inner.map(HeardOut))
    }
}

#[derive(Debug)]
pub(super) struct HeardOut<T>(T);

impl<T: Transport> Transport for HeardOut<T> {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.0.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        match self.0.transmit_output(amount, timeout) {
            Err(Error::Io(error)) if matches!(error.kind(), BrokenPipe | ConnectionReset) => Ok(()),
            outcome => outcome,
        }
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.0.await_input(timeout)
    }

    fn is_open(&mut self) -> bool {
        self.0.is_open()
    }
}
