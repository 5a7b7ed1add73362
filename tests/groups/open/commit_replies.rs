//! Open bugs: commit replies.
