//! The gateway's half of a lane, without its sockets. README.md has the design.

mod multiplexer;
mod predictor;
mod snapshot;

pub use self::multiplexer::{Answer, Multiplexer, Parse, Question};
pub use self::predictor::{Opening, Predictor};
pub use self::snapshot::Snapshot;
