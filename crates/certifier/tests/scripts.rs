//! Runs the stories in `scripts/`. `UPDATE_GOLDENFILES=1` rewrites their output.
//!
//! A key is one letter. The window holds two full generations of four records.

use std::error::Error;

use goldenscript::{Command, Context, Runner};
use interlock_certifier::{Bulk, Certified, Certifier, WindowSize};
use interlock_writeset::{
    Claim, FenceId, JobId, Key, MemberId, Position, Timeline, TransactionId, Verdict, WriteSet,
};

type Fallible<T> = Result<T, Box<dyn Error>>;

struct Script(Certifier);

fn keys(letters: Option<&str>) -> impl Iterator<Item = Key> {
    letters.unwrap_or_default().bytes().map(|letter| Key::from_hash(u64::from(letter) << 1))
}

/// Names are written `born.nonce`.
fn name(text: &str) -> Fallible<TransactionId> {
    let (born, nonce) = text.split_once('.').ok_or("a name is born.nonce")?;
    Ok(Timeline::default().issue(Position(born.parse()?), nonce.parse()?))
}

fn loss(verdict: Verdict) -> String {
    match verdict {
        Verdict::Conflict { key, winner, .. } => {
            format!("conflict key={} winner={winner}", (key.bits() >> 1) as u8 as char)
        }
        other => format!("{other:?}"),
    }
}

impl Runner for Script {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Fallible<String> {
        let mut args = command.consume_args();
        let fence = args.take_key("fence").map(str::parse).transpose()?.map(FenceId);
        let name = args.take_key("name").map(name).transpose()?;
        let job = args.take_key("job").map(str::parse).transpose()?.map(JobId);
        let said = match command.name.as_str() {
            "certify" => {
                let snapshot = Position(args.take_key("snapshot").ok_or("no snapshot")?.parse()?);
                let locked = Position(args.take_key("locked").unwrap_or("0").parse()?);
                let mut claims: Vec<_> = keys(args.take_key("x")).map(Claim::exclusive).collect();
                claims.extend(keys(args.take_key("s")).map(Claim::shared));
                let late = keys(args.take_key("late")).map(|key| (locked, Claim::exclusive(key)));
                let future = keys(args.take_key("future")).map(Claim::exclusive);
                let late_claims = late.chain(future.map(|it| (Position::FUTURE, it))).collect();
                let checks = keys(args.take_key("read")).map(Claim::shared).collect();
                let set = WriteSet {
                    snapshot,
                    claims,
                    late_claims,
                    checks,
                    name,
                    fence,
                    ..<_>::default()
                };
                let tables = keys(args.take_key("tables")).collect();
                let bulk = Bulk { claims: args.take_key("bulk").unwrap_or("0").parse()?, tables };
                match job {
                    Some(job) => self
                        .0
                        .prepare(job, &set, bulk, None)
                        .map_or_else(loss, |()| "prepared".into()),
                    None => match self.0.certify(&set) {
                        Certified { verdict: Verdict::Commit, depends_on } => {
                            format!("commit depends_on={depends_on}")
                        }
                        Certified { verdict, .. } => loss(verdict),
                    },
                }
            }
            "reserve" => {
                let claims: Vec<_> = keys(args.take_key("x")).map(Claim::exclusive).collect();
                self.0
                    .reserve(job.ok_or("no job")?, &claims)
                    .map_or_else(loss, |()| "reserved".into())
            }
            "commit" => {
                let losers = self.0.commit(job.ok_or("no job")?, 0..=0).into_iter();
                losers.fold("committed".into(), |said, (job, verdict)| {
                    self.0.abort(job);
                    format!("{said}; job {job} has a {}", loss(verdict))
                })
            }
            "abort" => {
                self.0.abort(job.ok_or("no job")?);
                "aborted".into()
            }
            "settle" => format!("{:?}", self.0.settle(name.ok_or("no name")?)),
            "void" => {
                self.0.advance();
                self.0.void(name.ok_or("no name")?, false);
                self.0.distrust_snapshots_from(Position(
                    args.take_key("at").ok_or("no at")?.parse()?,
                ));
                "voided".into()
            }
            "raise" => {
                let keys: Vec<_> = keys(args.take_key("keys")).collect();
                self.0.raise_fence(fence.ok_or("no fence")?, MemberId(1), &keys);
                "raised".into()
            }
            "lift" => {
                self.0.lift_fence(fence.ok_or("no fence")?);
                "lifted".into()
            }
            other => return Err(format!("unknown command {other}").into()),
        };
        args.reject_next()?;
        Ok(format!("{} {said}", self.0.position()))
    }
}

#[test]
fn scripts() {
    let size = WindowSize { generation_records: 4, generations: 2 };
    for file in std::fs::read_dir("tests/scripts").unwrap() {
        goldenscript::run(&mut Script(Certifier::new(size)), file.unwrap().path()).unwrap();
    }
}
