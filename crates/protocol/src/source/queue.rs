//! Events that wait for their turn. Clients take turns, so one with a backlog cannot starve another. The results of jobs
//! and calls alternate with inputs, since an app can keep up a stream of them. Any other event goes first.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::{ClientId, Event};

/// The channels bound each client's share, and only one effect is answered at a time.
#[derive(Default)]
pub(super) struct Queue {
    urgent: VecDeque<Event>,
    results: VecDeque<Event>,
    /// If both wait, an input goes before the next result.
    is_inputs_turn: bool,
    inputs: BTreeMap<ClientId, VecDeque<Bytes>>,
    /// Clients that have been served, the most recent last. A round robin by client number would restart after each
    /// turn of a client that is never held, and starve often-held clients with high numbers.
    served: Vec<ClientId>,
    /// It goes first once, even before clients that have never been served.
    next: Option<ClientId>,
    /// Clients whose inputs must wait, and do not count as work meanwhile.
    held: Vec<ClientId>,
    /// One input of this client goes first, even if it is held.
    pub passes: Option<ClientId>,
}

impl Queue {
    pub fn len(&self) -> usize {
        let free = self.inputs.iter().filter(|(client, _)| !self.held.contains(client));
        let passing = self.passes.is_some_and(|it| self.is_held(it) && self.count(it) > 0);
        self.urgent.len()
            + self.results.len()
            + usize::from(passing)
            + free.map(|(_, payloads)| payloads.len()).sum::<usize>()
    }

    pub fn hold(&mut self, must_wait: impl Fn(ClientId) -> bool) {
        self.held = self.inputs.keys().copied().filter(|&client| must_wait(client)).collect();
    }

    pub fn hold_too(&mut self, clients: impl Iterator<Item = ClientId>) {
        self.held.extend(clients);
    }

    pub fn is_held(&self, client: ClientId) -> bool {
        self.held.contains(&client)
    }

    /// How many of this client's inputs wait, held or not.
    pub fn count(&self, client: ClientId) -> u64 {
        self.inputs.get(&client).map_or(0, |payloads| payloads.len() as u64)
    }

    pub fn remove(&mut self, client: ClientId) {
        self.inputs.remove(&client);
        self.served.retain(|&it| it != client);
    }

    pub fn push_back(&mut self, event: Event) {
        match event {
            Event::Input { client, payload } => self.inputs.entry(client).or_default().push_back(payload),
            Event::JobDone(_) | Event::CallDone(_) => self.results.push_back(event),
            event => self.urgent.push_back(event),
        }
    }

    /// Queues an event that is not an input, unless it is queued already. Returns whether it was not.
    pub fn push_once(&mut self, event: Event) -> bool {
        let is_new = !self.urgent.contains(&event);
        self.urgent.extend(is_new.then_some(event));
        is_new
    }

    /// The events that are neither inputs nor results.
    pub fn urgent(&self) -> impl Iterator<Item = &Event> {
        self.urgent.iter()
    }

    pub fn drop_joins(&mut self) {
        self.urgent.retain(|event| !matches!(event, Event::Joined { .. }));
    }

    /// Puts back an event that was taken and not run. Its kind and its client have the turn back too.
    pub fn push_front(&mut self, event: Event) {
        match event {
            Event::Input { client, payload } => {
                self.is_inputs_turn = true;
                self.served.sort_by_key(|&it| it != client);
                self.inputs.entry(client).or_default().push_front(payload)
            }
            Event::JobDone(_) | Event::CallDone(_) => {
                self.is_inputs_turn = false;
                self.results.push_front(event)
            }
            event => self.urgent.push_front(event),
        }
    }

    /// Puts the client ahead of all others.
    pub fn serve_next(&mut self, client: ClientId) {
        self.next = Some(client);
    }

    pub fn pop_front(&mut self) -> Option<Event> {
        self.urgent.pop_front().or_else(|| {
            let input = if self.is_inputs_turn || self.results.is_empty() { self.pop_input() } else { None };
            self.is_inputs_turn = input.is_none();
            input.or_else(|| self.results.pop_front())
        })
    }

    fn pop_input(&mut self) -> Option<Event> {
        let is_free = |client| self.passes == Some(client) || !self.held.contains(&client);
        let waiting =
            self.inputs.iter_mut().filter(|(client, payloads)| !payloads.is_empty() && is_free(**client));
        let place = |client| {
            let served = self.served.iter().position(|&it| it == client);
            (self.passes != Some(client), self.next != Some(client), served)
        };
        let (&client, payloads) = waiting.min_by_key(|(client, _)| place(**client))?;
        self.next.take_if(|it| *it == client);
        self.passes.take_if(|it| *it == client);
        if self.served.last() != Some(&client) {
            self.served.retain(|&it| it != client);
            self.served.push(client);
        }
        Some(Event::Input { client, payload: payloads.pop_front()? })
    }

    pub fn into_inputs(self) -> impl Iterator<Item = (ClientId, Vec<Bytes>)> {
        let waiting = self.inputs.into_iter().filter(|(_, payloads)| !payloads.is_empty());
        waiting.map(|(client, payloads)| (client, payloads.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In the simulator, one client's backlog starved another, and an effect's answer, for seconds.
    #[test]
    fn clients_take_turns_and_other_events_go_first() {
        let input = |client| Event::Input { client: ClientId(client), payload: Bytes::new() };
        let joined = Event::Joined { client: ClientId(3) };
        let mut queue = Queue::default();
        [input(1), input(1), input(1), input(2), joined.clone()]
            .into_iter()
            .for_each(|it| queue.push_back(it));
        let order: Vec<_> = std::iter::from_fn(|| queue.pop_front()).collect();
        assert_eq!(order, [joined, input(1), input(2), input(1), input(1)]);
    }

    /// H2648.
    #[test]
    fn results_alternate_with_inputs_even_if_each_batch_runs_only_its_first_event() {
        let input = Event::Input { client: ClientId(1), payload: Bytes::new() };
        let result = Event::JobDone(crate::JobResult::cancelled(crate::Seq(1)));
        let mut queue = Queue::default();
        [&result, &result, &result, &input, &input].into_iter().for_each(|it| queue.push_back(it.clone()));
        let ran = std::iter::from_fn(|| {
            let (first, second) = (queue.pop_front(), queue.pop_front());
            second.into_iter().for_each(|it| queue.push_front(it));
            first
        });
        assert_eq!(Vec::from_iter(ran), [&result, &input, &result, &input, &result].map(Event::clone));
    }

    /// T1793.
    #[test]
    fn clients_take_turns_even_if_each_batch_runs_only_its_first_input() {
        let input = |client| Event::Input { client: ClientId(client), payload: Bytes::new() };
        let mut queue = Queue::default();
        [1, 1, 2, 2].into_iter().chain([3; 20]).for_each(|client| queue.push_back(input(client)));
        for client in [1, 2, 3].repeat(4) {
            let batch = Vec::from_iter(std::iter::from_fn(|| queue.pop_front()));
            assert_eq!(batch[0], input(client));
            batch[1..].iter().rev().for_each(|it| queue.push_front(it.clone()));
            queue.push_back(input(client));
        }
    }

    /// O1670.
    #[test]
    fn only_one_input_of_a_held_client_passes() {
        let input = |client| Event::Input { client: ClientId(client), payload: Bytes::new() };
        let mut queue = Queue::default();
        [1, 2, 2].map(input).into_iter().for_each(|it| queue.push_back(it));
        queue.hold(|client| client == ClientId(2));
        queue.passes = Some(ClientId(2));
        assert_eq!(queue.len(), 2);
        assert_eq!(std::iter::from_fn(|| queue.pop_front()).collect::<Vec<_>>(), [2, 1].map(input));
        assert_eq!(queue.len(), 0);
    }

    #[test]
    fn the_client_to_serve_next_goes_before_one_that_was_never_served_and_only_once() {
        let input = |client| Event::Input { client: ClientId(client), payload: Bytes::new() };
        let mut queue = Queue::default();
        [1, 1, 2].into_iter().for_each(|client| queue.push_back(input(client)));
        let unrun = queue.pop_front().unwrap();
        queue.serve_next(ClientId(1));
        queue.push_front(unrun);
        assert_eq!(std::iter::from_fn(|| queue.pop_front()).collect::<Vec<_>>(), [1, 2, 1].map(input));
    }

    /// Simulator seed 73014481. Clients with a paced backlog are held between their turns, and others are not.
    #[test]
    fn clients_that_are_often_held_still_take_turns() {
        let input = |client| Event::Input { client: ClientId(client), payload: Bytes::new() };
        let mut queue = Queue::default();
        [0, 1, 2, 3].repeat(4).into_iter().for_each(|client| queue.push_back(input(client)));
        for client in 1..=3 {
            queue.hold(|client| client != ClientId(0));
            assert_eq!(queue.pop_front(), Some(input(0)));
            queue.hold(|_| false);
            assert_eq!(queue.pop_front(), Some(input(client)));
        }
    }

    /// Its queued inputs could otherwise produce enough output to get the client dropped for good.
    #[test]
    fn a_held_clients_inputs_wait_while_the_others_run() {
        let input = |client| Event::Input { client: ClientId(client), payload: Bytes::new() };
        let mut queue = Queue::default();
        [1, 2].into_iter().for_each(|client| queue.push_back(input(client)));
        queue.hold(|client| client == ClientId(1));
        assert_eq!((queue.pop_front(), queue.pop_front(), queue.len()), (Some(input(2)), None, 0));
        queue.hold(|_| false);
        assert_eq!(queue.pop_front(), Some(input(1)));
    }
}
