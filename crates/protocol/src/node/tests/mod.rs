//! One node, on host 0, given messages that a story could not easily make another host send.

mod admission;
mod bases;
mod doubted_closes;
mod evidence;
mod offers;
mod recovery;
mod routing;
mod stations;
mod tombstones;

use std::sync::Arc;

use super::Node;
use crate::fixtures::{at, crew, member, ms, outline, spec};
use crate::member::ReplicaMetadata;
use crate::wire::{self, Holding, PeerBody, PeerMessage, ProbeReply, Request, Response, Welcome};
use crate::{Action, Crew, HostId, Index, Input, MemberId, Needs, Position, Settings, Stored, StoredLog};

fn metadata(newest_crew: Crew) -> ReplicaMetadata {
    ReplicaMetadata {
        versions: crate::member::Versions::only(spec().bundle),
        spec: Arc::new(spec()),
        member: member(0),
        committed_crew: newest_crew.since,
        newest_crew,
        tombstone: None,
        bounds: Default::default(),
        former_logs: Default::default(),
        divergences: Default::default(),
        unowned_through: Default::default(),
    }
}

fn stored(metadata: &ReplicaMetadata, log: StoredLog, bases: &[Position]) -> Stored {
    Stored::Member {
        session: spec().id(),
        metadata: wire::encode(metadata),
        log,
        bases: bases.to_vec(),
        incomplete: false,
    }
}

/// Makes `member` a learner of a crew that began at 20@2. A fresh log would start there.
fn welcome(member: MemberId) -> Welcome {
    let crew = Crew { learners: vec![member], ..crew(at(2, 20), &[1, 2, 3]) };
    Welcome {
        member,
        spec: Arc::new(spec()),
        crew,
        start: at(2, 20),
        continues_from: Index(5),
        lacks_base: false,
    }
}

fn invite(crew: Crew) -> PeerBody {
    PeerBody::Invite { needs: Needs::default(), crew: Box::new(crew) }
}

struct Alone {
    node: Node,
    now: u64,
    /// All that it did on the last input.
    actions: Vec<Action>,
}

impl Alone {
    fn starting_with(stored: Vec<Stored>) -> Self {
        Self {
            node: Node::new(HostId(0), Settings::default(), 0, stored, ms(0)),
            now: 0,
            actions: Vec::new(),
        }
    }

    fn empty() -> Self {
        Self::starting_with(Vec::new())
    }

    /// Restarted with a log from 3@1 to `end`, and these bases.
    fn restarted(end: Position, bases: &[Position]) -> Self {
        let metadata = metadata(crew(at(1, 2), &[0, 1, 2]));
        Self::starting_with(vec![stored(&metadata, outline(at(1, 3), end), bases)])
    }

    /// A learner by [`welcome`], whose writes are not synced yet.
    fn joined() -> (Self, MemberId) {
        let mut alone = Self::empty();
        let me = alone.accept();
        assert!(alone.is_admitted_by(1, welcome(me)));
        (alone, me)
    }

    /// Returns what it sent, apart from its own recovery probes.
    fn handle(&mut self, input: Input) -> Vec<PeerBody> {
        self.actions.clear();
        self.node.handle(ms(self.now), input);
        self.node.poll(ms(self.now), &mut self.actions);
        let sent = self.actions.iter().filter_map(|action| match action {
            Action::Send { message, .. } => Some(message.body.clone()),
            _ => None,
        });
        sent.filter(|body| !matches!(body, PeerBody::RecoveryProbe(_))).collect()
    }

    fn hear(&mut self, from: u32, body: PeerBody) -> Vec<PeerBody> {
        self.handle(Input::Peer { from: HostId(from), message: PeerMessage { session: spec().id(), body } })
    }

    /// Answers two probes as the source of `crew`, since an answer that names a newer crew does not count.
    fn answer_probes_as(&mut self, member: MemberId, crew: &Crew) {
        for _ in 0..2 {
            self.now += 100;
            self.sync();
            let round = self.actions.iter().find_map(|action| match action {
                Action::Send { message: PeerMessage { body: PeerBody::RecoveryProbe(it), .. }, .. } => {
                    Some(it.round)
                }
                _ => None,
            });
            let holding = Holding::Replica { member, crew: crew.clone(), leader: Some(member.host()) };
            let reply = ProbeReply { round: round.expect("a probe"), holding, lacks_a_disk: false };
            self.hear(member.host().0, PeerBody::ProbeReply(Box::new(reply)));
        }
    }

    fn sync(&mut self) {
        self.handle(Input::Synced(crate::Ticket(u64::MAX)));
    }

    fn reserve(&mut self) -> MemberId {
        match self.node.operate(ms(self.now), Request::Reserve(Needs::default())) {
            Response::Reserved(member) => member,
            other => panic!("{other:?}"),
        }
    }

    fn accept(&mut self) -> MemberId {
        match self.hear(1, invite(crew(at(2, 19), &[1, 2, 3])))[..] {
            [PeerBody::Accept(member)] => member,
            ref other => panic!("{other:?}"),
        }
    }

    fn is_admitted_by(&mut self, from: u32, welcome: Welcome) -> bool {
        self.hear(from, PeerBody::Welcome(Box::new(welcome)));
        !self.node.replicas.is_empty()
    }
}
