// Sells from one row through several members with a library, and prints what that library confirmed.
//
//     node contend.js LIBRARY SALES-EACH URL...
//
// These libraries do not expect a COMMIT to fail. knex and Lucid then confirm the sale, and Prisma 6
// never gives its connection back. The tables are `quota (id, sold)` and `sale (id)`.

const [library, salesEach, ...urls] = process.argv.slice(2)

// Each opens a pool, and returns a function that makes one sale and resolves if it is confirmed.
const libraries = {
  async knex (url) {
    const knex = require('knex')({ client: 'pg', connection: url })
    return async id => {
      const transaction = await knex.transaction()
      transaction.executionPromise.catch(() => {})
      try {
        await transaction('sale').insert({ id })
        await transaction('quota').where({ id: 1 }).increment('sold')
      } catch (error) {
        await transaction.rollback()
        throw error
      }
      await transaction.commit()
    }
  },

  async lucid (url) {
    const { Database } = await import(require.resolve('@adonisjs/lucid/database'))
    const silent = new Proxy({}, { get: () => () => false })
    const connections = { main: { client: 'pg', connection: url } }
    const database = new Database({ connection: 'main', connections }, silent, silent)
    return id => database.transaction(async transaction => {
      await transaction.table('sale').insert({ id })
      await transaction.from('quota').where({ id: 1 }).increment('sold', 1)
    })
  },

  async prisma (url) {
    const { PrismaClient } = require('@prisma/client')
    const { PrismaPg } = require('@prisma/adapter-pg')
    const prisma = new PrismaClient({ adapter: new PrismaPg({ connectionString: url }) })
    const patience = { maxWait: 100_000, timeout: 100_000 }
    return id => prisma.$transaction(async transaction => {
      await transaction.sale.create({ data: { id } })
      await transaction.quota.update({ where: { id: 1 }, data: { sold: { increment: 1 } } })
    }, patience)
  }
}

// Prisma has a code of its own for a conflict at a statement.
const isConflict = error => ['40001', 'P2034'].includes(error.code)

async function sellThrough (url, firstId) {
  const sell = await libraries[library](url)
  const outcome = { confirmed: [], conflicts: 0 }
  for (let id = firstId; outcome.confirmed.length < salesEach; id++) {
    try {
      await sell(id)
      outcome.confirmed.push(id)
    } catch (error) {
      if (!isConflict(error)) throw error
      outcome.conflicts++
    }
  }
  return outcome
}

// Two sellers for each member, so that rivals meet within a member too.
Promise.all([...urls, ...urls].map((url, seller) => sellThrough(url, seller * 1e6))).then(outcomes => {
  const confirmed = outcomes.flatMap(it => it.confirmed).sort((a, b) => a - b)
  const conflicts = outcomes.reduce((sum, it) => sum + it.conflicts, 0)
  process.stdout.write(JSON.stringify({ confirmed, conflicts }), () => process.exit(0))
})
