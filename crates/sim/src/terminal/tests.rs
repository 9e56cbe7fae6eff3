//! The simulator's own checks, fed what they must not pass.

use statite_protocol::wire::{Reason, Refusal};

use crate::intensity::Intensity;
use crate::plan::Plan;
use crate::rng::ms;
use crate::trace::Trace;
use crate::world::World;

/// One client that has been served for five seconds, with no fault and a standby in the sky.
pub(crate) fn calm_world() -> World {
    let mut world = World::new(Plan { forgets: false, ..Plan::endurance(1) }, Trace::off());
    world.run_while(|world| world.agenda.now() < ms(5_000)).unwrap();
    world
}

fn is_refusal_passed(world: &mut World, reason: Reason) -> bool {
    let saved_through = world.terminals[0].acknowledged;
    world.on_refusal(0, Refusal { reason, saved_through }).is_ok()
}

fn is_refusal_passed_after_an_excuse(milliseconds: u64) -> bool {
    let mut world = calm_world();
    world.terminals[0].excused_until = world.agenda.now() - ms(milliseconds);
    is_refusal_passed(&mut world, Reason::Unreachable)
}

/// The client's oldest input has had no answer for four seconds. It is not congested, although it has been.
fn is_silence_passed(has_burst: bool) -> bool {
    let mut world = calm_world();
    let since = world.agenda.now() - ms(4_000);
    // With several faults, being told something is all that a client is owed.
    world.plan.intensity = Intensity::Storm;
    world.sessions[0].has_burst = has_burst;
    let terminal = &mut world.terminals[0];
    terminal.unacknowledged.push_front((since, Default::default()));
    terminal.answered_at = since;
    terminal.withheld.push(since..since + ms(3_000));
    world.check_wait(0).is_ok()
}

#[test]
fn a_needless_refusal_a_false_reason_and_a_silence_are_caught() {
    assert!(!is_refusal_passed_after_an_excuse(600));
    let mut world = calm_world();
    world.plan.intensity = Intensity::Storm;
    assert!(!is_refusal_passed(&mut world, Reason::NoHostInRange));
    assert!(!is_silence_passed(false));
}

#[test]
fn a_refusal_is_excused_only_while_its_excuse_lasts() {
    assert!(!is_refusal_passed_after_an_excuse(400), "a refusal is passed 400 ms after its excuse");
}

#[test]
fn a_burst_does_not_excuse_a_silence() {
    assert!(!is_silence_passed(true), "a silence of 4 s is passed");
}

#[test]
fn a_session_that_never_lost_a_host_is_not_recovering() {
    let mut world = calm_world();
    world.plan.intensity = Intensity::Storm;
    assert!(!is_refusal_passed(&mut world, Reason::Recovering), "`recovering` is passed as true");
}
