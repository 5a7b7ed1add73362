//! Which extensions each member's machine has files for, asked before one is installed.

use std::time::Duration;

use futures_util::future::join_all;
use interlock_link::{Answer, OFFERED_EXTENSIONS_SQL};

use super::peer_rpc::{self, Request};
use crate::error::{Result, failed};
use crate::member::Member;

/// A member that has not answered by then is passed over. It waits for the files if it lacks them.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

pub async fn offered_here(member: &Member) -> Result<Vec<String>> {
    let sql = OFFERED_EXTENSIONS_SQL.to_string_lossy();
    let rows = member.postgres.connect().await?.query(&*sql, &[]).await;
    Ok(rows.map_err(failed("list extensions"))?.iter().map(|row| row.get(0)).collect())
}

/// A majority must answer, so that those who might have to wait cannot hold up the group. Replicas are not asked.
pub async fn ask_others(member: &Member) -> Answer {
    let ask = async |id| {
        let mut stream = peer_rpc::begin(&member.peer()?, id, Request::Extensions).await?;
        Ok((id, peer_rpc::receive(&mut stream).await?))
    };
    let replicas = member.replicas();
    let others = member.others().into_iter().filter(|id| !replicas.contains(id));
    let asked = others.map(|id| peer_rpc::within(ANSWER_WAIT_MAX, ask(id)));
    let answers: Vec<_> = join_all(asked).await.into_iter().flatten().collect();
    let voters = member.status().voters;
    let is_known = |id| id == member.config.id || answers.iter().any(|(other, _)| *other == id);
    if 2 * voters.iter().filter(|&&id| is_known(id)).count() > voters.len() {
        return Answer::Extensions(answers);
    }
    let message = "could not learn from a majority of members whether they have the extension";
    Answer::Failed { sqlstate: "25006".into(), message: message.into() }
}
