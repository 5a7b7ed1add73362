//! Open bugs: divergence.
