//! Maximum flow through a small graph, by shortest augmenting paths (Edmonds-Karp).

use std::collections::{BTreeMap, VecDeque};

/// The capacity that is left from each node to each of its neighbours.
pub(crate) struct Graph<N>(BTreeMap<N, BTreeMap<N, u64>>);

impl<N: Copy + Ord> Graph<N> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn add(&mut self, from: N, to: N, capacity: u64) {
        let left = self.left(from, to);
        *left = left.saturating_add(capacity);
    }

    pub fn max_flow(&mut self, source: N, sink: N) -> u64 {
        let mut flow = 0;
        while let Some(path) = self.path(source, sink) {
            let more = path.iter().map(|&(from, to)| *self.left(from, to)).min().unwrap_or_default();
            for (from, to) in path {
                *self.left(from, to) -= more;
                self.add(to, from, more);
            }
            flow += more;
        }
        flow
    }

    /// After a maximum flow, the nodes that the source still reaches are its side of the minimum cut.
    pub fn reaches(&self, from: N, to: N) -> bool {
        self.path(from, to).is_some()
    }

    fn left(&mut self, from: N, to: N) -> &mut u64 {
        self.0.entry(from).or_default().entry(to).or_default()
    }

    fn path(&self, source: N, sink: N) -> Option<Vec<(N, N)>> {
        let (mut came_from, mut frontier) = (BTreeMap::new(), VecDeque::from([source]));
        while !came_from.contains_key(&sink) {
            let from = frontier.pop_front()?;
            for (&to, &left) in self.0.get(&from).into_iter().flatten() {
                if left > 0 && to != source && !came_from.contains_key(&to) {
                    came_from.insert(to, from);
                    frontier.push_back(to);
                }
            }
        }
        let step = |to: N| Some((*came_from.get(&to)?, to));
        Some(std::iter::successors(step(sink), |&(from, _)| step(from)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_blocks_two_others_is_undone() {
        let mut graph = Graph::new();
        let shortcut = [(0, 1), (1, 2), (2, 9)];
        let others = [(1, 3), (3, 4), (4, 9), (0, 5), (5, 6), (6, 2)];
        shortcut.into_iter().chain(others).for_each(|(from, to)| graph.add(from, to, 7));
        assert_eq!(graph.max_flow(0, 9), 14);
    }
}
