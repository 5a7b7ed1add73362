//! Open bugs: sessions.
