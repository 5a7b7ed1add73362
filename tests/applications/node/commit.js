// Makes a sale in each form that knex and Lucid have, says "ready", and commits them once it has read a line.
// Prints what each form was told: "confirmed", an SQLSTATE, or "lost" for its connection.
//
//     node commit.js URL
//
// The table is `sale (form)`.

const { once } = require('events')

async function main (connection) {
  const { Database } = await import(require.resolve('@adonisjs/lucid/database'))
  const silent = new Proxy({}, { get: () => () => false })
  const settings = { client: 'pg', connection, log: { warn () {} } }
  const knex = require('knex')({ ...settings })
  const lucid = new Database({ connection: 'main', connections: { main: settings } }, silent, silent)

  const explicit = library => async sell => {
    const transaction = await library.transaction()
    try {
      await sell(transaction)
      await transaction.commit()
    } catch (error) {
      await transaction.rollback()
      throw error
    }
  }
  const forms = {
    knex: explicit(knex),
    knex_callback: sell => knex.transaction(sell),
    knex_unawaited: sell => knex.transaction(it => { sell(it).then(() => { it.commit() }) }),
    lucid: explicit(lucid),
    lucid_callback: sell => lucid.transaction(sell)
  }

  const go = once(process.stdin, 'data')
  let unsold = Object.keys(forms).length
  const told = await Promise.all(Object.entries(forms).map(async ([form, transact]) => {
    const sell = async transaction => {
      await transaction.table('sale').insert({ form })
      if (--unsold === 0) console.log('ready')
      await go
    }
    const failure = error => error.severity === 'ERROR' ? error.code : 'lost'
    return [form, await transact(sell).then(() => 'confirmed', failure)]
  }))
  process.stdout.write(JSON.stringify(Object.fromEntries(told)) + '\n', () => process.exit(0))
}

main(process.argv[2])
