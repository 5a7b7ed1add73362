# What the fixes after `b3742c03` cost

There are three comparisons. [The second](#again-at-2b23475f) is of `2b23475f`, and times the loads too. [The latest](#again-at-a0469fa8) is of `a0469fa8`.

The first compares release builds of `b3742c03` and `b8c851d8`, which is 52 commits later. Nothing was tuned.

- **A hot row in the default mode no longer keeps up with 2,500 statements a second.** It commits about 630, and three buyers in four are not served.
- **The plain sale in the default mode was cut off in two runs of three**, at 38 s, and gave no figures. The older build took 19 s at most. The one run that ended sold at 0.90 of the older median.
- **A load of 300,000 rows takes 1.34 times as long.**
- Optimistic sales show no change beyond the noise.

## How it was measured

Five members and the driver on one quiet machine of 32 cores (AMD EPYC, virtual). The builds took turns three times, the older first, with no warm-up.
Each ran its own driver, whose source is the same in both. Each case had a fresh group:

    make build
    interlock dev up --dir DIR --port 0
    (one case)
    interlock dev down --dir DIR

Three cases had 38 s each for their load, sales and audit:

    interlock bench sale --services 1000 --default-mode --dir DIR --seconds 10 --any-speed --json
    interlock bench sale --services 1000                --dir DIR --seconds 10 --any-speed --json
    interlock bench hot  --services 200  --default-mode --dir DIR --seconds 10 --any-speed --json

The plain sale is a closed loop of 200 clients, on 500,000 seats. Without `--default-mode` it is optimistic.
`hot` is an open loop of 300 clients, which offers `UPDATE seat_map SET sold = sold + 1 WHERE service = 1` 2,500 times a second through all members.

The fourth case times one `COPY` through the first member, in the default mode:

    seq 300000 | awk '{print $1","$1%1000",passenger "$1}' > rows.csv
    psql "$(interlock dev urls --dir DIR | cut -d, -f1)" -XAt -v ON_ERROR_STOP=1 \
        -c 'CREATE TABLE loaded (id bigint PRIMARY KEY, service int, name text)' \
        -c '\timing on' -c 'COPY loaded FROM STDIN (FORMAT csv)' -c '\timing off' \
        -c 'SELECT count(*) FROM loaded' < rows.csv

## Every run

| Case | Build | Commits a second | p50, ms | p99, ms | Whole case with the group's start, s |
|---|---|--:|--:|--:|--:|
| Plain sale, default | `b3742c03` | 7,941 / 7,723 / 6,952 | 25.0 / 25.9 / 28.3 | 36.9 / 38.9 / 44.3 | 19 / 18 / 19 |
| | `b8c851d8` | 6,972 / **cut off / cut off** | 28.2 / none / none | 47.1 / none / none | **33 / over 40 / over 40** |
| Plain sale, optimistic | `b3742c03` | 15,683 / 14,745 / 13,276 | 12.5 / 13.2 / 14.7 | 22.0 / 23.8 / 25.9 | 18 / 18 / 19 |
| | `b8c851d8` | 15,691 / 16,731 / 11,237 | 12.5 / 11.7 / 17.4 | 21.6 / 20.9 / 31.7 | 18 / 19 / 19 |
| Hot row, default | `b3742c03` | 2,500 / 2,500 / 2,500 | 7.0 / 6.6 / 7.3 | 20.5 / 22.8 / 30.8 | 16 / 17 / 17 |
| | `b8c851d8` | **536 / 650 / 627** | 4,145 / 3,867 / 3,899 | 8,061 / 7,602 / 7,700 | 29 / 26 / 27 |

| Build | `COPY` of 300,000 rows, ms |
|---|--:|
| `b3742c03` | 2,310 / 2,159 / 2,408 |
| `b8c851d8` | 2,807 / 3,084 / 3,286 |

On the hot row at `b8c851d8`, **19,636 / 18,502 / 18,735 of 25,000 buyers gave up or were never served.** Those runs pass only because of `--any-speed`. No buyer failed in any other report.
All 16 benchmarks that ended passed their audit, with no unexpected error and nobody shed or unanswered. The plain sale had about 0.002 aborts for each commit, and the hot row none. Every load counted 300,000 rows.

The machine ran nothing else, but its processors waited 14, 24 and 45 s for their host in the older build's rounds, and 16, 3 and 45 s in the later one's. So the third round was the most disturbed, for both.

## Ratios

Each is `b8c851d8` over `b3742c03`.

| Case | By medians | In each round | p99, by medians |
|---|--:|--:|--:|
| Plain sale, default: rate | 0.90, **from one run** | 0.88 / none / none | 1.2, from one run |
| Plain sale, optimistic: rate | 1.06 | 1.00 / 1.13 / 0.85 | 0.9 |
| Hot row, default: rate | **0.25** | 0.21 / 0.26 / 0.25 | 338 |
| Load: time | **1.34** | 1.22 / 1.43 / 1.36 | |

## What this does not settle

- **Why the default sale was cut off.** The driver printed no error, and we did not time its load, sales and audit apart. The run that ended spent about 14 s more outside its ten seconds of sales than the older build did.
  A slower load of the seats, which several connections share, would fit that, but these runs cannot tell it from a stall. The host does not explain it: one cut-off was in the quietest round.
- **The rate of the default sale.** Its one figure is just inside the older build's range.
- **How much the hot row lost.** The older build committed all that was offered, so its peak was not measured, and the ratio of peaks may be well under 0.25. The later build's latency is that of an overloaded queue.
- **Which fix costs what.** No commit in between was measured. `c8a33579`, which has every transaction that is not optimistic take its locks, is the first to try.
- **Separate machines.** Round trips here are over loopback.

## The cut-off was the load

One later run of `91e54cb6` on a busy machine took 52 s to load its 500,000 seats, and then sold 6,400 a second. The load is made of inserts of 10,000 rows, which arrive whole and used to skip their locks.

## Again, at `2b23475f`

This compares release builds of `b3742c03` and `2b23475f`, which is 103 commits later. Nothing was tuned, and no run was cut off or left out.

- **The load of the seats in the default mode takes 18 times as long:** 52 s, where it took 2.9.
- **The hot row in the default mode still commits about 630 a second** of the 2,500 that are offered.
- **A bulk `UPDATE` takes 1.5 times as long, and 2.2 times if it changes a unique column.**
- **A `COPY` takes 1.3 times as long, and 1.5 times with a second unique index.**
- Plain sales show no change beyond the noise, in either mode.

### Method

The kind of machine, the turns and the first four cases are [as above](#how-it-was-measured), but only a whole round had a limit, of 900 s. The time of a load of seats is what the driver prints.
A fifth case, on a fresh group and with the same `rows.csv`, times three statements in the default mode:

    psql "$(interlock dev urls --dir DIR | cut -d, -f1)" -XAt -v ON_ERROR_STOP=1 \
        -c 'CREATE TABLE loaded (id bigint PRIMARY KEY, service int, name text UNIQUE)' \
        -c "SET statement_timeout = '75s'" -c '\timing on' \
        -c 'COPY loaded FROM STDIN (FORMAT csv)' \
        -c 'UPDATE loaded SET service = service + 1000' \
        -c "UPDATE loaded SET name = name || 'x'" -c '\timing off' \
        -c "SELECT count(*) FROM loaded WHERE service >= 1000 AND name LIKE '%x'" < rows.csv

### Runs

| Case | Build | Commits a second | p50, ms | p99, ms | Whole case with the group's start, s |
|---|---|--:|--:|--:|--:|
| Plain sale, default | `b3742c03` | 6,332 / 5,652 / 6,976 | 30.6 / 33.5 / 28.2 | 53.8 / 66.6 / 45.6 | 20 / 19 / 19 |
| | `2b23475f` | 7,135 / 7,002 / 5,744 | 27.5 / 28.3 / 34.6 | 44.3 / 42.8 / 53.5 | **63 / 68 / 72** |
| Plain sale, optimistic | `b3742c03` | 14,223 / 13,861 / 15,086 | 13.6 / 14.1 / 12.9 | 25.9 / 25.9 / 23.2 | 19 / 19 / 18 |
| | `2b23475f` | 15,669 / 15,360 / 14,904 | 12.5 / 12.7 / 13.1 | 22.0 / 22.9 / 23.0 | 18 / 18 / 19 |
| Hot row, default | `b3742c03` | 2,500 / 2,500 / 2,500 | 7.5 / 6.7 / 6.9 | 25.9 / 21.6 / 23.6 | 17 / 17 / 16 |
| | `2b23475f` | **632 / 653 / 606** | 3,899 / 3,850 / 4,014 | 7,668 / 7,602 / 7,799 | 27 / 27 / 20 |

The ratios of those rates, by medians and in each round, are 1.11 (1.13 / 1.24 / 0.82), 1.08 (1.10 / 1.11 / 0.99) and **0.25** (0.25 / 0.26 / 0.24).

| Seconds | `b3742c03` | `2b23475f` | Ratio of medians | In each round |
|---|--:|--:|--:|--:|
| Load of 500,000 seats, default | 3.1 / 2.9 / 2.8 | 47.0 / 52.1 / 55.9 | **18** | 15 / 18 / 20 |
| Load of 500,000 seats, optimistic | 2.2 / 2.2 / 2.3 | 1.9 / 2.1 / 2.1 | 0.95 | 0.86 / 0.95 / 0.91 |
| Load of the hot row's 100,000 seats, default | 0.8 / 0.8 / 0.7 | 11.4 / 11.3 / 3.9 | **14** | 14 / 14 / 5.6 |
| `COPY`, primary key only | 2.32 / 2.16 / 2.42 | 2.87 / 3.33 / 2.96 | **1.28** | 1.24 / 1.54 / 1.22 |
| `COPY`, second unique index | 3.52 / 3.69 / 3.64 | 5.05 / 5.39 / 6.17 | **1.48** | 1.44 / 1.46 / 1.70 |
| `UPDATE` of `service` | 5.72 / 5.75 / 6.46 | 8.27 / 8.61 / 10.79 | **1.50** | 1.45 / 1.50 / 1.67 |
| `UPDATE` of `name`, which is unique | 6.28 / 6.60 / 6.74 | 14.74 / 13.56 / 16.94 | **2.23** | 2.35 / 2.06 / 2.51 |

On the hot row at `2b23475f`, **18,678 / 18,472 / 18,937 of 25,000 buyers gave up or were never served.** Those runs pass only because of `--any-speed`. No buyer failed in any other report.
All 18 benchmarks passed their audit, with no unexpected error and nobody shed or unanswered. The plain sale had 0.001 to 0.002 aborts for each commit, and the hot row none. Every count was 300,000.

The processors waited 36, 51 and 17 s for their host in the older build's rounds, which took about 86 s each, and 13, 18 and 34 s in the later one's, which took 153 to 161 s.
The rates of plain sales follow those waits, so the ratios above 1 are no gain.

### Not settled

- **Commits after `2b23475f`.** `eae529bb` has later inserts of a message pass a barrier, and was not measured.
- **Why one load of 100,000 seats took 3.9 s,** and the other two over 11.
- **The updates by themselves.** Each followed the statement before it at once, so other members may still have been applying that, and the second met the first's dead rows.
- As before: the older build's peak on the hot row, which fix costs what, and separate machines.

## Again, at `a0469fa8`

This compares release builds of `b3742c03` and `a0469fa8`. Nothing was tuned, and no run was cut off or left out.
Plain sales show no change beyond the noise. **The hot row commits a quarter of what is offered, the load of the seats takes 16 times as long, and a bulk `UPDATE` 2.0 or 2.6 times.**

The machine, the turns and five cases are [as at `2b23475f`](#method), with a limit of 330 s for a round. A sixth case has a fresh group with these tables:

    CREATE TABLE named (id bigint PRIMARY KEY, service int, name text UNIQUE);
    CREATE TABLE folded (id bigint PRIMARY KEY, service int, name text);
    CREATE FUNCTION fold(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(t)';
    CREATE INDEX ON folded (fold(name));

Each table gets a file of 1,000 statements like `INSERT INTO named VALUES (7, 1, 'Passenger 7')`, through the first member and in the default mode.
Those for `named` commit one by one, and those for `folded` are one block. The time is that of the whole `psql -f`, with its login.

| Case | Build | Commits a second | p50, ms | p99, ms |
|---|---|--:|--:|--:|
| Plain sale, default | `b3742c03` | 6,030 / 5,534 / 7,279 | 32.5 / 35.6 / 27.4 | 53.2 / 58.4 / 45.6 |
| | `a0469fa8` | 7,164 / 5,785 / 6,873 | 27.6 / 34.0 / 28.8 | 41.7 / 54.3 / 43.5 |
| Plain sale, optimistic | `b3742c03` | 12,710 / 15,618 / 12,944 | 15.2 / 12.5 / 15.1 | 29.3 / 22.7 / 26.5 |
| | `a0469fa8` | 14,091 / 13,708 / 14,630 | 13.8 / 14.2 / 13.3 | 25.0 / 25.6 / 24.6 |
| Hot row, default | `b3742c03` | 2,500 / 2,500 / 2,500 | 7.5 / 6.1 / 8.6 | 32.3 / 31.0 / 23.8 |
| | `a0469fa8` | **609 / 607 / 659** | 3,916 / 4,014 / 3,768 | 7,766 / 7,766 / 7,602 |

| Seconds | `b3742c03` | `a0469fa8` | Ratio of medians |
|---|--:|--:|--:|
| Load of 500,000 seats, default | 3.7 / 3.1 / 2.8 | 56.6 / 17.8 / 49.2 | **16** |
| Load of 500,000 seats, optimistic | 2.2 / 2.3 / 2.1 | 2.1 / 2.6 / 2.1 | 0.95 |
| Load of the hot row's 100,000 seats, default | 0.8 / 0.8 / 0.9 | 4.1 / 12.6 / 3.5 | **5.1** |
| `COPY`, primary key only | 2.34 / 2.30 / 3.03 | 2.91 / 3.15 / 2.92 | 1.25 |
| `COPY`, second unique index | 3.61 / 4.21 / 3.50 | 6.17 / 6.61 / 8.69 | **1.83** |
| `UPDATE` of `service` | 5.51 / 6.13 / 5.41 | 11.12 / 8.59 / 13.32 | **2.02** |
| `UPDATE` of `name`, which is unique | 6.99 / 8.08 / 6.69 | 20.85 / 13.83 / 18.06 | **2.58** |
| 1,000 inserts into `named` | 2.31 / 2.37 / 2.53 | 3.43 / 3.74 / 3.28 | **1.45** |
| A block of 1,000 inserts into `folded` | 1.04 / 1.00 / 1.26 | 1.75 / 1.78 / 1.79 | **1.71** |

On the hot row at `a0469fa8`, **18,910 / 18,927 / 18,415 of 25,000 buyers gave up or were never served.** Those runs pass only because of `--any-speed`. No buyer failed in any other report.
All 18 benchmarks passed their audit, with no unexpected error and nobody shed or unanswered. Every count of rows was right.

The processors waited 65, 44 and 41 s for their host in the older build's rounds, which took about 95 s each, and 23, 49 and 25 s in the later one's, which took 175, 138 and 168 s. So the higher medians of plain sales are no gain.

These runs do not settle:

- **Whether bulk statements have slowed since `2b23475f`.** Three ratios are higher than there, but the ranges overlap or touch, and those two builds did not take turns.
- **Why default loads of seats differ threefold** from run to run.
- **What the second index itself costs the small inserts.** They were not run without it.
