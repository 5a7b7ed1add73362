"""Reads the number of a sale from each line, and says whether it was confirmed."""

import sys

BOOK, ENROL = "INSERT INTO booking VALUES (%s)", "INSERT INTO customer VALUES (1)"
IS_GUARDED = "guarded" in sys.argv


def serve(sell):
    for line in sys.stdin:
        try:
            sell(int(line))
            print("confirmed", flush=True)
        except Exception as error:  # noqa: BLE001
            print(ascii(error), flush=True)
