//! A connection string as libpq reads it: a URL, or pairs of a keyword and a value.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;

/// Its errors never quote the string, which may hold a password.
#[derive(Clone, Default)]
pub struct Url(BTreeMap<String, String>);

/// The keywords that have a value for each host.
const LISTS: [&str; 3] = ["host", "hostaddr", "port"];

impl Url {
    pub fn parse(text: &str) -> Result<Self> {
        let mut this = Self::default();
        match text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://")) {
            Some(rest) => this.read_url(rest)?,
            None => this.read_pairs(text)?,
        }
        Ok(this)
    }

    fn read_url(&mut self, mut text: &str) -> Result<()> {
        let mut pairs = Vec::new();
        if let Some((login, rest)) = text.split_once('@').filter(|it| !it.0.contains('/')) {
            let (user, password) = login.split_once(':').unwrap_or((login, ""));
            pairs.extend([("user", user), ("password", password)]);
            text = rest;
        }
        let (text, query) = text.split_once('?').unwrap_or((text, ""));
        let (addresses, database) = text.split_once('/').unwrap_or((text, ""));
        let addresses = addresses.split(',').map(|it| {
            let (host, port) =
                it.rsplit_once(':').filter(|_| !it.ends_with(']')).unwrap_or((it, ""));
            (host.trim_matches(['[', ']']), port)
        });
        let (hosts, ports): (Vec<_>, Vec<_>) = addresses.unzip();
        let (hosts, ports) = (hosts.join(","), ports.join(","));
        pairs.extend([("host", &*hosts), ("port", &ports), ("dbname", database)]);
        for pair in query.split('&').filter(|it| !it.is_empty()) {
            pairs.push(pair.split_once('=').context("a parameter has no value")?);
        }
        for (keyword, value) in pairs {
            self.set(keyword, &percent_decode_str(value).decode_utf8()?);
        }
        Ok(())
    }

    fn read_pairs(&mut self, mut text: &str) -> Result<()> {
        while !text.trim().is_empty() {
            let (keyword, rest) = text.split_once('=').context("a keyword has no value")?;
            let quoted = rest.trim_start().strip_prefix('\'');
            let (mut letters, mut value) =
                (quoted.unwrap_or(rest.trim_start()).chars(), String::new());
            loop {
                match letters.next() {
                    Some('\\') => value.extend(letters.next()),
                    Some('\'') if quoted.is_some() => break,
                    Some(it) if quoted.is_some() || !it.is_whitespace() => value.push(it),
                    _ => break ensure!(quoted.is_none(), "a quote is not closed"),
                }
            }
            self.set(keyword.trim(), &value);
            text = letters.as_str();
        }
        Ok(())
    }

    /// An empty value is none.
    pub fn set(&mut self, keyword: &str, value: &str) {
        match value.is_empty() {
            true => self.0.remove(keyword),
            false => self.0.insert(keyword.into(), value.into()),
        };
    }

    pub fn set_default(&mut self, keyword: &str, value: &str) {
        self.0.entry(keyword.into()).or_insert(value.into());
    }

    pub fn take(&mut self, keyword: &str) -> Option<String> {
        self.0.remove(keyword)
    }

    /// One like it for each of its hosts.
    pub fn each_host(&self) -> Vec<Self> {
        let lists = LISTS.map(|it| Vec::from_iter(self.0.get(it).map_or("", |it| it).split(',')));
        let one = |index: usize| {
            let mut one = self.clone();
            for (keyword, list) in LISTS.iter().zip(&lists) {
                one.set(keyword, list.get(index).unwrap_or(&list[0]));
            }
            one
        };
        (0..lists[0].len().max(lists[1].len())).map(one).collect()
    }

    /// Fails at a keyword that tokio-postgres does not know.
    pub fn config(&self) -> Result<tokio_postgres::Config> {
        let pair = |(keyword, value): (&String, &String)| {
            format!("{keyword}='{}' ", value.replace('\\', r"\\").replace('\'', r"\'"))
        };
        Ok(self.0.iter().map(pair).collect::<String>().parse()?)
    }
}
