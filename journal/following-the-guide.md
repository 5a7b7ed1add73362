# Following the operator's guide

The package had been built but never started by systemd. So we installed it on five fresh Debian 12 virtual machines of two cores,
and typed what [operations.md](../docs/operations.md) says. Those machines do not boot with systemd, so
its version 252 ran as process 1 of a container on each, with only the journal beside our unit. A start at boot was not tried.

## What was wrong

- **The third command failed.** The guide said `sudo -u interlock`, and that user cannot write an invitation into the
  operator's directory, or make `/backups`. Nor could it have read an invitation or `/var/lib/postgresql`. Plain `sudo` would
  have left files that the service cannot open. No test saw this, since each ran everything as one user. Now root
  gives the commands: `init` and `join` hand the result to the owner of the settings' directory, and `run`, `recover`,
  `backup` and `certificate renew` become that user.
- **A rolling restart failed some connection attempts**: 7 in five restarts, then 24 in ten. The member exited while
  clients were midway through TLS or the startup packet, and libpq tries its next host after a refusal but not after an end of file.
  Our own test's writers reconnect in a loop, so it never showed. The member now stops listening and answers those under way.
  The same ten restarts then failed none.
- **`journalctl -p warning` could not find our warnings**, and every line had the time twice. Lines now carry their priority.
- `init` said to start with `interlock run` where there is a unit, and a reload needs `procps`.

## What held

Thirty libpq clients on a sixth machine, with `verify-full` and `channel_binding=require`, committed about 3,000
transactions a second and reconnected every 4 to 7 s. Single runs; the machines' traffic goes through tunnels.

| | Commits | Unanswered | Longest time without one |
|---|--:|--:|--:|
| `systemctl restart` of each in turn, ready again in 0.4 to 0.8 s | 105,631 | 0 | 23 ms |
| SIGKILL to the leader's whole unit, which systemd had ready again in 1.9 s | 45,116 | 3 | 44 ms |
| Renewal and `systemctl reload` on each; no client saw an error | 31,639 | 0 | 13 ms |
| Ten restarts, after the fix above | 138,420 | 0 | 22 ms |

Every acknowledged row was there afterwards, and no other. A backup taken under that load passed `pg_verifybackup` and became a
new group, with 210,223 rows where 209,319 had been acknowledged before it began. Debian's own PostgreSQL cluster was adopted with
`init --from`. A removed member was turned away and said why. Purging the package stopped the unit and kept the settings.

On a sixth machine the package's binary ran the README's `dev up`, `psql`, `dev down` and the demo, whose audit passed. `make`
itself could not be tried there, for want of a package mirror.

## What encryption between members costs

Five members and `interlock bench sale` shared one machine of 8 EPYC cores: 100 clients, 10 s, fresh data, taking turns.

| TLS between members | Sales a second |
|---|---|
| on | 5,175 / 4,907 / 4,705 |
| off | 4,945 / 4,518 / 4,657 |

So the cost is below the noise of about 10%. It was not measured end to end at a higher rate.
