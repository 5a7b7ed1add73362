from django.contrib.postgres.operations import AddIndexConcurrently
from django.db import migrations, models


class Migration(migrations.Migration):
    atomic = False
    dependencies = [("box_office", "0002_grow")]
    operations = [AddIndexConcurrently("Booking", models.Index(fields=["seat"], name="by_seat"))]
