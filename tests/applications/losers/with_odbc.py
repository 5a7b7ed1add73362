"""psqlODBC frees a statement with one string of SAVEPOINT, DEALLOCATE and RELEASE, and ignores the answer."""
import os

import pyodbc

source = "Driver={{PostgreSQL Unicode}};CommLog=0;Server={PGHOST};Port={PGPORT};Database={PGDATABASE};Uid={PGUSER};Pwd={PGPASSWORD}"
connection = pyodbc.connect(source.format(**os.environ))
try:
    connection.execute("UPDATE seat SET buyer = ?", "ann").close()
    cursor = connection.execute("INSERT INTO booking VALUES (?)", 1)
    input("ready\n")
    cursor.close()
    connection.commit()
    print("confirmed")
except pyodbc.Error as error:
    print(error.args[0])
