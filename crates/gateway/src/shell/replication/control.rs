//! The backend that manages slots and reads the feed for one replication connection.

use std::cell::Cell;

use interlock_feed::control::{CALL_SQL, Request};
use interlock_wire::Diagnostic;
use interlock_writeset::codec;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio_postgres::{Client, NoTls, Row, Statement};

use super::{Failure, Result};
use crate::shell::roles;
use crate::{GatewayConfig, errors};

pub struct Control {
    client: Client,
    call: Statement,
    is_busy: Cell<bool>,
}

/// An answer that has yet to be decoded.
pub struct Answer(Row);

impl Answer {
    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> T {
        codec::decode(self.0.get(0)).expect("the extension is of this build")
    }
}

fn failure(error: tokio_postgres::Error) -> Failure {
    let Some(error) = error.as_db_error().filter(|it| it.severity() == "ERROR") else {
        return Failure::Fatal(errors::backend_lost());
    };
    let detail = error.detail().map(str::to_owned);
    Failure::Error(Diagnostic { detail, ..Diagnostic::new(error.code().code(), error.message()) })
}

impl Control {
    pub async fn connect(config: &GatewayConfig) -> Result<Self> {
        let client = roles::connect(config).await.map_err(failure)?;
        let call = client.prepare(CALL_SQL).await.map_err(failure)?;
        Ok(Self { client, call, is_busy: Cell::new(false) })
    }

    pub async fn send(&self, request: Request) -> Result<Answer> {
        self.is_busy.set(true);
        let row = self.client.query_one(&self.call, &[&codec::encode(&request)]).await;
        self.is_busy.set(false);
        row.map(Answer).map_err(failure)
    }

    pub async fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        Ok(self.send(request).await?.decode())
    }

    /// Cancels the request that is under way, if there is one.
    pub async fn cancel(&self) {
        if self.is_busy.get() {
            let _ = self.client.cancel_token().cancel_query(NoTls).await;
        }
    }
}
