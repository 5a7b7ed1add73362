//! A directed graph with labelled edges, and the search for its cycles.

use std::collections::{HashMap, VecDeque};

pub type Node = usize;

#[derive(Clone, Copy)]
pub struct Edge<L> {
    pub from: Node,
    pub to: Node,
    pub label: L,
}

pub struct Graph<L> {
    out: Vec<Vec<Edge<L>>>,
}

impl<L: Copy> Graph<L> {
    pub fn new(nodes: usize) -> Self {
        Self { out: vec![Vec::new(); nodes] }
    }

    pub fn add_node(&mut self) -> Node {
        self.out.push(Vec::new());
        self.out.len() - 1
    }

    pub fn add_edge(&mut self, from: Node, to: Node, label: L) {
        self.out[from].push(Edge { from, to, label });
    }

    /// Drops the edges that leave a node, so that no cycle passes through it.
    pub fn cut(&mut self, node: Node) {
        self.out[node].clear();
    }

    /// The edges that lie on a cycle, grouped by strongly connected component.
    pub fn tangles(&self) -> Vec<Vec<Edge<L>>> {
        let component = self.components();
        let mut edges: Vec<Edge<L>> = (self.out.iter().flatten().copied())
            .filter(|edge| component[edge.from] == component[edge.to])
            .collect();
        edges.sort_by_key(|edge| component[edge.from]);
        edges.chunk_by(|a, b| component[a.from] == component[b.from]).map(<[_]>::to_vec).collect()
    }

    /// Tarjan's algorithm, with a stack of its own: paths are as long as the history.
    fn components(&self) -> Vec<Node> {
        const NONE: usize = usize::MAX;
        let nodes = self.out.len();
        let (mut rank, mut low) = (vec![NONE; nodes], vec![NONE; nodes]);
        let mut component = vec![NONE; nodes];
        let (mut open, mut path, mut visited) = (Vec::new(), Vec::new(), 0);
        for root in 0..nodes {
            if rank[root] == NONE {
                path.push((root, 0));
            }
            while let Some((node, next)) = path.pop() {
                if next == 0 {
                    (rank[node], low[node]) = (visited, visited);
                    visited += 1;
                    open.push(node);
                }
                if let Some(edge) = self.out[node].get(next) {
                    path.push((node, next + 1));
                    if rank[edge.to] == NONE {
                        path.push((edge.to, 0));
                    } else if component[edge.to] == NONE {
                        low[node] = low[node].min(rank[edge.to]);
                    }
                    continue;
                }
                if let Some(&(parent, _)) = path.last() {
                    low[parent] = low[parent].min(low[node]);
                }
                while low[node] == rank[node] && component[node] == NONE {
                    component[open.pop().expect("the node itself is still open")] = node;
                }
            }
        }
        component
    }
}

/// A shortest cycle that starts with `first`, which is one of the tangle's edges.
pub fn shortest_cycle<L: Copy>(tangle: &[Edge<L>], first: Edge<L>) -> Vec<Edge<L>> {
    let mut reached_by = HashMap::from([(first.to, first)]);
    let mut queue = VecDeque::from([first.to]);
    while !reached_by.contains_key(&first.from) {
        let node = queue.pop_front().expect("every edge of a tangle lies on a cycle");
        // A tangle's edges are in the order of the nodes they leave.
        let start = tangle.partition_point(|edge| edge.from < node);
        for edge in tangle[start..].iter().take_while(|edge| edge.from == node) {
            reached_by.entry(edge.to).or_insert_with(|| {
                queue.push_back(edge.to);
                *edge
            });
        }
    }
    let mut cycle = vec![reached_by[&first.from]];
    while let Some(last) = cycle.last().filter(|last| last.to != first.to) {
        cycle.push(reached_by[&last.from]);
    }
    cycle.reverse();
    cycle
}
