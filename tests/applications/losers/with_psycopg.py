"""psycopg counts a nested transaction before it sends the SAVEPOINT, and loses count if that fails."""
import psycopg

with psycopg.connect(autocommit=True) as connection:
    try:
        with connection.transaction():
            connection.execute("UPDATE seat SET buyer = 'ann'")
            input("ready\n")
            with connection.transaction():
                connection.execute("INSERT INTO booking VALUES (1)")
        print("confirmed")
    except psycopg.Error as error:
        print(error.sqlstate)
