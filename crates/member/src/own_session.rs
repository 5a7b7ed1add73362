//! The member's own sessions through its gateway.

use interlock_link::SYSTEM_ROLE;
use tokio_postgres::{Client, Config, Error, NoTls};

use crate::member::Member;
use crate::postgres::SYSTEM_OPTIONS;

/// Keeps a session from being sent to another member.
pub const STAY_OPTION: &str = "-c interlock.load_balance=off";

impl Member {
    /// A superuser's session that is like a client's: its writes are replicated, and its views show the group.
    pub async fn log_in(&self, application: &str, consistency: &str) -> Result<Client, Error> {
        let options =
            format!("{SYSTEM_OPTIONS} {STAY_OPTION} -c interlock.consistency={consistency}");
        let (client, connection) = Config::new()
            .user(SYSTEM_ROLE)
            .dbname(&self.config.database)
            .application_name(application)
            .options(options.replace("-c interlock.applier=on", ""))
            .connect_raw(self.gateway.connect_trusted().await, NoTls)
            .await?;
        tokio::spawn(connection);
        Ok(client)
    }
}
