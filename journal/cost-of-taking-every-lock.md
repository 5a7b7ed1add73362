# What the fixes after `b3742c03` cost

This compares release builds of `b3742c03` and `b8c851d8`, which is 52 commits later. Nothing was tuned.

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
