//! One driver's share of a run that several machines drive, as the file that it leaves for the audit.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::railway::Ledger;
use crate::stream::Readings;
use crate::tally::Tally;

#[derive(Serialize, Deserialize)]
pub struct Share {
    /// Seconds since 1970.
    pub start_at: u64,
    pub clients: usize,
    pub rate: Option<f64>,
    /// One for each second.
    pub tallies: Vec<Tally>,
    pub readings: Readings,
    pub ledger: Ledger,
}

impl Share {
    pub fn write(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, self)?;
        Ok(file.flush()?)
    }

    /// The shares in these files, as if one driver had sent them all.
    pub fn sum(paths: &[PathBuf]) -> Result<Self> {
        let mut shares = paths.iter().map(|path| {
            let read = || anyhow::Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?);
            read().with_context(|| format!("could not read \"{}\"", path.display()))
        });
        let first: Self = shares.next().context("there is no recording")??;
        shares.try_fold(first, |sum, share| sum.plus(share?))
    }

    fn plus(mut self, other: Self) -> Result<Self> {
        ensure!(
            (self.start_at, self.tallies.len()) == (other.start_at, other.tallies.len()),
            "the recordings differ in their start or their length"
        );
        self.clients += other.clients;
        self.rate = self.rate.zip(other.rate).map(|(own, other)| own + other);
        for (own, other) in self.tallies.iter_mut().zip(&other.tallies) {
            *own = Tally::sum([&*own, other]);
        }
        self.readings.absorb(other.readings);
        self.ledger.acknowledged.absorb(other.ledger.acknowledged);
        self.ledger.unknown.absorb(other.ledger.unknown);
        Ok(self)
    }
}
