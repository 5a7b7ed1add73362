"""psycopg fetches all that `executemany` returns before it sends the Sync that commits."""
import psycopg

BOOK = "INSERT INTO booking VALUES (%s) RETURNING seat"

connection = psycopg.connect(autocommit=True)
try:
    with connection.pipeline():
        connection.cursor().executemany("UPDATE seat SET buyer = %s RETURNING id", [["ann"]], returning=True)
        input("ready\n")
    print("confirmed")
except (psycopg.Error, IndexError):
    pass

for seat in range(4):
    try:
        connection.cursor().executemany(BOOK, [[seat]], returning=True)
        print("booked", seat)
    except (psycopg.Error, IndexError):
        pass
print("closed" if connection.closed else "open")
