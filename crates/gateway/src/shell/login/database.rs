//! Decides which database a login gets.

use interlock_wire::Diagnostic;

use super::{Failure, not_now};
use crate::OtherDatabase;
use crate::shell::roles::Role;
use crate::shell::{Attachment, Shared};

/// Checks that the role may use the database that it asks for. Returns that, unless it is the group's.
pub(super) async fn choose(
    shared: &Shared,
    attachment: &Attachment,
    name: &str,
    role: &Role,
    replicates: bool,
) -> Result<Option<&'static str>, Failure> {
    let own = &shared.config.database;
    let answer = match name == own {
        true if role.can_connect => return Ok(None),
        true => OtherDatabase::Forbidden,
        false => (attachment.other_databases)(name, role.oid).await,
    };
    let naming_own = |sqlstate, message: String| {
        Diagnostic::new(sqlstate, message)
            .detail(format!("This group's one database is \"{own}\"."))
    };
    Err(Failure::Refused(match answer {
        OtherDatabase::Ready(_) if replicates => {
            naming_own("0A000", format!("cannot replicate from database \"{name}\""))
        }
        OtherDatabase::Ready(database) => return Ok(Some(database)),
        OtherDatabase::Unavailable => return Err(not_now("starting up")),
        OtherDatabase::Missing => {
            naming_own("3D000", format!("database \"{name}\" does not exist"))
        }
        OtherDatabase::Unfit => naming_own(
            "0A000",
            format!("cannot serve database \"{name}\", which has tables or is not in UTF-8"),
        ),
        OtherDatabase::Forbidden => {
            Diagnostic::new("42501", format!("permission denied for database \"{name}\""))
                .detail("User does not have CONNECT privilege.")
        }
    }))
}
