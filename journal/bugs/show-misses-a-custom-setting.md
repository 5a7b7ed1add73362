# A prepared `SHOW` missed its client's custom setting

**State:** mended

**Scripts:** `show-misses-its-clients-custom-setting.py`

**Found by** an independent test of clients and sessions (K287).

**How it showed.** It got `42704` if another client had had the backend meanwhile.

**Cause.** The names were put back when a statement began. PostgreSQL looks that of a `SHOW` up at its Parse and its Bind.

**Fix.** They are put back as the backend adopts the session.

**Test.** `clients::predecessors::a_prepared_show_finds_its_clients_custom_setting`.

**Cost.** None.
