// Postgres.js sells the number on each line, as a lone statement or in a block, and says whether it was confirmed.
const postgres = require('postgres')

const book = (sql, sale) => sql`INSERT INTO booking VALUES (${sale})`

const inBlock = (sql, sale) => sql.begin(async sql => {
  await book(sql, sale)
  await sql.savepoint(sql => sql`INSERT INTO customer VALUES (1)`).catch(error => {
    if (error.code != '23505') throw error
  })
})

// After a connection is lost, the driver may throw from a timer of its own.
process.on('uncaughtException', () => {});

(async () => {
  const sell = process.argv[2] == 'block' ? inBlock : book
  for await (const sale of require('readline').createInterface({ input: process.stdin })) {
    const sql = postgres({ max: 1, fetch_types: false, onnotice() {} })
    console.log(await sell(sql, sale).then(() => 'confirmed', error => JSON.stringify(error.message)))
    await sql.end({ timeout: 0 })
  }
  process.exit()
})()
