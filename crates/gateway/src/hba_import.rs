//! Rewrites a server's `pg_hba.conf` into rules that a member takes, and that admit nobody by a password
//! whom the server would have turned away.

use std::net::IpAddr;

use crate::hba::{HbaRules, HbaToken, joined_lines, split};

/// The methods under which a role that knows its password gets in.
const BY_PASSWORD: [&str; 4] = ["scram-sha-256", "md5", "password", "trust"];

/// A server's rules, as a member can follow them.
#[derive(Default)]
pub struct ImportedRules {
    pub text: String,
    /// A sentence for each rule that no longer admits anybody.
    pub notes: Vec<String>,
}

/// Fails if a rule that keeps somebody out cannot be followed, and names its line. A server that had only
/// its local socket gets those rules for the loopback addresses.
pub fn import_rules(text: &str) -> Result<ImportedRules, String> {
    let (mut imported, mut local) = (ImportedRules::default(), String::new());
    for (line, text) in joined_lines(text) {
        let fields = split(&text).map_err(|error| format!("line {line}: {error}"))?;
        let words = Vec::from_iter(fields.iter().map(|it| written(it)));
        let (scope, rest) = match words.first().map(String::as_str) {
            None | Some("hostgssenc") => continue,
            Some("local") => words.split_at(words.len().min(3)),
            _ if words.get(3).is_some_and(|it| it.parse::<IpAddr>().is_ok()) => {
                words.split_at(words.len().min(5))
            }
            _ => words.split_at(words.len().min(4)),
        };
        let is_local = words[0] == "local";
        let admits = matches!(rest, [method] if BY_PASSWORD.contains(&&**method))
            || is_local && rest.first().is_some_and(|it| it == "peer");
        let method = if admits { "scram-sha-256" } else { "reject" };
        if is_local {
            let on = |address| format!("host {} {address} {method}\n", scope[1..].join(" "));
            local.extend(["127.0.0.1/32", "::1/128"].map(on));
            continue;
        }
        let rule = format!("{} {method}\n", scope.join(" "));
        match HbaRules::parse(&rule) {
            Ok(_) if admits || rest.first().is_some_and(|it| it == "reject") => {
                imported.text += &rule
            }
            Ok(_) => {
                imported.text += &rule;
                let method = rest.join(" ");
                imported
                    .notes
                    .push(format!("line {line} now rejects, since a member has no \"{method}\""));
            }
            Err(error) => {
                let error = error.replacen("line 1", &format!("line {line}"), 1);
                if !admits {
                    return Err(error);
                }
                imported.notes.push(format!("{error}, so it is left out"));
            }
        }
    }
    if imported.text.is_empty() {
        imported.text = local;
    }
    HbaRules::parse(&imported.text).map(|_| imported)
}

fn written(field: &[HbaToken]) -> String {
    let write =
        |token: &HbaToken| match token.is_quoted || token.text.contains([' ', ',', '#', '"']) {
            true => format!("\"{}\"", token.text.replace('"', "\"\"")),
            false => token.text.clone(),
        };
    Vec::from_iter(field.iter().map(write)).join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_rule_admits_more_than_it_did() {
        let rules = "local all all peer
            host all partner, \"a b\" 10.0.0.0 255.0.0.0 reject # ours
            hostssl all +staff all ldap ldapserver=x
            hostssl all clerk all scram-sha-256 clientcert=verify-full
            host all all kiosk.example md5
            host all all ::1/128 trust";
        let imported = import_rules(rules).unwrap();
        let expected = "host all partner,\"a b\" 10.0.0.0 255.0.0.0 reject\nhostssl all +staff all reject\n\
                        hostssl all clerk all reject\nhost all all ::1/128 scram-sha-256\n";
        assert_eq!((&*imported.text, imported.notes.len()), (expected, 3));
    }

    #[test]
    fn a_rejection_that_cannot_be_followed_is_an_error() {
        for first in
            ["host all all kiosk.example reject", "host all /^p all cert", "include more.conf"]
        {
            let error = import_rules(&format!("\n{first}\nhost all all all md5")).err().unwrap();
            assert!(error.starts_with("line 2: "), "{error}");
        }
    }

    #[test]
    fn rules_for_the_local_socket_count_if_there_are_no_others() {
        let text = import_rules("local all partner reject\nlocal all all peer").unwrap().text;
        assert!(text.starts_with("host all partner 127.0.0.1/32 reject\n"), "{text}");
        assert!(text.ends_with("host all all ::1/128 scram-sha-256\n"), "{text}");
    }
}
