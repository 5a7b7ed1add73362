//! Open bugs: logins.
