# `move-in` logged in to a server that libpq refuses

**State:** mended

**Scripts:** `move-in-trusts-a-server-that-libpq-refuses.py` (K304)

**Found by** an independent test of the product's assumptions.

**How it showed.** With `sslmode=require` and an authority in `~/.postgresql/root.crt`, psql refused a certificate, and `move-in` sent its password. `PGCHANNELBINDING=require` was dropped too.

**Cause.** It read four of libpq's variables and none of its files, and ignored the rest.

**Fix.** It reads that file. Every variable that chooses a server or asks for a check becomes its keyword, and an unknown keyword is refused, as is a revocation list.

**Test.** `feed::moving_in::it_logs_in_to_the_old_server_by_password_and_tls`.

**Cost.** `PGHOST`, `PGPORT` and `PGDATABASE` now fill in what a URL leaves out. With `PGSERVICE` or `PGSSLCRL` set, the command refuses to run.
