//! The rules that say which roles may log in from which addresses, in the syntax of `pg_hba.conf`.
//!
//! What would mean something else here than in PostgreSQL is an error.

use std::net::IpAddr;

use ipnet::IpNet;

/// Rules in order. The first that matches a login decides.
#[derive(Debug, Default)]
pub struct HbaRules {
    rules: Vec<HbaRule>,
}

#[derive(Debug)]
struct HbaRule {
    /// Whether the connection must use TLS, or must not.
    encryption: Option<bool>,
    databases: Vec<HbaToken>,
    roles: Vec<HbaToken>,
    /// `None` stands for all addresses.
    network: Option<IpNet>,
    allows: bool,
}

/// A name or a keyword. One that begins with a quote is always a name.
#[derive(Debug, Default)]
pub struct HbaToken {
    pub text: String,
    pub is_quoted: bool,
}

/// What is known of a login before its password.
pub struct HbaLogin<'a> {
    pub address: IpAddr,
    pub is_encrypted: bool,
    pub database: &'a str,
    pub role: &'a str,
    /// The role itself if it exists, and all that it is a member of, directly or not.
    pub memberships: &'a [String],
}

/// What the rules say of a login.
#[derive(Debug, PartialEq, Eq)]
pub enum HbaDecision {
    Allowed,
    Rejected,
    NoMatch,
}

impl HbaRules {
    /// Reads the rules. An error names its line.
    pub fn parse(text: &str) -> Result<Self, String> {
        let mut parsed = Self::default();
        for (line, text) in joined_lines(text) {
            let in_line = |error| format!("line {line}: {error}");
            let fields = split(&text).map_err(in_line)?;
            if !fields.is_empty() {
                parsed.rules.extend(HbaRule::parse(fields).map_err(in_line)?);
            }
        }
        match parsed.rules.is_empty() {
            true => Err("it has no rule that a client could match".into()),
            false => Ok(parsed),
        }
    }

    /// Whether [`HbaLogin::memberships`] can make a difference.
    pub fn needs_memberships(&self) -> bool {
        self.rules.iter().flat_map(|rule| &rule.roles).any(|role| role.group().is_some())
    }

    /// Decides on a login.
    pub fn decide(&self, login: &HbaLogin) -> HbaDecision {
        match self.rules.iter().find(|rule| rule.matches(login)) {
            Some(rule) if !rule.allows => HbaDecision::Rejected,
            None => HbaDecision::NoMatch,
            Some(_) => HbaDecision::Allowed,
        }
    }
}

impl HbaRule {
    /// Returns nothing for a rule about connections that a member does not take.
    fn parse(fields: Vec<Vec<HbaToken>>) -> Result<Option<Self>, String> {
        let mut fields = fields.into_iter();
        let mut next = |what: &str| fields.next().ok_or(format!("the {what} is missing"));
        let encryption = match single(next("connection type")?)?.as_str() {
            "host" | "hostnogssenc" => None,
            "hostssl" => Some(true),
            "hostnossl" => Some(false),
            "local" | "hostgssenc" => return Ok(None),
            other => return Err(format!("invalid connection type \"{other}\"")),
        };
        let (databases, roles) = (next("database")?, next("role")?);
        let is_unsupported =
            |it: &&HbaToken| it.text.starts_with('/') || !it.is_quoted && it.text.starts_with('@');
        let is_same_role = |it: &&HbaToken| it.is("samerole") || it.is("samegroup");
        let unsupported = databases.iter().chain(&roles).find(is_unsupported);
        if let Some(HbaToken { text, .. }) = unsupported.or(databases.iter().find(is_same_role)) {
            return Err(format!("\"{text}\" is not supported; list the names instead"));
        }
        let network = match single(next("address")?)? {
            address if address == "all" => None,
            address => Some(network(&address, || single(next("netmask")?))?),
        };
        let allows = match single(next("method")?)?.as_str() {
            // PostgreSQL too uses SCRAM for `md5`, if the password is stored for it.
            "scram-sha-256" | "md5" => true,
            "reject" => false,
            other => return Err(format!("method \"{other}\" is not scram-sha-256 or reject")),
        };
        match fields.next() {
            Some(_) => Err("options are not supported".into()),
            None => Ok(Some(Self { encryption, databases, roles, network, allows })),
        }
    }

    fn matches(&self, login: &HbaLogin) -> bool {
        let is_database = |it: &HbaToken| match it.text.as_str() {
            _ if it.is("sameuser") => login.database == login.role,
            _ if it.is("replication") => false,
            name => it.is("all") || name == login.database,
        };
        let is_role = |it: &HbaToken| match it.group() {
            Some(group) => login.memberships.iter().any(|name| name == group),
            None => it.is("all") || it.text == login.role,
        };
        // A socket that takes both families shows an IPv4 client as `::ffff:a.b.c.d`.
        self.network.is_none_or(|it| it.contains(&login.address.to_canonical()))
            && self.encryption.is_none_or(|it| it == login.is_encrypted)
            && self.databases.iter().any(is_database)
            && self.roles.iter().any(is_role)
    }
}

impl HbaToken {
    fn is(&self, keyword: &str) -> bool {
        !self.is_quoted && self.text == keyword
    }

    /// The role whose members `+name` stands for.
    fn group(&self) -> Option<&str> {
        self.text.strip_prefix('+').filter(|_| !self.is_quoted)
    }
}

/// Reads a CIDR range, or an address whose netmask is the next field.
fn network(text: &str, mask: impl FnOnce() -> Result<String, String>) -> Result<IpNet, String> {
    let network = match text.parse::<IpAddr>() {
        Ok(address) => {
            let mask =
                mask()?.parse::<IpAddr>().ok().filter(|it| it.is_ipv4() == address.is_ipv4());
            let network = mask.and_then(|mask| IpNet::with_netmask(address, mask).ok());
            network.ok_or(format!("address \"{text}\" needs a prefix length or a netmask"))?
        }
        Err(_) => text.parse().map_err(|_| format!("\"{text}\" is not an address range or all"))?,
    };
    match network.addr() == network.addr().to_canonical() {
        true => Ok(network),
        false => Err(format!("\"{text}\" must be written as IPv4")),
    }
}

fn single(field: Vec<HbaToken>) -> Result<String, String> {
    let [token] = field.try_into().map_err(|_| "only databases and roles can be lists")?;
    Ok(token.text)
}

/// Joins each line that ends in a backslash to the next, as PostgreSQL does even in a comment or within
/// quotes. Each result has the number of its first line.
pub fn joined_lines(text: &str) -> Vec<(usize, String)> {
    let mut joined: Vec<(usize, String)> = Vec::new();
    let mut is_continued = false;
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.trim_end_matches('\r');
        let start = line.strip_suffix('\\');
        let piece = start.unwrap_or(line);
        match joined.last_mut() {
            Some((_, whole)) if is_continued => whole.push_str(piece),
            _ => joined.push((number, piece.to_owned())),
        }
        is_continued = start.is_some();
    }
    joined
}

/// Splits a line into fields, and those into the tokens between their commas.
pub fn split(line: &str) -> Result<Vec<Vec<HbaToken>>, String> {
    let mut fields: Vec<Vec<HbaToken>> = Vec::new();
    let mut rest = line.chars().peekable();
    let is_separator = |it: &char| it.is_ascii_whitespace() || *it == ',';
    let mut is_in_list = false;
    loop {
        while rest.next_if(is_separator).is_some() {}
        let Some(&first) = rest.peek().filter(|&&it| it != '#') else { return Ok(fields) };
        let mut token = HbaToken { text: String::new(), is_quoted: first == '"' };
        let mut is_in_quotes = false;
        while let Some(next) = rest.next_if(|it| is_in_quotes || !is_separator(it) && *it != '#') {
            match next {
                '"' if is_in_quotes && rest.next_if_eq(&'"').is_some() => token.text.push('"'),
                '"' => is_in_quotes = !is_in_quotes,
                _ => token.text.push(next),
            }
        }
        if is_in_quotes {
            return Err("a quote is not closed".into());
        }
        match fields.last_mut() {
            Some(list) if is_in_list => list.push(token),
            _ => fields.push(vec![token]),
        }
        is_in_list = rest.peek() == Some(&',');
    }
}

#[cfg(test)]
mod tests {
    use super::HbaDecision::*;
    use super::*;

    fn decide(rules: &str, role: &str, address: &str, is_encrypted: bool) -> HbaDecision {
        let memberships = &[role.to_owned(), format!("{role}'s team")];
        let address = address.parse().unwrap();
        let login = HbaLogin { address, is_encrypted, database: "app", role, memberships };
        HbaRules::parse(rules).unwrap().decide(&login)
    }

    #[test]
    fn the_first_rule_that_matches_decides() {
        let rules = r#"# A comment, and a rule that no client of a member can match.
            local     all         all                peer
            host      all         ann, "all"         10.1.0.0/16          reject # why
            hostssl   other,app   +"ann's team",bob  10.0.0.0 255.0.0.0   scram-sha-256
            hostnossl sameuser    all                all                  md5
            host      replication all                all                  scram-sha-256
            host      all         bob                2001:db8::/32        scram-sha-256"#;
        let cases = [
            ("ann", "10.1.2.3", true, Rejected),
            ("ann", "::ffff:10.1.2.3", true, Rejected),
            ("all", "10.1.2.3", true, Rejected),
            ("bob", "10.1.2.3", true, Allowed),
            ("ann", "10.2.2.3", true, Allowed),
            ("ann", "10.2.2.3", false, NoMatch),
            ("eve", "10.2.2.3", true, NoMatch),
            ("app", "::1", false, Allowed),
            ("app", "::1", true, NoMatch),
            ("bob", "2001:db8::7", false, Allowed),
            ("bob", "2001:db9::7", false, NoMatch),
        ];
        for (role, address, is_encrypted, expected) in cases {
            assert_eq!(decide(rules, role, address, is_encrypted), expected, "{role} {address}");
        }
        assert!(HbaRules::parse("# none\nlocal all all peer").is_err());
        assert_eq!(decide("host all all 0.0.0.0/0 md5", "ann", "::1", false), NoMatch);
    }

    #[test]
    fn a_backslash_continues_a_rule_or_a_comment() {
        for newline in ["\n", "\r\n"] {
            let rules = ["# retired: \\", "host all eve all md5", "host all ann,\\", "bob all md5"];
            let rules = rules.join(newline);
            assert_eq!(decide(&rules, "eve", "::1", false), NoMatch);
            assert_eq!(decide(&rules, "bob", "::1", false), Allowed);
            let error =
                HbaRules::parse(&format!("{rules}{newline}host \\{newline}all")).unwrap_err();
            assert!(error.starts_with("line 5: "), "{error}");
        }
    }

    #[test]
    fn what_cannot_be_honored_is_an_error() {
        let rules = [
            "hots all all all reject",
            "host all all all",
            "host all all all trust",
            "host all all 10.0.0.1 reject",
            "host all all 10.0.0.0/33 reject",
            "host all all 10.0.0.0 255.0.255.0 reject",
            "host all all ::ffff:10.0.0.0/104 reject",
            "host all all 10.0.0.0/8,::1/128 reject",
            "host all all db.example.com reject",
            "host all all samenet reject",
            "host all @admins all reject",
            "host all \"/^a\" all reject",
            "host samerole all all reject",
            "host all \"ann all reject",
            "hostssl all all all scram-sha-256 clientcert=verify-full",
        ];
        for rule in rules {
            let error = HbaRules::parse(&format!("\n{rule}")).expect_err(rule);
            assert!(error.starts_with("line 2: "), "{error}");
        }
    }
}
