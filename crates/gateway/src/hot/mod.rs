//! Decides what to do about rows that many want at once. It is all advice: a wrong guess costs a
//! wait or an abort, and only the certifier decides. `README.md` has the argument.

mod cues;
mod heat;
mod lines;
mod pace;
mod siege;

pub use cues::{Cue, Cues};
pub use heat::{COOLS_AFTER, Heat, Retry};
pub use lines::{Conductor, Lines};
pub use pace::Pace;
pub use siege::{Enclosure, Siege};
