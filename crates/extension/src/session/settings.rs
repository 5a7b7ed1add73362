//! A session's settings as a value: read out of this backend, or put into it.
//!
//! Both directions work on PostgreSQL's own table of settings, not on a record of statements. So
//! it does not matter how a setting came about, and a backend left in any state can be set right.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ptr;

use pgrx::pg_sys::{
    self, GucAction, GucSource, GucStackState, config_generic, config_type, config_var_value,
};
use serde::{Deserialize, Serialize};

use super::identity::{self, AUTHORIZATION, ROLE};
use crate::pg::backend::Local;
use crate::pg::compat;
use crate::pg::parser_settings::{OF_ANALYSIS, OF_PARSING};

/// These belong to one transaction, and `seed` is a command in the guise of a setting.
const NOT_OF_THE_SESSION: [&CStr; 4] =
    [c"seed", c"transaction_deferrable", c"transaction_isolation", c"transaction_read_only"];

/// Setting it takes the right to a schema. A session that has passed that check keeps the value,
/// whichever role it has become since.
const CHECKED_ONCE: &CStr = c"default_text_search_config";

/// Where a session differs from the server's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// From the database, the role and the startup packet: what `RESET` goes back to.
    defaults: BTreeMap<CString, Value>,
    /// From `SET` and `set_config`.
    sets: BTreeMap<CString, Value>,
    /// Those of `sets` whose [rights were checked without a barrier](super::privileged).
    pub unchecked: BTreeMap<CString, Authority>,
    /// The custom settings that the session has ever set, even if they have no value now. It must
    /// come last, for [`Session::values`](interlock_link::Session::values).
    pub placeholders: BTreeSet<CString>,
}

/// How a session came to act as the role that made a setting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authority {
    /// It is its login, or one that it has taken.
    Own,
    /// It owns the `SECURITY DEFINER` function that was running.
    Lent,
}

/// A value, with the authority by which it was given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Value {
    /// For a role, see [`identity::to_travelling`].
    text: CString,
    source: GucSource::Type,
    context: pg_sys::GucContext::Type,
    role: u32,
}

/// The configured values that a session's defaults may overwrite. PostgreSQL keeps no copy, since
/// it never takes a default back.
static CONFIGURED: Local<BTreeMap<CString, Value>> = Local::new(BTreeMap::new());

/// Notes the server's configuration, wherever no session's default hides it at present.
pub fn remember_configuration() {
    variables().for_each(remember);
}

fn remember(variable: &config_generic) {
    let name = name_of(variable);
    CONFIGURED.with(|configured| match variable.reset_source {
        GucSource::PGC_S_DEFAULT => drop(configured.remove(name)),
        source if is_session_default(source) => {}
        _ => configured.extend(reset_value(variable).map(|value| (name.to_owned(), value))),
    });
}

impl Settings {
    pub const NONE: Self = Self {
        defaults: BTreeMap::new(),
        sets: BTreeMap::new(),
        unchecked: BTreeMap::new(),
        placeholders: BTreeSet::new(),
    };

    /// The settings this backend will have once the running transaction has committed.
    pub fn read() -> Self {
        let mut settings = Self::NONE;
        for variable in variables() {
            if is_session_default(variable.reset_source) {
                settings.defaults.extend(entry(variable, reset_value(variable)));
            }
            if variable.source == GucSource::PGC_S_SESSION || !variable.stack.is_null() {
                settings.sets.extend(entry(variable, lasting_set(variable)));
            }
        }
        settings
    }

    /// These settings as they have turned out, once installed.
    pub fn read_again(self) -> Self {
        Self { unchecked: self.unchecked, placeholders: self.placeholders, ..Self::read() }
    }

    /// Makes these the backend's settings. Must be the only thing its transaction does.
    pub fn install(&self) {
        let present = Self::read();
        for name in present.sets.keys() {
            assign(name, None, GucSource::PGC_S_SESSION);
        }
        let differs = |name: &CStr| self.defaults.get(name) != present.defaults.get(name);
        // Assigning the authorization clears the role.
        let is_outdated = |name: &CStr| differs(name) || name == ROLE && differs(AUTHORIZATION);
        for (name, _) in roles_first(&present.defaults).filter(|it| is_outdated(it.0)) {
            withdraw_default(name);
        }
        for (name, value) in roles_first(&self.defaults).filter(|it| is_outdated(it.0)) {
            // SAFETY: records live as long as the process.
            compat::find_guc(name).into_iter().for_each(|variable| remember(unsafe { &*variable }));
            assign(name, Some(value), value.source);
        }
        for (name, value) in roles_first(&self.sets) {
            assign(name, Some(value), value.source);
            if name == AUTHORIZATION {
                assign(ROLE, None, GucSource::PGC_S_SESSION);
            }
        }
    }

    /// Sends the ParameterStatus messages that a commit leaving these settings would have sent.
    pub fn announce(&self) {
        let is_news = |variable: &&config_generic| {
            let is_reported = variable.flags & pg_sys::GUC_REPORT as i32 != 0;
            let name = name_of(variable);
            // `is_superuser` is reported too, and follows the role.
            let is_settable = variable.context == pg_sys::GucContext::PGC_USERSET;
            (is_reported || name == ROLE) && is_settable && !variable.stack.is_null()
        };
        let mut names: Vec<_> = variables().filter(is_news).map(name_of).collect();
        names.sort_by_key(|&name| name != AUTHORIZATION);
        // SAFETY: this is how PostgreSQL runs a function that has a SET clause.
        unsafe {
            let level = pg_sys::NewGUCNestLevel();
            for name in names {
                assign(name, self.sets.get(name), GucSource::PGC_S_SESSION);
            }
            pg_sys::ReportChangedGUCOptions();
            pg_sys::AtEOXact_GUC(false, level);
        }
    }

    /// Whether a role in them is given by name, and not yet by OID.
    pub fn has_role_by_name(&self) -> bool {
        let mut roles = self.sets.iter().filter(|(name, _)| identity::holds_role(name));
        roles.any(|(_, value)| identity::is_by_name(&value.text))
    }

    /// The names of the `SET`s that took a right.
    pub fn set_by_right(&self) -> impl Iterator<Item = &CStr> {
        self.sets.keys().map(CString::as_c_str).filter(|name| takes_right(name))
    }

    pub fn has_same_set(&self, other: &Self, name: &CStr) -> bool {
        self.sets.get(name) == other.sets.get(name)
    }

    /// The role that made that `SET`.
    pub fn setter_of(&self, name: &CStr) -> Option<pg_sys::Oid> {
        self.sets.get(name).map(|value| value.role.into())
    }

    /// Whether the catalogs would allow that `SET` now.
    pub fn has_right_to(&self, name: &CStr, authority: Authority) -> bool {
        let role_in = |name: &CStr| {
            let role = identity::to_name(&self.sets.get(name)?.text);
            // SAFETY: it is a C string. No role is called `none`.
            Some(unsafe { pg_sys::get_role_oid(role.as_ptr(), true) }).filter(|it| it.to_u32() != 0)
        };
        // SAFETY: a transaction is running, and any role may be asked about.
        unsafe {
            let login = pg_sys::GetAuthenticatedUserId();
            let user = role_in(AUTHORIZATION).unwrap_or(login);
            if name == AUTHORIZATION {
                user == login || pg_sys::superuser_arg(login)
            } else if name == ROLE {
                role_in(ROLE).is_none_or(|role| compat::may_become(user, role))
            } else {
                self.sets.get(name).is_none_or(|value| {
                    let right = pg_sys::ACL_SET as pg_sys::AclMode;
                    (authority == Authority::Lent || compat::may_become(login, value.role.into()))
                        && pg_sys::pg_parameter_aclcheck(name.as_ptr(), value.role.into(), right)
                            == pg_sys::AclResult::ACLCHECK_OK
                })
            }
        }
    }

    /// Equal for sessions that would parse every statement alike.
    pub fn parsing(&self) -> u64 {
        self.hash_of(OF_ANALYSIS.into_iter().chain(OF_PARSING))
    }

    /// Equal for sessions that agree on these settings.
    pub fn hash_of(&self, names: impl IntoIterator<Item = &'static CStr>) -> u64 {
        let mut hasher = DefaultHasher::new();
        for name in names {
            let value = self.sets.get(name).or_else(|| self.defaults.get(name));
            value.map(|value| &value.text).hash(&mut hasher);
        }
        hasher.finish()
    }

    /// The value of a setting that is no string in this session, whose defaults must be installed.
    pub fn get(&self, name: &CStr) -> CString {
        match self.sets.get(name) {
            Some(value) => value.text.clone(),
            // SAFETY: it is not a string, so the result is never null.
            None => unsafe { CStr::from_ptr(pg_sys::GetConfigOptionResetString(name.as_ptr())) }
                .to_owned(),
        }
    }
}

/// The authorization, the role, and then the rest. Each may need the rights that those before it give.
fn roles_first(values: &BTreeMap<CString, Value>) -> impl Iterator<Item = (&CStr, &Value)> {
    let roles =
        [AUTHORIZATION, ROLE].into_iter().filter_map(|name| Some((name, values.get(name)?)));
    let all = values.iter().map(|(name, value)| (name.as_c_str(), value));
    roles.chain(all.filter(|it| !identity::holds_role(it.0)))
}

/// Whether not every role may give this setting any value.
pub fn takes_right(name: &CStr) -> bool {
    // SAFETY: records live as long as the process.
    compat::find_guc(name).is_some_and(|found| is_privileged(unsafe { &*found }))
}

/// The present values of such settings, other than the role, that the running transaction has changed, if only for itself.
pub fn changed_by_right() -> BTreeMap<CString, Option<CString>> {
    let changed =
        variables().filter(|it| !it.stack.is_null() && is_privileged(it) && name_of(it) != ROLE);
    changed.map(|it| (name_of(it).to_owned(), text_of(it, both_values(it).0))).collect()
}

fn is_privileged(variable: &config_generic) -> bool {
    variable.context == pg_sys::GucContext::PGC_SUSET || identity::holds_role(name_of(variable))
}

/// Whether the setting is fixed when a backend starts, which a pooled backend did long ago.
pub fn is_fixed_at_backend_start(name: &CStr) -> bool {
    use pg_sys::GucContext::{PGC_BACKEND, PGC_SU_BACKEND};
    // SAFETY: records live as long as the process.
    compat::find_guc(name)
        .is_some_and(|found| matches!(unsafe { (*found).context }, PGC_BACKEND | PGC_SU_BACKEND))
}

fn variables() -> impl Iterator<Item = &'static config_generic> {
    // SAFETY: the records live as long as the process, and no caller changes a setting while it
    // iterates.
    compat::guc_variables().map(|variable| unsafe { &*variable })
}

fn name_of(variable: &config_generic) -> &CStr {
    // SAFETY: every record has a name.
    unsafe { CStr::from_ptr(variable.name) }
}

fn is_session_default(source: GucSource::Type) -> bool {
    (GucSource::PGC_S_GLOBAL..=GucSource::PGC_S_CLIENT).contains(&source)
}

fn entry(variable: &config_generic, value: Option<Value>) -> Option<(CString, Value)> {
    use pg_sys::GucContext::{PGC_SUSET, PGC_USERSET};
    let name = name_of(variable);
    let movable =
        matches!(variable.context, PGC_USERSET | PGC_SUSET) && !NOT_OF_THE_SESSION.contains(&name);
    let mut value = value.filter(|_| movable)?;
    // PostgreSQL has checked the right to make it, and a session keeps it if that right is revoked. A setting
    // whose library is not loaded counts as anybody's, and so is still checked wherever it meets that library.
    if variable.context == PGC_SUSET {
        value.context = PGC_SUSET;
    }
    Some((name.to_owned(), value))
}

fn reset_value(variable: &config_generic) -> Option<Value> {
    Some(Value {
        text: text_of(variable, both_values(variable).1)?,
        source: variable.reset_source,
        context: variable.reset_scontext,
        role: variable.reset_srole.to_u32(),
    })
}

/// The `SET` that will be in force after commit, looking beneath any `SET LOCAL`.
fn lasting_set(variable: &config_generic) -> Option<Value> {
    let mut lasting = (both_values(variable).0, variable.source, variable.scontext, variable.srole);
    let mut next = variable.stack;
    // SAFETY: the entries last until the transaction ends.
    while let Some(saved) = unsafe { next.as_ref() } {
        match saved.state {
            GucStackState::GUC_SET => break,
            GucStackState::GUC_SET_LOCAL => {
                let source = GucSource::PGC_S_SESSION;
                lasting = (saved.masked, source, saved.masked_scontext, saved.masked_srole);
                break;
            }
            _ => lasting = (saved.prior, saved.source, saved.scontext, saved.srole),
        }
        next = saved.prev;
    }
    let (value, source, context, role) = lasting;
    if source != GucSource::PGC_S_SESSION {
        return None;
    }
    Some(Value { text: text_of(variable, value)?, source, context, role: role.to_u32() })
}

/// The current value and the one that `RESET` gives.
fn both_values(variable: &config_generic) -> (config_var_value, config_var_value) {
    macro_rules! read {
        ($record:ident, $field:ident) => {{
            // SAFETY: `vartype` says which record begins with this header.
            let record = unsafe { &*ptr::from_ref(variable).cast::<pg_sys::$record>() };
            // SAFETY: every record points at its variable.
            let current = unsafe { *record.variable };
            (
                config_var_value {
                    val: pg_sys::config_var_val { $field: current },
                    extra: variable.extra,
                },
                config_var_value {
                    val: pg_sys::config_var_val { $field: record.reset_val },
                    extra: record.reset_extra,
                },
            )
        }};
    }
    match variable.vartype {
        config_type::PGC_BOOL => read!(config_bool, boolval),
        config_type::PGC_INT => read!(config_int, intval),
        config_type::PGC_REAL => read!(config_real, realval),
        config_type::PGC_STRING => read!(config_string, stringval),
        _ => read!(config_enum, enumval),
    }
}

/// Text that parses back to exactly `value`, which `SHOW` does not promise for real numbers.
fn text_of(variable: &config_generic, value: config_var_value) -> Option<CString> {
    let config_var_value { val: value, extra } = value;
    if identity::holds_role(name_of(variable)) {
        // SAFETY: both settings are strings, and what their check hooks leave begins with the OID.
        let (role, name) =
            unsafe { (extra.cast::<pg_sys::Oid>().as_ref()?, CStr::from_ptr(value.stringval)) };
        return Some(identity::to_travelling(*role, name));
    }
    // SAFETY: `vartype` says which member of the union is set, and which record this is.
    unsafe {
        let text = match variable.vartype {
            config_type::PGC_BOOL => return CString::new(value.boolval.to_string()).ok(),
            config_type::PGC_INT => return CString::new(value.intval.to_string()).ok(),
            config_type::PGC_REAL => return CString::new(value.realval.to_string()).ok(),
            config_type::PGC_STRING => value.stringval,
            _ => {
                let record = ptr::from_ref(variable).cast_mut().cast();
                pg_sys::config_enum_lookup_by_value(record, value.enumval)
            }
        };
        (!text.is_null()).then(|| CStr::from_ptr(text).to_owned())
    }
}

/// Goes back to the configured value, or to the built-in one.
fn withdraw_default(name: &CStr) {
    if let Some(variable) = compat::find_guc(name) {
        // SAFETY: a source is only a rank. Lowering it lets the assignment below through.
        unsafe {
            compat::set_guc_source(&mut *variable, GucSource::PGC_S_DEFAULT);
            (*variable).reset_source = GucSource::PGC_S_DEFAULT;
        }
    }
    let value = CONFIGURED.with(|configured| configured.get(name).cloned());
    // A backend starts with the database's encoding, but its role's default hides that at once.
    let value = value.or_else(|| {
        (name == c"client_encoding").then(|| Value {
            // SAFETY: the names of encodings are static.
            text: unsafe { CStr::from_ptr(pg_sys::GetDatabaseEncodingName()) }.to_owned(),
            source: GucSource::PGC_S_DYNAMIC_DEFAULT,
            context: pg_sys::GucContext::PGC_BACKEND,
            role: pg_sys::BOOTSTRAP_SUPERUSERID,
        })
    });
    assign(name, value.as_ref(), value.as_ref().map_or(GucSource::PGC_S_DEFAULT, |v| v.source));
}

fn assign(name: &CStr, value: Option<&Value>, source: GucSource::Type) {
    // A value can go stale, as when it names a tablespace that is gone, and that should not end
    // the session. But nothing may run with the wrong rights, not even what is already sent.
    let decides_rights = identity::holds_role(name);
    let role = value.filter(|_| decides_rights).map(|value| identity::to_name(&value.text));
    let text = role.as_ref().or(value.map(|value| &value.text));
    let level = if decides_rights { pg_sys::FATAL } else { pg_sys::WARNING };
    // SAFETY: both strings outlive the call, which copies them.
    let set = || unsafe {
        pg_sys::set_config_option_ext(
            name.as_ptr(),
            text.map_or(ptr::null(), |text| text.as_ptr()),
            value.map_or(pg_sys::GucContext::PGC_SUSET, |value| value.context),
            source,
            value.map_or(pg_sys::BOOTSTRAP_SUPERUSERID, |value| value.role).into(),
            GucAction::GUC_ACTION_SET,
            true,
            level as i32,
            false,
        );
    };
    match name == CHECKED_ONCE {
        true => without_check(set),
        false => set(),
    }
}

/// Sets [`CHECKED_ONCE`], which without its check raises no error.
fn without_check(set: impl FnOnce()) {
    let record = crate::pg::settings::builtin(CHECKED_ONCE).cast::<pg_sys::config_string>();
    // SAFETY: it is a string, and its record lives as long as the process.
    unsafe {
        let check = (*record).check_hook.take();
        set();
        (*record).check_hook = check;
    }
}
