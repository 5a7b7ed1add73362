// Makes one sale with knex and one with Lucid, says "ready", and commits both once it has read a line.
//
//     node hesitate.js URL

const { once } = require('events')

async function main (connection) {
  const { Database } = await import(require.resolve('@adonisjs/lucid/database'))
  const silent = new Proxy({}, { get: () => () => false })
  const settings = { client: 'pg', connection }
  const knex = await require('knex')({ ...settings }).transaction()
  const lucid = await new Database({ connection: 'main', connections: { main: settings } }, silent, silent).transaction()
  knex.executionPromise.catch(() => {})
  await knex('seat').insert({ id: 2, buyer: 'knex' })
  await lucid.table('seat').insert({ id: 3, buyer: 'lucid' })
  console.log('ready')
  await once(process.stdin, 'data')
  await Promise.all([knex.commit(), lucid.commit()])
  process.stdout.write('confirmed\n', () => process.exit(0))
}

main(process.argv[2])
