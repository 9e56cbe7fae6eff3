//! Calls to named services as a session's turns see them. Nothing in a path or a header is ever expanded or decoded.

use std::time::Duration;

use bytes::Bytes;
use statite_protocol::{
    Emission, MAX_CALL_BODY, MAX_HEADER_BYTES, MOST_OPEN_CALL_BYTES, MOST_OPEN_CALLS, NewCall, Seq,
    checked_header,
};

use crate::{
    abi::Declined,
    failure::Failure,
    membrane::{Membrane, stays_in_service},
    tape::Kind,
};

/// A call as it lies in the app's memory.
pub(crate) struct RawCall<'a> {
    pub service: &'a [u8],
    pub method: &'a [u8],
    pub path: &'a [u8],
    pub headers: Vec<[&'a [u8]; 2]>,
    pub body: &'a [u8],
    pub timeout: Option<Duration>,
}

impl Membrane {
    /// Returns the call's number. Only the ledger knows that, and how many calls are open, so it is on the tape.
    pub fn call(&mut self, raw: &RawCall) -> Result<Result<u64, Declined>, Failure> {
        let head = self.checked_head(raw).and_then(|head| self.charge_emitted_bytes(0).map(|()| head));
        let head = match head {
            Ok(head) => head,
            Err(declined) => return Ok(Err(declined)),
        };
        let (open, spent) = (&self.open_calls, &mut self.turn.spent);
        let (calls, bytes) = (spent.calls + 1, spent.call_bytes + raw.body.len());
        let has_room = open.count + calls <= MOST_OPEN_CALLS && open.bytes + bytes <= MOST_OPEN_CALL_BYTES;
        let number =
            self.tape.number(Kind::Call, || if has_room { open.last.0 + calls as u64 } else { 0 })?;
        if number == 0 {
            return Ok(Err(Declined::TooMany));
        }
        (spent.calls, spent.call_bytes) = (calls, bytes);
        self.turn
            .emitted
            .push(Emission::Call(NewCall { body: Bytes::copy_from_slice(raw.body), ..head }.into()));
        self.state.awaited_calls.insert(number);
        Ok(Ok(number))
    }

    /// The call without its body.
    fn checked_head(&self, raw: &RawCall) -> Result<NewCall, Declined> {
        let mut granted = self.bundle.manifest().capabilities.services.iter();
        let service = granted.find(|name| name.as_bytes() == raw.service).ok_or(Declined::NotFound)?;
        let header_bytes: usize = raw.headers.iter().flatten().map(|text| text.len()).sum();
        if raw.body.len() > MAX_CALL_BODY || header_bytes > MAX_HEADER_BYTES {
            return Err(Declined::TooLarge);
        }
        let method = match raw.method {
            b"GET" | b"HEAD" | b"OPTIONS" if raw.body.is_empty() => raw.method,
            b"POST" | b"PUT" | b"PATCH" | b"DELETE" => raw.method,
            _ => return Err(Declined::Invalid),
        };
        let path = str::from_utf8(raw.path).ok().filter(|path| stays_in_service(path));
        let headers = raw.headers.iter().map(|[name, value]| checked_header(name, value));
        Ok(NewCall {
            service: service.clone(),
            method: String::from_utf8_lossy(method).into(),
            path: path.ok_or(Declined::Invalid)?.into(),
            headers: headers.collect::<Option<_>>().ok_or(Declined::Invalid)?,
            body: Bytes::new(),
            timeout: raw.timeout,
        })
    }

    pub fn give_up_call(&mut self, call: u64) -> Result<(), Declined> {
        // The app has not been told how it went, and could lose that news.
        if self.state.awaited_calls.contains(&call) {
            return Err(Declined::Invalid);
        }
        self.charge_emitted_bytes(0)?;
        self.turn.emitted.push(Emission::GiveUp(Seq(call)));
        let open = &mut self.open_calls;
        open.count -= open.unknown.extract_if(.., |it| it.0 == call).count();
        Ok(())
    }

    /// Adds the calls of a turn that has been recorded to those that are open.
    pub fn count_calls(&mut self, emitted: &[Emission]) {
        for emission in emitted {
            if let Emission::Call(call) = emission {
                let open = &mut self.open_calls;
                (open.last, open.count) = (open.last.next(), open.count + 1);
                open.bytes += call.body.len();
            }
        }
    }
}
