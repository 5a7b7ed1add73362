"""psqlODBC, through pyodbc. It frees a statement by itself, and ignores a failure to."""

import os
from contextlib import closing, suppress

import pyodbc
from orders import ENROL, IS_GUARDED, serve

SOURCE = (
    "Driver={{PostgreSQL Unicode}};CommLog=0;Server={PGHOST};Port={PGPORT};"
    "Database={PGDATABASE};Uid={PGUSER};Pwd={PGPASSWORD}"
).format(**os.environ)


def sell(sale):
    with closing(pyodbc.connect(SOURCE + (";UseServerSidePrepare=0" if IS_GUARDED else ""))) as db:
        db.execute("INSERT INTO booking VALUES (?)", sale).close()
        with suppress(pyodbc.IntegrityError):
            db.execute(ENROL)
        db.execute("SELECT sale FROM booking WHERE sale = ?", sale).close()
        db.commit()


pyodbc.pooling = False
serve(sell)
