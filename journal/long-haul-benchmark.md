# The long haul and the ORM's sale as benchmarks

## The problem

The customer's case is an hour at 30,000 sales a second on data beyond memory, with deletions and a member down. `interlock bench` had no TLS, began with no bookings,
deleted nothing, and could take a member down only in a local group. Its sale also had no foreign key, sequence or unnamed statement, so it would flatter a fast path.

## Choices

These were reasoned, and the alternatives were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which bookings go? | The oldest, by ranges of ids, with their seats freed. One cursor serves, and the data keeps its size. | Only refunded ones: that needs a partial index, which ends HOT updates of bookings, or a sweep that grows sparser. Only loaded ones: an hour makes 54 million bookings, and 8 GB hold 15 million. |
| How many at once? | 400 ids, below the size of a job. | Thousands of rows. So this scenario does not show the cold backlog with large deletes. |
| How is a deleted sale told from a lost one? | Deletions return their payments' ids, and the audit adds those back. | Checking only ids beyond the cursor, which would excuse the loss of any older sale. |
| Where do old bookings' seats lie? | Scattered by a prime. | In order, which would make deletions read the disk sequentially. |
| How is a real server stopped? | By the user's two shell commands. | Knowing ssh or systemd. |
| Who makes the ORM's keys? | The database makes the booking's, and the client the payment's. | Both by the database: the audit shares one ledger of ids that clients chose. |

The ORM's payment takes its amount from reading its own booking back, so a wrong read of one's own write fails the audit.

## Its size

After 6,000 sales, 250 services took 34 MB, and 58 MB on the member that loaded them. The size option rests on that one reading.
In [the first full run](the-hour.md), 8,000 megabytes came to 7.7 GB.
