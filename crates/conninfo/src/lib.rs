//! Reads connection strings, and their wishes for TLS, as libpq does. tokio-postgres knows fewer keywords and modes.

pub mod tls;
mod url;

pub use url::Url;
