# On PostgreSQL 18, a function in SQL lent one client's right to a schema to another

**State:** mended

**Scripts:** `guest-uses-another-clients-schema-right-on-18.py`

**Found by** an independent test of clients and sessions (K279).

**How it showed.** Two clients shared a login and had different roles. Once one had called a function or procedure in SQL, the other read and wrote a closed schema through it.

**Cause.** From 18 on a backend keeps such a function's analysis, where alone the right to a schema is checked. A change of client renewed only PL/pgSQL.

**Fix.** `compiled::change` forgets the functions in SQL whenever the client, the role or the member's scope changes. So appliers, which replay for every role, are covered too.

**Test.** `rights::revokes::a_function_in_sql_lends_no_client_anothers_right_to_a_schema`, on 18.

**Cost.** On 18, such a function is parsed again for each new client of a backend. Before 18 it is for every statement.
