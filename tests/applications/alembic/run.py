"""Alembic migrates through one member; SQLAlchemy reflects the result and works on two."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import sqlalchemy as sa
from alembic import command
from alembic.config import Config
from sqlalchemy.dialects.postgresql import insert
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session

OPTIONS = {"options": "-c interlock.consistency=synchronized"}
urls = [url.replace("postgres://", "postgresql://") for url in sys.argv[1:3]]
one, other = (sa.create_engine(url, connect_args=OPTIONS, future=True) for url in urls)


def migrate(engine, direction, revision):
    config = Config()
    config.set_main_option("script_location", os.path.dirname(__file__))
    with engine.connect() as connection:
        config.attributes["connection"] = connection
        direction(config, revision)


def book(engine):
    while True:
        try:
            with Session(engine) as session, session.begin():
                train = session.query(Train).filter_by(name="Dawn").one()
                train.sold += 1
                session.add(Ticket(train=train, seat=train.sold, kind="season"))
            return
        except sa.exc.OperationalError as error:
            if error.orig.pgcode != "40001":
                raise


migrate(one, command.upgrade, "head")
Base = automap_base()
Base.prepare(autoload_with=other)
Train, Ticket = Base.classes.train, Base.classes.ticket

with ThreadPoolExecutor(6) as pool:
    list(pool.map(book, [one, other] * 20))
with Session(other) as session, session.begin():
    assert [t.seat for t in session.query(Ticket).order_by("seat").yield_per(7)] == list(range(1, 42))
    upsert = insert(Train).values(name="Dawn", sold=0)
    session.execute(upsert.on_conflict_do_update(index_elements=["name"], set_={"sold": 0}))
with Session(one) as session:
    assert session.query(Train.sold).scalar() == 0

migrate(other, command.downgrade, "base")
assert sa.inspect(one).get_table_names() == ["alembic_version"]
migrate(one, command.upgrade, "head")
print("ok")
