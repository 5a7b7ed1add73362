// Makes `await trx.commit()` of knex throw if its COMMIT fails, and with it that of Lucid.
// Without this they report success after any error, and after a lost connection, on PostgreSQL too.
//
// Copy this file into your project, and load it before the first transaction:
//
//     require('./knex_commit.cjs')    // or: import './knex_commit.cjs'
//
// It must find the same copy of knex as your program does. `npm ls knex` shows whether there are several.

const Transaction = require('knex/lib/execution/transaction')
const commit = Transaction.prototype.commit

Transaction.prototype.commit = function (...args) {
  // knex tells only `executionPromise` of a failure.
  const outcome = commit.apply(this, args).then(answer => this.transactor.executionPromise.then(() => answer))
  // A callback may leave its `trx.commit()` unawaited, and hear of the failure from `knex.transaction()`.
  outcome.catch(() => {})
  return outcome
}
