# `bench` could not use a URL with `sslmode=require`

**State:** mended

**Scripts:** `bench-cannot-use-tls.sh`

**Found by** an independent trial as an operator.

**How it showed.** It failed with "no TLS implementation configured", and refused `verify-full`.

**Cause.** Only `--tls-root` gave it TLS.

**Fix.** It reads its URLs with the code that `move-in` had, now the crate `conninfo`. Without an `sslmode` it still uses no TLS, so that figures stay comparable.

**Test.** `tools::bench::a_url_can_ask_for_tls_as_with_libpq`.

**Cost.** None.
