//! Finds the strongly connected components of a graph, by Tarjan's method. Every cycle lies within one.

/// For each node, a number that it shares with just those that it reaches and that reach it.
pub fn components(successors: &[Vec<usize>]) -> Vec<usize> {
    const NONE: usize = usize::MAX;
    let count = successors.len();
    // When the search came to each node, and the earliest node without a component that it is known to reach.
    let (mut arrival, mut earliest) = (vec![NONE; count], vec![NONE; count]);
    let (mut component, mut undecided, mut clock) = (vec![NONE; count], Vec::new(), 0);
    let mut path = Vec::new();
    for root in 0..count {
        path.extend((arrival[root] == NONE).then(|| (root, successors[root].iter())));
        while let Some((node, untried)) = path.last_mut() {
            let node = *node;
            if arrival[node] == NONE {
                (arrival[node], earliest[node]) = (clock, clock);
                clock += 1;
                undecided.push(node);
            }
            match untried.next() {
                Some(&next) if arrival[next] == NONE => path.push((next, successors[next].iter())),
                Some(&next) if component[next] == NONE => {
                    earliest[node] = earliest[node].min(arrival[next]);
                }
                Some(_) => {}
                None => {
                    path.pop();
                    if earliest[node] == arrival[node] {
                        while let Some(it) = undecided.pop_if(|it| arrival[*it] >= arrival[node]) {
                            component[it] = node;
                        }
                    } else if let Some(&(parent, _)) = path.last() {
                        earliest[parent] = earliest[parent].min(earliest[node]);
                    }
                }
            }
        }
    }
    component
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_share_a_component_just_if_each_reaches_the_other_in_every_graph_of_four() {
        for edges in 0..1_u32 << 16 {
            let has_edge = |from: usize, to: usize| edges >> (4 * from + to) & 1 == 1;
            let nodes = [0, 1, 2, 3];
            let mut reaches = nodes.map(|from| nodes.map(|to| from == to || has_edge(from, to)));
            for (by, from, to) in (0..64).map(|it| (it / 16, it / 4 % 4, it % 4)) {
                reaches[from][to] |= reaches[from][by] && reaches[by][to];
            }
            let graph = nodes.map(|from| (0..4).filter(|&to| has_edge(from, to)).collect());
            let found = components(&graph);
            for (one, other) in (0..16).map(|it| (it / 4, it % 4)) {
                assert_eq!(found[one] == found[other], reaches[one][other] && reaches[other][one]);
            }
        }
    }
}
