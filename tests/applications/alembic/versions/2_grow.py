import sqlalchemy as sa
from alembic import op

revision, down_revision = "2", "1"


def upgrade():
    op.add_column("train", sa.Column("sold", sa.Integer))
    op.execute("UPDATE train SET sold = (SELECT count(*) FROM ticket WHERE train_id = train.id)")
    op.alter_column("train", "sold", nullable=False)
    op.add_column("ticket", sa.Column("made", sa.DateTime(timezone=True), server_default=sa.func.now()))
    op.alter_column("ticket", "seat", type_=sa.Integer, postgresql_using="seat::int")
    op.create_unique_constraint("sold_once", "ticket", ["train_id", "seat"])
    with op.get_context().autocommit_block():
        op.execute("ALTER TYPE kind ADD VALUE 'season'")
        op.create_index("by_time", "ticket", ["made"], postgresql_concurrently=True)


def downgrade():
    op.drop_constraint("sold_once", "ticket")
    op.drop_column("ticket", "made")
    op.drop_column("train", "sold")
