//! When a steady source may run a client's inputs without looking for anything to send it.

use super::*;

impl Harness {
    fn quiet_until(&self) -> Option<Time> {
        self.connections.quiet_until(&self.ledger.clients, CLIENT)
    }

    /// Two outputs have been sent, and none is known to have arrived.
    fn with_outputs_on_their_way() -> Self {
        let mut this = Self::connected();
        (0..2).for_each(|_| this.ledger.output(Some(CLIENT), b"out"));
        assert_eq!(this.quiet_until(), None);
        assert_eq!(this.serve()[0].outputs.len(), 2);
        this
    }
}

#[test]
fn inputs_in_order_call_for_no_message_until_their_report_is_due() {
    let mut harness = Harness::connected();
    assert_eq!(harness.quiet_until(), Some(Time::NEVER));
    harness.receive(1, vec!["one".into()], (0, 0));
    assert_eq!(harness.quiet_until(), Some(ms(10)));
    for (now, messages) in [(9, 0), (10, 1)] {
        harness.now = now;
        assert_eq!(harness.serve().len(), messages);
    }
}

#[test]
fn a_hole_in_the_inputs_is_reported_at_once() {
    let mut harness = Harness::connected();
    harness.receive(2, vec!["two".into()], (0, 0));
    assert_eq!(harness.quiet_until(), Some(ms(0)));
}

#[test]
fn an_output_that_is_reported_lost_is_repeated_at_once() {
    let mut harness = Harness::with_outputs_on_their_way();
    assert!(harness.quiet_until().is_some_and(|until| ms(0) < until && until < Time::NEVER));
    harness.now = 30;
    let outputs = Received { holes: vec![Seq(1)..Seq(2), Seq(3)..Seq(3)], ..Received::default() };
    let (first, payloads, confirmed) = (Seq(1), Vec::new(), Seq(0));
    let inputs = Inputs { holder: HOLDER, first, payloads, probe: 0, outputs, confirmed };
    harness.connections.on_inputs(ms(30), &harness.ledger.clients, CLIENT, inputs);
    assert_eq!(harness.quiet_until(), None);
    assert_eq!(harness.serve()[0].outputs.len(), 1);
}

#[test]
fn a_client_whose_inputs_fill_its_queue_is_told_at_once() {
    let mut harness = Harness::connected();
    let count = crate::back_pressure::CONGESTED_INPUT_BYTES / MAX_PAYLOAD + 1;
    harness.receive(1, vec![vec![0; MAX_PAYLOAD].into(); count], (0, 0));
    assert_eq!(harness.quiet_until(), None);
    assert!(harness.serve()[0].congested);
}
