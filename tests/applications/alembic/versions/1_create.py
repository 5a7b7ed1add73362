import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade():
    trains = op.create_table(
        "train",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.String(20), nullable=False, unique=True),
    )
    op.create_table(
        "ticket",
        sa.Column("id", sa.Integer, sa.Identity(), primary_key=True),
        sa.Column("train_id", sa.Integer, sa.ForeignKey("train.id", ondelete="CASCADE"), nullable=False),
        sa.Column("seat", sa.String),
        sa.Column("kind", sa.Enum("single", "return", name="kind"), server_default="single"),
    )
    op.bulk_insert(trains, [{"name": "Dawn"}])
    op.execute("INSERT INTO ticket (train_id, seat) SELECT id, '1' FROM train")


def downgrade():
    op.drop_table("ticket")
    op.drop_table("train")
    op.execute("DROP TYPE kind")
