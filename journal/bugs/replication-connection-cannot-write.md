# Debezium could not create its publication

**State:** mended

**Scripts:** none. A review ran Debezium's statements through pgjdbc.

**How it showed.** `CREATE PUBLICATION` and `pg_replication_slot_advance` on a replication connection got `25006`.

**Cause.** Its SQL ran on a backend outside the gateway, which can hand off no commit.

**Fix.** The connection opens an ordinary session of the gateway, in memory, and passes its SQL there.

**Test.** `feed::protocol::a_consumer_makes_its_publication_and_advances_its_slot_on_its_replication_connection`. The test that such a connection changes no data
now asserts that its changes reach every member.

**Cost.** A subscriber's first copy holds a pooled backend, and is shed like any client. `pg_stat_activity` lists the session beside the consumer.
