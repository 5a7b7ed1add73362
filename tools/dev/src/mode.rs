//! The four ways to run a transaction, as the tools' clients ask for them.

use std::sync::LazyLock;

use clap::ValueEnum;
use clap::builder::PossibleValue;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// READ COMMITTED with row locks, in which the first writer wins
    Default,
    /// One snapshot, with row locks
    RepeatableRead,
    /// interlock.optimistic: one snapshot, and no locks for writes
    Optimistic,
    /// interlock.locking: READ COMMITTED, in which the second writer commits too
    Locking,
}

impl Mode {
    /// The mode of a record that names none: builds that wrote such records had no other default.
    pub fn of_old_records() -> Self {
        Self::Optimistic
    }

    /// Whether each statement has a snapshot of its own.
    pub fn is_read_committed(self) -> bool {
        matches!(self, Self::Default | Self::Locking)
    }

    /// What a client gives when it connects. [`Self::Locking`] needs [`set_locking`] instead.
    pub fn options(self) -> &'static str {
        match self {
            Self::Default | Self::Locking => "",
            Self::RepeatableRead => r"-c default_transaction_isolation=repeatable\ read",
            Self::Optimistic => "-c interlock.optimistic=on",
        }
    }

    /// What a client gets that asks for this mode while `interlock.locking` is on.
    #[must_use]
    pub fn with_locking(self) -> Self {
        if self == Self::RepeatableRead { self } else { Self::Locking }
    }
}

/// Returns the statement that sets `interlock.locking` for the sessions that begin afterwards.
pub fn set_locking(is_on: bool) -> String {
    let change = if is_on { "SET interlock.locking = on" } else { "RESET interlock.locking" };
    format!("DO $$ BEGIN EXECUTE format('ALTER DATABASE %I {change}', current_database()); END $$")
}

/// The modes of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Modes {
    Mixed,
    Only(Mode),
}

impl Modes {
    /// Draws what a new connection asks for. A mixed run turns `interlock.locking` on at times, and
    /// those who connect then get [`Mode::with_locking`].
    pub fn draw(self, rng: &mut impl Rng) -> Mode {
        use Mode::{Default, Optimistic, RepeatableRead};
        const MIXTURE: [Mode; 5] = [Default, Default, RepeatableRead, Optimistic, Optimistic];
        match self {
            Self::Mixed => *MIXTURE.choose(rng).expect("it is not empty"),
            Self::Only(mode) => mode,
        }
    }
}

impl ValueEnum for Modes {
    fn value_variants<'a>() -> &'a [Self] {
        static ALL: LazyLock<Vec<Modes>> = LazyLock::new(|| {
            let single = Mode::value_variants().iter().copied().map(Modes::Only);
            [Modes::Mixed].into_iter().chain(single).collect()
        });
        &ALL
    }

    fn to_possible_value(&self) -> Option<PossibleValue> {
        match self {
            Self::Mixed => Some(PossibleValue::new("mixed").help("All four, on the same rows")),
            Self::Only(mode) => mode.to_possible_value(),
        }
    }
}
