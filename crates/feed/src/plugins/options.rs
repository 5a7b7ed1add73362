//! The options of a plugin or a command. Each is taken out by name, and any that is left is an error.

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options(pub Vec<(String, Option<String>)>);

impl Options {
    /// Takes an option out, and reads its last value. One without a value has the empty string.
    pub(crate) fn take<T>(
        &mut self,
        name: &str,
        read: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>> {
        let Some((_, value)) = self.0.extract_if(.., |it| it.0 == name).last() else {
            return Ok(None);
        };
        let value = value.unwrap_or_default();
        let message = || format!("could not parse value \"{value}\" for parameter \"{name}\"");
        read(&value).map(Some).ok_or_else(|| Error::new("22023", message()))
    }

    pub(crate) fn flag(&mut self, name: &str, default: bool) -> Result<bool> {
        let read = |value: &str| match &*value.to_ascii_lowercase() {
            "" | "1" | "t" | "true" | "y" | "yes" | "on" => Some(true),
            "0" | "f" | "false" | "n" | "no" | "off" => Some(false),
            _ => None,
        };
        Ok(self.take(name, read)?.unwrap_or(default))
    }

    /// Accepts options that are about things which the feed never holds.
    pub(crate) fn ignore(&mut self, names: &[&str]) {
        self.0.retain(|(name, _)| !names.contains(&&**name));
    }

    pub(crate) fn end(self) -> Result<()> {
        let Some((name, _)) = self.0.first() else { return Ok(()) };
        Err(Error::new("22023", format!("option \"{name}\" is unknown")))
    }
}
