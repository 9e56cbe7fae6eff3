//! Which inputs reach a session, and what a host says of one that it has no replica of.

use raft::eraftpb::MessageType::MsgHeartbeat;

use super::{Alone, metadata, stored};
use crate::fixtures::{at, crew, member, ms, restarted, spec};
use crate::member::ReplicaMetadata;
use crate::wire::{
    ClientMessage, CloseRecord, Directive, Duty, Hello, Holding, HostMessage, MemberMessage, PeerBody,
    PeerMessage, ProbeReply, RaftMessage, Reason, RecoveryProbe, Request, Tombstone,
};
use crate::{
    Action, ClientId, CopyId, CopyReport, HostId, Index, Input, JobReport, MemberId, Position, SessionSpec,
    StoredLog, Term, Time,
};

fn release(member: MemberId, ending: Option<CloseRecord>) -> PeerBody {
    PeerBody::Release {
        member,
        is_in_doubt: false,
        tombstone: Box::new(Tombstone {
            crew: crew(at(2, 30), &[1, 2, 3]),
            ending,
            progress: None,
            owner: None,
            undelivered: Default::default(),
            origin: None,
            site: None,
            is_settled: true,
            is_proven: true,
            deleted_log: None,
        }),
    }
}

fn holding(alone: &mut Alone, about: Position) -> Holding {
    let probe =
        RecoveryProbe { round: 7, member: member(1), alive: false, committed: about, about, call: None };
    match &alone.hear(1, PeerBody::RecoveryProbe(probe))[..] {
        [PeerBody::ProbeReply(reply)] if reply.round == 7 => reply.holding.clone(),
        other => panic!("{other:?}"),
    }
}

fn refusal(alone: &mut Alone) -> Option<Reason> {
    let message = ClientMessage::Hello(Hello::default());
    alone.handle(Input::Client { site: spec().site, session: spec().id(), client: ClientId(0), message });
    alone.actions.iter().find_map(|action| match action {
        Action::Reply { message: HostMessage::Refused { refusal, .. }, .. } => Some(refusal.reason.clone()),
        _ => None,
    })
}

#[test]
fn a_disk_of_another_session_or_host_or_with_a_malformed_crew_counts_as_empty() {
    let good = || metadata(crew(at(1, 2), &[0, 1, 2]));
    let is_read = |metadata: ReplicaMetadata| {
        !Alone::starting_with(vec![stored(&metadata, StoredLog::default(), &[])])
            .node
            .recovered_replicas
            .is_empty()
    };
    assert!(is_read(good()));
    assert!(!is_read(ReplicaMetadata {
        spec: SessionSpec { name: "other".into(), ..spec() }.into(),
        ..good()
    }));
    assert!(!is_read(ReplicaMetadata { member: member(1), ..good() }));
    assert!(!is_read(metadata(crew(at(1, 2), &[]))));
}

#[test]
fn a_restarted_host_claims_no_base_from_before_entries_that_it_cannot_read() {
    let mut alone = Alone::restarted(at(1, 9), &[at(1, 3)]);
    alone.handle(Input::LogDamaged { session: spec().id(), through: at(1, 5) });
    assert!(matches!(holding(&mut alone, at(1, 2)), Holding::Recovered { log, .. } if !log.has_base));
}

/// An answer under a new identity to a message for an old one would be a vote from a disk that may be old.
#[test]
fn a_member_hears_only_what_is_addressed_to_its_identity_by_the_senders_own() {
    let (mut alone, me) = Alone::joined();
    let mut is_answered = |sender, to| {
        let heartbeat = RaftMessage { kind: MsgHeartbeat as u8, term: Term(2), ..RaftMessage::default() };
        let body = PeerBody::Member { from: member(1), to, message: MemberMessage::Raft(heartbeat) };
        !alone.hear(sender, body).is_empty()
    };
    assert!(is_answered(1, me) && !is_answered(2, me) && !is_answered(1, restarted(0)));
}

#[test]
fn a_release_deletes_only_the_data_of_the_identity_that_it_names() {
    let (mut alone, me) = Alone::joined();
    alone.hear(1, release(restarted(0), None));
    assert_eq!(alone.node.identity(spec().id()), Some(me));
    alone.hear(1, release(me, None));
    assert_eq!(alone.node.identity(spec().id()), None);
}

/// R1690.
#[test]
fn a_restarted_host_is_released_only_by_a_member_of_that_crew_that_has_just_answered() {
    let is_released = |answerer, age| {
        let mut alone = Alone::restarted(at(1, 9), &[]);
        alone.answer_probes_as(answerer, &crew(at(2, 30), &[1, 2, 3]));
        alone.now += age;
        alone.sync();
        alone.hear(1, release(member(0), None));
        alone.node.identity(spec().id()).is_none()
    };
    assert!(is_released(member(1), 900));
    assert!(!is_released(member(1), 1000) && !is_released(member(2), 0) && !is_released(restarted(1), 0));
}

/// A host that is in the asker's crew and was released before that knows nothing of the asker's log.
#[test]
fn a_tombstone_is_shown_only_if_it_names_a_newer_crew_or_an_ending() {
    let shows = |ending: Option<_>, about| {
        let mut alone = Alone::restarted(at(1, 9), &[]);
        if ending.is_none() {
            alone.answer_probes_as(member(1), &crew(at(2, 30), &[1, 2, 3]));
        }
        alone.hear(1, release(member(0), ending));
        matches!(holding(&mut alone, about), Holding::Retired(_))
    };
    assert_eq!([at(2, 29), at(2, 30), at(2, 31)].map(|about| shows(None, about)), [true, false, false]);
    assert!(shows(Some(CloseRecord::Original), at(2, 31)));
}

#[test]
fn a_restarted_host_claims_a_base_only_if_its_log_continues_from_it() {
    let has_base = |base| match holding(&mut Alone::restarted(at(1, 9), &[base]), at(1, 2)) {
        Holding::Recovered { log, .. } => log.has_base,
        other => panic!("{other:?}"),
    };
    assert_eq!([at(1, 2), at(1, 3), at(2, 5), at(1, 10)].map(has_base), [false, true, false, false]);
}

#[test]
fn a_restarted_host_says_that_the_session_is_recovering_until_it_hears_of_a_leader() {
    assert_eq!(refusal(&mut Alone::empty()), None);
    let mut alone = Alone::restarted(at(1, 9), &[]);
    assert_eq!(refusal(&mut alone), None, "the others may be holding an election");
    alone.now = 600;
    refusal(&mut alone);
    let round = alone.actions.iter().find_map(|action| match action {
        Action::Send { message, .. } => match &message.body {
            PeerBody::RecoveryProbe(probe) => Some(probe.round),
            _ => None,
        },
        _ => None,
    });
    assert_eq!(refusal(&mut alone), Some(Reason::Recovering));
    let (crew, leader) = (crew(at(1, 2), &[0, 1, 2]), Some(member(1).host()));
    let holding = Holding::Replica { member: member(1), crew, leader };
    alone.hear(
        1,
        PeerBody::ProbeReply(Box::new(ProbeReply { round: round.unwrap(), holding, lacks_a_disk: false })),
    );
    assert_eq!(refusal(&mut alone), None);
}

#[test]
fn a_node_asks_to_be_polled_at_its_next_tick_or_probe() {
    assert_eq!(Alone::empty().node.deadline(), Time::NEVER);
    assert_eq!(Alone::joined().0.node.deadline(), ms(25));
    let mut alone = Alone::restarted(at(1, 9), &[]);
    alone.sync();
    assert_eq!(alone.node.deadline(), ms(100));
}

/// The driver learns that a copy was replaced only at the next poll, and lets its reports through until then.
#[test]
fn a_report_from_an_earlier_copy_does_not_reach_the_present_one() {
    let mut alone = Alone::empty();
    let me = alone.reserve();
    let spec = SessionSpec { founders: [member(1), me, member(2)], ..spec() };
    let session = spec.id();
    alone.node.operate(ms(0), Request::Found(spec));
    let directive = Directive {
        late_stations: Vec::new(),
        lateness: Default::default(),
        is_repair: false,
        prefers_stored: false,
        sets_soon: false,
        rejoin_at: None,
        via_site: false,
        wants_pings: false,
        objections_left: Default::default(),
        bundle: None,
        term: Term(0),
        stamp: ms(0),
        duty: Duty::Standby,
        paces_commit: true,
        trim_through: Index(0),
        donors: Vec::new(),
        seed_within: Default::default(),
        waits_to_load: false,
        is_hot: false,
        needs: Default::default(),
        turn_rate: 0.0,
        is_stopped: false,
        catching_up: false,
    };
    let body = PeerBody::Member { from: member(1), to: me, message: MemberMessage::Directive(directive) };
    alone.handle(Input::Peer { from: HostId(1), message: PeerMessage { session, body } });
    let present = alone.node.replicas[&session].member.copy().expect("it was told to hold a copy").id;

    for (copy, is_kept) in [(CopyId(present.0 + 1), true), (present, false)] {
        let report = CopyReport::Failed(String::new());
        alone.handle(Input::Copy(JobReport { session, copy, job: 0, report }));
        assert_eq!(alone.node.replicas[&session].member.has_copy(present), is_kept);
    }
}
