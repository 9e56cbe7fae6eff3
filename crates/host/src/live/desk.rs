//! Operators' calls. Those that are not for the node go to the clerk's thread, and are answered by mail.

use bytes::Bytes;
use statite_client::operator::{Call, LANE, Reply};
use statite_membrane::Bundle;
use statite_net::Peer;
use statite_protocol::wire::{self, Request, Response, Trace};
use statite_protocol::{Charter, Time};

use super::Live;
use crate::context::Context;
use crate::mail::Mail;

const MOST_WAITING: usize = 64;
/// Larger calls are not even decoded on the live thread.
const LARGEST_QUICK_CALL: usize = 256 << 10;
/// An export takes one part for each round trip, which keeps it from crowding live traffic out.
const PART_BYTES: usize = 1 << 20;

impl Live {
    pub(super) fn serve_operator(&mut self, now: Time, operator: Peer, bytes: &Bytes) {
        let call = (bytes.len() <= LARGEST_QUICK_CALL).then(|| wire::decode(bytes).ok()).flatten();
        let reply = match call {
            Some(Call::Node(Request::Found(charter))) if !charter.ancestors.is_empty() => {
                Reply::Refused("a restored session must be founded from its base".into())
            }
            Some(Call::Node(request)) => Reply::Node(self.node.operate(now, request)),
            _ if self.clerk.backlog() >= MOST_WAITING => Reply::Refused("the host is busy; try again".into()),
            _ => {
                let (context, bytes) = (self.context.clone(), bytes.clone());
                return self
                    .clerk
                    .run(move || context.mailbox.post(serve_slowly(&context, operator, &bytes)));
            }
        };
        self.answer(operator, wire::encode(&reply));
    }

    pub(super) fn found_from_base(&mut self, now: Time, operator: Peer, charter: Charter) {
        let (session, base) = (charter.id(), charter.start());
        let is_new = self.node.operate(now, Request::Inspect(session)) == Response::Trace(Trace::Nothing);
        let response = self.node.operate(now, Request::Found(charter));
        match response {
            _ if !is_new => {}
            Response::Done => self.shelf.adopt(session, base),
            _ => self.shelf.drop_base(session, base),
        }
        self.answer(operator, wire::encode(&Reply::Node(response)));
    }

    pub(super) fn answer(&mut self, operator: Peer, reply: Bytes) {
        // An operator that has gone no longer cares.
        let _ = self.endpoint.send(operator, LANE, reply);
    }
}

fn serve_slowly(context: &Context, operator: Peer, call: &[u8]) -> Mail {
    let call = wire::decode(call).map_err(|error| error.to_string());
    match (call.clone().and_then(|call| look_up(context, call)), call) {
        (Ok(_), Ok(Call::FoundFromBase(charter))) => Mail::Uploaded { by: operator, charter: charter.into() },
        (reply, _) => {
            Mail::Answer { to: operator, reply: wire::encode(&reply.unwrap_or_else(Reply::Refused)) }
        }
    }
}

fn look_up(context: &Context, call: Call) -> Result<Reply, String> {
    Ok(match call {
        Call::Node(_) => return Err(format!("a request may have {LARGEST_QUICK_CALL} bytes")),
        Call::Feed { topic, session, after } => Reply::Feed(context.feed.page(topic, session, after)),
        Call::HasBundle(hash) => Reply::HasBundle(context.stored_bundle(&hash).is_some()),
        Call::GetBundle(hash) => {
            Reply::Bytes(context.stored_bundle(&hash).ok_or("it does not hold that bundle")?.bytes().clone())
        }
        Call::PutBundle(bytes) => {
            let bundle = Bundle::decode(bytes).map_err(|error| error.to_string())?;
            statite_membrane::check(&bundle).map_err(|rejection| rejection.to_string())?;
            context
                .bundles
                .put(bundle.bytes())
                .map_err(|error| format!("cannot store the bundle: {error}"))?;
            Reply::Done
        }
        Call::ReadBase { session, base, offset } => {
            let part = context.bases.read_part(session, base, offset, PART_BYTES);
            Reply::Bytes(part.map_err(|error| format!("cannot read the base at {base}: {error}"))?.into())
        }
        Call::PutBase { session, offset, part } => context
            .uploads
            .add((&context.bases, &context.spawner), session, offset, part)
            .map(|()| Reply::Done)?,
        Call::FoundFromBase(charter) => {
            context.uploads.finish(&context.bases, charter.id()).map(|()| Reply::Done)?
        }
        Call::ReadLog { session, from } => match context.log.read(session, from, PART_BYTES) {
            Ok(entries) if entries.is_empty() => return Err(format!("its log does not hold entry {from}")),
            entries => Reply::Entries(entries.map_err(|error| format!("cannot read entry {from}: {error}"))?),
        },
    })
}
