"""SQLAlchemy ignores a duplicate in an inner block, of a session or of a bare connection."""

import logging
import sys
from contextlib import suppress

from orders import ENROL, serve
from sqlalchemy import create_engine, text
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import sessionmaker
from sqlalchemy.pool import NullPool


def sell(sale):
    with (sessionmaker(engine) if "session" in sys.argv else engine).begin() as db:
        db.execute(text("INSERT INTO booking VALUES (:sale)"), {"sale": sale})
        with suppress(IntegrityError), db.begin_nested():
            db.execute(text(ENROL))


logging.getLogger("sqlalchemy").setLevel(logging.CRITICAL)
engine = create_engine("postgresql://", poolclass=NullPool, future=True)
# The first connection asks for more than later ones.
engine.connect().close()
serve(sell)
