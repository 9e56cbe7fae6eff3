//! Operators' calls. Those that are not for the node go to the clerk's thread, and are answered by mail.

use bytes::Bytes;
use statite_client::operator::{Call, LANE, Reply};
use statite_membrane::Bundle;
use statite_net::Peer;
use statite_protocol::{Time, wire};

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
            Some(Call::Node(request)) => Reply::Node(self.node.operate(now, request)),
            _ if self.clerk.backlog() >= MOST_WAITING => Reply::Refused("the host is busy; try again".into()),
            _ => {
                let (context, bytes) = (self.context.clone(), bytes.clone());
                return self.clerk.run(move || {
                    let reply = wire::encode(&look_up(&context, &bytes).unwrap_or_else(Reply::Refused));
                    context.mailbox.post(Mail::Answer { to: operator, reply });
                });
            }
        };
        self.answer(operator, wire::encode(&reply));
    }

    pub(super) fn answer(&mut self, operator: Peer, reply: Bytes) {
        // An operator that has gone no longer cares.
        let _ = self.endpoint.send(operator, LANE, reply);
    }
}

fn look_up(context: &Context, call: &[u8]) -> Result<Reply, String> {
    Ok(match wire::decode(call).map_err(|error| error.to_string())? {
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
        Call::ReadLog { session, from } => match context.log.read(session, from, PART_BYTES) {
            Ok(entries) if entries.is_empty() => return Err(format!("its log does not hold entry {from}")),
            entries => Reply::Entries(entries.map_err(|error| format!("cannot read entry {from}: {error}"))?),
        },
    })
}
