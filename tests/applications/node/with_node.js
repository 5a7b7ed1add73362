// node-postgres against two members.

const assert = require("assert");
const { once } = require("events");
const { Client, Pool } = require("pg");

const options = "-c interlock.consistency=synchronized";

async function addOne(pool) {
  const client = await pool.connect();
  for (;;) {
    try {
      await client.query("BEGIN");
      const { rows } = await client.query({ name: "read", text: "SELECT n FROM js WHERE id = 0" });
      const text = "UPDATE js SET n = $1 WHERE id = 0";
      await client.query({ name: "write", text, values: [rows[0].n + 1] });
      await client.query("COMMIT");
      return client.release();
    } catch (error) {
      assert.equal(error.code, "40001", error);
      await client.query("ROLLBACK");
    }
  }
}

async function main(urls) {
  const [ann, bob] = urls.map((connectionString) => new Client({ connectionString, options }));
  await Promise.all([ann.connect(), bob.connect()]);
  await ann.query("CREATE TABLE js (id int PRIMARY KEY, n int DEFAULT 0, facts jsonb, at timestamptz)");

  const [facts, at] = [{ name: "Zoë 🚆" }, new Date()];
  const added = await ann.query("INSERT INTO js VALUES (0, 0, $1, $2) RETURNING id", [facts, at]);
  assert.deepEqual([added.command, added.rowCount, added.rows], ["INSERT", 1, [{ id: 0 }]]);
  assert.deepEqual((await bob.query("SELECT facts, at FROM js")).rows, [{ facts, at }]);

  const results = await ann.query("BEGIN; INSERT INTO js VALUES (1); COMMIT; DELETE FROM js WHERE id = 1");
  assert.deepEqual(results.map((result) => result.command), ["BEGIN", "INSERT", "COMMIT", "DELETE"]);
  await assert.rejects(ann.query("INSERT INTO js VALUES ($1)", [0]), { code: "23505" });

  await bob.query("LISTEN news");
  const heard = once(bob, "notification");
  await ann.query("SELECT pg_notify($1, $2)", ["news", "hello"]);
  assert.equal((await heard)[0].payload, "hello");

  const pools = urls.map((connectionString) => new Pool({ connectionString, max: 4 }));
  await Promise.all(Array.from({ length: 60 }, (_, i) => addOne(pools[i % 2])));
  assert.equal((await ann.query("SELECT n FROM js WHERE id = 0")).rows[0].n, 60);

  await Promise.all([ann, bob, ...pools].map((each) => each.end()));
  console.log("ok");
}

main(process.argv.slice(2));
