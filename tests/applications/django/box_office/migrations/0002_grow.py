from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("box_office", "0001_initial")]
    operations = [
        migrations.AlterField("Train", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Train", "name", models.CharField(max_length=80, unique=True)),
        migrations.AddField("Train", "sold", models.PositiveIntegerField(default=0)),
        migrations.AddField("Booking", "extras", models.JSONField(default=dict)),
        migrations.AddConstraint(
            "Booking", models.UniqueConstraint(fields=["train", "seat"], name="sold_once")
        ),
    ]
