# Documents that stay true, and a project that others can join

## The problem

A review found that an application's author could not use `differences.md`. It had 128 rows in no order, so that hashing an enum weighed as much
as `SKIP LOCKED`, and it never said that text sorts by its bytes. Nothing checked the documents either. `compatibility.md` said that 145 files of the regression suite
matched. Run again at `ed69019`, it was 143: three files had begun to differ, and one had stopped. Four more were listed under a cause that was no longer their main one.

## Refusals

| Option | Why not, or why |
|---|---|
| One enum of refusals in the server, from which the page is generated | The compiler would keep it whole. But every message would move away from its cause, in about 60 places. |
| A statement for each refusal in the page, which a test runs | It proves that a listed refusal exists, and not that every refusal is listed. Several need a background worker or a damaged index. |
| **A test that reads the source, and compares its messages with the page's** | Chosen. It checks both directions in 20 ms, with no group. |

The test finds a refusal by the call or the SQLSTATE that precedes its message, and fails if it cannot read a message there. It would miss a new helper function that
supplies the code in yet another way. It checks the messages, and not the causes and remedies beside them. We saw it fail in each direction, by changing one row.

## Recipes for migrations

The test takes the SQL blocks from the guide itself, so there is no copy to drift. Running them on an idle group would prove only their syntax. So two other members
insert bookings meanwhile, and the test counts them at the end. With the catch-up step deleted from the last recipe, it failed in both modes, about 40 bookings short.
It does not measure how long writers pause.

The twelve leading differences were tried by hand on a group of three, in both modes where the mode matters. Without `synchronized`, 53 of 600 reads on another member missed the commit just before them.
With it, or with locking, none did.

## `make check`

Our first version ran `cargo test --lib --bins`. Its first run took 66 s on two busy cores, partly because `--lib` compiles the extension once more as a test, although it has no tests, and runs the
simulation of flow control. Filtering the ordinary test binaries by name shares every artifact with `make test`. With nothing to compile it takes 5 s on two cores.

`cargo-deny` is not part of `make test`. It would have to be built on every new machine (90 s of processor time, unoptimized), and it downloads crates that no build of ours needs. Its verdict
changes only with `Cargo.lock`. So it has a target of its own, and a job in hosted CI. It does not check advisories, since those come from a database that changes without any commit of ours.

## Containers

We had no container engine. So all the logic is in the entry script, which a test runs as five plain processes, and the container file and the Compose file are as plain as we could make them.
Neither has been run.

That test found a trap at once. We had named the database, and so its owner, `interlock`. The default search path starts with `"$user"`, which is then our own schema, and
`CREATE TABLE` failed with "permission denied for schema interlock". The default is now `app`, and `differences.md` warns of the name. `interlock init` still accepts it.
